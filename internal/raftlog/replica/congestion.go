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
	// congestionPenalty is how long the node is then unhealthy. Only leading again shows whether its uplink has recovered.
	congestionPenalty = 10 * time.Minute
)

// commitWait follows one entry until it commits.
type commitWait struct {
	index     uint64
	startTick int64
}

// resignIfCongested steps down from every group if this one commits late although its followers could keep up. Its
// successor has one healthy follower less, so a cell whose uplinks are all too slow keeps a leader.
func (g *group) resignIfCongested() (hasResigned bool) {
	s, wait := g.set, &g.service.commitWait
	if g.commitIndex >= wait.index || s.health.isDiskSlow || !g.hasHealthyFollowerMajority() {
		*wait = commitWait{index: s.log.GetLastIndex(g.id), startTick: s.tickCount}
	}
	if s.tickCount-wait.startTick < s.countTicks(maxCommitDelay) {
		return false
	}
	s.health.unhealthyUntilTick = s.tickCount + s.countTicks(congestionPenalty)
	for _, led := range s.groups {
		if led.leadership.Leader == s.options.Name {
			led.resign("its uplink is slower than the load")
		}
	}
	return true
}

// hasHealthyFollowerMajority reports whether healthy peers can elect a leader without this node.
func (g *group) hasHealthyFollowerMajority() bool {
	count := 0
	for _, p := range g.set.peers {
		if slices.Contains(g.voters, p.name) && g.set.isWellConnected(p) && p.heartbeat.isHealthy {
			count++
		}
	}
	return 2*count > len(g.voters)
}
