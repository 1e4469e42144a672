package chain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// pendingSnapshot is a snapshot that the chain has not passed. Its parts are in the key-value store.
type pendingSnapshot struct {
	Version       int64 `json:"version"`
	PrevVersion   int64 `json:"prev_version"`
	PartCount     int   `json:"part_count"`
	ReceivedCount int   `json:"received_count"`
	// CompletedCut is the number of the cut that had the last part, or 0.
	CompletedCut uint64 `json:"completed_cut,omitempty"`
}

func (c *Chain) getPartKey(table byte, version int64, part int) kv.Key {
	return kv.NewPrefix(c.cluster, table).WithNumber(uint64(version)).WithNumber(uint64(part))
}

func (c *Chain) hasSnapshotUpTo(version int64) bool {
	return len(c.state.Snapshots) > 0 && c.state.Snapshots[0].Version <= version
}

// extractSnapshotParts stores the snapshot parts among sorted arrivals, and returns the other actions.
// A version belongs either to a snapshot or to the queue, whichever had it first.
func (c *Chain) extractSnapshotParts(arrivals []*action.Action) ([]*action.Action, error) {
	others := arrivals[:0]
	for _, arrival := range arrivals {
		index, found := slices.BinarySearchFunc(c.state.Snapshots, arrival.Version, func(snapshot pendingSnapshot, version int64) int {
			return cmp.Compare(snapshot.Version, version)
		})
		if !found && !arrival.IsSnapshot() {
			others = append(others, arrival)
			continue
		}
		if !found {
			isQueued, err := c.state.Waiting.Contains(arrival.Version)
			if err != nil {
				return nil, err
			}
			if isQueued || len(others) > 0 && others[len(others)-1].Version == arrival.Version {
				c.addFault(arrival.Version, api.FaultConflictingDuplicate)
				continue
			}
			c.state.Snapshots = slices.Insert(c.state.Snapshots, index, pendingSnapshot{
				Version: arrival.Version, PrevVersion: arrival.PrevVersion, PartCount: arrival.Body.(*action.Snapshot).Parts,
			})
		}
		if err := c.addPart(&c.state.Snapshots[index], arrival); err != nil {
			return nil, err
		}
	}
	return others, nil
}

// addPart stores an arrival that has the version of snapshot, unless it is a duplicate.
func (c *Chain) addPart(snapshot *pendingSnapshot, arrival *action.Action) error {
	body, isPart := arrival.Body.(*action.Snapshot)
	if !isPart || arrival.PrevVersion != snapshot.PrevVersion || body.Parts != snapshot.PartCount {
		c.addFault(arrival.Version, api.FaultConflictingDuplicate)
		return nil
	}
	if isNew, err := c.recordPartDigest(arrival); err != nil || !isNew {
		return err
	}
	snapshot.ReceivedCount++
	data := action.AppendBlock(nil, []*action.Action{arrival})
	return c.store.Write(kv.Entry{Key: c.getPartKey(tableParts, arrival.Version, body.Part), Value: data})
}

// recordPartDigest stores the digest of a new snapshot part, or compares that of a duplicate.
func (c *Chain) recordPartDigest(part *action.Action) (isNew bool, err error) {
	key := c.getPartKey(tablePartDigests, part.Version, part.Body.(*action.Snapshot).Part)
	digest := binary.LittleEndian.AppendUint64(nil, part.Digest())
	stored, err := c.store.Get(key)
	switch {
	case err != nil:
		return false, err
	case stored == nil:
		return true, c.store.Write(kv.Entry{Key: key, Value: digest})
	case !bytes.Equal(stored, digest):
		c.addFault(part.Version, api.FaultConflictingDuplicate)
	}
	return false, nil
}

func (c *Chain) markCompleteSnapshots(cut uint64) {
	for index := range c.state.Snapshots {
		if snapshot := &c.state.Snapshots[index]; snapshot.CompletedCut == 0 && snapshot.ReceivedCount == snapshot.PartCount {
			snapshot.CompletedCut = cut
		}
	}
}

// ForgetCutNumbers prepares a restored chain for a cell whose cuts are numbered differently.
func (c *Chain) ForgetCutNumbers() {
	for index := range c.state.Snapshots {
		c.state.Snapshots[index].CompletedCut = 0
	}
}

func (c *Chain) getNeededBarrier(barrier uint64) (needed uint64) {
	for _, snapshot := range c.state.Snapshots {
		if snapshot.CompletedCut > barrier {
			needed = max(needed, snapshot.CompletedCut)
		}
	}
	return needed
}

// findApplicableSnapshot returns the lowest complete snapshot that may follow the end of the chain, or nil.
func (c *Chain) findApplicableSnapshot() *pendingSnapshot {
	for index := range c.state.Snapshots {
		if snapshot := &c.state.Snapshots[index]; snapshot.CompletedCut > 0 && (snapshot.PrevVersion <= c.state.End || c.IsGapLost()) {
			return snapshot
		}
	}
	return nil
}

// passSnapshot moves the lowest snapshot to the history.
func (c *Chain) passSnapshot() error {
	snapshot := c.state.Snapshots[0]
	c.state.Snapshots = c.state.Snapshots[1:]
	c.recordPassed(snapshot.Version, newSnapshotHeader(snapshot.PrevVersion, snapshot.PartCount))
	// Pebble sorts all recent range deletions at each read, so one for each snapshot would take quadratic time.
	start, end := c.getPartKey(tablePartDigests, snapshot.Version, 0), c.getPartKey(tablePartDigests, snapshot.Version, snapshot.PartCount)
	parts := kv.NewPrefix(c.cluster, tableParts)
	return c.store.Scan(start, end, func(digest kv.Entry) error {
		return c.store.Write(kv.Entry{Key: slices.Concat(parts, digest.Key[len(parts):])})
	})
}

// takeSnapshot evaluates the lowest snapshot, which is complete.
func (c *Chain) takeSnapshot(step *Step) error {
	snapshot := c.state.Snapshots[0]
	readPart := func(index int) (*action.Action, error) {
		data, err := c.store.Get(c.getPartKey(tableParts, snapshot.Version, index))
		if err != nil || data == nil {
			return nil, cmp.Or(err, fmt.Errorf("part %d of snapshot %d is missing", index, snapshot.Version))
		}
		stored, err := action.DecodeBlock(data)
		if err != nil {
			return nil, err
		}
		return &stored[0], nil
	}
	step.Budget--
	for index := 0; index < snapshot.PartCount && step.Budget > 0; index++ {
		part, err := readPart(index)
		if err != nil {
			return err
		}
		step.Budget = max(0, step.Budget-len(part.Body.(*action.Snapshot).Objects))
	}
	c.flushReady(step.Ledger)
	if err := step.Ledger.ApplySnapshot(snapshot.Version, snapshot.PartCount, readPart); err != nil {
		return err
	}
	c.state.End, c.state.GapLostUpTo = snapshot.Version, 0
	if c.state.HighestFault < snapshot.Version {
		c.state.HighestFault = 0
	}
	return c.passSnapshot()
}
