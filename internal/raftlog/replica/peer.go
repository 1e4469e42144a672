package replica

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
)

// maxEnvelopeBytes is the size from which an envelope takes no further item.
const maxEnvelopeBytes = 1 << 20

// maxCommitNoticeDelay bounds how long an append without entries waits for one that has some.
const maxCommitNoticeDelay = 10 * time.Millisecond

// replicationLaneCount is the number of lanes that this package uses, from lane 0 up.
const replicationLaneCount = platform.LaneEntries + 1

// peer is another node that this one sends to.
type peer struct {
	name   string
	raftID uint64
	outbox [replicationLaneCount]envelope
	// heldSince is when sendUrgentEnvelopes first held back the envelope of LaneEntries, or 0.
	heldSince time.Duration

	// heartbeat is the peer's last one. Its last heartbeat or Raft message was received at heardAtTick.
	heartbeat   heartbeat
	heardAtTick int64
	traits      traits
	clockOffset clockOffset
	link        link
	roundTrips  roundTripMeter
	// heardDirectlyAtTick and relayedAtTick are those of its last heartbeat over its own link, and through a relay.
	heardDirectlyAtTick, relayedAtTick int64
	// healthyTicks is how long the peer has been connected and healthy without interruption.
	healthyTicks int64
	// readyTicks is how long its heartbeats have said that it is ready.
	readyTicks      int64
	isAnswerPending bool
	// isProbing is set from a probe until the next heartbeat. The peer is then starting or stopping, and acknowledges nothing.
	isProbing bool
	// wait came with the peer's last probe, at probedAtTick.
	wait         *Wait
	probedAtTick int64
	// report came with the peer's last answer, at reportedAtTick.
	report         recovery.Report
	reportedAtTick int64
}

// getRaftID derives the Raft ID from the name, avoiding the IDs that the library reserves.
func getRaftID(name string) uint64 { return xxh3.HashString(name)>>1 | 1 }

func (s *Set) getPeer(name string) *peer { return s.getPeerByID(getRaftID(name)) }

func (s *Set) getPeerByID(raftID uint64) *peer {
	for _, p := range s.peers {
		if p.raftID == raftID {
			return p
		}
	}
	return nil
}

// updatePeers connects to the members of every group and of the newest membership. A node that is still starting
// cannot trust those, so it adds Options.Peers.
func (s *Set) updatePeers() {
	addresses := map[string]string{}
	addMembers := func(membership Membership) {
		for _, member := range membership.Members {
			addresses[member.Name] = cmp.Or(s.options.Peers[member.Name], member.Address)
		}
	}
	for _, g := range s.groups {
		addMembers(g.getMembership())
		if g.getMembership().Version > s.newestMembership.Version {
			s.newestMembership = g.getMembership()
		}
	}
	addMembers(s.newestMembership)
	s.log.SetOnlyCopy(s.state.Cell != nil && len(s.newestMembership.getVoters()) == 1)
	if !s.state.IsRecovered {
		maps.Copy(addresses, s.options.Peers)
	}
	delete(addresses, s.options.Name)

	var peers []*peer
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		peers = append(peers, cmp.Or(s.getPeer(name), &peer{name: name, raftID: getRaftID(name), heardAtTick: -electionTicks}))
	}
	s.peers = peers
	for name, former := range s.formerMembers {
		addresses[name] = cmp.Or(addresses[name], former.address)
	}
	s.environment.Network.SetPeers(addresses)
}

// reserveItem returns the envelope to which the caller adds an item with dataBytes of variable-length data.
func (s *Set) reserveItem(p *peer, lane platform.Lane, dataBytes int) *envelope {
	e := &p.outbox[lane]
	if e.size >= maxEnvelopeBytes {
		s.sendEnvelope(p, lane)
	}
	e.size += itemBytes + dataBytes
	s.scheduleFlush()
	return e
}

func (s *Set) sendEnvelopes() {
	for _, p := range s.peers {
		for lane := range replicationLaneCount {
			s.sendEnvelope(p, lane)
		}
	}
}

// sendUrgentEnvelopes holds back the appends that only tell a follower the commit index of an action log. No alert
// waits for a follower's evaluation, and under load the next entries carry them, which halves the messages.
// Responses to heartbeats wait for the next acknowledgement, or for this node's own heartbeat at its next tick.
func (s *Set) sendUrgentEnvelopes() {
	for _, p := range s.peers {
		for lane := range replicationLaneCount {
			switch e := &p.outbox[lane]; {
			case lane == platform.LaneConsensus && e.hasOnlyHeartbeatResponses():
			case lane != platform.LaneEntries || !e.hasOnlyEmptyAppends():
				s.sendEnvelope(p, lane)
			case p.heldSince == 0:
				p.heldSince = s.environment.Clock.Elapsed()
				s.scheduleCommitNotices()
			}
		}
	}
}

func (s *Set) scheduleCommitNotices() {
	if s.isCommitNoticeTimerSet {
		return
	}
	s.isCommitNoticeTimerSet = true
	s.environment.Loop.PostAfter(maxCommitNoticeDelay/2, func() {
		s.isCommitNoticeTimerSet = false
		for _, p := range s.peers {
			switch {
			case p.heldSince == 0:
			case s.environment.Clock.Elapsed()-p.heldSince >= maxCommitNoticeDelay/2:
				s.sendEnvelope(p, platform.LaneEntries)
			default:
				s.scheduleCommitNotices()
			}
		}
	})
}

