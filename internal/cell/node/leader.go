package node

import (
	"strconv"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// leaderDuties proposes the entries that follow from the cell's state or from a timer, while the node leads the control
// group. Each has no effect if it is repeated or stale, so a new leader just proposes whatever is still missing.
type leaderDuties struct {
	*environment
	peers *peers
	clock *cellClock
	disk  *diskMonitor
	// openProposals names the duties whose entries have neither committed nor failed.
	openProposals map[string]bool
}

func (l *leaderDuties) isLeader() bool {
	return l.log.GetLeadership(replica.ControlGroup).IsLocal && l.clock.isKnown()
}

// runTick needs a pipeline.
func (l *leaderDuties) runTick(isCaughtUp bool) {
	// While the cell refuses even the actions that fill a gap, their absence says nothing about the source.
	elapsed := tickInterval
	if !isCaughtUp || l.disk.getMajorityLevel() == ingest.DiskCritical {
		elapsed = 0
	}
	expired := l.pipeline.AdvanceGapTimer(l.tracker.ListOpenGaps(l.Clock.Elapsed()), elapsed, l.options.GapTimeout)
	// This follows the advance, which would otherwise add a tick that the peer has counted already.
	for _, peer := range l.peers.listPeers() {
		if len(peer.GapTimer) > 0 {
			l.pipeline.MergeGapTimer(peer.GapTimer)
		}
	}
	if !isCaughtUp || !l.isLeader() {
		return
	}
	for _, timeout := range expired {
		l.proposeInput("gap "+timeout.Cluster, l.options.Routing.SelectShard(timeout.Cluster), cluster.Input{GapTimeout: &timeout})
	}
	l.copyConfiguration()
	l.activateFeatureVersion()
}

// copyConfiguration proposes the configuration to each action log that lacks its revision or feature version.
func (l *leaderDuties) copyConfiguration() {
	if !l.isLeader() || l.activateFirstVersion() {
		return
	}
	configure := l.pipeline.GetState().BuildConfigure()
	for offset, log := range l.pipeline.ListLogStates() {
		// A log that is not read to its end may have the revision already.
		if group := offset + 1; log.IsSupersededBy(configure) && l.tracker.GetProgress(group).IsFresh(l.Clock.Elapsed()) {
			l.proposeInput("configure "+strconv.Itoa(group), group, cluster.Input{Configure: configure})
		}
	}
}

func (l *leaderDuties) proposeInput(duty string, group int, input cluster.Input) {
	input.Time = l.clock.getTime()
	l.propose(duty, group, input.Encode)
}

func (l *leaderDuties) propose(duty string, group int, encode func() []byte) {
	if !l.openProposals[duty] {
		l.openProposals[duty] = true
		l.log.Propose(group, encode(), func(uint64, error) { delete(l.openProposals, duty) })
	}
}
