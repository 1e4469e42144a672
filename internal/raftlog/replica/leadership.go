package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// handoverDelay is how long a peer must have been healthy to take over from an unhealthy leader. It is also the
	// least time between two transfers, each of which can block proposals for an election timeout.
	handoverDelay = 900 * time.Millisecond
	// maxTransferDuration is how long an unhealthy leader holds back proposals for one transfer.
	maxTransferDuration = 750 * time.Millisecond
	// rebalanceDelay is how long a preferred peer must have been healthy to take over from a healthy leader.
	rebalanceDelay = 3 * time.Second
)

// Leadership is a node's view of who leads a group.
type Leadership struct {
	// Leader is empty while none is known.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// IsLocal is set once this node leads and its commit index covers every entry of earlier terms.
	IsLocal bool `json:"-"`
}

// GetLeadership returns this node's view of who leads group.
func (s *Set) GetLeadership(group int) Leadership { return s.groups[group].leadership }

func (g *group) updateLeadership() {
	previous := g.leadership
	current := Leadership{Term: g.set.log.GetHardState(g.id).Term}
	if g.role == raft.StateLeader {
		current.Leader, current.IsLocal = g.set.options.Name, g.hasEntry(g.commitIndex, current.Term)
	} else if p := g.set.getPeerByID(g.leaderID); p != nil {
		current.Leader = p.name
	}
	g.leadership = current
	if current == previous {
		return
	}
	g.isDirty = true
	if current.Term != previous.Term {
		g.election.silentTicks = 0
		g.election.leaderlessTerms++
	}
	if current.Leader != "" || !g.set.isActive() {
		g.election.silentTicks, g.election.leaderlessTerms = 0, 0
	}
	if current.Leader != previous.Leader || current.Term != previous.Term {
		g.service = leaderService{lastIndex: g.set.log.GetLastIndex(g.id)}
		clear(g.appendStreams)
		g.requeueRequests()
	}
	if current.IsLocal {
		g.service.nextTransferTick = max(g.service.nextTransferTick, g.set.tickCount+settleFactor*g.set.getDistanceTicks())
		g.set.logger.Info("this node leads", "group", g.id, "term", current.Term)
	}
}

func (g *group) tickLeader() {
	// The library's own quorum check takes up to two election timeouts.
	graceTicks := g.computeGraceTicks()
	if !g.isQuorumConnected() {
		if g.service.quorumlessTicks++; g.service.quorumlessTicks > graceTicks {
			g.restartRaft()
		}
		return
	}
	g.service.quorumlessTicks = 0
	// The library checks its quorum every electionTicks, so it gets that many ticks in the current timeout.
	if g.set.tickCount*electionTicks%(g.set.history.silenceTicks+graceTicks) < electionTicks {
		g.raft.Tick()
	}
	if g.resignIfImpaired() || g.resignIfCongested() || g.continueUrgentTransfer() {
		return
	}
	if g.set.tickCount%g.set.countTicks(g.set.options.RequestTimeout) == 0 {
		g.service.expireReplies()
	}
	if g.leadership.IsLocal {
		g.transferLeadership()
		g.reconcileMembership()
	}
	g.service.previousCommitIndex = g.commitIndex
}

// Drain hands over the groups of a node that is about to stop. Any ready peer will do, however recently it has started.
func (s *Set) Drain() {
	s.health.mayLead, s.health.isDraining = false, true
	s.sendHeartbeats() // The successor must know of this before it leads, or it hands the groups back.
	for _, g := range s.groups {
		if g.canAppend() {
			g.service.nextTransferTick = 0
			g.transferLeadership()
			g.markDirty()
		}
	}
}

// transferLeadership hands the group to the most preferred voter that is healthy and has caught up. If there is none, a
// leader that is not ready takes one that is: a short stall can leave every other node unhealthy for healthPenalty.
func (g *group) transferLeadership() {
	s := g.set
	if s.tickCount < g.service.nextTransferTick {
		return
	}
	candidates, requiredTicks := g.voters, s.countTicks(handoverDelay)
	if s.isHealthy() {
		candidates, requiredTicks = g.voters[:max(slices.Index(g.voters, s.options.Name), 0)], s.countTicks(rebalanceDelay)
	}
	successor := g.findSuccessor(candidates, func(p *peer) bool {
		// A peer that has stalled or was congested gets a group only from an unhealthy leader, or to join the groups that it leads.
		return p.heartbeat.isHealthy && p.healthyTicks >= requiredTicks &&
			(!s.isHealthy() || len(p.heartbeat.ledGroups) > 0 || !s.history.hasStalled(p) && !p.traits.WasCongested)
	})
	if successor == nil && !s.isReady() {
		successor = g.findSuccessor(candidates, func(p *peer) bool {
			isReady := p.readyTicks >= requiredTicks || s.health.isDraining && p.heartbeat.isReady
			return isReady && s.isConnected(p) && p.heartbeat.connectedCount >= s.health.connectedCount
		})
	}
	if successor != nil {
		s.logger.Info("transferring leadership", "group", g.id, "peer", successor.name, "healthy", s.isHealthy())
		g.service.nextTransferTick = s.tickCount + s.countTicks(handoverDelay)
		g.service.urgentSuccessor = nil
		if !s.isHealthy() {
			g.service.urgentSuccessor = successor
			g.service.resignAtTick = s.tickCount + s.countTicks(maxTransferDuration)
		}
		g.raft.TransferLeader(successor.raftID)
	}
}

// continueUrgentTransfer reports whether this node has stepped down. The library aborts a transfer after one election
// timeout, within which an overloaded leader never replicates its last entry. So an unhealthy leader repeats it at once,
// before it takes a further entry, and steps down after maxTransferDuration.
func (g *group) continueUrgentTransfer() (hasResigned bool) {
	s, successor := g.set, g.service.urgentSuccessor
	if successor == nil || !g.canAppend() {
		return false
	}
	if s.isHealthy() || !s.isConnected(successor) || !successor.heartbeat.isReady {
		g.service.urgentSuccessor = nil
		return false
	}
	if s.tickCount < g.service.resignAtTick {
		g.service.nextTransferTick = s.tickCount + s.countTicks(handoverDelay)
		g.raft.TransferLeader(successor.raftID)
		return false
	}
	g.resign("the transfer of leadership has timed out")
	return true
}

func (g *group) resign(reason string) {
	s := g.set
	s.logger.Warn("stepping down, because "+reason, "group", g.id)
	g.election.abstainsUntilTick = s.tickCount + s.countTicks(handoverDelay)
	g.processReady()
	g.restartRaft()
}

// findSuccessor returns the first of candidates that is an eligible peer and has caught up, or nil.
func (g *group) findSuccessor(candidates []string, isEligible func(*peer) bool) *peer {
	for _, name := range candidates {
		if p := g.set.getPeer(name); p != nil && isEligible(p) && g.isCaughtUp(p) {
			return p
		}
	}
	return nil
}

// isCaughtUp reports whether p has synced everything that was committed one tick ago.
func (g *group) isCaughtUp(p *peer) bool {
	isCaughtUp := false
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == p.raftID {
			isCaughtUp = progress.State == tracker.StateReplicate && progress.Match >= g.service.previousCommitIndex
		}
	})
	return isCaughtUp
}
