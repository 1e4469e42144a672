package status

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// Tracker combines a node's proofs with what it has published. It is safe for concurrent use.
type Tracker struct {
	mutex      sync.Mutex
	groups     []groupProofs // group 0 is the control log
	clusters   map[string]*cluster
	listShards func(cluster string) []int
	listStates func() []verdict.ClusterState
}

// NewTracker returns a tracker with no proof.
func NewTracker(groupCount int) *Tracker {
	tracker := &Tracker{groups: make([]groupProofs, groupCount)}
	for group := range tracker.groups {
		tracker.groups[group].ConfirmedAt = Never
	}
	tracker.Reset(func() []verdict.ClusterState { return nil })
	return tracker
}

// Reset forgets what was published, and switches to the verdict store whose Clusters method is listStates.
func (t *Tracker) Reset(listStates func() []verdict.ClusterState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for group := range t.groups {
		t.groups[group].PublishedAt, t.groups[group].publishedIndex = Never, 0
	}
	t.listStates, t.clusters = listStates, map[string]*cluster{}
	for _, state := range listStates() {
		t.getCluster(state.Cluster).update(state.ChainState, false, Never)
	}
}

// SetRouting sets the function that lists the shards of a cluster. No cluster is current without it.
func (t *Tracker) SetRouting(listShards func(cluster string) []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.listShards = listShards
}

// AddProof takes the answer to a ReadIndex request.
func (t *Tracker) AddProof(group int, requestedAt time.Duration, index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.groups[group].add(proof{requestedAt, index})
}

// Publish records that the verdict store has applied results, and with them each group's log up to indexes.
func (t *Tracker) Publish(results []*evaluator.Result, indexes []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, result := range results {
		for index := range result.Clusters {
			changed := &result.Clusters[index]
			target := t.getCluster(changed.Cluster)
			target.update(changed.State, changed.Heartbeat, t.getPublishedAt(target))
		}
	}
	for group, index := range indexes {
		t.groups[group].advance(index)
	}
}

func (t *Tracker) getCluster(name string) *cluster {
	found := t.clusters[name]
	if found == nil {
		found = &cluster{heartbeatAfter: Never}
		t.clusters[name] = found
	}
	if found.shards == nil && t.listShards != nil {
		found.shards = t.listShards(name)
	}
	return found
}

func (t *Tracker) getPublishedAt(target *cluster) time.Duration {
	if target.shards == nil {
		return Never
	}
	publishedAt := t.groups[0].PublishedAt
	for _, shard := range target.shards {
		publishedAt = min(publishedAt, t.groups[shard].PublishedAt)
	}
	return publishedAt
}

// ListProgress returns the progress of each group.
func (t *Tracker) ListProgress() []GroupProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := make([]GroupProgress, len(t.groups))
	for group := range t.groups {
		progress[group] = t.groups[group].GroupProgress
	}
	return progress
}

// HasQuorum reports whether any group has a proof from the last MaxProofAge.
func (t *Tracker) HasQuorum(now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasQuorum(now)
}

func (t *Tracker) hasQuorum(now time.Duration) bool {
	return slices.ContainsFunc(t.groups, func(group groupProofs) bool { return group.IsAvailable(now) })
}

// GetChain returns the published chain state of a cluster, which is zero for an unknown one.
func (t *Tracker) GetChain(name string) evaluator.ChainState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.clusters[name]; found != nil {
		return found.chain
	}
	return evaluator.ChainState{}
}

// ListClusterNames returns the published clusters, in no particular order.
func (t *Tracker) ListClusterNames() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.clusters))
}

// ListOpenGaps returns the gaps whose timer runs, sorted by cluster.
func (t *Tracker) ListOpenGaps() []evaluator.Gap {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var gaps []evaluator.Gap
	for name, candidate := range t.clusters {
		if candidate.chain.Gap {
			gaps = append(gaps, evaluator.Gap{Cluster: name, ChainEnd: candidate.chain.End, TimeoutCount: candidate.chain.TimeoutCount})
		}
	}
	slices.SortFunc(gaps, func(a, b evaluator.Gap) int { return cmp.Compare(a.Cluster, b.Cluster) })
	return gaps
}

// Report judges every cluster. It reads the clock last, so that a pause during the call cannot make old state
// look fresh.
func (t *Tracker) Report(readClock func() time.Duration, isCaughtUp bool) (hasQuorum bool, clusters []api.ClusterStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The store applies a result before Publish, so these states include everything that the proofs vouch for.
	states := t.listStates()
	now := readClock()
	hasQuorum = t.hasQuorum(now)
	clusters = make([]api.ClusterStatus, len(states))
	for index, state := range states {
		tracked := t.getCluster(state.Cluster)
		reason := tracked.findReason(state.ChainState, t.getPublishedAt(tracked), now)
		switch {
		case !hasQuorum:
			reason = api.ReasonNoQuorum
		case !isCaughtUp:
			reason = api.ReasonCatchingUp
		}
		clusters[index] = describeCluster(state, tracked.shards, reason)
	}
	return hasQuorum, clusters
}

func describeCluster(state verdict.ClusterState, shards []int, reason api.Reason) api.ClusterStatus {
	described := api.ClusterStatus{
		Cluster: state.Cluster, State: api.StateCurrent, Reason: reason, CheckedVersion: state.End,
		LostWindows: state.LostWindows, NeedsSnapshot: state.NeedsSnapshot, SourceFaults: state.SourceFaults,
		Coverage: state.Coverage, Shards: shards, Retired: state.Retired,
		ExpiredUpToVersion: state.ExpiredVersion, EvaluationFailed: state.Failed,
	}
	if reason != "" {
		described.State = api.StateUnchecked
	}
	if reason != "" || state.Highest > state.End {
		described.UncheckedUpToVersion = new(max(state.Highest, state.End))
	}
	return described
}
