package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// Heartbeats arrive in time on a link that is slow, or that drops large packets. Such a link is impaired.
const (
	maxRoundTrip = 300 * time.Millisecond
	// largeMessageBytes exceeds a jumbo frame.
	largeMessageBytes      = 10 << 10
	largeMessageInterval   = 250 * time.Millisecond
	maxLargeMessageSilence = time.Second
	// impairmentDelay is how long a link must exceed one of those limits.
	impairmentDelay = 500 * time.Millisecond
	// resignationDelay lets the peers report that their links have become impaired too.
	resignationDelay = time.Second
	// resignationInterval bounds the cost of stepping down for a peer that turns out to be unable to lead.
	resignationInterval = 10 * time.Second
)

// encodePaddingNotice returns a notice of over largeMessageBytes that has only the traits of this node.
func (s *Set) encodePaddingNotice() []byte {
	encoded := encodeJSON(notice{Traits: &traits{TickInterval: s.getTickInterval(), WasCongested: s.health.wasCongested}})
	return append(encoded, bytes.Repeat([]byte{' '}, largeMessageBytes)...)
}

// link measures the connection to a peer. Its counters restart whenever the peer is not connected.
type link struct {
	// largeSilenceTicks counts from the last message of at least largeMessageBytes.
	largeSilenceTicks int64
	overLimitTicks    int64
}

func (s *Set) tickLink(p *peer) {
	if !s.isConnected(p) {
		p.link = link{}
		return
	}
	if s.tickCount%s.convertToTicks(largeMessageInterval) == 0 {
		e := s.reserveItem(p, platform.LaneEntries, len(s.paddingNotice))
		e.notices = append(e.notices, s.paddingNotice)
	}
	p.link.largeSilenceTicks++
	p.link.overLimitTicks++
	if s.isWithinLimits(p, 1) {
		p.link.overLimitTicks = 0
	}
}

// isWithinLimits reports whether the link to p would meet the limits if it were factor times as slow.
func (s *Set) isWithinLimits(p *peer, factor int64) bool {
	roundTripTicks := s.tickCount - int64(p.heartbeat.echoedTick)
	return factor*roundTripTicks <= s.countTicks(maxRoundTrip) && factor*p.link.largeSilenceTicks <= s.countTicks(maxLargeMessageSilence)
}

// countFastLinks returns the count with which this node competes. Its margin keeps links that are all near a limit from moving leaders.
func (s *Set) countFastLinks() (count uint64) {
	for _, p := range s.peers {
		if s.isWellConnected(p) && s.isWithinLimits(p, 2) {
			count++
		}
	}
	return count
}

func (s *Set) isLinkImpaired(p *peer) bool {
	return p.link.overLimitTicks >= s.countTicks(impairmentDelay) || s.isRelayed(p)
}

// isWellConnected reports whether p is connected, and neither side finds the link impaired.
func (s *Set) isWellConnected(p *peer) bool {
	return s.isConnected(p) && !s.isLinkImpaired(p) && !p.heartbeat.isLinkImpaired
}

// resignIfImpaired steps down if this node reaches a majority only over impaired links, and another voter does without.
// It starts no transfer, which would need those links. A relay gets a transfer instead, since it lacks entries at first and
// would lose the election.
func (g *group) resignIfImpaired() (hasResigned bool) {
	s := g.set
	isMajority := func(peerCount uint64) bool { return 2*(int(peerCount)+1) > len(g.voters) }
	if isMajority(s.health.connectedCount) || s.health.underconnectedTicks < s.countTicks(resignationDelay) ||
		s.tickCount < g.election.nextResignationTick || s.usesRelay() {
		return false
	}
	hasSuccessor := slices.ContainsFunc(s.peers, func(p *peer) bool {
		return slices.Contains(g.voters, p.name) && s.isConnected(p) && isMajority(p.heartbeat.connectedCount)
	})
	if hasSuccessor {
		g.election.nextResignationTick = s.tickCount + s.countTicks(resignationInterval)
		g.resign("its links are slow or drop large packets")
	}
	return hasSuccessor
}
