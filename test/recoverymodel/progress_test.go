package recoverymodel

// This file has the fault-free schedules, which are the steps of a coarse search and the check of progress.

// runRound probes each peer in members. A partial round is then discarded.
func (m *model) runRound(index int, members nodeSet) {
	n := &m.nodes[index]
	n.round = round{}
	for peer := range members.iterateMembers() {
		if peer != index && n.needsRound() {
			m.sendProbe(index, peer)
		}
	}
	n.round = round{}
}

func (m *model) exchangeHeaders(members nodeSet) {
	for from := range members.iterateMembers() {
		for to := range members.iterateMembers() {
			if m.nodes[from].incarnations != m.nodes[to].incarnations {
				m.deliverHeader(from, to)
			}
		}
	}
}

// runElection lets the node index campaign in a new term and replicate to members. It reports whether that commits.
func (m *model) runElection(index int, members nodeSet) bool {
	m.exchangeHeaders(members)
	if !m.canCampaign(index) {
		return false
	}
	var term uint8
	for peer := range members.iterateMembers() {
		term = max(term, m.nodes[peer].term+1)
	}
	m.startCampaign(index, term)
	for _, kind := range []actionKind{vote, replicate} {
		for peer := range members.iterateMembers() {
			if a := (action{kind: kind, node: index, argument: peer}); peer != index && m.isEnabled(a) {
				m.applyAction(a)
			}
		}
	}
	return m.committed&getFirstEntry(term) != 0
}

// runRounds repeats the rounds of members until nothing changes.
func (m *model) runRounds(members nodeSet) {
	for isChanged := true; isChanged; {
		before := m.nodes
		m.exchangeHeaders(members)
		for index := range members.iterateMembers() {
			m.runRound(index, members)
		}
		isChanged = m.nodes != before
	}
}

// runFairSchedule lets members communicate without faults, and reports whether one of them commits a new entry.
func (m *model) runFairSchedule(members nodeSet) bool {
	m.runRounds(members)
	for from := range members.iterateMembers() {
		for to := range members.iterateMembers() {
			if m.nodes[from].version > m.nodes[to].version {
				m.sendHeartbeat(from, to)
			}
		}
	}
	for index := range members.iterateMembers() {
		// As with a pre-vote, a campaign that fails changes nothing.
		if trial := *m; trial.runElection(index, members) || trial.verdict != pass {
			*m = trial
			return true
		}
	}
	return false
}

// canProgress reports whether the live nodes commit, and every live voter catches up. A node that commits its own
// removal steps down, and so a second election may be needed.
func (m *model) canProgress() bool {
	trial, live := *m, m.getLiveNodes()
	for range 2 {
		if !trial.runFairSchedule(live) || trial.verdict != pass {
			return false
		}
		if live&trial.getCommittedVoters()&trial.selectNodes((*node).needsRound) == 0 {
			return true
		}
	}
	return false
}
