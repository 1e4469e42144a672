package replica

import (
	"slices"
	"time"
)

const (
	// maxCommitDelay is how long an entry may wait for healthy followers before the leader's uplink counts as congested.
	// Heartbeats and padding still arrive in time on such an uplink, so its links are not impaired. A new leader has to send
	// the backlog again, so a burst that meets the latency target of 3 s must not reach this limit.
	maxCommitDelay = 3 * time.Second
	// congestionPenalty is how long the node is then unhealthy. Only leading again would show whether its uplink has
	// recovered, so afterwards it still takes no group from a healthy leader.
	congestionPenalty = 10 * time.Minute
)

// commitWait follows one entry until it commits.
type commitWait struct {
	index     uint64
	startTick int64
}

// resignIfCongested steps down from every group if this one commits late although its followers could keep up. Its
// successor has one healthy follower less, so a cell whose uplinks are all too slow keeps the last leader that it tries.
func (g *group) resignIfCongested() (hasResigned bool) {
	s, wait := g.set, &g.service.commitWait
	if g.commitIndex >= wait.index || s.health.isDiskSlow || !g.hasSuccessor() {
		*wait = commitWait{index: s.log.GetLastIndex(g.id), startTick: s.tickCount}
	}
	if s.tickCount-wait.startTick < s.countTicks(maxCommitDelay) {
		return false
	}
	s.health.unhealthyUntilTick = s.tickCount + s.countTicks(congestionPenalty)
	s.health.wasCongested = true
	s.paddingNotice = s.encodePaddingNotice()
	for _, led := range s.groups {
		if led.leadership.Leader == s.options.Name {
			led.resign("its uplink is slower than the load")
		}
	}
	return true
}

// hasSuccessor reports whether the peers can elect a healthy leader without this node. A peer that is unhealthy only
// because it was congested is a sound follower, since followers send no entries.
func (g *group) hasSuccessor() bool {
	followerCount, hasHealthyPeer := 0, false
	for _, p := range g.set.peers {
		isSound := p.heartbeat.isHealthy || p.heartbeat.isReady && p.traits.WasCongested
		if slices.Contains(g.voters, p.name) && g.set.isWellConnected(p) && isSound {
			followerCount++
			hasHealthyPeer = hasHealthyPeer || p.heartbeat.isHealthy
		}
	}
	return hasHealthyPeer && 2*followerCount > len(g.voters)
}