func (s *Set) sendEnvelope(p *peer, lane platform.Lane) {
	e := &p.outbox[lane]
	if e.size > 0 && s.unsyncedIncarnationCount == 0 {
		data := e.encode(s.header)
		s.environment.Network.Send(p.name, lane, data)
		s.sendThroughRelay(p, lane, data)
	}
	*e = envelope{}
	if lane == platform.LaneEntries {
		p.heldSince = 0
	}
}

func (s *Set) sendNotice(p *peer, n notice) {
	encoded := encodeJSON(n)
	e := s.reserveItem(p, platform.LaneConsensus, len(encoded))
	e.notices = append(e.notices, encoded)
}

func (s *Set) handleMessage(name string, data []byte) {
	if s.hasFailed || (s.hasLeftRaft() && s.shutdown.isFinished) {
		return
	}
	if err := s.handleEnvelope(name, data, false); err != nil {
		s.logger.Error("ignored a malformed message", "peer", name, "error", err)
	}
}

func (s *Set) handleEnvelope(name string, data []byte, isRelayed bool) error {
	encodedHeader, e, err := decodeEnvelope(data)
	if err != nil {
		return err
	}
	known := s.state.Incarnations
	sender := header{CellID: s.getCellID(), Incarnations: known}
	if !bytes.Equal(encodedHeader, s.header) {
		var decoded header
		if err := json.Unmarshal(encodedHeader, &decoded); err != nil {
			return err
		}
		sender = decoded
	}
	bothHaveCells := sender.CellID != 0 && s.getCellID() != 0
	if bothHaveCells && sender.CellID != s.getCellID() {
		return nil
	}
	if bothHaveCells && known.IsBehind(sender.Incarnations) {
		s.fence(sender.Incarnations)
	}
	// Raft items count only if they are from the sender's newest incarnation, and meant for this node's.
	isCurrent := sender.Incarnations[name] == known[name] && sender.Incarnations[s.options.Name] == s.getIncarnation()
	if p := s.getPeer(name); p != nil && bothHaveCells && isCurrent && s.isActive() {
		if len(data) >= largeMessageBytes {
			p.link.largeSilenceTicks = 0
		}
		if len(e.heartbeats) > 0 && isRelayed {
			p.relayedAtTick = s.tickCount
		} else if len(e.heartbeats) > 0 {
			p.heardDirectlyAtTick = s.tickCount
		}
		s.handleItems(p, &e)
	}
	for _, encoded := range e.notices {
		var n notice
		if err := json.Unmarshal(encoded, &n); err != nil || s.hasFailed {
			return err
		}
		s.handleNotice(name, sender, n)
	}
	return nil
}

func (s *Set) handleNotice(name string, sender header, n notice) {
	if p := s.getPeer(name); p != nil && n.Traits != nil {
		p.setTraits(*n.Traits)
	}
	if s.isActive() && sender.CellID == s.getCellID() && s.getPeer(name) != nil {
		if n.OffersRelay {
			s.acceptRelayOffer(name)
		}
		if n.Relayed != nil {
			s.handleRelayed(name, *n.Relayed)
		}
	}
	if n.Answer != nil {
		s.handleAnswer(name, sender, *n.Answer)
	}
	if s.state.Cell != nil && n.Membership.Version > s.newestMembership.Version {
		s.adoptMembership(n.Membership)
	}
	if s.state.Cell != nil && sender.CellID == s.getCellID() {
		s.answerFormerMember(name, n.Membership)
	}
	// The commits of a node whose disk was revoked can contradict the cell's.
	if s.isActive() && sender.CellID == s.getCellID() && sender.Incarnations[name] == s.state.Incarnations[name] {
		s.applyAnnouncedCommits(n.Commits)
	}
	// An answer would make the peer join a cell of one whose log tickGrowthCheck is about to refuse.
	if p := s.getPeer(name); p != nil && n.Probe != nil && s.checkConfiguredPeers() == nil {
		s.answerProbe(p, *n.Probe)
	}
}

// adoptMembership takes a committed membership that is newer than s.newestMembership.
func (s *Set) adoptMembership(newer Membership) {
	// No change commits without the only voter, so this one has lost writes, and has led a second history since.
	control := s.groups[ControlGroup]
	if control.leadership.IsLocal && len(control.voters) == 1 && newer.Version > control.getLatestMembership().Version {
		s.fail(fmt.Errorf("the log in %s belongs to a cell of one, but the cell has grown since; empty the data directory, and "+
			"list all members in --peers", s.options.Directory))
		return
	}
	isRecoveringAlone := !s.state.IsRecovered && s.round != nil && len(s.peers) == 0
	s.newestMembership = newer
	s.saveState()
	s.updatePeers()
	if isRecoveringAlone {
		s.startRound() // The current round awaits no report.
	}
}

func (s *Set) handleItems(p *peer, e *envelope) {
	if len(e.heartbeats)+len(e.messages) > 0 {
		s.recordContact(p)
	}
	for _, h := range e.heartbeats {
		s.handleHeartbeat(p, h)
	}
	for _, r := range e.replies {
		s.requests.handleReply(r)
	}
	for _, m := range e.messages {
		if m.group < uint64(len(s.groups)) {
			s.groups[m.group].handleMessage(p, m.message)
		}
	}
	for _, r := range e.requests {
		if r.group < uint64(len(s.groups)) {
			s.groups[r.group].acceptRequest(p, r)
		}
	}
}
