package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// placeholder stands in for data that is not cached, because Raft reads its log on the loop, which must not wait for
// the disk. Raft looks only at the length, so these pages are never touched. sendAppend reads the real data.
var placeholder [MaxEntryBytes]byte

func isPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &placeholder[0]
}

// storage implements raft.Storage.
type storage struct{ *group }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.set.log.GetHardState(s.id)
	members := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range s.getMembership().Members {
		if member.IsLearner {
			members.Learners = append(members.Learners, getRaftID(member.Name))
		} else {
			members.Voters = append(members.Voters, getRaftID(member.Name))
		}
	}
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, members, nil
}

func (s storage) Entries(first, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if first <= s.set.log.GetBase(s.id).Index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	for index := first; index < end; index++ {
		entry, size := s.set.log.Peek(s.id, index)
		totalBytes += uint64(size + itemBytes)
		if totalBytes > maxBytes && index > first {
			break
		}
		if len(entry.Data) < size {
			entry.Data = placeholder[:size]
		}
		kind := raftpb.EntryNormal
		if entry.IsMembership {
			kind = raftpb.EntryConfChange
		}
		entries = append(entries, newRaftEntry(index, entry.Term, kind, entry.Data))
	}
	return entries, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	term, exists := s.set.log.GetTerm(s.id, index)
	switch {
	case exists:
		return term, nil
	case index > s.set.log.GetLastIndex(s.id):
		return 0, raft.ErrUnavailable
	}
	return 0, raft.ErrCompacted
}

func (s storage) LastIndex() (uint64, error) { return s.set.log.GetLastIndex(s.id), nil }

func (s storage) FirstIndex() (uint64, error) { return s.set.log.GetBase(s.id).Index + 1, nil }

func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	base := s.set.log.GetBase(s.id)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}

// newRaftLogger writes the library's messages at the debug level.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
