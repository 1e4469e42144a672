package recoverymodel

import "math/rand/v2"

const episodeCount = 30

var episodeWeights = [actionKindCount]int{
	heartbeat: 1, probe: 3, vote: 1, replicate: 1, campaign: 2, fairSchedule: 3, changeMembership: 3,
	restart: 1, reboot: 1, shutdown: 2, copyDisk: 1, rollback: 2, wipe: 1,
}

// randomRun draws a schedule as a sequence of episodes. Uniformly drawn actions rarely complete a quorum of five.
type randomRun struct {
	model
	random      *rand.Rand
	actions     []action
	trace       []action
	skipPercent int
}

func (r *randomRun) flipCoin() bool { return r.random.IntN(2) == 0 }

func (r *randomRun) runEpisodes() {
	r.skipPercent = 10 * max(0, r.random.IntN(4)-1)
	var kinds []actionKind
	for kind, weight := range episodeWeights {
		if actionKind(kind) == changeMembership && r.faults.changes == 0 {
			continue
		}
		for range weight*r.random.IntN(3) + weight/2 {
			kinds = append(kinds, actionKind(kind))
		}
	}
	for episode := 0; episode < episodeCount && r.verdict == pass; episode++ {
		kind := kinds[r.random.IntN(len(kinds))]
		r.runEpisode(kind)
		if kind == rollback || kind == wipe || kind == probe {
			r.tryEveryQuorum()
		}
		if r.verdict == pass && r.checksProgress && episode%3 == 2 && !r.canProgress() {
			r.verdict = stall
		}
	}
}

func (r *randomRun) tryAction(a action) {
	if r.verdict == pass && r.isEnabled(a) && r.random.IntN(100) >= r.skipPercent {
		r.applyAction(a)
		r.trace = append(r.trace, a)
	}
}

func (r *randomRun) sendToAll(kind actionKind, from int, recipients []int) {
	for _, to := range recipients {
		if to != from {
			r.tryAction(action{
				kind: kind, node: from, argument: to,
				losesReply: kind >= vote && r.random.IntN(200) < r.skipPercent, drawsLow: r.nodes[from].record.exists() && r.flipCoin(),
			})
		}
	}
}

// drawMembers returns, in random order, a majority of the committed voters and any of the other nodes.
func (r *randomRun) drawMembers() (members []int, set nodeSet) {
	voters := r.getCommittedVoters()
	voterCount := voters.countMembers()
	remainingCount := voterCount/2 + 1 + max(0, r.random.IntN(voterCount/2+3)-2)
	for _, index := range r.random.Perm(r.nodeCount) {
		if voters.hasMember(index) {
			remainingCount--
		}
		if voters.hasMember(index) && remainingCount >= 0 || !voters.hasMember(index) && r.flipCoin() {
			members, set = append(members, index), set|makeSet(index)
		}
	}
	return members, set
}

// runEpisode applies one kind of activity to a random subset of the nodes.
func (r *randomRun) runEpisode(kind actionKind) {
	members, set := r.drawMembers()
	few := members[:1+r.random.IntN(1+r.random.IntN(len(members)))]
	// pickMostly returns few once in count calls, and otherwise members.
	pickMostly := func(count int) []int {
		if r.random.IntN(count) == 0 {
			return few
		}
		return members
	}
	switch kind {
	case probe:
		for range 1 + r.random.IntN(4) {
			for _, index := range pickMostly(2) {
				if r.flipCoin() {
					r.tryAction(action{kind: retryRound, node: index})
				}
				r.sendToAll(probe, index, members)
			}
		}
	case campaign:
		for _, index := range pickMostly(2) {
			r.sendToAll(heartbeat, index, members[:1])
		}
		r.tryAction(action{kind: campaign, node: members[0]})
		r.sendToAll(vote, members[0], pickMostly(4))
		r.sendToAll(replicate, members[0], pickMostly(3))
	case fairSchedule:
		r.tryAction(action{kind: kind, node: members[0], argument: int(set)})
	case changeMembership:
		r.tryAction(action{kind: fairSchedule, node: members[0], argument: int(set)})
		for _, index := range members {
			r.tryAction(action{kind: kind, node: index, argument: r.random.IntN(r.nodeCount)})
			for range 1 + r.random.IntN(2) {
				r.sendToAll(replicate, index, pickMostly(4))
			}
		}
	case vote, replicate:
		for _, index := range members {
			r.sendToAll(kind, index, members)
		}
	case heartbeat:
		for range 10 {
			r.tryAction(r.actions[r.random.IntN(len(r.actions))])
		}
	default:
		r.injectFaults(kind, few)
	}
}

func (r *randomRun) injectFaults(kind actionKind, victims []int) {
	tryCopy := func(index int) {
		if r.flipCoin() {
			r.tryAction(action{kind: copyDisk, node: index})
		}
	}
	if kind == rollback {
		for slot := r.countCopies() - 1; slot >= 0; slot-- {
			if owner := r.copies[slot].owner.getFirst(); r.random.IntN(3) > 0 {
				r.tryAction(action{kind: rollback, node: owner, argument: slot, drawsLow: r.flipCoin()})
				tryCopy(owner)
			}
		}
		return
	}
	for _, index := range victims {
		peer := (index + 1 + r.random.IntN(r.nodeCount-1)) % r.nodeCount
		r.tryAction(action{kind: kind, node: index, argument: peer, drawsLow: r.flipCoin()})
		if kind == shutdown {
			tryCopy(index)
		}
	}
}

// tryEveryQuorum isolates each possible majority in a copy of the state, and keeps the first copy that has a violation.
func (r *randomRun) tryEveryQuorum() {
	for set := range makeSet(r.nodeCount) {
		if a := (action{kind: fairSchedule, node: set.getFirst(), argument: int(set)}); r.verdict == pass && r.isCandidateQuorum(set) && r.isEnabled(a) {
			trial := r.model
			if trial.applyAction(a); trial.isReported() {
				r.model, r.trace = trial, append(r.trace, a)
			}
		}
	}
}
