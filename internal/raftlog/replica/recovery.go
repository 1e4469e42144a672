package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
)

// beginRecovery starts a new incarnation, which takes no part in Raft until a round has ended its recovery.
// verifiedRecord is the shutdown record that witnesses have just confirmed, or nil.
func (s *Set) beginRecovery(verifiedRecord *recovery.ShutdownRecord) {
	// One write stores the incarnation and erases the record, which must not prove the disk a second time.
	s.state.IsRecovered = false
	s.state.ShutdownRecord = nil
	s.state.Incarnations.Advance(s.options.Name, s.environment.Random.Uint32())
	s.verifiedRecord = verifiedRecord
	s.saveState()
	s.unsyncedIncarnationCount++
	s.log.Sync(func() {
		s.unsyncedIncarnationCount--
		s.sendProbes()
	})
	s.updatePeers()
	if s.state.Cell == nil {
		s.tryFormCell()
		return
	}
	s.logger.Info("asking the peers for their log positions before voting", "incarnation", s.getIncarnation())
	s.startRound()
	s.evaluateRound()
}

// evaluateRecoveryRound ends the recovery, or its check of the shutdown record, once the reports suffice.
func (s *Set) evaluateRecoveryRound() {
	record, round := s.state.ShutdownRecord, s.round
	switch {
	case len(s.peers) == 0 && s.tickCount < s.soleRecoveryTick:
		// If the cell has grown since the state of this disk, its other members send their membership meanwhile.
	case record != nil && round.HasWitnessQuorum(*record):
		s.logger.Info("the peers have confirmed the shutdown record", "excluded_peer", record.ExcludedPeer)
		s.beginRecovery(record)
	case s.verifiedRecord != nil && round.HasWitnessQuorum(*s.verifiedRecord):
		// The disk has every vote and acknowledgement, so it needs neither a spent vote nor a new floor.
		s.finishRecovery()
	case len(round.GetAwaitedPeers()) > 0:
	case record != nil:
		s.beginRecovery(nil)
	case s.hasUnacceptedLoss():
		s.waitAfterMajorityLoss()
	default:
		// This node's vote may elect a leader before the floor's owner has lowered it.
		if round.HasUnreachedFloor() {
			s.recordDataLoss()
		}
		s.adoptRoundOutcome()
		s.finishRecovery()
	}
}

// adoptRoundOutcome replaces the votes and acknowledgements that this node may have forgotten.
func (s *Set) adoptRoundOutcome() {
	for _, g := range s.groups {
		term, floor := s.round.GetOutcome(g.id)
		// A vote for itself marks this node's vote in that term as spent.
		state := s.log.GetHardState(g.id)
		state.Term = max(state.Term, term)
		state.Vote = getRaftID(s.options.Name)
		s.log.SetHardState(g.id, state)
		delete(s.state.Floors, g.id)
		if g.getLastPosition().IsBefore(floor.Position) {
			s.state.Floors[g.id] = floor
		}
		g.restartRaft()
	}
}

func (s *Set) finishRecovery() {
	s.endRound()
	s.verifiedRecord = nil
	s.state.IsRecovered = true
	s.saveState()
	s.activate()
	s.logger.Info("recovery has finished", "groups_behind", len(s.state.Floors))
}

// fence handles the news that a node has a new incarnation. The votes and acknowledgements that this node has counted
// may be ones that the earlier incarnation gave and the new one has forgotten, so it drops them by stepping down.
func (s *Set) fence(received recovery.Incarnations) {
	name := s.options.Name
	isSuperseded := received[name] > s.getIncarnation()
	if isSuperseded && received.IsRevoked(name) {
		s.fail(newRevocationError(name))
		return
	}
	s.stepDownEverywhere()
	s.state.Incarnations.Merge(received)
	s.saveState()
	switch {
	case isSuperseded:
		s.beginRecovery(nil)
	case s.round != nil:
		s.startRound()
		s.sendProbes()
	}
}

// stepDownEverywhere makes this node a follower in every group. It sends what Raft decided before, so that those
// messages still carry the header under which they were decided.
func (s *Set) stepDownEverywhere() {
	s.writeAndSend()
	for _, g := range s.groups {
		g.acknowledged = acknowledgedPair{}
		if g.role != raft.StateFollower {
			g.restartRaft()
		}
	}
}

func (s *Set) getReport() recovery.Report {
	report := recovery.Report{IsRecovered: s.state.IsRecovered, HasLostWrites: s.state.HasLostWrites}
	for _, g := range s.groups {
		floor := recovery.Floor{Position: g.getLastPosition(), Holder: s.options.Name}
		if g.isBelowFloor(floor.Position) {
			floor = s.state.Floors[g.id]
		}
		latest := g.getLatestMembership()
		var latestMembers []string
		for _, member := range latest.Members {
			latestMembers = append(latestMembers, member.Name)
		}
		report.Groups = append(report.Groups, recovery.GroupReport{
			Term: s.log.GetHardState(g.id).Term, LogEnd: g.getLastPosition(), Floor: floor,
			MembershipVersion: g.getMembership().Version, Voters: g.voters,
			LatestVersion: latest.Version, LatestMembers: latestMembers,
		})
	}
	return report
}
