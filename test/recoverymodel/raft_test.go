package recoverymodel

// This file models Raft as go.etcd.io/raft has it: a node applies a membership change once it knows of the commit.

func (n *node) stepDown() { n.role, n.supporters = follower, 0 }

func (n *node) observeTerm(term uint8) {
	if term > n.term {
		n.term, n.hasVoted = term, false
		n.stepDown()
	}
}

func (m *model) canCampaign(index int) bool {
	return !m.nodes[index].needsRound() && m.getAppliedVoters(index).hasMember(index)
}

func (m *model) startCampaign(index int, term uint8) {
	n := &m.nodes[index]
	n.term, n.hasVoted, n.role, n.supporters = term, true, candidate, makeSet(index)
}

// deliverRaftRequest reports whether to handles a request of from in the term of from.
func (m *model) deliverRaftRequest(from, to int) bool {
	sender, receiver := &m.nodes[from], &m.nodes[to]
	if !m.deliverHeader(from, to) || !receiver.isRecovered {
		return false
	}
	receiver.observeTerm(sender.term)
	return receiver.term == sender.term
}

// addSupporter delivers the positive reply of from, and reports whether it completes a majority.
func (m *model) addSupporter(from, to int) bool {
	n := &m.nodes[to]
	m.deliverHeader(from, to)
	if n.role == follower {
		return false
	}
	n.supporters |= makeSet(from)
	return n.supporters.isMajorityOf(m.getAppliedVoters(to))
}

func (m *model) requestVote(from, to int, losesReply bool) {
	n, voter := &m.nodes[from], &m.nodes[to]
	if !m.deliverRaftRequest(from, to) || voter.hasVoted || n.log.getEnd() < voter.log.getEnd() ||
		(n.log.getEnd() < voter.floor && m.variant != noFloor) {
		return
	}
	voter.hasVoted = true
	if losesReply || !m.addSupporter(to, from) {
		return
	}
	entry := getFirstEntry(n.term)
	if m.elected&entry != 0 {
		m.verdict = twoLeaders
	}
	m.elected |= entry
	n.role, n.supporters, n.log = leader, makeSet(from), n.log|entry
}

// sendEntries copies the leader's log and commit index. If isPartial, it omits the last entry.
func (m *model) sendEntries(from, to int, losesReply, isPartial bool) {
	n, peer := &m.nodes[from], &m.nodes[to]
	if !m.deliverRaftRequest(from, to) {
		return
	}
	peer.stepDown()
	sent := n.log
	if isPartial {
		sent &^= 1 << (sent.getEnd() - 1)
	}
	if sent&^peer.log != 0 {
		peer.log = sent
		peer.clearReachedFloor()
	}
	if peer.version > peer.log.countChanges() {
		m.verdict, peer.version = dataLoss, 0
	}
	peer.version = max(peer.version, min(n.version, sent.countChanges()))
	if !losesReply && !isPartial && m.addSupporter(to, from) {
		m.commitLog(from)
	}
}

func (m *model) commitLog(index int) {
	n := &m.nodes[index]
	older, newer := min(m.committed, n.log), max(m.committed, n.log)
	if older&^newer != 0 {
		m.verdict = dataLoss
	}
	m.committed = newer
	n.supporters = makeRange(m.nodeCount)
	n.version = n.log.countChanges()
	if !m.getAppliedVoters(index).hasMember(index) {
		n.stepDown()
	}
}

// sendHeartbeat tells to of the term of from, and of the last change that from has applied.
func (m *model) sendHeartbeat(from, to int) {
	n, peer := &m.nodes[from], &m.nodes[to]
	if !m.deliverHeader(from, to) || !n.isRecovered || !peer.isRecovered {
		return
	}
	peer.observeTerm(n.term)
	if peer.version < n.version && peer.log&n.log.findChange(n.version) != 0 && m.variant != noCommitNotice {
		peer.version = n.version
		peer.stepDown()
	}
}

// canChangeMembership reports whether the node index may add or remove subject. It must have committed in its term.
func (m *model) canChangeMembership(index, subject int) bool {
	n, voters := &m.nodes[index], m.getAppliedVoters(index)^makeSet(subject)
	return n.role == leader && n.supporters == makeRange(m.nodeCount) && n.log&getChangeEntry(n.term) == 0 &&
		voters.countMembers() >= 3 && isMinority(m.getDamagedNodes(), voters)
}

func (m *model) changeMembership(index, subject int) {
	n := &m.nodes[index]
	m.memberships[n.term] = m.getAppliedVoters(index) ^ makeSet(subject)
	n.log |= getChangeEntry(n.term)
	n.supporters = makeSet(index)
}
