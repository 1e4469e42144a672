package replica

import (
	"slices"
	"time"
)

// An election takes three round trips, and TCP needs one or two to repair a lost packet. Timeouts that suit one data center
// would therefore keep distant nodes without a leader, so they follow the measured round trips (journal/wide-area-cells.md).
const (
	timeoutRoundTripCount = 5
	// maxBaseTicks bounds the timeout that round trips cause.
	maxBaseTicks = 10 * electionTicks
	// graceFactor and settleFactor multiply getDistanceTicks. The first covers three losses of one packet in a row, and the
	// second the proofs that a new leader needs in order to be ready.
	graceFactor  = 3
	settleFactor = 4
	// An echo waits up to one tick at the peer, and arrives in the middle of a tick.
	echoDelayTicks = 1
	// The shortest round trip of one to two roundTripWindow counts, so that a busy node does not seem distant.
	roundTripWindow = 3 * time.Second
)

// roundTripMeter has the shortest round trips, in ticks plus 1, of the current and the previous window. 0 means none.
type roundTripMeter struct {
	current, previous int64
	sampleCount       int64
}

// recordRoundTrip takes a heartbeat of p. A window counts heartbeats, so a peer keeps its distance while it is down.
func (s *Set) recordRoundTrip(p *peer, h heartbeat) {
	ticks := s.tickCount - int64(h.echoedTick)
	if !h.hearsRecipient || h.echoedTick == 0 || ticks < 0 {
		return
	}
	m := &p.roundTrips
	if m.sampleCount++; m.sampleCount%s.convertToTicks(roundTripWindow) == 0 {
		m.previous, m.current = m.current, 0
	}
	if m.current == 0 || ticks+1 < m.current {
		m.current = ticks + 1
	}
}

func (m *roundTripMeter) getTicks() int64 {
	shortest := m.current
	if m.previous != 0 {
		shortest = min(shortest, m.previous)
	}
	return max(shortest-1-echoDelayTicks, 0)
}

// computeBaseTicks returns the election timeout without stalls. It follows the round trip within which this node reaches
// a majority, so one distant member does not slow the failover between near ones.
func (s *Set) computeBaseTicks() int64 {
	voters := s.groups[ControlGroup].voters
	roundTrips := make([]int64, len(voters))
	for index, name := range voters {
		if p := s.getPeer(name); p != nil {
			roundTrips[index] = p.roundTrips.getTicks()
			if !s.isHeard(p) {
				roundTrips[index] = -1
			}
		}
	}
	// A majority without the silent peers reaches further.
	roundTrips = slices.DeleteFunc(roundTrips, func(ticks int64) bool { return ticks < 0 })
	if len(roundTrips) <= len(voters)/2 {
		return s.history.baseTicks
	}
	slices.Sort(roundTrips)
	return min(max(timeoutRoundTripCount*roundTrips[len(voters)/2], electionTicks), maxBaseTicks)
}

// getDistanceTicks returns what the round trips have added to the election timeout. It is 0 within one data center.
func (s *Set) getDistanceTicks() int64 { return s.history.baseTicks - electionTicks }

// computeGraceTicks returns for how long this leader goes on without a quorum. That is 0 unless so many voters have been down
// for a while that the others cannot elect a successor. Stepping down would then only add an election to the silence.
func (g *group) computeGraceTicks() int64 {
	s := g.set
	graceTicks, liveCount := graceFactor*s.getDistanceTicks(), 0
	for _, name := range g.voters {
		if p := s.getPeer(name); p != nil && s.tickCount-p.heardAtTick < s.history.silenceTicks+graceTicks {
			liveCount++
		}
	}
	if 2*liveCount > len(g.voters) {
		return 0
	}
	return graceTicks
}

// scaleTicks lengthens a duration that suits the default election timeout as the round trips have lengthened that.
func (s *Set) scaleTicks(ticks int64) int64 { return ticks * s.history.baseTicks / electionTicks }
