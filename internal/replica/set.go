package replica

import (
	"errors"

	"github.com/to-harbor/plimsoll/internal/platform"
)

// Entry is a committed entry. Data must not be modified.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Leadership is a node's view of who leads a group.
type Leadership struct {
	// Leader is empty while none is known.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// IsLocal is set once this node leads and its commit index covers every entry of earlier terms.
	IsLocal bool `json:"-"`
}

// Member is a node of the cell.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address,omitempty"`
	// IsLearner is set until a new member has caught up. A learner is not part of any quorum.
	IsLearner bool `json:"learner,omitempty"`
}

// Positions locates a checkpoint in every group's log. It round-trips through encoding/json.
type Positions struct {
	CellID uint64     `json:"cell_id"`
	Groups []Position `json:"groups"`
}

// Position is the last entry of one group that a checkpoint covers.
type Position struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// Status describes replication on one node.
type Status struct {
	// IsRecovering is set until the cell has formed and this node may vote and acknowledge.
	IsRecovering bool
	// AwaitedPeers names the peers without which this node cannot finish starting or cannot vote.
	AwaitedPeers []string
	// Members is the control group's membership.
	Members []Member
	// IsMembershipSettled is set if every group has that membership and no member is a learner.
	IsMembershipSettled bool
	// ConnectedPeers names the peers with which messages currently pass in both directions.
	ConnectedPeers []string
	// IsDiskSlow is set while a log write is older than Options.SlowDiskTimeout.
	IsDiskSlow bool
	// DiskError is the error of the log write that is being retried, or nil.
	DiskError error
	// LogBytes is the size of the log files.
	LogBytes int64
	Groups   []GroupStatus
}

// GroupStatus describes one group on one node.
type GroupStatus struct {
	Leadership
	FirstIndex, CommitIndex, LastIndex uint64
}

// Set is one node's replicas of all groups.
type Set struct{}

// Open reads the log.
func Open(platform.Platform, Options) (*Set, error) { return nil, errors.ErrUnsupported }

// Start handles LaneConsensus and LaneEntries, and from then on keeps Network.SetPeers up to date.
func (s *Set) Start() {}

// Close closes the log files. The loop and its workers must have stopped.
func (s *Set) Close() error { return nil }

// Propose commits data to group through its leader and calls done once, with the index or an error.
func (s *Set) Propose(group int, data []byte, done func(index uint64, err error)) {}

// ProposeAsLeader appends data at the returned index. It commits there unless the leadership changes first.
func (s *Set) ProposeAsLeader(group int, data []byte) (uint64, error) { return 0, ErrNotLeader }

// ReadIndex calls done once, with an index that covers every entry committed before the call, or an error.
func (s *Set) ReadIndex(group int, done func(index uint64, err error)) {}

// Read passes done the committed entries from first to last inclusive: at least one, and more up to maxBytes.
func (s *Set) Read(group int, first, last uint64, maxBytes int64, done func([]Entry, error)) {}

// GetCommitIndex returns the highest index that Read accepts.
func (s *Set) GetCommitIndex(group int) uint64 { return 0 }

// GetLeadership returns this node's view of who leads group.
func (s *Set) GetLeadership(group int) Leadership { return Leadership{} }

// SetMayLead says whether the caller has caught up; initially false. Otherwise it leads only while no peer can.
func (s *Set) SetMayLead(mayLead bool) {}

// GetPositions describes a checkpoint that covers each group through its committed index in indexes.
func (s *Set) GetPositions(indexes []uint64) (Positions, error) { return Positions{}, ErrCompacted }

// Truncate deletes log files that the durable checkpoint at positions covers.
func (s *Set) Truncate(positions Positions) {}

// Reset moves every group that is behind a durable checkpoint from a peer up to its positions.
func (s *Set) Reset(positions Positions) error { return nil }

// AddMember commits a new learner, which becomes a voter once it has caught up. It works on any node.
func (s *Set) AddMember(name, address string, done func(error)) {}

// RemoveMember commits the removal of a member. It works on any node.
func (s *Set) RemoveMember(name string, done func(error)) {}

// ForceRecovery stops waiting for Status.AwaitedPeers. Entries that only they hold can be lost.
func (s *Set) ForceRecovery() error { return nil }

// SetStalled holds back or releases the requests and commits of group on this node, for fault tests.
func (s *Set) SetStalled(group int, isStalled bool) {}

// GetStatus returns a copy that may be passed to other goroutines.
func (s *Set) GetStatus() Status { return Status{} }
