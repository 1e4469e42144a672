package node

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// activateFeatureVersion proposes the highest feature version that every member supports, unless it is active.
func (l *leaderDuties) activateFeatureVersion() {
	if version, reportCount := l.findSupportedVersion(); reportCount >= len(l.peers.members) && !l.options.KeepsFeatureVersion {
		l.proposeActivation(version)
	}
}

// activateFirstVersion reports whether the cell is new, and has yet to activate the version of its present members. Its
// logs get no configuration before that, and so no input. It does not wait for an absent member, which has no data yet
// that only an earlier release could serve.
func (l *leaderDuties) activateFirstVersion() (isPending bool) {
	if slices.ContainsFunc(l.pipeline.ListLogStates(), pipeline.LogState.IsConfigured) {
		return false
	}
	// The logs of an old cell look the same until they are read to their ends.
	isStale := func(group status.GroupProgress) bool { return !group.IsFresh(l.Clock.Elapsed()) }
	version, reportCount := l.findSupportedVersion()
	return slices.ContainsFunc(l.tracker.ListProgress(), isStale) || reportCount <= l.peers.countQuorumMembers()/2 || l.proposeActivation(version)
}

// findSupportedVersion returns the highest version that the reachable members support, and their number with this node.
func (l *leaderDuties) findSupportedVersion() (version uint64, reportCount int) {
	version, reportCount = l.options.FeatureVersion, 1
	for _, peer := range l.peers.listPeers() {
		version = min(version, peer.FeatureVersion)
		reportCount++
	}
	return version, reportCount
}

// proposeActivation does nothing if version is active.
func (l *leaderDuties) proposeActivation(version uint64) (isPending bool) {
	if version <= l.pipeline.GetState().FeatureVersion {
		return false
	}
	l.propose("activate", replica.ControlGroup, func() []byte {
		return control.EncodeEntry(&control.Entry{Time: l.clock.getTime(), FeatureVersion: version})
	})
	return true
}
