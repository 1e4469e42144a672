package migrate

import (
	"github.com/to-harbor/plimsoll/internal/migrate/legacy"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// maxEntryResultBytes caps the result data of one control entry.
const maxEntryResultBytes = 512 << 10

// finisher is what a leader knows about the ends of the action logs.
type finisher struct {
	// endIndexes has a commit index of each action log that was read during the migration, or 0. Its leader had then
	// committed an entry of a term that release 0.1.0 never saw, so no block can commit after that index.
	endIndexes []uint64
	readCount  int
}

// proposeNextEntry does nothing unless this node leads the control log and has replayed all of it, uncommitted entries
// included. So it proposes one entry at a time, and no leader appends an old entry after legacy.CommandMigrated.
func (m *Migration) proposeNextEntry() {
	log := m.options.Log
	if !log.GetLeadership(replica.ControlGroup).IsLocal ||
		m.logs[replica.ControlGroup].takenIndex < log.GetStatus().Groups[replica.ControlGroup].LastIndex || !m.pollEndIndexes() {
		return
	}
	entry := &legacy.Entry{Time: m.options.GetCellTime()}
	switch {
	case len(m.replay.uncommitted) > 0:
		entry.ResultParts = m.listResultParts()
	case m.needsCut():
		// The cut has every action that was ever acknowledged, so each snapshot may skip versions at once.
		number := m.control.LastCut.Number + 1
		entry.Cut = &legacy.Cut{Number: number, Indexes: m.finisher.endIndexes, SnapshotBarrier: number}
	default:
		entry.Command = &legacy.Command{Kind: legacy.CommandMigrated, ID: m.options.Platform.Random.Uint64()}
	}
	// The log refuses during a leadership transfer or an overload. The next poll tries again.
	_, _ = log.ProposeAsLeader(replica.ControlGroup, entry.Encode())
}

// pollEndIndexes reports whether the end of every action log is known, and asks for those that are not.
func (m *Migration) pollEndIndexes() bool {
	f := &m.finisher
	if f.endIndexes == nil {
		f.endIndexes = make([]uint64, len(m.logs)-1)
	}
	isReading := f.readCount > 0
	for offset, index := range f.endIndexes {
		if index > 0 || isReading {
			continue
		}
		f.readCount++
		m.options.Log.ReadIndex(offset+1, func(index uint64, err error) {
			f.readCount--
			if err == nil {
				f.endIndexes[offset] = index
			}
		})
	}
	return f.readCount == 0
}

func (m *Migration) needsCut() bool {
	if m.control.Routing == nil {
		return false // The cell has never accepted an action.
	}
	for offset, index := range m.finisher.endIndexes {
		if m.logs[offset+1].takenIndex < index {
			return true
		}
	}
	return m.control.HasPendingInput() || m.replay.evaluator.HasWork()
}

// listResultParts continues the committed part of a result only if this node has computed the same bytes.
func (m *Migration) listResultParts() (parts []legacy.ResultPart) {
	remainingBytes := maxEntryResultBytes
	for _, result := range m.replay.uncommitted {
		part := legacy.ResultPart{EncodedResult: result, TotalBytes: len(result.Data)}
		if partial := m.control.PartialResult; partial.CutNumber == result.CutNumber && partial.Digest == result.Digest {
			part.Offset = len(partial.Data)
		}
		part.Data = result.Data[part.Offset:min(part.TotalBytes, part.Offset+remainingBytes)]
		parts = append(parts, part)
		remainingBytes -= len(part.Data)
		if remainingBytes == 0 {
			break
		}
	}
	return parts
}
