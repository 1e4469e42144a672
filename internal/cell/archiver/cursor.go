package archiver

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// MachineName is the name under which a CursorMachine is a state machine of a node.
const MachineName = "archive"

const (
	// logHoldDuration is how long the nodes keep their logs for an archive that has stopped, beyond their own history. A
	// replay looks as far for the entries of a time.
	logHoldDuration = 24 * time.Hour
	// shortHoldDuration replaces it on a node without the capacity, and in an instance that does not continue that archive.
	shortHoldDuration = 10 * time.Minute
)

var errStaleCommand = errors.New("the archive's cursor has changed")

// cursor says what the archive has. It is replaced, never modified.
//
// Invariant: Destination has a checkpoint, and the segments that continue it through Indexes.
type cursor struct {
	// Destination is a digest of the URL and the timeline.
	Destination string `json:"destination,omitempty"`
	// Sequence is the number of the last segment, or of the checkpoint that starts the logs. It never falls.
	Sequence uint64 `json:"sequence,omitempty"`
	// The archive has each group's entries after StartIndexes, through Indexes.
	StartIndexes []uint64 `json:"start_indexes,omitempty"`
	Indexes      []uint64 `json:"indexes,omitempty"`
	// LogBytes counts the weight of all archived entries.
	LogBytes int64 `json:"log_bytes,omitempty"`
	// CutCount counts the cuts that are archived completely. Each is read after the one before it has been counted.
	CutCount uint64 `json:"cut_count,omitempty"`
	// CutSequence, Time and Versions are those of the last such cut.
	CutSequence uint64           `json:"cut_sequence,omitempty"`
	Time        time.Time        `json:"time,omitzero"`
	Versions    map[string]int64 `json:"versions,omitempty"`
	// Checkpoint is the newest in Destination.
	Checkpoint checkpointRecord `json:"checkpoint,omitzero"`
	// NeedsFollower says that the leader's logs do not reach back to Indexes.
	NeedsFollower bool `json:"needs_follower,omitempty"`
	// DataLossID is that of the node that has advanced the cursor.
	DataLossID uint64 `json:"data_loss_id,omitempty"`
}

// checkpointRecord has the fields of the cursor with which a checkpoint was complete.
type checkpointRecord struct {
	Destination string    `json:"destination"`
	Sequence    uint64    `json:"sequence"`
	Time        time.Time `json:"time"`
	LogBytes    int64     `json:"log_bytes"`
}

func (c *cursor) newCheckpointRecord() checkpointRecord {
	return checkpointRecord{c.Destination, c.CutSequence, c.Time, c.LogBytes}
}

// command has one field set. Each has no effect if it is repeated or late.
type command struct {
	// Advance replaces the cursor of the Sequence before its own.
	Advance    *cursor           `json:"advance,omitempty"`
	Checkpoint *checkpointRecord `json:"checkpoint,omitempty"`
	// RequestFollower is the Sequence of the cursor in which to set NeedsFollower.
	RequestFollower uint64 `json:"request_follower,omitempty"`
}

// CursorMachine keeps the cursor in the control log, so that a new leader continues the archive. It is safe for concurrent use.
type CursorMachine struct {
	current atomic.Pointer[cursor]
	// isUnused says that this instance archives elsewhere, or not at all. It is local to the node.
	isUnused atomic.Bool
}

// NewCursorMachine returns the machine of a cell that has archived nothing.
func NewCursorMachine() *CursorMachine {
	machine := &CursorMachine{}
	machine.current.Store(&cursor{})
	return machine
}

// ApplyCommand implements node.StateMachine.
func (m *CursorMachine) ApplyCommand(payload []byte, _ time.Time) error {
	var committed command
	if err := json.Unmarshal(payload, &committed); err != nil {
		return fmt.Errorf("decode the archive command: %w", err)
	}
	current := m.current.Load()
	next, record := *current, committed.Checkpoint
	switch {
	case committed.Advance != nil && committed.Advance.Sequence == current.Sequence+1:
		if next = *committed.Advance; next.Checkpoint.Sequence < current.Checkpoint.Sequence {
			next.Checkpoint = current.Checkpoint
		}
	case record != nil && record.Destination == current.Destination && record.Sequence > current.Checkpoint.Sequence:
		next.Checkpoint = *record
	case committed.RequestFollower > 0 && committed.RequestFollower == current.Sequence:
		next.NeedsFollower = true
	default:
		return errStaleCommand
	}
	m.current.Store(&next)
	return nil
}

// Freeze implements node.StateMachine.
func (m *CursorMachine) Freeze() func() []byte {
	frozen := m.current.Load()
	return func() []byte { return encodeJSON(frozen) }
}

// Restore implements node.StateMachine.
func (m *CursorMachine) Restore(snapshot []byte) error {
	restored := &cursor{}
	if err := json.Unmarshal(snapshot, restored); err != nil {
		return err
	}
	m.current.Store(restored)
	return nil
}

// GetArchivedIndexes implements node.Options.GetArchivedIndexes.
func (m *CursorMachine) GetArchivedIndexes(now time.Time, hasCapacity bool) []uint64 {
	holdDuration := logHoldDuration
	if !hasCapacity || m.isUnused.Load() {
		holdDuration = shortHoldDuration
	}
	if current := m.current.Load(); now.Sub(current.Time) < holdDuration {
		return current.Indexes
	}
	return nil
}

func encodeJSON(value any) []byte {
	data, _ := json.Marshal(value) // The types of this file always encode.
	return data
}
