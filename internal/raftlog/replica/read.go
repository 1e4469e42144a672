package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/raftlog/wal"
)

// Entry is a committed entry.
type Entry = wal.Entry

// GetCommitIndex returns the highest index that Read accepts.
func (s *Set) GetCommitIndex(group int) uint64 { return s.groups[group].commitIndex }

// CountBytesAfter returns the size of the local entries of group that follow index, committed or not.
func (s *Set) CountBytesAfter(group int, index uint64) (byteCount int64) {
	for index = max(index, s.log.GetBase(group).Index); index < s.log.GetLastIndex(group); index++ {
		_, size := s.log.Peek(group, index+1)
		byteCount += int64(size)
	}
	return byteCount
}

// Read passes done the committed entries from first to last inclusive: at least one, and more up to maxBytes.
// After ErrCompacted the caller needs a newer checkpoint. After any other error it may try again.
func (s *Set) Read(group int, first, last uint64, maxBytes int64, done func([]Entry, error)) {
	g := s.groups[group]
	if first == 0 || first > last || last > g.commitIndex {
		err := fmt.Errorf("cannot read entries %d to %d of group %d, whose commit index is %d", first, last, group, g.commitIndex)
		s.environment.Loop.Post(func() { done(nil, err) })
		return
	}
	g.readLog(first, last, maxBytes, func(entries []Entry, err error) {
		if errors.Is(err, ErrCompacted) {
			s.requestCheckpointFromAnyPeer()
		}
		for i := range entries {
			if entries[i].IsMembership {
				entries[i].Data = nil
			}
		}
		done(entries, err)
	})
}

// readLog treats a damaged entry as compacted, so that whoever needs it fetches a checkpoint instead.
func (g *group) readLog(first, last uint64, maxBytes int64, done func([]Entry, error)) {
	g.set.log.Read(g.id, first, last, maxBytes, func(entries []Entry, err error) {
		damage, isDamage := errors.AsType[*wal.DamageError](err)
		switch {
		case isDamage && len(g.set.newestMembership.getVoters()) == 1:
			g.set.fail(newIrreparableError(damage))
		case isDamage:
			g.set.logger.Error("dropping a damaged part of the log", "group", g.id, "error", damage)
			g.compactThrough(damage.Index)
			err = ErrCompacted
		}
		done(entries, err)
	})
}

func (s *Set) requestCheckpointFromAnyPeer() {
	connected := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return !s.isConnected(p) })
	if len(connected) > 0 {
		s.requestCheckpoint(connected[s.environment.Random.IntN(len(connected))])
	}
}

func (s *Set) requestCheckpoint(p *peer) {
	if s.tickCount >= s.nextCheckpointRequest {
		s.nextCheckpointRequest = s.tickCount + electionTicks
		s.environment.Loop.Post(func() { s.options.OnCheckpointNeeded(p.name) })
	}
}
