package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/raftlog/wal"
)

const (
	maxAppendBytes      = 1 << 20
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 256
)

// group connects one raft.RawNode to the log and the network.
type group struct {
	set  *Set
	id   int
	raft *raft.RawNode
	// isDirty is set while Raft or the request queues may have work for the next flush.
	isDirty bool

	role        raft.StateType
	leaderID    uint64
	leadership  Leadership
	commitIndex uint64
	// appliedIndex is how far the library considers the log applied, and so no longer reads it.
	appliedIndex uint64
	// announcedIndex and announcedLeadership are what the caller's callbacks were last told.
	announcedIndex      uint64
	announcedLeadership Leadership

	// memberships holds the membership at the log's base and after each committed change.
	memberships []indexedMembership
	// voters is sorted by name, which is the order in which every group prefers them as its leader. With one leader,
	// the pause of any other node delays no commit.
	voters []string

	election      electionTimer
	acknowledged  acknowledgedPair
	unsent        []*request
	service       leaderService
	appendStreams map[uint64]*appendStream
	isStalled     bool
}

func (g *group) markDirty() {
	g.isDirty = true
	g.set.scheduleFlush()
}

// loadFromLog rebuilds all state from the log.
func (g *group) loadFromLog() {
	base := g.set.log.GetBase(g.id)
	g.raft, g.commitIndex, g.memberships = nil, base.Index, nil
	g.addMembership(base.Index, decodeMembership(base.Membership))
	g.advanceCommit(g.set.log.GetHardState(g.id).Commit)
	g.restartRaft()
}

// restartRaft replaces the Raft state machine with a follower that knows only what is in the log. The library has no
// other way to step down within a term. The caller flushes afterwards.
func (g *group) restartRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: getRaftID(g.set.options.Name), Storage: storage{g}, Applied: g.commitIndex,
		ElectionTick: electionTicks, HeartbeatTick: 1,
		PreVote: true, CheckQuorum: true, AsyncStorageWrites: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightBytes: maxInflightBytes, MaxInflightMsgs: maxInflightMessages,
		DisableProposalForwarding: true,
		// Changes take effect at commit, ahead of the library's applied index. proposeMembership serializes them.
		DisableConfChangeValidation: true,
		Logger:                      newRaftLogger(g.set.logger.With("group", g.id)),
	})
	if err != nil {
		panic(fmt.Errorf("invalid Raft configuration: %w", err))
	}
	g.raft, g.appliedIndex, g.isDirty = node, g.commitIndex, true
	g.setRole(raft.StateFollower, raft.None)
	g.updateLeadership()
}

// step passes m to Raft. Its errors only report messages that were ignored, such as those of former members.
func (g *group) step(m *raftpb.Message) {
	_ = g.raft.Step(m)
	g.markDirty()
}

func (g *group) handleMessage(p *peer, m *raftpb.Message) {
	*m.From, *m.To = p.raftID, getRaftID(g.set.options.Name)
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgTimeoutNow:
		if !g.admitElectionMessage(m) {
			return
		}
	case raftpb.MsgSnap:
		// No group takes a snapshot alone. Index and LogTerm are the base of the leader's log, which this node either
		// has by now, or can only get with a checkpoint of all groups.
		if m.GetIndex() > g.commitIndex && !g.hasEntry(m.GetIndex(), m.GetLogTerm()) {
			g.set.requestCheckpoint(p)
			return
		}
		*m.Type = raftpb.MsgApp
	case raftpb.MsgAppResp:
		g.recordAcknowledgement(m)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// The backlog of a leader that has stepped down would renew its lease, and so prevent an election.
		resigned := g.election.resignedLeadership
		if p.name == resigned.Leader && m.GetTerm() == resigned.Term && !slices.Contains(p.heartbeat.ledGroups, uint64(g.id)) {
			return
		}
		if m.GetTerm() >= g.leadership.Term {
			g.election.silentTicks = 0
		}
	}
	if m.GetType() != raftpb.MsgApp || !g.set.isLogFull() {
		g.step(m)
	}
}

// isLogFull reports whether so much waits for the disk that this node takes no further appends.
func (s *Set) isLogFull() bool {
	return s.log.GetPendingBytes()+int64(s.unsyncedMessageCount)*requestOverheadBytes >= s.options.MaxPendingBytes
}

func (g *group) hasEntry(index, term uint64) bool {
	actual, exists := g.set.log.GetTerm(g.id, index)
	return exists && actual == term
}

