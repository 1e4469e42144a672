package recoverymodel

import "fmt"

// This file has the fault model and the scheduler's actions.

type actionKind uint8

const (
	// The argument of these is a peer.
	heartbeat actionKind = iota
	probe
	vote
	replicate
	replicatePartly
	shutdown
	changeMembership
	// The argument of these is a nodeSet.
	atomicRound
	atomicElection
	fairSchedule
	// The argument of a rollback is the index of a disk copy.
	rollback
	campaign
	retryRound
	stop
	restart
	reboot
	copyDisk
	wipe
	actionKindCount
)

var actionNames = [actionKindCount]string{
	"sends a heartbeat to", "probes", "asks for the vote of", "replicates to", "replicates partly to",
	"shuts down and starts, excluding", "proposes to add or remove",
	"runs a round with", "is elected by and commits with", "recovers, elects and commits with",
	"is rolled back", "campaigns", "restarts its round", "stops for good", "restarts with its proof", "crashes and reboots",
	"has its disk copied", "loses its disk",
}

type action struct {
	kind                 actionKind
	node, argument       int
	losesReply, drawsLow bool
}

func (a action) String() string {
	text := getName(a.node) + " " + actionNames[a.kind]
	switch {
	case a.kind <= changeMembership:
		text += " " + getName(a.argument)
	case a.kind <= fairSchedule:
		text += fmt.Sprint(" ", nodeSet(a.argument).listNames())
	}
	if a.losesReply {
		text += ", and the reply is lost"
	}
	return text
}

func (e *experiment) listActions() (actions []action) {
	add := func(kind actionKind, index, argument int) {
		added := action{kind: kind, node: index, argument: argument}
		actions = append(actions, added)
		// A probe whose reply is lost equals a heartbeat.
		added.losesReply = kind == vote || kind == replicate
		added.drawsLow = kind == probe || kind == atomicRound || kind == rollback || kind == wipe
		if added.losesReply || added.drawsLow {
			actions = append(actions, added)
		}
	}
	for index := range e.nodeCount {
		for peer := range e.nodeCount {
			for kind := heartbeat; kind <= changeMembership; kind++ {
				isCoarseAction := kind >= shutdown || kind == replicate && e.faults.changes > 0
				if (peer != index || kind == changeMembership) && (!e.isCoarse || isCoarseAction) {
					add(kind, index, peer)
				}
			}
		}
		for set := range makeSet(e.nodeCount) {
			if e.isCoarse && set.hasMember(index) && e.isCandidateQuorum(set) {
				add(atomicRound, index, int(set))
				add(atomicElection, index, int(set))
			}
		}
		for slot := range min(int(e.faults.rollbacks), maxCopyCount) {
			add(rollback, index, slot)
		}
		for kind := campaign; kind < actionKindCount; kind++ {
			if !e.isCoarse || kind > retryRound {
				add(kind, index, 0)
			}
		}
	}
	return actions
}

// isCandidateQuorum reports whether set is large enough to be a majority of some membership.
func (e *experiment) isCandidateQuorum(set nodeSet) bool {
	return 2*set.countMembers() > max(3, e.voterCount-int(e.faults.changes))
}

func (e *experiment) makeInitialModel() model {
	m := model{experiment: e, state: state{remaining: e.faults}}
	m.memberships[0] = makeRange(e.voterCount)
	for index := range e.nodeCount {
		m.nodes[index].isRecovered = true
	}
	for _, a := range e.prefix {
		if m.isEnabled(a) {
			m.applyAction(a)
		}
	}
	return m
}

func (m *model) selectNodes(isSelected func(*node) bool) (selected nodeSet) {
	for index := range m.nodeCount {
		if isSelected(&m.nodes[index]) {
			selected |= makeSet(index)
		}
	}
	return selected
}

func (m *model) getLiveNodes() nodeSet {
	return m.selectNodes(func(n *node) bool { return !n.isDown })
}

func (m *model) getDamagedNodes() nodeSet {
	return m.selectNodes(func(n *node) bool { return n.isDamaged })
}

func isMinority(set, voters nodeSet) bool {
	return 2*(set&voters).countMembers() < voters.countMembers()
}

// canLoseDisk keeps the damaged nodes a minority of every membership. With allowsEvidentLoss it also permits the
// losses of which the cell has evidence.
func (m *model) canLoseDisk(index int, isWipe bool) bool {
	damaged, isEvident := m.getDamagedNodes(), m.allowsEvidentLoss
	for peer := range damaged.iterateMembers() {
		n := &m.nodes[peer]
		isEvident = isEvident && n.hasLostWrites && (isWipe || n.isRecovered && peer != index)
	}
	var firstTerm uint8
	if lastChangeEnd := (m.committed & changeEntries).getEnd(); m.ignoresFormerMemberships && lastChangeEnd > 0 {
		firstTerm = (lastChangeEnd - 1) / 2
	}
	for _, voters := range m.memberships[firstTerm:] {
		if voters != 0 && !isMinority(damaged|makeSet(index), voters) {
			return isEvident
		}
	}
	return true
}

