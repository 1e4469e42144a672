package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
)

// ErrRecentWait refuses a forced recovery while running peers may yet answer. The request can be repeated.
var ErrRecentWait = errors.New("the awaited peers have not had time to answer")

// ForceRecovery ends this node's wait. Entries that only the awaited peers hold, or held, are lost.
func (s *Set) ForceRecovery() error {
	wait := s.trackWait()
	switch {
	case wait == nil:
		return errors.New("this node is not waiting for any peer")
	case wait.Reason == WaitForFormation:
		return fmt.Errorf("this node has no log and has found no cell; a new cell needs the peers %q", wait.Peers)
	case wait.Reason == WaitAfterMajorityLoss:
		s.acceptMajorityLoss()
		return nil
	case s.dependsOnRemainingLogs:
		return fmt.Errorf("after a data loss this node continues from the remaining logs, and needs the peers %q for that; start them, "+
			"or, to give up their logs too, restart this node and repeat the command", wait.Peers)
	}
	remaining := s.collectRemainingReports(wait)
	if err := s.checkRemainingReports(remaining, wait); err != nil {
		return err
	}
	if s.tickCount-s.waitChangedAtTick < s.countTicks(lastingWaitDelay) {
		return fmt.Errorf("%w: %q", ErrRecentWait, wait.Peers)
	}
	s.dependsOnRemainingLogs = true
	s.logger.Warn("recovery was forced; entries that only the awaited peers hold are lost", "peers", wait.Peers)
	s.stepDownEverywhere()
	s.recordDataLoss()
	// Their logs can contradict the cell's from now on, so they are refused until their data directories are emptied.
	for _, name := range slices.Concat(wait.Peers, s.listUncoveredMembers(remaining)) {
		if name != s.options.Name {
			s.state.Incarnations.Revoke(name)
		}
	}
	if wait.Reason == WaitForReports {
		if s.state.ShutdownRecord != nil { // A record has ended its incarnation.
			s.state.ShutdownRecord = nil
			s.state.Incarnations.Advance(s.options.Name, s.environment.Random.Uint32())
		}
		s.adoptRoundOutcome()
		s.finishRecovery()
	}
	// Without a floor, this node could elect a leader that lacks entries which a remaining peer has committed.
	for _, g := range s.groups {
		g.lowerFloor(remaining.GetHighestLogEnd(g.id))
	}
	s.saveState()
	return nil
}

// collectRemainingReports returns a round of the nodes that continue the cell if wait is overridden.
func (s *Set) collectRemainingReports(wait *Wait) *recovery.Round {
	if wait.Reason == WaitForReports {
		return s.round
	}
	remaining := recovery.NewRound(s.options.Name, s.getReport())
	for _, p := range s.peers {
		if s.hasRecentReport(p.name) && !slices.Contains(wait.Peers, p.name) {
			remaining.AddReport(p.name, p.report)
		}
	}
	return remaining
}

func (s *Set) checkRemainingReports(remaining *recovery.Round, wait *Wait) error {
	voters := s.newestMembership.getVoters()
	reportCount := 0
	var damaged []string
	for _, name := range voters {
		report, exists := remaining.FindReport(name)
		if exists {
			reportCount++
		}
		if report.HasLostWrites {
			damaged = append(damaged, name)
		}
	}
	// The log of a founder that is catching up can make it a majority by itself.
	if !remaining.HasMajority() || reportCount == 1 && len(voters) > 1 {
		return fmt.Errorf("without the peers %q this node reaches no majority; start them or restore a backup", wait.Peers)
	}
	mayReturn := func(name string) bool { return !s.state.Incarnations.IsRevoked(name) }
	if len(damaged) > 0 && !s.state.HasLostWrites && slices.ContainsFunc(wait.Peers, mayReturn) {
		return fmt.Errorf("the nodes %q have lost writes, so the peers %q may hold the only copy of acknowledged actions; start those "+
			"peers, or give up the actions with 'plimsoll recover' on a node that has lost writes", damaged, wait.Peers)
	}
	return nil
}

// listUncoveredMembers returns the members that may have committed entries beyond the highest log end of remaining.
func (s *Set) listUncoveredMembers(remaining *recovery.Round) (names []string) {
	for _, member := range s.newestMembership.Members {
		report, exists := remaining.FindReport(member.Name)
		if !exists || slices.ContainsFunc(s.groups, func(g *group) bool { return remaining.GetHighestLogEnd(g.id).IsBefore(report.Groups[g.id].LogEnd) }) {
			names = append(names, member.Name)
		}
	}
	return names
}

// recordDataLoss changes Status.DataLossID. The caller saves the state.
func (s *Set) recordDataLoss() { s.state.Incarnations.RecordDataLoss(s.environment.Random.Uint32()) }

// acceptMajorityLoss lets the next complete round take its floors from the logs that remain. It revokes no peer,
// because none has an entry beyond those.
func (s *Set) acceptMajorityLoss() {
	s.logger.Warn("recovery was forced; entries that only the damaged nodes held are lost", "nodes", s.damagedNodes)
	s.recordDataLoss()
	s.acceptedDamagedNodes = s.damagedNodes
	s.damagedNodes = nil
	s.state.HasLostWrites = false
	s.saveState()
}

// hasUnacceptedLoss reports whether the round shows a majority's loss with a node that ForceRecovery did not name.
func (s *Set) hasUnacceptedLoss() bool {
	return slices.ContainsFunc(s.round.FindMajorityLoss(), func(name string) bool { return !slices.Contains(s.acceptedDamagedNodes, name) })
}

func newRevocationError(name string) error {
	return fmt.Errorf("recovery was forced without node %q, whose log may now contradict the cell's; "+
		"empty its data directory and start it again", name)
}
