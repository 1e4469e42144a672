package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
)

// Status describes every cluster at the time of the call. It never waits for the loop.
func (n *Node) Status() api.Status { return n.buildStatus(nil) }

// GetClusterStatus is Status for the epochs of the cluster name, or for all if name is "".
func (n *Node) GetClusterStatus(name string) api.Status {
	if name == "" {
		return n.Status()
	}
	status := n.buildStatus([]string{name})
	status.BehindShards = slices.DeleteFunc(status.BehindShards, func(shard int) bool { return shard != n.options.Routing.SelectShard(name) })
	return status
}

// GetPartialStatus is Status, but may leave out a cluster that is not among names, and has only current and retired epochs.
func (n *Node) GetPartialStatus(names []string) api.Status {
	store, err := n.Verdicts()
	if err != nil {
		return n.Status()
	}
	unchecked, isKnown := n.tracker.ListUnchecked(store.VisitClusters, n.Clock.Elapsed())
	if !isKnown {
		return n.Status()
	}
	selected := append(append([]string{}, names...), unchecked...)
	for _, name := range n.Config().ExpectedClusters {
		if n.tracker.CountClusterEpochs(name) == 0 {
			selected = append(selected, name)
		}
	}
	slices.Sort(selected)
	return n.buildStatus(selected)
}

// buildStatus describes the clusters with the sorted names, or all if names is nil.
func (n *Node) buildStatus(names []string) api.Status {
	isCaughtUp := n.freshness.isCaughtUp.Load()
	status := api.Status{Node: n.options.Name, Health: *n.health.Load()}
	status.Memory.LimitBytes = n.options.getTotalLedgerBytes() // The health lacks it until a tick after the state is loaded.
	expectedNames := n.Config().ExpectedClusters
	progress := n.tracker.ListProgress() // It is read first, so that the clusters include all that it covers.
	if names == nil {
		status.Quorum, status.Clusters = n.tracker.Report(n.Clock.Elapsed, isCaughtUp)
	} else {
		status.Quorum, status.Clusters = n.tracker.ReportClusters(names, n.findPublishedState, n.Clock.Elapsed, isCaughtUp)
		expectedNames = slices.DeleteFunc(slices.Clone(expectedNames), func(expected string) bool {
			_, isSelected := slices.BinarySearch(names, expected)
			return !isSelected
		})
	}
	status.Clusters = includeExpectedClusters(&status, expectedNames, isCaughtUp)
	status.Ready = status.Quorum && isCaughtUp
	if isCaughtUp {
		status.Phase = n.getCaughtUpPhase() // The health is up to one tick old.
	}
	status.Shards = slices.Clone(status.Shards)
	now := n.Clock.Elapsed()
	for shard := 1; shard < len(progress); shard++ {
		if !progress[shard].IsFresh(now) {
			status.BehindShards = append(status.BehindShards, shard)
		}
	}
	for index, shard := range status.Shards {
		status.Shards[index].Available = progress[shard.Shard].IsAvailable(now)
	}
	return status
}

func (n *Node) findPublishedState(epoch string) (verdict.ClusterState, bool) {
	if store := n.store.Load(); store != nil {
		return store.FindCluster(epoch)
	}
	return verdict.ClusterState{}, false
}

// includeExpectedClusters returns the clusters of status, with an entry for each of names that has no epoch.
func includeExpectedClusters(status *api.Status, names []string, isCaughtUp bool) []api.ClusterStatus {
	if len(names) == 0 {
		return status.Clusters
	}
	reason := api.ReasonSourceSilent
	if !status.Quorum {
		reason = api.ReasonNoQuorum
	} else if !isCaughtUp {
		reason = api.ReasonCatchingUp
	}
	clusters, known := status.Clusters, status.IndexNewestEpochs()
	for _, name := range names {
		if _, isKnown := known[name]; !isKnown {
			known[name] = api.ClusterStatus{Cluster: name, State: api.StateUnchecked, Reason: reason, UncheckedUpToVersion: new(int64)}
			clusters = append(clusters, known[name])
		}
	}
	slices.SortFunc(clusters, func(a, b api.ClusterStatus) int { return cmp.Compare(a.Cluster, b.Cluster) })
	return clusters
}

// IsControlLeader reports whether the node is ready and leads the control group.
func (n *Node) IsControlLeader() bool {
	return n.controlLeadership.Load().isLocal && n.freshness.checkReady() == nil
}

// WaitForControlLeadership returns nil once the node leads the control group, or the error of ctx.
func (n *Node) WaitForControlLeadership(ctx context.Context) error {
	for current := n.controlLeadership.Load(); !current.isLocal; current = n.controlLeadership.Load() {
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Verdicts returns the verdict store, or ErrUnavailable while the node is catching up. The store is closed when a
// checkpoint replaces it, so the caller should not keep it beyond one request.
func (n *Node) Verdicts() (*verdict.Store, error) {
	// The store is loaded first: the flag is cleared before a store that is behind can appear.
	if store := n.store.Load(); store != nil && n.freshness.isCaughtUp.Load() {
		return store, nil
	}
	return nil, errCatchingUp
}

// GetHealth returns the node's view of itself and its cell, as of the last tick. The caller must not modify it.
func (n *Node) GetHealth() *api.Health { return n.health.Load() }

// GetDataLossID returns replica.Status.DataLossID as of the last tick.
func (n *Node) GetDataLossID() uint64 { return n.dataLossID.Load() }

// IsTrial reports that the cell was restored with RestoreMode.IsTrial. It needs no quorum, and is set before the node loads any state.
func (n *Node) IsTrial() bool { return n.isTrial.Load() }

// GetCellID returns the ID of the cell, which a restore changes, or 0 until the node knows it.
func (n *Node) GetCellID() uint64 { return n.cellID.Load() }

// ListLocalClusters returns, by name, each cluster of which this node has read an input. That includes dropped ones.
func (n *Node) ListLocalClusters(ctx context.Context) (map[string]pipeline.ClusterInfo, error) {
	clusters := map[string]pipeline.ClusterInfo{}
	if err := waitForCallback(ctx, func(done func(error)) { n.ListLocalClustersAsync(clusters, done) }); err != nil {
		return nil, err
	}
	return clusters, nil
}

// ListLocalClustersAsync is ListLocalClusters with a callback. It fills clusters.
func (n *Node) ListLocalClustersAsync(clusters map[string]pipeline.ClusterInfo, done func(error)) {
	n.startOperation(func(done func(error)) {
		if n.pipeline == nil || !n.freshness.isCaughtUp.Load() {
			done(errCatchingUp)
			return
		}
		for _, info := range n.pipeline.ListClusters() {
			clusters[info.Name] = info
		}
		done(nil)
	}, done)
}
