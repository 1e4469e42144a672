package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// In a partial partition, the only node that reaches a majority can lack entries, so that nobody can win an election.
// That node then relays the envelopes between its peers. They elect one of themselves, which sends it the entries.
// A relayed link is impaired, so that leader hands over to the relay, which then ends its offer.
// Safety does not depend on any of this, since the network may delay, reorder and duplicate messages.

const (
	// relayDelay is how long a group has no leader, although a majority is connected, before this node offers to relay.
	relayDelay = 2 * time.Second
	// relayOfferDuration is how long an offer holds. It is repeated every electionTicks.
	relayOfferDuration = 500 * time.Millisecond
	// maxRelayedBytes leaves room for the encoding of an envelope in a notice.
	maxRelayedBytes = platform.MaxMessageBytes / 2
)

// relayedEnvelope has To on its way to the relay, and From on its way to the recipient.
type relayedEnvelope struct {
	From string        `json:"from,omitempty"`
	To   string        `json:"to,omitempty"`
	Lane platform.Lane `json:"lane"`
	Data []byte        `json:"data"`
}

// relayState has this node's offer, and the offer of the peer that relays for it.
type relayState struct {
	stalledTicks int64
	// offerUntilTick is extended while this node has envelopes to relay.
	offerUntilTick int64

	name              string
	acceptedUntilTick int64
}

func (s *Set) tickRelay() {
	r, control := &s.relay, s.groups[ControlGroup]
	r.stalledTicks++
	lacksMajority := func(p *peer) bool {
		return s.isConnected(p) && slices.Contains(control.voters, p.name) && 2*(int(p.heartbeat.connectedCount)+1) <= len(control.voters)
	}
	// Of three voters, each that is connected to another has a majority. A peer's wait is another cause of a missing leader.
	if len(control.voters) <= 3 || !control.isQuorumConnected() || !slices.ContainsFunc(s.groups, (*group).isLeaderless) ||
		!slices.ContainsFunc(s.peers, lacksMajority) || slices.ContainsFunc(s.peers, s.isPeerWaiting) {
		r.stalledTicks = 0
	}
	if r.stalledTicks >= s.countTicks(relayDelay) {
		if s.tickCount >= r.offerUntilTick {
			s.logger.Warn("relaying messages between peers that cannot reach each other, because no leader is elected")
		}
		r.offerUntilTick = s.tickCount + s.countTicks(relayDelay)
	}
	if s.tickCount >= r.offerUntilTick || s.tickCount%electionTicks != 0 {
		return
	}
	if !slices.ContainsFunc(s.groups, func(g *group) bool { return g.role != raft.StateLeader }) {
		r.offerUntilTick = 0
		return
	}
	for _, p := range s.peers {
		s.sendNotice(p, notice{OffersRelay: true})
	}
}

func (g *group) isLeaderless() bool { return g.leadership.Leader == "" }

// acceptRelayOffer keeps the present relay while that repeats its offer.
func (s *Set) acceptRelayOffer(name string) {
	if r := &s.relay; r.name == name || s.tickCount >= r.acceptedUntilTick {
		r.name, r.acceptedUntilTick = name, s.tickCount+s.countTicks(relayOfferDuration)
	}
}

// usesRelay reports whether this node has a peer's offer.
func (s *Set) usesRelay() bool { return s.tickCount < s.relay.acceptedUntilTick }

// isRelayed reports whether the messages of p arrive only through a relay.
func (s *Set) isRelayed(p *peer) bool {
	return p.relayedAtTick > p.heardDirectlyAtTick && s.tickCount-p.heardDirectlyAtTick >= s.history.silenceTicks
}

// isLinkCut reports whether the own link to p fails in either direction. A slow link is impaired on both sides, and is not
// relayed, because copies would add to an overload.
func (s *Set) isLinkCut(p *peer) bool {
	return !s.isConnected(p) || s.isRelayed(p) || p.heartbeat.isLinkImpaired && !s.isLinkImpaired(p)
}

// sendThroughRelay sends a further copy of an encoded envelope, if there is a relay and the link to p is cut.
func (s *Set) sendThroughRelay(p *peer, lane platform.Lane, data []byte) {
	r := &s.relay
	if s.usesRelay() && r.name != p.name && len(data) <= maxRelayedBytes && s.isLinkCut(p) {
		s.sendRelayed(r.name, relayedEnvelope{To: p.name, Lane: lane, Data: data})
	}
}

func (s *Set) sendRelayed(recipient string, relayed relayedEnvelope) {
	e := envelope{notices: [][]byte{encodeJSON(notice{Relayed: &relayed})}}
	s.environment.Network.Send(recipient, relayed.Lane, e.encode(s.header))
}

func (s *Set) handleRelayed(sender string, relayed relayedEnvelope) {
	if relayed.From != "" {
		if err := s.handleEnvelope(relayed.From, relayed.Data, true); err != nil {
			s.logger.Error("ignored a malformed message", "peer", relayed.From, "relay", sender, "error", err)
		}
		return
	}
	recipient := s.getPeer(relayed.To)
	if s.tickCount < s.relay.offerUntilTick && recipient != nil && s.isConnected(recipient) && relayed.Lane < replicationLaneCount && s.unsyncedIncarnationCount == 0 {
		s.relay.offerUntilTick = s.tickCount + s.countTicks(relayDelay)
		s.sendRelayed(relayed.To, relayedEnvelope{From: sender, Lane: relayed.Lane, Data: relayed.Data})
	}
}
