package recoverymodel

import "github.com/to-harbor/plimsoll/internal/raftlog/recovery"

func convertPosition(end uint8) recovery.Position { return recovery.Position{Term: uint64(end)} }

func convertReport(converted report) recovery.Report {
	return recovery.Report{IsRecovered: converted.isRecovered, HasLostWrites: converted.hasLostWrites, Groups: []recovery.GroupReport{{
		Term: uint64(converted.term), LogEnd: convertPosition(converted.logEnd), Floor: recovery.Floor{Position: convertPosition(converted.floor)},
		MembershipVersion: uint64(converted.version) + 1, Voters: converted.voters.listNames(), LatestVersion: uint64(converted.latestVersion) + 1,
	}}}
}

// matchesImplementation reports whether package recovery decides as the model does on the round of the node index.
func (m *model) matchesImplementation(index int, r *round, expected summary) bool {
	implemented := recovery.NewRound(getName(index), convertReport(r.reports[index]))
	for peer := range r.reporters.iterateMembers() {
		implemented.AddReport(getName(peer), convertReport(r.reports[peer]))
	}
	for _, checked := range []record{m.nodes[index].record, m.nodes[index].verifiedRecord} {
		converted := recovery.ShutdownRecord{ExcludedPeer: getName(checked.excludedPeer.getFirst()), MembershipVersion: uint64(checked.version) + 1}
		if implemented.HasWitnessQuorum(converted) != m.hasWitnessQuorum(index, r, checked) {
			return false
		}
	}
	term, floor := implemented.GetOutcome(0)
	return expected == summary{
		isSufficient: implemented.GetAwaitedPeers() == nil, isComplete: implemented.IsComplete(),
		hasMajorityLoss: implemented.FindMajorityLoss() != nil, term: uint8(term), floor: uint8(floor.Term),
	}
}
