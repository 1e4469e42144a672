package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
)

const (
	// staggerTicks separates the campaigns of consecutive candidates, whose ticks can be one tick out of phase.
	staggerTicks = 2
	// maxBackoffShift limits the doubling of the election timeout after terms without a leader.
	maxBackoffShift = 4
)

// electionTimer replaces the library's timer, whose jitter comes from crypto/rand and allows split votes. Followers
// are never ticked. They campaign one after another, in an order that all of them derive from the heartbeats.
type electionTimer struct {
	// silentTicks counts from the last message of a leader or the last term change.
	silentTicks int64
	// leaderlessTerms counts the term changes since a leader was last known.
	leaderlessTerms int64
	// The timer stops while a vote of this node waits for its disk.
	unsyncedVoteCount int
	campaignedAtTick  int64
	// preVotedTerm is the last term for which a granted pre-vote restarted the timer.
	preVotedTerm uint64
	// abstainsUntilTick keeps a leader that has stepped down from winning again by its longer log.
	abstainsUntilTick   int64
	nextResignationTick int64
	// resignedLeadership is the last one that a heartbeat of its leader has ended.
	resignedLeadership Leadership
}

func (g *group) tick() {
	g.processReady()
	g.isDirty = true
	if g.role == raft.StateLeader {
		g.tickLeader()
		return
	}
	e := &g.election
	if e.unsyncedVoteCount > 0 && g.leaderID == raft.None {
		return
	}
	e.silentTicks++
	// The heartbeats of a busy leader queue behind its other work, so any message of it counts.
	if leader := g.set.getPeerByID(g.leaderID); leader != nil && slices.Contains(leader.heartbeat.ledGroups, uint64(g.id)) {
		e.silentTicks = min(e.silentTicks, g.set.tickCount-leader.heardAtTick)
	}
	if e.silentTicks < g.set.history.silenceTicks {
		return
	}
	_ = g.raft.ForgetLeader() // From now on this node grants pre-votes.
	if e.silentTicks > g.getElectionTimeout() && g.set.tickCount >= e.campaignedAtTick+g.set.scaleTicks(staggerTicks) {
		g.campaign()
	}
}

// getElectionTimeout returns this node's turn in ticks: after the connected voters that are fitter, and after the
// equally fit ones that the group prefers. Backoff lets elections finish when every disk is slow.
func (g *group) getElectionTimeout() int64 {
	s := g.set
	ownIndex, ownFitness := slices.Index(g.voters, s.options.Name), computeFitness(s.isHealthy(), s.isReady())
	var rank int64
	for index, name := range g.voters {
		p := s.getPeer(name)
		if p == nil || !s.isConnected(p) {
			continue
		}
		if fitness := computeFitness(p.heartbeat.isHealthy, p.heartbeat.isReady); fitness > ownFitness || fitness == ownFitness && index < ownIndex {
			rank++
		}
	}
	backoffShift := min(max(g.election.leaderlessTerms-1, 0), maxBackoffShift)
	return s.history.silenceTicks - s.history.baseTicks + s.scaleTicks(electionTicks+rank*staggerTicks)<<backoffShift
}

// campaign starts a pre-vote if this node could win it.
func (g *group) campaign() {
	s := g.set
	if s.isActive() && s.tickCount >= g.election.abstainsUntilTick && g.election.unsyncedVoteCount == 0 && slices.Contains(g.voters, s.options.Name) &&
		g.isQuorumConnected() && !g.isBelowFloor(g.getLastPosition()) {
		g.election.campaignedAtTick = s.tickCount
		_ = g.raft.Campaign()
		g.markDirty()
	}
}

// expireLease skips the wait for a leader that is known to be gone.
func (g *group) expireLease() {
	g.election.silentTicks = max(g.election.silentTicks, g.set.history.silenceTicks)
	_ = g.raft.ForgetLeader()
	g.markDirty()
}

// admitElectionMessage reports whether Raft may see a vote request or a leadership transfer.
func (g *group) admitElectionMessage(m *raftpb.Message) bool {
	g.processReady()
	if m.GetType() == raftpb.MsgTimeoutNow {
		return !g.isBelowFloor(g.getLastPosition())
	}
	candidate := recovery.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if g.isBelowFloor(candidate) {
		return false
	}
	if m.GetFrom() == g.leaderID && m.GetTerm() > g.leadership.Term {
		_ = g.raft.ForgetLeader() // The leader itself says that its term is over.
	}
	if m.GetType() == raftpb.MsgPreVote && g.isNextCandidate(candidate) {
		g.campaign()
	}
	// Of two equal pre-vote requests that cross, only one is granted. Both would lead to a split vote.
	isCrossing := m.GetType() == raftpb.MsgPreVote && g.role == raft.StatePreCandidate &&
		g.set.tickCount-g.election.campaignedAtTick <= g.set.getDistanceTicks() && m.GetTerm() == g.leadership.Term+1
	return !isCrossing || candidate != g.getLastPosition() || m.GetFrom() < m.GetTo()
}

// isNextCandidate reports whether this node, which has lost its leader too, must refuse a candidate whose log ends at
// position. Waiting for its own turn would then only prolong the election.
func (g *group) isNextCandidate(position recovery.Position) bool {
	return g.role == raft.StateFollower && g.leaderID == raft.None && g.election.leaderlessTerms == 0 &&
		g.set.isHealthy() && position.IsBefore(g.getLastPosition())
}

// sendPreVote answers a pre-vote request. A grant gives the candidate one timeout to sync its term and ask for votes,
// but only once per term, so that a candidate that cannot win does not hold up this node.
func (g *group) sendPreVote(response *raftpb.Message) {
	if e := &g.election; !response.GetReject() && response.GetTerm() > e.preVotedTerm {
		e.preVotedTerm, e.silentTicks = response.GetTerm(), 0
	}
	g.sendMessage(platform.LaneConsensus, response)
}

func (g *group) setRole(role raft.StateType, leaderID uint64) {
	wasLeader := g.role == raft.StateLeader
	g.role, g.leaderID = role, leaderID
	if wasLeader && leaderID == raft.None {
		g.set.environment.Loop.Post(g.reclaimLeadership)
	}
}

// reclaimLeadership campaigns at once if this node stopped leading without a successor: because of a fence, or of the
// higher term of a failed candidate. Its followers would otherwise wait for the election timeout.
func (g *group) reclaimLeadership() {
	g.processReady()
	vote := g.set.log.GetHardState(g.id).Vote
	if g.role == raft.StateFollower && g.leaderID == raft.None && (vote == raft.None || vote == getRaftID(g.set.options.Name)) {
		g.campaign()
	}
}
