package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// acceptedRequest is a request at the leader. Its origin is nil if it is from the leader's own caller.
type acceptedRequest struct {
	forwardedRequest
	origin *peer
	// awaited is the log index of a proposal or of a confirmed read, or else the round of a read.
	awaited uint64
	// minIndex is leaderService.sharedIndex at the start of a read.
	minIndex uint64
}

// leaderService is the state of one leader during one term. It is dropped without replies when the term ends, because
// the requests' origins resend them to the next leader.
type leaderService struct {
	inbox, proposals, reads []acceptedRequest
	// confirmedReads await the commit of their index.
	confirmedReads []acceptedRequest
	// sharedIndex is the highest index that a follower may have committed by itself.
	sharedIndex uint64
	// size counts the bytes of the requests that have no reply yet.
	size int64
	// replies and olderReplies hold each known request's reply, or the zero value while it has none.
	replies, olderReplies map[uint64]reply

	// filterEntry is nil until the first proposal to an action log.
	filterEntry func(data []byte) []byte

	lastIndex           uint64
	readRound           uint64
	membershipIndex     uint64
	previousCommitIndex uint64
	nextTransferTick    int64
	commitWait          commitWait
	// quorumlessTicks counts the consecutive ticks without a connected quorum.
	quorumlessTicks int64
	// urgentSuccessor is the target of the running transfer if this node began it as unhealthy, and otherwise nil.
	urgentSuccessor *peer
	resignAtTick    int64
}

// ProposeAsLeader appends data at the returned index. It commits there unless the leadership changes first.
func (s *Set) ProposeAsLeader(group int, data []byte) (uint64, error) {
	g := s.groups[group]
	switch {
	case !isValidEntry(data):
		return 0, ErrEntrySize
	case !g.canAppend() || g.leadership != g.announcedLeadership:
		return 0, ErrNotLeader
	case s.isLogFull():
		return 0, ErrOverloaded
	}
	g.appendEntries(g.buildEntry(data))
	return g.service.lastIndex, nil
}

// PadLog appends empty entries to group through index, if this node leads it.
func (s *Set) PadLog(group int, index uint64) {
	for g := s.groups[group]; g.canAppend() && g.service.lastIndex < index; {
		g.appendEntries(&raftpb.Entry{})
	}
}

// SetStalled holds back or releases the requests of group while this node leads it, for fault tests.
func (s *Set) SetStalled(group int, isStalled bool) {
	if g := s.groups[group]; g.isStalled != isStalled {
		g.isStalled = isStalled
		g.markDirty()
	}
}

// canAppend asks Raft itself, which may have stepped down since g.leadership was updated.
func (g *group) canAppend() bool {
	if !g.leadership.IsLocal {
		return false
	}
	status := g.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == g.leadership.Term && status.LeadTransferee == raft.None
}

// buildEntry returns the entry of a proposal, which the caller must append next.
func (g *group) buildEntry(data []byte) *raftpb.Entry {
	newFilter := g.set.options.NewEntryFilter
	if g.id == ControlGroup || newFilter == nil {
		return &raftpb.Entry{Data: data}
	}
	if g.service.filterEntry == nil {
		g.service.filterEntry = newFilter()
	}
	return &raftpb.Entry{Data: g.service.filterEntry(data)}
}

// appendEntries requires canAppend.
func (g *group) appendEntries(entries ...*raftpb.Entry) {
	if err := g.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: entries}); err != nil {
		panic("the Raft leader dropped a proposal: " + err.Error())
	}
	g.service.lastIndex += uint64(len(entries))
	g.markDirty()
}

