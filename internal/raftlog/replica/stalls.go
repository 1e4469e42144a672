package replica

import (
	"slices"
	"time"
)

// A stall is a short silence of a leader, after which it went on: a busy machine, a garbage collection, a lost packet.
// An election replaces a leader that stalls, and the node is then not preferred for a while. If leaders keep stalling,
// elections do not help, so the timeout grows beyond the stalls (journal/elections.md). A leader sees no other leader,
// and counts the silences of its majority instead.
const (
	// minStallTicks includes the silences that almost caused an election.
	minStallTicks = electionTicks * 2 / 3
	// maxSilenceTicks bounds the timeout, and with it the time that a real failure costs.
	maxSilenceTicks = 5 * electionTicks
	// A silence of more than maxStallTicks was a failure.
	maxStallTicks = 2 * maxSilenceTicks
	// stallMemory is how long a stall counts.
	stallMemory        = 2 * time.Minute
	quietIntervalCount = 4
)

type stall struct {
	peer             string
	ticks, endedTick int64
}

// stallHistory holds the stalls of the last stallMemory that this node has seen, oldest first.
type stallHistory struct {
	stalls []stall
	// silenceTicks is the silence after which a peer counts as failed. It is at least baseTicks, the result of
	// computeBaseTicks, and stalls raise it up to maxSilenceTicks.
	silenceTicks, baseTicks int64
}

// recordContact must be called for each message that shows p to take part in Raft, before p.heartbeat is replaced.
func (s *Set) recordContact(p *peer) {
	switch silentTicks := s.tickCount - p.heardAtTick; {
	case silentTicks < s.scaleTicks(minStallTicks):
	case len(p.heartbeat.ledGroups) > 0:
		s.recordStall("the leader has stalled", p.name, silentTicks)
	case s.getPeerByID(s.groups[ControlGroup].leaderID) == nil:
		s.recordStall("the majority has stalled", "", s.measureMajoritySilence(p))
	}
	p.heardAtTick = s.tickCount
}

// recordStall ignores a silence that is too short or too long. peerName is empty for the silence of a majority.
func (s *Set) recordStall(message, peerName string, silentTicks int64) {
	// A node that has just started also misses messages while its connections open.
	if s.tickCount > maxStallTicks && silentTicks >= minStallTicks && silentTicks <= maxStallTicks {
		s.history.addStall(stall{peer: peerName, ticks: silentTicks, endedTick: s.tickCount})
		s.history.updateTimeout(s.tickCount)
		s.logger.Info(message, "peer", peerName, "duration", time.Duration(silentTicks)*s.getTickInterval(),
			"election_timeout", time.Duration(s.history.silenceTicks)*s.getTickInterval())
	}
}

// addStall keeps only the leader's stall if a silence of the majority overlaps it, so that one delay counts once.
func (h *stallHistory) addStall(added stall) {
	lastIndex := len(h.stalls) - 1
	isOverlapping := lastIndex >= 0 && h.stalls[lastIndex].endedTick > added.endedTick-added.ticks
	switch {
	case isOverlapping && added.peer == "":
	case isOverlapping && h.stalls[lastIndex].peer == "":
		h.stalls[lastIndex] = added
	default:
		h.stalls = append(h.stalls, added)
	}
}

// measureMajoritySilence returns for how many ticks this node has heard no majority, if a message of sender ends that
// silence, and otherwise 0.
func (s *Set) measureMajoritySilence(sender *peer) int64 {
	voters := s.groups[ControlGroup].voters
	before, after := make([]int64, len(voters)), make([]int64, len(voters))
	for index, name := range voters {
		if p := s.getPeer(name); p != nil {
			before[index] = s.tickCount - p.heardAtTick
			if p != sender {
				after[index] = before[index]
			}
		}
	}
	slices.Sort(before)
	slices.Sort(after)
	if len(voters) == 0 || after[len(voters)/2] >= minStallTicks {
		return 0
	}
	return before[len(voters)/2]
}

func (s *Set) expireStalls() {
	h := &s.history
	if len(h.stalls) > 0 && s.tickCount-h.stalls[0].endedTick > s.countTicks(stallMemory) {
		h.stalls = h.stalls[1:]
	}
	h.updateTimeout(s.tickCount)
}

// isRecurring reports whether a further stall is to be expected at tick. It is not once a burst, such as that of a bulk
// load, has been over for quietIntervalCount times the mean interval of its stalls.
func (h *stallHistory) isRecurring(tick int64) bool {
	intervalCount := int64(len(h.stalls) - 1)
	if intervalCount < 1 {
		return false
	}
	first, last := h.stalls[0].endedTick, h.stalls[intervalCount].endedTick
	return tick-last <= quietIntervalCount*(last-first)/intervalCount
}

// updateTimeout follows the second longest stall, so that a single one does not slow the next failover.
func (h *stallHistory) updateTimeout(tick int64) {
	h.silenceTicks = max(h.baseTicks, electionTicks)
	if !h.isRecurring(tick) {
		return
	}
	var longest, secondLongest int64
	for _, recorded := range h.stalls {
		secondLongest = max(secondLongest, min(longest, recorded.ticks))
		longest = max(longest, recorded.ticks)
	}
	h.silenceTicks = max(min(secondLongest*3/2, maxSilenceTicks), h.silenceTicks)
}

// hasStalled reports whether p has recently stalled for long enough to cause an election.
func (h *stallHistory) hasStalled(p *peer) bool {
	return slices.ContainsFunc(h.stalls, func(recorded stall) bool { return recorded.peer == p.name && recorded.ticks >= electionTicks })
}
