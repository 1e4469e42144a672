package status

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
)

// snapshot is a copy of what a report needs from a Tracker. The report itself takes 30 times as long, and the event loop
// would wait for Tracker.mutex meanwhile (journal/many-clusters.md).
type snapshot struct {
	resetCount int
	groups     []GroupProgress
	epochs     []epochView
	// acknowledged has the versions of the input that may lack a published result. An epoch can recur.
	acknowledged []EpochVersion
	// undispatched has the commits that the pipeline is not proven to have read.
	undispatched []committedVersion
	// deletedEpochs has the epochs with LoggedVersion.IsDeleted, unless the node has caught up.
	deletedEpochs map[string]bool
}

// takeFullSnapshot also returns the function that lists the verdict store to which the snapshot belongs.
func (t *Tracker) takeFullSnapshot(isCaughtUp bool) (*snapshot, func() []verdict.ClusterState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken := t.startSnapshot(isCaughtUp, func(string) bool { return true })
	taken.epochs = make([]epochView, 0, len(t.epochs))
	for _, state := range t.clusters {
		t.addCluster(taken, state)
	}
	for _, versions := range t.committed {
		t.addCommits(taken, versions)
	}
	return taken, t.listStates
}

// takeSnapshot takes sorted names. It also returns the published chain of each epoch in the snapshot.
func (t *Tracker) takeSnapshot(names []string, isCaughtUp bool) (taken *snapshot, states []verdict.ClusterState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken = t.startSnapshot(isCaughtUp, func(epochName string) bool {
		name, _ := action.SplitEpoch(epochName)
		_, isSelected := slices.BinarySearch(names, name)
		return isSelected
	})
	states = make([]verdict.ClusterState, 0, len(names))
	for _, name := range names {
		t.addCommits(taken, t.committed[name])
		if state := t.clusters[name]; state != nil {
			t.addCluster(taken, state)
			for _, e := range state.epochs {
				states = append(states, verdict.ClusterState{Cluster: e.name, ChainState: e.chain})
			}
		}
	}
	return taken, states
}

func (t *Tracker) startSnapshot(isCaughtUp bool, isSelected func(epochName string) bool) *snapshot {
	taken := &snapshot{resetCount: t.resetCount, groups: t.listProgress()}
	if isCaughtUp {
		return taken
	}
	taken.deletedEpochs = map[string]bool{}
	for epochName, logged := range t.logged {
		if !isSelected(epochName) {
			continue
		}
		taken.deletedEpochs[epochName] = logged.IsDeleted
		if logged.Index > t.groups[logged.Group].appliedIndex {
			taken.acknowledged = append(taken.acknowledged, EpochVersion{epochName, logged.Version})
		}
	}
	return taken
}

func (t *Tracker) isResetSince(taken *snapshot) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.resetCount != taken.resetCount
}

func (t *Tracker) addCluster(taken *snapshot, state *clusterState) {
	publishedAt := t.getPublishedAt(state)
	for _, e := range state.epochs {
		taken.epochs = append(taken.epochs, e.buildView(publishedAt))
	}
	taken.acknowledged = append(taken.acknowledged, state.Acknowledged...)
}

func (t *Tracker) addCommits(taken *snapshot, versions []committedVersion) {
	for _, committed := range versions {
		if !t.isDispatched(committed) {
			taken.undispatched = append(taken.undispatched, committed)
		}
	}
}

// buildUnknownView describes an epoch that a snapshot lacks. It has had no heartbeat, so it is never current.
func (t *Tracker) buildUnknownView(epochName string) epochView {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name, _ := action.SplitEpoch(epochName)
	unknown := epoch{name: epochName, owner: t.getCluster(name), heartbeatAfter: Never}
	return unknown.buildView(t.getPublishedAt(unknown.owner))
}

// listAcknowledgedVersions returns the highest version of each epoch in the input that may lack a published result.
func (s *snapshot) listAcknowledgedVersions(now time.Duration) map[string]int64 {
	versions := map[string]int64{}
	for _, acknowledged := range s.acknowledged {
		versions[acknowledged.Cluster] = max(versions[acknowledged.Cluster], acknowledged.Version)
	}
	for _, committed := range s.undispatched {
		if !s.groups[committed.shard].IsFresh(now) {
			versions[committed.Cluster] = max(versions[committed.Cluster], committed.Version)
		}
	}
	return versions
}
