package status

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
)

// Report describes every epoch. It reads the clock last, so that a pause during the call cannot make old state look
// fresh.
func (t *Tracker) Report(readClock func() time.Duration, isCaughtUp bool) (hasQuorum bool, clusters []api.ClusterStatus) {
	t.reportMutex.Lock()
	defer t.reportMutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.describeStates(t.listStates(), "", readClock, isCaughtUp)
}

// ReportCluster is Report for the epochs of the cluster name, in a time that does not grow with the other clusters.
// findState reads the current verdict store.
func (t *Tracker) ReportCluster(
	name string, findState func(epoch string) (verdict.ClusterState, bool), readClock func() time.Duration, isCaughtUp bool,
) (hasQuorum bool, clusters []api.ClusterStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var states []verdict.ClusterState
	for _, epochName := range slices.Sorted(slices.Values(cmp.Or(t.clusters[name], &clusterState{}).epochNames)) {
		state, found := findState(epochName)
		if !found {
			state = verdict.ClusterState{Cluster: epochName, ChainState: t.epochs[epochName].chain}
		}
		states = append(states, state)
	}
	return t.describeStates(states, name, readClock, isCaughtUp)
}

// describeStates needs states that were read under mutex. The store applies a result before Apply, so those include
// everything that the proofs vouch for.
func (t *Tracker) describeStates(
	states []verdict.ClusterState, selectedName string, readClock func() time.Duration, isCaughtUp bool,
) (hasQuorum bool, clusters []api.ClusterStatus) {
	now := readClock()
	hasQuorum = t.hasQuorum(now)
	highestVersions := t.listAcknowledgedVersions(selectedName, isCaughtUp, now)
	states = includeUnpublishedEpochs(states, highestVersions)
	if !isCaughtUp {
		states = slices.DeleteFunc(slices.Clone(states), t.isDeleted)
	}
	clusters = make([]api.ClusterStatus, len(states))
	for index, state := range states {
		tracked := t.epochs[state.Cluster]
		if tracked == nil {
			name, _ := action.SplitEpoch(state.Cluster)
			tracked = &epoch{owner: t.getCluster(name), heartbeatAfter: Never}
		}
		reason := tracked.findReason(state.ChainState, t.getPublishedAt(tracked.owner), now)
		switch {
		case !hasQuorum:
			reason = api.ReasonNoQuorum
		case !isCaughtUp:
			reason = api.ReasonCatchingUp
		case reason == "" && len(state.LostWindows) > 0 && state.LostWindows[len(state.LostWindows)-1].To > state.End:
			// The chain takes several steps to pass a lost window, and nothing after the window is checked until then.
			reason = api.ReasonGap
		}
		if reason != "" {
			state.Highest = max(state.Highest, highestVersions[state.Cluster])
		}
		clusters[index] = describeCluster(state, tracked.owner.shard, reason)
	}
	return hasQuorum, clusters
}

func (t *Tracker) isDeleted(state verdict.ClusterState) bool {
	name, number := action.SplitEpoch(state.Cluster)
	owner := t.clusters[name]
	return t.logged[state.Cluster].IsDeleted || owner != nil && number <= max(owner.DeletedEpoch, owner.LocalDeletedEpoch)
}

// listAcknowledgedVersions returns the highest version of each epoch in the input that may lack a published result.
// The name "" stands for every cluster.
func (t *Tracker) listAcknowledgedVersions(name string, isCaughtUp bool, now time.Duration) map[string]int64 {
	versions := map[string]int64{}
	if !isCaughtUp {
		for epochName, logged := range t.logged {
			if action.SelectsCluster(name, epochName) && logged.Index > t.groups[logged.Group].appliedIndex {
				versions[epochName] = logged.Version
			}
		}
	}
	if slices.ContainsFunc(t.groups, func(group groupProofs) bool { return !group.IsFresh(now) }) {
		for epochName, committed := range t.committed {
			if action.SelectsCluster(name, epochName) && !t.isDispatched(committed) && !t.groups[committed.shard].IsFresh(now) {
				versions[epochName] = max(versions[epochName], committed.version)
			}
		}
	}
	selected := t.clusters
	if name != "" {
		selected = map[string]*clusterState{name: cmp.Or(t.clusters[name], &clusterState{})}
	}
	for _, state := range selected {
		for _, acknowledged := range state.Acknowledged {
			versions[acknowledged.Cluster] = max(versions[acknowledged.Cluster], acknowledged.Version)
		}
	}
	return versions
}

// includeUnpublishedEpochs adds an empty state for each key of versions that the sorted states lack.
func includeUnpublishedEpochs(states []verdict.ClusterState, versions map[string]int64) []verdict.ClusterState {
	var added []verdict.ClusterState
	for name := range versions {
		_, found := slices.BinarySearchFunc(states, name, func(state verdict.ClusterState, name string) int { return cmp.Compare(state.Cluster, name) })
		if !found {
			added = append(added, verdict.ClusterState{Cluster: name})
		}
	}
	if len(added) == 0 {
		return states
	}
	return slices.SortedFunc(slices.Values(slices.Concat(states, added)), func(a, b verdict.ClusterState) int { return cmp.Compare(a.Cluster, b.Cluster) })
}

func describeCluster(state verdict.ClusterState, shard int, reason api.Reason) api.ClusterStatus {
	described := api.ClusterStatus{
		Cluster: state.Cluster, State: api.StateCurrent, Reason: reason, CheckedVersion: state.GetCheckedVersion(),
		LostWindows: state.LostWindows, NeedsSnapshot: state.NeedsSnapshot, SourceFaults: state.SourceFaults,
		Coverage: state.Coverage, Shards: []int{shard}, Retired: state.Retired,
		ExpiredUpToVersion: state.ExpiredVersion, WindowsExpiredUpToVersion: state.GetWindowExpiredVersion(), EvaluationFailed: state.Failed,
		LostWindowCount: state.LostWindowCount, DisputedWindows: state.DisputedWindows, LedgerOverLimit: state.OverLimit,
		Findings: state.FindingCounts,
	}
	for _, window := range state.UncoveredWindows {
		described.CoverageLost = window.To == math.MaxInt64
		if window.To = min(window.To, described.CheckedVersion); window.To >= max(window.From, described.WindowsExpiredUpToVersion+1) {
			described.UncoveredWindows = append(described.UncoveredWindows, window)
		}
	}
	if reason != "" {
		described.State = api.StateUnchecked
	}
	if reason != "" || state.Highest > state.End {
		described.UncheckedUpToVersion = new(max(state.Highest, state.End))
	}
	return described
}
