package recoverymodel

// This file models the start-up protocol.

// counterStep separates an incarnation's counter from its random low bits.
const counterStep = 8

// variant selects the protocol, a baseline, or a mutant that lacks one rule.
type variant uint8

const (
	protocol variant = iota
	plainRaft
	noShutdownRecord

	noStepDown
	roundSurvivesFence
	noFloor
	voteNotSpent
	noFloorInheritance
	noFloorRefresh
	noLossCount
	noLostFloor
	recordKeepsProof
	recordWhileUnrecovered
	recordWithoutWitnesses
	oneWitnessFewer
	noExcludedPeer
	unrecoveredWitness
	noCheckRound
	recordSurvivesCheck
	noSecondRound
	witnessWithLaterMembership
	ownMembershipDecides
	noCommitNotice
)

// model is a state with the experiment that it belongs to.
type model struct {
	*experiment
	state
	// drawsLow makes the next incarnation lower than the others that have its counter.
	drawsLow bool
}

func (n *node) needsRound() bool { return !n.isRecovered || n.floor != 0 }

func (n *node) clearReachedFloor() {
	if n.log.getEnd() >= n.floor {
		n.floor, n.round = 0, round{}
		n.hasLostWrites, n.isDamaged = false, false
	}
}

func (n *node) finishRecovery() {
	n.isRecovered, n.verifiedRecord, n.round = true, record{}, round{}
	n.clearReachedFloor()
}

// drawIncarnation returns an unused incarnation of node index with the next counter.
func (m *model) drawIncarnation(index int) uint8 {
	counter := m.nodes[index].incarnations[index]/counterStep + 1
	drawn := counter*counterStep + counterStep/2
	avoidValue := func(used uint8) {
		if used/counterStep == counter && m.drawsLow {
			drawn = min(drawn, used-1)
		} else if used/counterStep == counter {
			drawn = max(drawn, used+1)
		}
	}
	for peer := range m.nodeCount {
		avoidValue(m.nodes[peer].incarnations[index])
	}
	for _, saved := range m.copies {
		avoidValue(saved.incarnations[index])
	}
	return drawn
}

func (m *model) beginRecovery(index int, verifiedRecord record) {
	n := &m.nodes[index]
	n.stepDown()
	n.incarnations[index] = m.drawIncarnation(index)
	n.isRecovered, n.record, n.verifiedRecord, n.round = false, record{}, verifiedRecord, round{}
}

func (m *model) startNode(index int, hasProof bool) {
	n := &m.nodes[index]
	n.stepDown()
	n.round, n.verifiedRecord = round{}, record{}
	switch {
	case m.variant == plainRaft, hasProof && n.isRecovered:
	case !n.record.exists():
		m.beginRecovery(index, record{})
	case m.variant == recordKeepsProof && hasProof:
		n.isRecovered, n.record = true, record{}
	}
}

// shutDown writes a record that excludes a peer. Safety must not depend on the round that looks for witnesses first, so
// only the experiments in which nodes stop for good have it.
func (m *model) shutDown(index, excludedPeer int) {
	n := &m.nodes[index]
	written := record{excludedPeer: makeSet(excludedPeer), version: n.version}
	var witnesses round
	for peer := range m.getLiveNodes().iterateMembers() {
		witnesses.addReport(peer, m.getReport(peer))
	}
	needsWitnesses := m.faults.stops > 0 && m.variant != recordWithoutWitnesses
	if m.variant != noShutdownRecord && (!needsWitnesses || m.hasWitnessQuorum(index, &witnesses, written)) {
		n.isRecovered, n.record = false, written
	}
	m.startNode(index, m.shutdownKeepsProof)
}

// deliverHeader is the fence. It reports whether the message is from and for the newest incarnations.
func (m *model) deliverHeader(from, to int) bool {
	sender, receiver := &m.nodes[from], &m.nodes[to]
	before := receiver.incarnations
	for index, incarnation := range sender.incarnations {
		receiver.incarnations[index] = max(before[index], incarnation)
	}
	if receiver.incarnations != before {
		if m.variant != noStepDown {
			receiver.stepDown()
		}
		if m.variant != roundSurvivesFence {
			receiver.round = round{}
		}
		if receiver.incarnations[to] != before[to] {
			m.beginRecovery(to, record{})
		}
	}
	return sender.incarnations[from] == receiver.incarnations[from] && sender.incarnations[to] == receiver.incarnations[to]
}

func (m *model) sendProbe(from, to int) {
	n := &m.nodes[from]
	if n.record.exists() && m.variant == noCheckRound {
		m.beginRecovery(from, n.record)
	}
	m.deliverHeader(from, to)
	before := n.incarnations
	if m.deliverHeader(to, from) && (n.incarnations == before || m.variant == roundSurvivesFence) {
		n.round.addReport(to, m.getReport(to))
		m.evaluateRound(from)
	}
}

