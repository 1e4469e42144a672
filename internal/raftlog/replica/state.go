package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
	"github.com/to-harbor/plimsoll/internal/raftlog/wal"
)

// nodeState is the durable state that belongs to no group. It is the log's metadata.
type nodeState struct {
	Name string `json:"name"`
	// Cell is nil until this node has formed or joined one.
	Cell         *cell                 `json:"cell,omitempty"`
	Incarnations recovery.Incarnations `json:"incarnations"`
	IsRecovered  bool                  `json:"recovered"`
	// HasLostWrites is recovery.Report.HasLostWrites. A rollback across a reboot cannot be detected, and does not set it.
	HasLostWrites bool `json:"lost_writes,omitempty"`
	// Floors holds the vote floors that this node's log has not reached yet, by group.
	Floors map[int]recovery.Floor `json:"floors"`
	// ShutdownRecord is set only while IsRecovered is not.
	ShutdownRecord *recovery.ShutdownRecord `json:"shutdown_record,omitempty"`
	// NewestMembership is Set.newestMembership. The log of a node that is catching up may name no present member.
	NewestMembership Membership `json:"newest_membership,omitzero"`
}

// openLog discards a log with another group count if its node has never had a cell. Such a log holds nothing.
func openLog(environment platform.Platform, options wal.Options) (*wal.Log, error) {
	opened, err := wal.Open(environment, options)
	mismatch, isMismatch := errors.AsType[*wal.GroupCountError](err)
	if !isMismatch {
		return opened, err
	}
	storedOptions := options
	storedOptions.GroupCount = mismatch.Stored
	var state nodeState
	stored, storedErr := wal.Open(environment, storedOptions)
	if storedErr != nil || stored.GetDamage() != nil || json.Unmarshal(stored.GetMetadata(), &state) != nil || state.Cell != nil {
		return nil, err
	}
	if err := environment.Disk.RemoveAll(options.Directory); err != nil {
		return nil, err
	}
	return wal.Open(environment, options)
}

// loadState builds the groups from the log, and decides whether the disk is proven to be current.
func (s *Set) loadState() error {
	s.state = nodeState{Name: s.options.Name, Incarnations: recovery.Incarnations{}, Floors: map[int]recovery.Floor{}}
	if metadata := s.log.GetMetadata(); len(metadata) > 0 {
		if err := json.Unmarshal(metadata, &s.state); err != nil {
			return fmt.Errorf("decode the log's metadata: %w", err)
		}
	}
	if s.state.Name != s.options.Name {
		return fmt.Errorf("the log in %s belongs to node %q, but this node is named %q", s.options.Directory, s.state.Name, s.options.Name)
	}
	s.newestMembership = s.state.NewestMembership
	for id := range s.options.GroupCount {
		g := &group{set: s, id: id, appendStreams: map[uint64]*appendStream{}}
		s.groups = append(s.groups, g)
		g.loadFromLog()
	}
	if err := s.moveToCheckpoint(s.options.Checkpoint); err != nil {
		return err
	}
	damage := s.log.GetDamage()
	if damage != nil {
		if len(s.getConfiguredNames()) == 1 {
			return newIrreparableError(damage)
		}
		s.logger.Error("the log is damaged and will be repaired from the peers", "error", damage)
	}
	disk := recovery.Proof{BootID: s.proof.bootID, Incarnation: s.getIncarnation(), RecordCount: s.log.GetRecordCount()}
	if s.state.Cell == nil || damage != nil || recovery.IsDiskRolledBack(s.proof.stored, disk) {
		s.state.HasLostWrites = true
		s.state.ShutdownRecord = nil
	}
	s.isSavedAsDamaged = s.state.HasLostWrites || len(s.state.Floors) > 0
	isCurrent := recovery.IsDiskCurrent(s.proof.stored, disk)
	s.state.IsRecovered = s.state.IsRecovered && isCurrent && damage == nil
	if !s.state.IsRecovered {
		return nil // The cell may have grown since the state of this disk.
	}
	return s.checkConfiguredPeers()
}

func newIrreparableError(damage error) error {
	return fmt.Errorf("a cell of one has no peer to repair its log from, so restore a backup: %w", damage)
}

// saveState writes s.state to the log and updates what is derived from it.
func (s *Set) saveState() {
	isRepaired := s.state.IsRecovered && len(s.state.Floors) == 0
	if isRepaired {
		s.state.HasLostWrites = false
	}
	s.state.NewestMembership = s.newestMembership
	s.log.SetMetadata(encodeJSON(s.state))
	if isRepaired && s.isSavedAsDamaged {
		s.unsyncedRepairCount++
		s.log.Sync(func() { s.unsyncedRepairCount-- })
	}
	s.isSavedAsDamaged = s.state.HasLostWrites || len(s.state.Floors) > 0
	s.proof.incarnation.Store(s.getIncarnation())
	s.header = encodeJSON(header{CellID: s.getCellID(), Incarnations: s.state.Incarnations})
	s.environment.Network.SetCellID(s.getCellID())
	s.scheduleFlush()
}

func (s *Set) getIncarnation() uint64 { return s.state.Incarnations[s.options.Name] }

func (s *Set) getCellID() uint64 {
	if s.state.Cell == nil {
		return 0
	}
	return s.state.Cell.ID
}

// encodeJSON encodes a value of one of this package's types, which cannot fail.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// proofFile keeps a recovery.Proof on Platform.Volatile.
type proofFile struct {
	file   vfs.File
	bootID string
	// stored is what the previous process left.
	stored      []byte
	incarnation atomic.Uint64

	// mutex orders write, on the log's worker, and revoke, on the loop.
	mutex     sync.Mutex
	isRevoked bool
}

func openProofFile(environment platform.Platform) (*proofFile, error) {
	file, err := environment.Volatile.OpenReadWrite(environment.VolatilePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	stored, err := io.ReadAll(io.LimitReader(file, recovery.ProofBytes))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &proofFile{file: file, bootID: environment.BootID, stored: stored}, nil
}

// write runs on the log's writing worker.
func (p *proofFile) write(recordCount uint64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRevoked {
		return nil
	}
	proof := recovery.Proof{BootID: p.bootID, Incarnation: p.incarnation.Load(), RecordCount: recordCount}
	_, err := p.file.WriteAt(proof.Encode(), 0)
	return err
}

// revoke erases the proof for the rest of this process. The file is in memory, so it does not block the loop.
func (p *proofFile) revoke() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRevoked = true
	_, err := p.file.WriteAt(make([]byte, recovery.ProofBytes), 0)
	return err
}
