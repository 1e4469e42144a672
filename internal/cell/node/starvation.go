package node

import (
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// A leader needs about twice the CPU time of a follower. If its host withholds that, a transfer helps at once, where moving
// clusters takes minutes (journal/faults-at-full-load.md).
const (
	// A leader is starved if it demands minStarvedUtilization of its cores for starvationDuration, and gets at most
	// maxStarvedCPUShare. One that gets more is only busy, as its successor would be.
	minStarvedUtilization = 0.9
	maxStarvedCPUShare    = 0.65
	starvationDuration    = 3 * time.Second
	// maxSuccessorUtilization leaves a follower the cores that leading takes.
	maxSuccessorUtilization = 0.55
	// abstentionDuration is long, because only leading again would show whether the host has recovered.
	abstentionDuration = 10 * time.Minute
)

// starvationMonitor makes a starved leader hand over to a peer that has spare cores.
type starvationMonitor struct {
	*environment
	peers *peers
	// windowStart and startCPUTime are from the last tick at which the node was no saturated leader, or began a window.
	windowStart, startCPUTime time.Duration
	abstainsUntil             time.Duration
}

// updateAbstention takes the node's own report, and reports whether the node should leave the leadership to its peers.
func (m *starvationMonitor) updateAbstention(own *report) bool {
	if m.options.GetCPUTime == nil {
		return false
	}
	canLead := func(peer *report) bool {
		return peer.Phase == api.PhaseServing && !peer.Abstains && !peer.IsDiskSlow && !peer.LacksQuorum
	}
	now, cpuTime := m.Clock.Elapsed(), m.options.GetCPUTime()
	isSaturated := own.IsLeader && own.Utilization >= minStarvedUtilization && now >= m.abstainsUntil &&
		m.peers.countPeers(func(peer *report) bool { return canLead(peer) && peer.Utilization <= maxSuccessorUtilization }) > 0
	duration := now - m.windowStart
	if isSaturated && duration >= starvationDuration {
		if share := float64(cpuTime-m.startCPUTime) / float64(duration) / float64(m.options.CoreCount); share <= maxStarvedCPUShare {
			m.abstainsUntil = now + abstentionDuration
			m.logger.Warn("handing over the leadership, because the host withholds CPU time", "utilization", own.Utilization, "cpu_share", share)
		}
	}
	if !isSaturated || duration >= starvationDuration {
		m.windowStart, m.startCPUTime = now, cpuTime
	}
	return now < m.abstainsUntil && m.peers.countPeers(canLead) > 0
}