func (g *group) acceptRequest(origin *peer, r forwardedRequest) {
	service := &g.service
	if g.role != raft.StateLeader || (r.kind == requestProposal && !isValidEntry(r.data)) {
		return
	}
	earlier, isKnown := service.replies[r.id]
	if !isKnown {
		earlier, isKnown = service.olderReplies[r.id]
	}
	switch {
	case earlier != reply{}:
		g.set.sendReply(origin, earlier)
	case !isKnown && service.size < g.set.options.MaxPendingBytes:
		service.recordReply(r.id, reply{})
		service.size += r.getSize()
		service.inbox = append(service.inbox, acceptedRequest{forwardedRequest: r, origin: origin})
		g.markDirty()
	}
}

// serveRequests passes the inbox to Raft: all proposals as one append, and all reads as one round of heartbeats.
func (g *group) serveRequests() {
	service := &g.service
	if len(service.inbox) == 0 || g.isStalled || !g.canAppend() {
		return
	}
	service.inbox = slices.DeleteFunc(service.inbox, g.serveMembershipRequest)
	var entries []*raftpb.Entry
	readCount := len(service.reads)
	isHeld := g.set.isLogFull() || g.id != ControlGroup && g.set.options.IsInputHeld != nil && g.set.options.IsInputHeld()
	service.inbox = slices.DeleteFunc(service.inbox, func(r acceptedRequest) bool {
		switch {
		case r.kind == requestReadIndex:
			r.awaited = service.readRound + 1
			r.minIndex = service.sharedIndex
			service.reads = append(service.reads, r)
		case r.kind == requestProposal && !isHeld:
			entries = append(entries, g.buildEntry(r.data))
			r.awaited = service.lastIndex + uint64(len(entries))
			service.proposals = append(service.proposals, r)
		default:
			return false
		}
		return true
	})
	if len(entries) > 0 {
		g.appendEntries(entries...)
	}
	if len(service.reads) > readCount {
		service.readRound++
		g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, service.readRound))
	}
}

// answerRequests replies to the proposals that have committed and to the reads that a quorum has confirmed.
func (g *group) answerRequests(readStates []raft.ReadState) {
	service := &g.service
	service.proposals = finishThrough(service.proposals, g.commitIndex, func(r acceptedRequest) {
		// A successor may have committed an entry of its own at that index.
		if g.hasEntry(r.awaited, g.leadership.Term) {
			g.finishRequest(r, reply{id: r.id, index: r.awaited})
		}
	})
	for _, state := range readStates {
		service.reads = finishThrough(service.reads, binary.LittleEndian.Uint64(state.RequestCtx), func(r acceptedRequest) {
			r.awaited = max(state.Index, r.minIndex)
			service.confirmedReads = append(service.confirmedReads, r)
		})
	}
	service.confirmedReads = finishThrough(service.confirmedReads, g.commitIndex, func(r acceptedRequest) {
		g.finishRequest(r, reply{id: r.id, index: r.awaited})
	})
}

// finishThrough removes the leading requests that await at most reached, and calls finish for each.
func finishThrough(queue []acceptedRequest, reached uint64, finish func(acceptedRequest)) []acceptedRequest {
	count := 0
	for ; count < len(queue) && queue[count].awaited <= reached; count++ {
		finish(queue[count])
	}
	return slices.Delete(queue, 0, count)
}

func (g *group) finishRequest(r acceptedRequest, result reply) {
	g.service.size -= r.getSize()
	g.service.recordReply(r.id, result)
	g.set.sendReply(r.origin, result)
}

func (s *Set) sendReply(origin *peer, result reply) {
	if origin == nil {
		s.requests.handleReply(result)
		return
	}
	e := s.reserveItem(origin, platform.LaneConsensus, len(result.refusal))
	e.replies = append(e.replies, result)
}

func (s *leaderService) recordReply(id uint64, result reply) {
	if s.replies == nil {
		s.replies = map[uint64]reply{}
	}
	s.replies[id] = result
}

// expireReplies runs once per request timeout, so a leader recognizes a resent request for at least that long.
func (s *leaderService) expireReplies() { s.replies, s.olderReplies = nil, s.replies }
