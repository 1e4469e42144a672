package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// handoverTicks is how long a peer must have been healthy to take over from an unhealthy leader. It is also the
	// least time between two transfers, each of which can block proposals for an election timeout.
	handoverTicks = 3 * electionTicks
	// rebalanceTicks is how long a preferred peer must have been healthy to take over from a healthy leader.
	rebalanceTicks = 10 * electionTicks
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

// orderVoters orders the sorted names by the preference of group. The first choices of consecutive groups differ, and
// so do the second choices of the groups that share a first choice, which spreads a failed node's groups too.
func orderVoters(names []string, group int) []string {
	if len(names) < 2 {
		return names
	}
	first := group % len(names)
	others := slices.Concat(names[first+1:], names[:first])
	second := group / len(names) % len(others)
	return slices.Concat(names[first:first+1], others[second:], others[:second])
}

func (g *group) updateLeadership() {
	previous := g.leadership
	current := Leadership{Term: g.set.log.GetHardState(g.id).Term}
	if g.role == raft.StateLeader {
		current.Leader, current.IsLocal = g.set.options.Name, g.hasEntry(g.commitIndex, current.Term)
	} else if p := g.set.getPeerByID(g.leaderID); p != nil {
		current.Leader = p.name
	}
	if g.leadership = current; current == previous {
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
		g.set.logger.Info("this node leads", "group", g.id, "term", current.Term)
	}
}

func (g *group) tickLeader() {
	// The library's own quorum check takes up to two election timeouts.
	if !g.isQuorumConnected() {
		g.restartRaft()
		return
	}
	g.raft.Tick()
	g.service.expireReplies(g.set.tickCount)
	if g.leadership.IsLocal {
		g.transferLeadership()
		g.reconcileMembership()
	}
	g.service.previousCommitIndex = g.commitIndex
}

// transferLeadership hands the group to the most preferred voter that is healthy and has caught up.
func (g *group) transferLeadership() {
	s := g.set
	if s.tickCount < g.service.nextTransferTick {
		return
	}
	candidates, requiredTicks := g.voters, int64(handoverTicks)
	if s.isHealthy() {
		candidates, requiredTicks = g.voters[:max(slices.Index(g.voters, s.options.Name), 0)], rebalanceTicks
	}
	for _, name := range candidates {
		if p := s.getPeer(name); p != nil && p.healthyTicks >= requiredTicks && g.isCaughtUp(p) {
			s.logger.Info("transferring leadership", "group", g.id, "peer", name, "healthy", s.isHealthy())
			g.service.nextTransferTick = s.tickCount + handoverTicks
			g.raft.TransferLeader(p.raftID)
			return
		}
	}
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
