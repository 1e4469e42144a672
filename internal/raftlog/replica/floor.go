package replica

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
)

// blockedElectionTicks is how long a group has no leader before a vote floor is taken to be the cause.
const blockedElectionTicks = 4 * electionTicks

// tickFloorCheck runs rounds while a group has no leader and this node has a floor there. The floor may stand for
// uncommitted entries whose only holder has lost them since.
func (s *Set) tickFloorCheck() {
	switch {
	case !slices.ContainsFunc(s.groups, (*group).isBlockedByFloor):
		s.endRound()
	case s.round == nil:
		s.startRound()
	}
}

func (s *Set) evaluateFloorCheck() {
	if !s.round.IsComplete() {
		return
	}
	if s.hasUnacceptedLoss() {
		s.waitAfterMajorityLoss()
		return
	}
	for _, g := range s.groups {
		g.lowerFloor(s.round.GetHighestLogEnd(g.id))
	}
	s.endRound()
}

// lowerFloor replaces a floor above lowered.
func (g *group) lowerFloor(lowered recovery.Floor) {
	s := g.set
	if floor := s.state.Floors[g.id]; lowered.IsBefore(floor.Position) {
		s.logger.Warn("lowered a vote floor that no log reaches; its entries were uncommitted unless a majority of the disks lost writes",
			"group", g.id, "holder", floor.Holder, "from", floor.Position, "to", lowered.Position)
		s.state.Floors[g.id] = lowered
		s.recordDataLoss()
		s.saveState()
		g.clearReachedFloor()
	}
}

func (g *group) isBlockedByFloor() bool {
	_, hasFloor := g.set.state.Floors[g.id]
	return hasFloor && g.leadership.Leader == "" && g.election.silentTicks > g.set.scaleTicks(blockedElectionTicks)
}

func (g *group) getLastPosition() recovery.Position {
	index := g.set.log.GetLastIndex(g.id)
	term, _ := g.set.log.GetTerm(g.id, index)
	return recovery.Position{Term: term, Index: index}
}

// isBelowFloor reports whether a log that ends at position may lack an entry that this node once acknowledged.
func (g *group) isBelowFloor(position recovery.Position) bool {
	return position.IsBefore(g.set.state.Floors[g.id].Position)
}

// clearReachedFloor leaves the check of candidates' logs to Raft again.
func (g *group) clearReachedFloor() {
	if _, exists := g.set.state.Floors[g.id]; exists && !g.isBelowFloor(g.getLastPosition()) {
		delete(g.set.state.Floors, g.id)
		g.set.saveState()
	}
}
