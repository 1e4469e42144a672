package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// repeatedAppendTicks is the least time between two sends of the same entries. Raft repeats an unanswered probe after
// every heartbeat response, which would flood a follower whose disk hangs.
const repeatedAppendTicks = 2

// appendStream keeps a leader's appends to one follower in order while some of them wait for the disk.
type appendStream struct {
	queue []*raftpb.Message
	// The entry at sentIndex began the last append, at sentAtTick.
	sentIndex  uint64
	sentAtTick int64
}

// sendAppend sends m at once if its entries are cached, and otherwise after a throttled read.
func (g *group) sendAppend(m *raftpb.Message) {
	stream := g.appendStreams[m.GetTo()]
	if stream == nil {
		stream = &appendStream{}
		g.appendStreams[m.GetTo()] = stream
	}
	if len(m.Entries) > 0 {
		if m.GetIndex()+1 == stream.sentIndex && g.set.tickCount < stream.sentAtTick+repeatedAppendTicks {
			return
		}
		stream.sentIndex, stream.sentAtTick = m.GetIndex()+1, g.set.tickCount
	}
	switch {
	case len(stream.queue) == 0:
		stream.queue = append(stream.queue, m)
		g.drainStream(stream)
	case len(m.Entries) > 0 && len(stream.queue) < maxInflightMessages && m.GetIndex() > stream.queue[len(stream.queue)-1].GetIndex():
		stream.queue = append(stream.queue, m)
	}
}

func (g *group) drainStream(stream *appendStream) {
	for len(stream.queue) > 0 {
		m := stream.queue[0]
		if slices.ContainsFunc(m.Entries, isPlaceholder) {
			g.set.environment.Loop.PostAfter(g.set.reserveCatchUpRead(m), func() { g.loadAppend(stream, m) })
			return
		}
		g.sendMessage(g.getEntryLane(), m)
		stream.queue = slices.Delete(stream.queue, 0, 1)
	}
}

// reserveCatchUpRead returns how long reading the entries of m has to wait under Options.CatchUpBytesPerSecond.
func (s *Set) reserveCatchUpRead(m *raftpb.Message) time.Duration {
	var size int64
	for _, entry := range m.Entries {
		size += int64(len(entry.Data))
	}
	now := s.environment.Clock.Elapsed()
	start := max(now, s.nextCatchUpRead)
	s.nextCatchUpRead = start + time.Duration(size*int64(time.Second)/s.options.CatchUpBytesPerSecond)
	return start - now
}

// loadAppend replaces the placeholders in m, the head of stream. On failure it drops the queue, and Raft resends.
func (g *group) loadAppend(stream *appendStream, m *raftpb.Message) {
	last := m.Entries[len(m.Entries)-1]
	if !g.hasEntry(last.GetIndex(), last.GetTerm()) {
		stream.queue = nil
		return
	}
	g.readLog(m.GetIndex()+1, last.GetIndex(), math.MaxInt64, func(entries []Entry, err error) {
		if err != nil {
			stream.queue = nil
		}
		for i, entry := range entries {
			if isPlaceholder(m.Entries[i]) {
				m.Entries[i].Data = entry.Data
			}
		}
		g.drainStream(stream)
	})
}
