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

// maxLockedEpochs bounds how long ListUnchecked makes the event loop wait.
const maxLockedEpochs = 256

// Report describes every epoch. It reads the clock last, so that a pause during the call cannot make old state look
// fresh.
func (t *Tracker) Report(readClock func() time.Duration, isCaughtUp bool) (hasQuorum bool, clusters []api.ClusterStatus) {
	t.reportMutex.Lock()
	defer t.reportMutex.Unlock()
	taken, listStates := t.takeFullSnapshot(isCaughtUp)
	return t.describeStates(taken, listStates(), readClock, isCaughtUp)
}

// ReportClusters is Report for the epochs of the clusters names, in a time that does not grow with the other clusters.
// findState reads the current verdict store.
func (t *Tracker) ReportClusters(
	names []string, findState func(epoch string) (verdict.ClusterState, bool), readClock func() time.Duration, isCaughtUp bool,
) (hasQuorum bool, clusters []api.ClusterStatus) {
	taken, states := t.takeSnapshot(slices.Compact(slices.Sorted(slices.Values(names))), isCaughtUp)
	slices.SortFunc(states, compareStates)
	for index := range states {
		if stored, found := findState(states[index].Cluster); found {
			states[index] = stored
		}
	}
	if t.isResetSince(taken) {
		// findState may have read another store, which can lack what the proofs in taken vouch for.
		return t.ReportClusters(names, findState, readClock, isCaughtUp)
	}
	return t.describeStates(taken, states, readClock, isCaughtUp)
}

// ListUnchecked returns the names, without an epoch suffix, of the clusters that are fenced or that Report lists with an
// unchecked epoch that is not retired, on a node that has caught up. visitStates reads the current verdict store. isKnown
// is false while a log is behind, which can concern any cluster.
func (t *Tracker) ListUnchecked(visitStates func(func(*verdict.ClusterState)), now time.Duration) (names []string, isKnown bool) {
	t.reportMutex.Lock()
	defer t.reportMutex.Unlock()
	if slices.ContainsFunc(t.ListProgress(), func(group GroupProgress) bool { return !group.IsFresh(now) }) {
		return nil, false
	}
	t.visitedStates = t.visitedStates[:0]
	visitStates(func(state *verdict.ClusterState) { t.visitedStates = append(t.visitedStates, *state) })
	storedCount := 0
	for states := range slices.Chunk(t.visitedStates, maxLockedEpochs) {
		t.mutex.Lock()
		for index := range states {
			state := &states[index]
			if tracked := t.epochs[state.Cluster]; tracked != nil {
				storedCount++
				if view := tracked.buildView(t.getPublishedAt(tracked.owner)); !view.isFenced && (state.Retired || view.findReason(state, now) == "") {
					continue
				}
			}
			name, _ := action.SplitEpoch(state.Cluster)
			names = append(names, name)
		}
		t.mutex.Unlock()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if storedCount < len(t.epochs) {
		// An epoch without a published result has had no heartbeat.
		for _, e := range t.epochs {
			if e.heartbeatAfter == Never && !e.chain.Retired {
				names = append(names, e.owner.Name)
			}
		}
	}
	return names, true
}

// describeStates needs states that were read after taken. The store applies a result before Apply, so those include
// everything that the proofs vouch for.
func (t *Tracker) describeStates(
	taken *snapshot, states []verdict.ClusterState, readClock func() time.Duration, isCaughtUp bool,
) (hasQuorum bool, clusters []api.ClusterStatus) {
	views := make(map[string]*epochView, len(taken.epochs))
	for index := range taken.epochs {
		views[taken.epochs[index].name] = &taken.epochs[index]
	}
	now := readClock()
	hasQuorum = taken.groups[0].IsAvailable(now) // Without the control log, no result is published.
	highestVersions := taken.listAcknowledgedVersions(now)
	states = includeUnpublishedEpochs(states, highestVersions)
	clusters = make([]api.ClusterStatus, 0, len(states))
	for _, state := range states {
		view := views[state.Cluster]
		if view == nil {
			view = new(t.buildUnknownView(state.Cluster))
		}
		reason := view.findReason(&state, now)
		if !isCaughtUp {
			if _, number := action.SplitEpoch(state.Cluster); taken.deletedEpochs[state.Cluster] || number <= view.deletedEpoch {
				continue
			}
			reason = api.ReasonCatchingUp
		}
		if !hasQuorum {
			reason = api.ReasonNoQuorum
		}
		if reason != "" {
			state.Highest = max(state.Highest, highestVersions[state.Cluster])
		}
		clusters = append(clusters, describeCluster(state, view.shard, reason))
	}
	return hasQuorum, clusters
}

func compareStates(a, b verdict.ClusterState) int { return cmp.Compare(a.Cluster, b.Cluster) }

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
	return slices.SortedFunc(slices.Values(slices.Concat(states, added)), compareStates)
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
