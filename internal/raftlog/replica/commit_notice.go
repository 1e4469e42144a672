package replica

// A node applies a membership change once a leader has told it of the commit. If that leader fails first, a promoted
// learner can have the best log without knowing that it may campaign, while the peers that know of the promotion need
// its vote. So the nodes of a leaderless group tell each other what is committed.

func (s *Set) announceCommits() {
	if s.newestMembership.Version == 1 || s.tickCount%electionTicks != 0 {
		return
	}
	commits := map[int]Position{}
	for _, g := range s.groups {
		if g.leadership.Leader == "" {
			commits[g.id] = g.getPosition(g.commitIndex)
		}
	}
	for _, p := range s.peers {
		if len(commits) > 0 {
			s.sendNotice(p, notice{Commits: commits})
		}
	}
}

func (s *Set) applyAnnouncedCommits(commits map[int]Position) {
	for _, g := range s.groups {
		position, exists := commits[g.id]
		if !exists || position.Membership.Version <= g.getMembership().Version {
			continue
		}
		s.writeAndSend()
		if position.Index > g.commitIndex && g.hasEntry(position.Index, position.Term) {
			g.commitPosition(position)
			s.updatePeers()
			s.saveState()
		}
	}
}