func (m *model) getReport(index int) report {
	n := &m.nodes[index]
	return report{
		term: n.term, logEnd: n.log.getEnd(), floor: max(n.floor, n.log.getEnd()),
		version: n.version, latestVersion: n.log.countChanges(), voters: m.getAppliedVoters(index),
		isRecovered: n.isRecovered, hasLostWrites: n.hasLostWrites,
	}
}

func (r *round) addReport(index int, added report) {
	r.reporters |= makeSet(index)
	r.reports[index] = added
}

func (m *model) hasWitnessQuorum(index int, r *round, checked record) bool {
	local := r.reports[index]
	if !checked.exists() || local.version != checked.version || local.latestVersion != checked.version ||
		!local.voters.hasMember(index) || local.voters&checked.excludedPeer == 0 {
		return false
	}
	witnesses := makeSet(index)
	for peer := range (r.reporters & local.voters).iterateMembers() {
		witness := r.reports[peer]
		mayKnowChange := witness.latestVersion > local.version || witness.floor > max(witness.logEnd, local.logEnd)
		if (witness.isRecovered || m.variant == unrecoveredWitness) && (!mayKnowChange || m.variant == witnessWithLaterMembership) &&
			(!checked.excludedPeer.hasMember(peer) || m.variant == noExcludedPeer) {
			witnesses |= makeSet(peer)
		}
	}
	if m.variant == oneWitnessFewer {
		witnesses |= checked.excludedPeer
	}
	return witnesses.isMajorityOf(local.voters)
}

// summary is what a round shows about the voters of the newest membership that it reports.
type summary struct {
	isSufficient, isComplete, hasMajorityLoss bool
	term, floor                               uint8
}

func (m *model) summarizeRound(index int, r *round) (s summary) {
	newest := r.reports[index]
	for peer := range r.reporters.iterateMembers() {
		if r.reports[peer].version > newest.version && m.variant != ownMembershipDecides {
			newest = r.reports[peer]
		}
	}
	var logEnd, floor, lostFloor uint8
	var unrecovered, lost nodeSet
	for peer := range (r.reporters & (newest.voters | makeSet(index))).iterateMembers() {
		reported := r.reports[peer]
		s.term, logEnd, floor = max(s.term, reported.term), max(logEnd, reported.logEnd), max(floor, reported.floor)
		if !reported.isRecovered && peer != index {
			unrecovered |= makeSet(peer)
		}
		if reported.hasLostWrites && newest.voters.hasMember(peer) {
			lost, lostFloor = lost|makeSet(peer), max(lostFloor, reported.floor)
		}
	}
	voterCount, missingCount := newest.voters.countMembers(), (newest.voters &^ r.reporters).countMembers()
	s.isComplete = missingCount == 0
	s.isSufficient = s.isComplete || missingCount == 1 && unrecovered == 0 && (voterCount >= 5 || !newest.voters.hasMember(index)) ||
		missingCount == 2 && unrecovered == 0 && voterCount >= 5 && !newest.voters.hasMember(index)
	s.hasMajorityLoss = s.isComplete && (!isMinority(lost, newest.voters) && m.variant != noLossCount ||
		voterCount == 3 && lostFloor > logEnd && m.variant != noLostFloor)
	s.floor = floor
	if s.isComplete || m.variant == noFloorInheritance {
		s.floor = logEnd
	}
	return s
}

// evaluateRound is Set.evaluateRound of package replica.
func (m *model) evaluateRound(index int) {
	n := &m.nodes[index]
	r := n.round
	r.addReport(index, m.getReport(index))
	s := m.summarizeRound(index, &r)
	if m.comparesImplementation && !m.matchesImplementation(index, &r, s) {
		m.verdict = mismatch
	}
	switch stored := n.record; {
	case n.isRecovered:
		if s.isComplete && !s.hasMajorityLoss && m.variant != noFloorRefresh {
			n.floor, n.round = min(n.floor, s.floor), round{}
			n.clearReachedFloor()
		}
	case !n.verifiedRecord.exists() && m.hasWitnessQuorum(index, &r, stored):
		m.beginRecovery(index, stored)
		if m.variant == recordSurvivesCheck {
			n.record = stored
		}
		if m.variant == noSecondRound {
			n.finishRecovery()
		}
	case m.hasWitnessQuorum(index, &r, n.verifiedRecord):
		n.record = record{}
		n.finishRecovery()
	case !s.isSufficient:
	case stored.exists() && !n.verifiedRecord.exists():
		m.beginRecovery(index, record{})
	case s.hasMajorityLoss:
	default:
		if m.variant != voteNotSpent {
			n.term, n.hasVoted = s.term, true
		}
		n.floor, n.record = s.floor, record{}
		n.finishRecovery()
	}
}
