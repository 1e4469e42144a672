package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// With three voters, the leader and any follower are a majority. So the leader of the control group tells its followers
// how far it has synced, and a follower that has synced the same entry knows that it is committed, a round trip before
// the leader could say so (journal/latency.md). The rule is Raft's: a majority has stored an entry in that entry's term.
//
// A follower's commit index can then exceed its leader's. A read therefore waits for leaderService.sharedIndex.

// maxPairVoters is the largest number of voters of which two are a majority.
const maxPairVoters = 3

// acknowledgedPair holds how far the leader of term and this node have each synced that leader's log. A fence discards
// it, because the leader may have lost its disk.
type acknowledgedPair struct {
	term, leaderIndex, ownIndex uint64
}

// shareAcknowledgement takes a message of the leader to itself, whose write is synced.
func (g *group) shareAcknowledgement(m *raftpb.Message) {
	// Under an uncommitted membership, two nodes may be no majority.
	if !g.isControlAcknowledgement(m) || !g.leadership.IsLocal || m.GetTerm() != g.leadership.Term ||
		m.GetIndex() <= g.commitIndex || len(g.voters) > maxPairVoters || g.service.membershipIndex > g.commitIndex {
		return
	}
	for _, name := range g.voters {
		if p := g.set.getPeer(name); p != nil {
			g.service.sharedIndex = max(g.service.sharedIndex, m.GetIndex())
			g.sendMessage(g.getEntryLane(), &raftpb.Message{Type: m.Type, To: &p.raftID, Term: m.Term, Index: m.Index})
		}
	}
}

func (g *group) isControlAcknowledgement(m *raftpb.Message) bool {
	return g.id == ControlGroup && m.GetType() == raftpb.MsgAppResp && !m.GetReject()
}

// recordAcknowledgement takes a message from a peer, or one to a peer whose write is synced. It commits what both this
// node and its leader have acknowledged.
func (g *group) recordAcknowledgement(m *raftpb.Message) {
	if !g.isControlAcknowledgement(m) {
		return
	}
	status := g.raft.BasicStatus()
	if status.RaftState != raft.StateFollower || m.GetTerm() != status.GetTerm() {
		return
	}
	pair := &g.acknowledged
	if pair.term != m.GetTerm() {
		*pair = acknowledgedPair{term: m.GetTerm()}
	}
	switch status.Lead {
	case m.GetFrom():
		pair.leaderIndex = max(pair.leaderIndex, m.GetIndex())
	case m.GetTo():
		pair.ownIndex = max(pair.ownIndex, m.GetIndex())
	default:
		return
	}
	if index := min(pair.leaderIndex, pair.ownIndex); index > status.GetCommit() && g.hasEntry(index, pair.term) {
		// A heartbeat is the library's way to raise a follower's commit index.
		g.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &status.Lead, To: &status.ID, Term: new(pair.term), Commit: &index})
	}
}