func (m *model) isEnabled(a action) bool {
	n := &m.nodes[a.node]
	// The nodes that stop for good do so first.
	isOtherFault := a.kind == shutdown || a.kind == rollback || a.kind > stop
	if n.isDown || a.kind <= replicatePartly && m.nodes[a.argument].isDown || isOtherFault && m.remaining.stops > 0 {
		return false
	}
	if a.drawsLow && (a.kind == probe || a.kind == atomicRound) && !n.record.exists() {
		return false
	}
	switch a.kind {
	case heartbeat:
		peer := &m.nodes[a.argument]
		return n.incarnations != peer.incarnations || n.term > peer.term || n.version > peer.version
	case probe:
		return n.needsRound() && !n.round.reporters.hasMember(a.argument)
	case vote:
		return n.role == candidate && !n.supporters.hasMember(a.argument) && m.getAppliedVoters(a.node).hasMember(a.argument)
	case replicate, replicatePartly:
		return n.role == leader
	case changeMembership:
		return m.remaining.changes > 0 && m.canChangeMembership(a.node, a.argument)
	case atomicRound:
		return n.needsRound() && nodeSet(a.argument)&^m.getLiveNodes() == 0
	case atomicElection:
		return m.canCampaign(a.node) && m.canStartTerm(nodeSet(a.argument))
	case fairSchedule:
		return m.canStartTerm(nodeSet(a.argument))
	case campaign:
		return m.canCampaign(a.node) && n.term < m.maxTerm
	case retryRound:
		return n.round.reporters != 0
	default:
		return m.isFaultEnabled(a)
	}
}

func (m *model) canStartTerm(members nodeSet) bool {
	return members&m.selectNodes(func(n *node) bool { return n.isDown || n.term >= m.maxTerm }) == 0
}

func (m *model) isFaultEnabled(a action) bool {
	n := &m.nodes[a.node]
	switch a.kind {
	case shutdown:
		return m.remaining.shutdowns > 0 && (n.isRecovered || m.variant == recordWhileUnrecovered) &&
			m.getAppliedVoters(a.node).hasMember(a.argument) && (m.nodes[a.argument].isDown || m.faults.stops == 0)
	case rollback:
		saved := &m.copies[a.argument]
		return m.remaining.rollbacks > 0 && saved.owner == makeSet(a.node) && saved.disk != n.disk && m.canLoseDisk(a.node, false)
	case stop:
		return m.remaining.stops > 0
	case restart:
		return m.remaining.restarts > 0
	case reboot:
		return m.remaining.reboots > 0
	case copyDisk:
		return m.countCopies() < min(int(m.remaining.rollbacks), maxCopyCount)
	default:
		return m.remaining.wipes > 0 && m.canLoseDisk(a.node, true)
	}
}

func (m *model) applyAction(a action) {
	n := &m.nodes[a.node]
	m.drawsLow = a.drawsLow
	switch a.kind {
	case heartbeat:
		m.sendHeartbeat(a.node, a.argument)
	case probe:
		m.sendProbe(a.node, a.argument)
	case vote:
		m.requestVote(a.node, a.argument, a.losesReply)
	case replicate, replicatePartly:
		m.sendEntries(a.node, a.argument, a.losesReply, a.kind == replicatePartly)
	case changeMembership:
		m.remaining.changes--
		m.changeMembership(a.node, a.argument)
	case atomicRound:
		m.runRound(a.node, nodeSet(a.argument))
	case atomicElection:
		m.runElection(a.node, nodeSet(a.argument))
	case fairSchedule:
		m.runFairSchedule(nodeSet(a.argument))
	case campaign:
		m.startCampaign(a.node, n.term+1)
	case retryRound:
		n.round = round{}
	default:
		m.applyFault(a)
	}
}

func (m *model) applyFault(a action) {
	n := &m.nodes[a.node]
	switch a.kind {
	case shutdown:
		m.remaining.shutdowns--
		m.shutDown(a.node, a.argument)
	case rollback:
		m.remaining.rollbacks--
		m.replaceDisk(a.node, m.copies[a.argument].disk)
		copy(m.copies[a.argument:], m.copies[a.argument+1:])
		m.copies[maxCopyCount-1] = diskCopy{}
	case stop:
		m.remaining.stops--
		*n = node{isDown: true}
	case restart:
		m.remaining.restarts--
		m.startNode(a.node, true)
	case reboot:
		m.remaining.reboots--
		m.startNode(a.node, false)
	case copyDisk:
		m.copies[m.countCopies()] = diskCopy{n.disk, makeSet(a.node)}
	default:
		m.remaining.wipes--
		m.replaceDisk(a.node, disk{hasLostWrites: true})
	}
}

func (m *model) replaceDisk(index int, replacement disk) {
	m.nodes[index].disk, m.nodes[index].isDamaged = replacement, true
	m.startNode(index, false)
}
