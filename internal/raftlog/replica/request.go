package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// requestOverheadBytes is charged per request or waiting message, so that Options.MaxPendingBytes also bounds their number.
const requestOverheadBytes = 512

// minResendInterval keeps a short election timeout from doubling the forwarded entries of a busy leader.
const minResendInterval = 300 * time.Millisecond

type requestKind uint8

const (
	requestProposal requestKind = iota
	requestReadIndex
	requestAddMember
	requestRemoveMember
)

// request is a call of this node's caller that a leader has to answer.
type request struct {
	forwardedRequest
	done     func(index uint64, err error)
	deadline time.Duration
	// sentTerm is the term of the leader that has the request. It is 0 while the request is in group.unsent.
	sentTerm uint64
	// resendAtTick covers lost messages. The interval doubles with sendCount.
	resendAtTick int64
	sendCount    int
}

// requestTable holds this node's unfinished requests.
type requestTable struct {
	byID map[uint64]*request
	// ordered is in call order, and keeps finished requests until the next tick.
	ordered   []*request
	size      int64
	callbacks []func()
}

// Propose commits data to group through its leader and calls done once, with the index or an error.
// The caller must not modify data afterwards.
func (s *Set) Propose(group int, data []byte, done func(index uint64, err error)) {
	s.startRequest(group, requestProposal, data, done)
}

// ReadIndex calls done once, with an index that covers every entry committed before the call, or an error.
func (s *Set) ReadIndex(group int, done func(index uint64, err error)) {
	s.startRequest(group, requestReadIndex, nil, done)
}

func isValidEntry(data []byte) bool { return len(data) > 0 && len(data) <= MaxEntryBytes }

func (r forwardedRequest) getSize() int64 { return int64(len(r.data)) + requestOverheadBytes }

func (s *Set) startRequest(group int, kind requestKind, data []byte, done func(uint64, error)) {
	// Random IDs keep a reply to an earlier process from matching a request of this one.
	r := &request{
		forwardedRequest: forwardedRequest{id: s.environment.Random.Uint64(), group: uint64(group), kind: kind, data: data},
		done:             done,
		deadline:         s.environment.Clock.Elapsed() + s.options.RequestTimeout,
	}
	table, g := &s.requests, s.groups[group]
	limit := s.options.MaxPendingBytes
	if kind != requestProposal {
		limit *= 2 // Proposals at their limit must not cost the node its proof of quorum.
	}
	isFull := table.size >= limit
	table.byID[r.id] = r
	table.size += r.getSize()
	switch {
	case kind == requestProposal && !isValidEntry(data):
		table.finish(r, 0, ErrEntrySize)
	case isFull:
		table.finish(r, 0, ErrOverloaded)
	default:
		table.ordered = append(table.ordered, r)
		g.unsent = append(g.unsent, r)
	}
	g.markDirty()
}

func (r *request) isFinished() bool { return r.done == nil }

func (t *requestTable) finish(r *request, index uint64, err error) {
	done := r.done
	t.callbacks = append(t.callbacks, func() { done(index, err) })
	t.size -= r.getSize()
	delete(t.byID, r.id)
	r.done, r.data = nil, nil
}

func (t *requestTable) handleReply(received reply) {
	r := t.byID[received.id]
	switch {
	case r == nil:
	case received.refusal != "" && received.index != 0:
		t.finish(r, 0, fmt.Errorf("%w: %s", ErrMembershipConflict, received.refusal))
	case received.refusal != "":
		t.finish(r, 0, fmt.Errorf("%w: %s", ErrInvalidMembership, received.refusal))
	default:
		t.finish(r, received.index, nil)
	}
}

func (t *requestTable) runCallbacks() {
	callbacks := t.callbacks
	t.callbacks = nil
	for _, callback := range callbacks {
		callback()
	}
}

func (s *Set) checkRequestTimers() {
	now := s.environment.Clock.Elapsed()
	for _, r := range s.requests.ordered {
		switch g := s.groups[r.group]; {
		case r.isFinished():
		case now >= r.deadline:
			s.requests.finish(r, 0, ErrTimeout)
		case r.sentTerm != 0 && s.tickCount >= r.resendAtTick:
			g.requeueRequest(r)
		}
	}
	s.requests.ordered = slices.DeleteFunc(s.requests.ordered, (*request).isFinished)
	for _, g := range s.groups {
		g.unsent = slices.DeleteFunc(g.unsent, (*request).isFinished)
	}
}

// requeueRequests sends again what a leader of an earlier term has not answered.
func (g *group) requeueRequests() {
	for _, r := range g.set.requests.ordered {
		if r.group == uint64(g.id) && r.sentTerm != 0 && r.sentTerm != g.leadership.Term {
			g.requeueRequest(r)
		}
	}
}

func (g *group) requeueRequest(r *request) {
	r.sentTerm = 0
	g.unsent, g.isDirty = append(g.unsent, r), true
}

// sendRequests passes the waiting requests to the leader, if one is known.
func (g *group) sendRequests() {
	leader := g.set.getPeerByID(g.leaderID)
	if leader == nil && g.role != raft.StateLeader {
		return
	}
	for _, r := range g.unsent {
		if r.isFinished() {
			continue
		}
		r.sentTerm, r.resendAtTick = g.leadership.Term, g.set.tickCount+max(g.set.history.baseTicks, g.set.convertToTicks(minResendInterval))<<min(r.sendCount, 2)
		r.sendCount++
		if leader == nil {
			g.acceptRequest(nil, r.forwardedRequest)
			continue
		}
		lane := platform.LaneConsensus
		if r.kind == requestProposal {
			lane = g.getEntryLane()
		}
		e := g.set.reserveItem(leader, lane, len(r.data))
		e.requests = append(e.requests, r.forwardedRequest)
	}
	g.unsent = nil
}