// processReady moves Raft's output to the log and the outboxes. Afterwards g's fields match Raft's state.
func (g *group) processReady() {
	for g.raft.HasReady() {
		ready := g.raft.Ready()
		g.writeToLog(ready)
		if ready.SoftState != nil {
			g.setRole(ready.RaftState, ready.Lead)
		}
		for _, m := range ready.Messages {
			g.routeMessage(m)
		}
		g.advanceCommit(g.set.log.GetHardState(g.id).Commit)
		g.answerRequests(ready.ReadStates)
		g.updateLeadership()
	}
}

func (g *group) writeToLog(ready raft.Ready) {
	for _, entry := range ready.Entries {
		isMembership := entry.GetType() != raftpb.EntryNormal
		g.set.log.Append(g.id, wal.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), IsMembership: isMembership, Data: entry.Data})
	}
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		g.set.log.SetHardState(g.id, wal.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()})
	}
	g.clearReachedFloor()
}

func (g *group) routeMessage(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend:
		// A pre-vote promises nothing, so it need not wait for a slow disk.
		g.sendAfterSync(slices.DeleteFunc(m.Responses, func(response *raftpb.Message) bool {
			isPeerPreVote := response.GetType() == raftpb.MsgPreVoteResp && response.GetTo() != response.GetFrom()
			if isPeerPreVote {
				g.sendPreVote(response)
			}
			return isPeerPreVote
		}))
	case raftpb.MsgStorageApply:
		g.appliedIndex = m.Entries[len(m.Entries)-1].GetIndex()
		_ = g.raft.Step(m.Responses[0])
	case raftpb.MsgVote:
		// The library would send this before the term is durable. The peers alone could then elect this node, and
		// elect it again in the same term after a power cut.
		g.sendAfterSync([]*raftpb.Message{m})
	case raftpb.MsgApp:
		g.sendAppend(m)
	case raftpb.MsgSnap:
		m.Index, m.LogTerm = m.Snapshot.Metadata.Index, m.Snapshot.Metadata.Term
		g.sendMessage(platform.LaneConsensus, m)
		g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure) // Raft asks again after the next heartbeat.
	default:
		g.sendMessage(platform.LaneConsensus, m)
	}
}

// getEntryLane keeps a result, which an alert waits for, from queueing behind the actions of other clusters.
func (g *group) getEntryLane() platform.Lane {
	if g.id == ControlGroup {
		return platform.LaneControl
	}
	return platform.LaneEntries
}

func (g *group) sendMessage(lane platform.Lane, m *raftpb.Message) {
	p := g.set.getPeerByID(m.GetTo())
	if p == nil {
		return
	}
	size := len(m.Context)
	for _, entry := range m.Entries {
		size += itemBytes + len(entry.Data)
	}
	e := g.set.reserveItem(p, lane, size)
	e.messages = append(e.messages, groupMessage{group: uint64(g.id), message: m})
}

// unsyncedMessages are votes and acknowledgements, for peers or for the local Raft, that wait for the log.
type unsyncedMessages struct {
	group    *group
	raft     *raft.RawNode
	messages []*raftpb.Message
	hasVote  bool
}

func (g *group) sendAfterSync(messages []*raftpb.Message) {
	if len(messages) == 0 {
		return
	}
	hasVote := slices.ContainsFunc(messages, func(m *raftpb.Message) bool {
		return m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp
	})
	if hasVote {
		g.election.unsyncedVoteCount++
	}
	g.set.unsyncedMessageCount += len(messages)
	g.set.unsynced = append(g.set.unsynced, unsyncedMessages{group: g, raft: g.raft, messages: messages, hasVote: hasVote})
}

func (u unsyncedMessages) deliver() {
	u.group.set.unsyncedMessageCount -= len(u.messages)
	if u.hasVote {
		u.group.election.unsyncedVoteCount--
	}
	for _, m := range u.messages {
		if m.GetTo() != getRaftID(u.group.set.options.Name) {
			u.group.sendMessage(platform.LaneConsensus, m)
			u.group.recordAcknowledgement(m)
		} else if u.raft == u.group.raft {
			u.group.shareAcknowledgement(m)
			u.group.step(m)
		}
	}
}

// advanceCommit does not wait for the local disk, so that a node with a slow disk still serves committed entries.
func (g *group) advanceCommit(commitIndex uint64) {
	for g.commitIndex < commitIndex {
		g.commitIndex++
		if entry, _ := g.set.log.Peek(g.id, g.commitIndex); entry.IsMembership {
			g.applyMembershipEntry(entry)
		}
	}
}

func (g *group) announceChanges() {
	if g.announcedIndex < g.commitIndex {
		g.announcedIndex = g.commitIndex
		g.set.options.OnCommit(g.id, g.commitIndex)
	}
	if g.announcedLeadership != g.leadership {
		g.announcedLeadership = g.leadership
		g.set.options.OnLeaderChange(g.id, g.leadership)
	}
}
