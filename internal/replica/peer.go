package replica

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/platform"
)

// maxEnvelopeBytes is the size from which an envelope takes no further item.
const maxEnvelopeBytes = 1 << 20

// peer is another node that this one sends to.
type peer struct {
	name   string
	raftID uint64
	outbox [platform.LaneEntries + 1]envelope

	// heartbeat is the peer's last one, received at heardAtTick.
	heartbeat   heartbeat
	heardAtTick int64
	// healthyTicks is how long the peer has been connected and healthy without interruption.
	healthyTicks    int64
	isAnswerPending bool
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
	if !s.state.IsRecovered {
		maps.Copy(addresses, s.options.Peers)
	}
	delete(addresses, s.options.Name)

	var peers []*peer
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		peers = append(peers, cmp.Or(s.getPeer(name), &peer{name: name, raftID: getRaftID(name), heardAtTick: -electionTicks}))
	}
	s.peers = peers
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

func (s *Set) sendEnvelope(p *peer, lane platform.Lane) {
	if e := &p.outbox[lane]; e.size > 0 {
		s.environment.Network.Send(p.name, lane, e.encode(s.header))
		*e = envelope{}
	}
}

func (s *Set) sendNotice(p *peer, n notice) {
	encoded := encodeJSON(n)
	e := s.reserveItem(p, platform.LaneConsensus, len(encoded))
	e.notices = append(e.notices, encoded)
}

func (s *Set) handleMessage(name string, data []byte) {
	if s.hasFailed {
		return
	}
	if err := s.handleEnvelope(name, data); err != nil {
		s.logger.Error("ignored a malformed message", "peer", name, "error", err)
	}
}

func (s *Set) handleEnvelope(name string, data []byte) error {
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
	if n.Answer != nil {
		s.handleAnswer(name, sender, *n.Answer)
	}
	if s.state.Cell != nil && n.Membership.Version > s.newestMembership.Version {
		s.newestMembership = n.Membership
		s.updatePeers()
	}
	if p := s.getPeer(name); p != nil && n.Probe != nil {
		s.answerProbe(p, *n.Probe)
	}
}

func (s *Set) handleItems(p *peer, e *envelope) {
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
