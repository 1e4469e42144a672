package replica

import (
	"slices"
	"time"
)

// maxCommitDelay is how long an entry may wait for healthy followers before the leader's uplink counts as congested.
// Heartbeats and padding still arrive in time on such an uplink, so its links are not impaired.
const maxCommitDelay = time.Second

// commitWait follows one entry until it commits.
type commitWait struct {
	index     uint64
	startTick int64
}

// resignIfCongested steps down from every group if this one commits late although its followers could keep up. A node
// does so at most once in stallMemory, so a cell whose uplinks are all too slow keeps a leader.
func (g *group) resignIfCongested() (hasResigned bool) {
	s, wait := g.set, &g.service.commitWait
	if g.commitIndex >= wait.index || s.health.isDiskSlow || !g.hasHealthyFollowerMajority() {
		*wait = commitWait{index: s.log.GetLastIndex(g.id), startTick: s.tickCount}
	}
	if s.tickCount-wait.startTick < s.countTicks(maxCommitDelay) || s.tickCount < s.health.congestedUntilTick {
		return false
	}
	s.health.congestedUntilTick = s.tickCount + s.countTicks(stallMemory)
	s.health.unhealthyUntilTick = s.tickCount + s.countTicks(healthPenalty)
	for _, p := range s.peers {
		s.sendNotice(p, notice{IsCongested: true})
	}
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
