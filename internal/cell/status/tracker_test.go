package status

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// fixture has the control group and two shards. Its one cluster uses shard 1.
type fixture struct {
	*Tracker
	now    time.Duration
	states []verdict.ClusterState
}

func newFixture() *fixture {
	f := &fixture{Tracker: NewTracker(3, func(string) int { return 1 })}
	f.Reset(func() []verdict.ClusterState { return f.states })
	f.proveGroups(0, 0)
	f.publishChain(cluster.ChainState{End: 1, Highest: 1}, true, 1)
	return f
}

func (f *fixture) proveGroups(requestedAt time.Duration, shardIndex uint64) {
	f.AddProof(0, requestedAt, 0)
	f.AddProof(1, requestedAt, shardIndex)
}

func (f *fixture) publishChain(chain cluster.ChainState, hasHeartbeat bool, shardIndex uint64) {
	f.states = []verdict.ClusterState{{Cluster: "eu-1", ChainState: chain}}
	result := &cluster.Result{Name: "eu-1", Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: "eu-1", State: chain, Heartbeat: hasHeartbeat}}}}
	f.Apply(Update{Results: []*cluster.Result{result}, Indexes: []uint64{0, shardIndex, 0}, Clusters: []ClusterProgress{{Name: "eu-1", CoveredIndex: AllIndexes}}})
}

// dispatch reads shard 1 through shardIndex, and leaves the input of the cluster name above coveredIndex unpublished.
func (f *fixture) dispatch(name string, coveredIndex, shardIndex uint64) {
	f.Apply(Update{Indexes: []uint64{0, shardIndex, 0}, Clusters: []ClusterProgress{{Name: name, CoveredIndex: coveredIndex}}})
}

func (f *fixture) getStatus() api.ClusterStatus {
	_, clusters := f.Report(func() time.Duration { return f.now }, true)
	return clusters[0]
}

func TestReasons(t *testing.T) {
	gap := cluster.ChainState{End: 1, Highest: 5, Gap: true}
	for name, test := range map[string]struct {
		now      time.Duration
		arrange  func(*fixture)
		expected api.Reason
	}{
		"a shard that the cluster does not use has no proof": {time.Second, func(*fixture) {}, ""},
		"no proof for over a second":                         {time.Second + 1, func(*fixture) {}, api.ReasonNoQuorum},
		"the answer to an old request arrives after a pause": {3 * time.Second, func(f *fixture) { f.proveGroups(time.Second, 1) }, api.ReasonNoQuorum},
		"the shard has committed more than was read":         {2 * time.Second, func(f *fixture) { f.proveGroups(f.now, 2) }, api.ReasonBehind},
		"the cluster has input without a result": {2 * time.Second, func(f *fixture) {
			f.proveGroups(f.now, 2)
			f.dispatch("eu-1", 1, 2)
		}, api.ReasonBehind},
		"the cluster has new input after a long time": {2 * time.Second, func(f *fixture) {
			f.proveGroups(f.now, 8)
			f.dispatch("eu-1", 8, 9)
		}, ""},
		"another cluster has input without a result": {2 * time.Second, func(f *fixture) {
			f.proveGroups(f.now, 2)
			f.dispatch("eu-2", 1, 2)
		}, ""},
		"a gap comes with a move": {0, func(f *fixture) {
			f.Apply(Update{Results: []*cluster.Result{{Name: "eu-1", Outcome: cluster.Outcome{Lifecycle: &cluster.Lifecycle{Kind: cluster.Unfence}}}}})
			f.publishChain(gap, true, 2)
		}, api.ReasonGap},
		"only the control group answers": {2 * time.Second, func(f *fixture) { f.AddProof(0, f.now, 0) }, api.ReasonBehind},
		"no heartbeat":                   {6 * time.Second, func(f *fixture) { f.proveGroups(f.now, 1) }, api.ReasonSourceSilent},
		"actions but no further heartbeat": {6 * time.Second, func(f *fixture) {
			f.proveGroups(f.now, 1)
			f.publishChain(cluster.ChainState{End: 2, Highest: 2}, false, 2)
		}, api.ReasonSourceBehind},
		"a gap younger than a second": {time.Second, func(f *fixture) { f.publishChain(gap, false, 2) }, ""},
		"a gap older than a second": {2 * time.Second, func(f *fixture) {
			f.publishChain(gap, false, 2)
			f.proveGroups(f.now, 2)
		}, api.ReasonGap},
		"a snapshot is needed": {0, func(f *fixture) {
			f.publishChain(cluster.ChainState{End: 1, Highest: 5, Gap: true, NeedsSnapshot: true}, false, 2)
		}, api.ReasonNeedsSnapshot},
		"a heartbeat is replayed after a restart": {0, func(f *fixture) {
			f.Reset(func() []verdict.ClusterState { return f.states })
			f.publishChain(cluster.ChainState{End: 1, Highest: 1}, true, 1)
			f.proveGroups(f.now, 1)
		}, api.ReasonSourceSilent},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.now = test.now
			test.arrange(f)
			status := f.getStatus()
			require.Equal(t, test.expected, status.Reason)
			require.Equal(t, test.expected == "", status.State == api.StateCurrent)
			require.Equal(t, test.expected != "" || f.states[0].Gap, status.UncheckedUpToVersion != nil)
		})
	}
}

// Whatever the arrival order and the delays, a current cluster has checked all that was acknowledged a second ago.
func TestCurrentCoversEveryOldAcknowledgement(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture()
		type logEntry struct {
			version        int64
			acknowledgedAt time.Duration
		}
		log := []logEntry{{version: 1}}
		chain, publishedCount, isPublished := cluster.ChainState{End: 1, Highest: 1}, 1, map[int64]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"advanceClock": func(t *rapid.T) {
				f.now += time.Duration(rapid.IntRange(1, 700).Draw(t, "milliseconds")) * time.Millisecond
			},
			"acknowledge": func(t *rapid.T) {
				log = append(log, logEntry{chain.End + rapid.Int64Range(1, 3).Draw(t, "distance"), f.now})
			},
			"dispatch": func(*rapid.T) { f.dispatch("eu-1", uint64(publishedCount), uint64(len(log))) },
			"prove":    func(*rapid.T) { f.proveGroups(f.now, uint64(len(log))) },
			"publish": func(*rapid.T) {
				for ; publishedCount < len(log); publishedCount++ {
					isPublished[log[publishedCount].version] = true
					chain.Highest = max(chain.Highest, log[publishedCount].version)
				}
				for isPublished[chain.End+1] {
					chain.End++
				}
				chain.Gap = chain.End < chain.Highest
				f.publishChain(chain, true, uint64(publishedCount))
			},
			"": func(t *rapid.T) {
				status := f.getStatus()
				for _, entry := range log {
					if status.State == api.StateCurrent && f.now-entry.acknowledgedAt > time.Second {
						require.LessOrEqual(t, entry.version, status.CheckedVersion)
					}
				}
			},
		})
	})
}

func (f *fixture) findState(epoch string) (verdict.ClusterState, bool) {
	index := slices.IndexFunc(f.states, func(state verdict.ClusterState) bool { return state.Cluster == epoch })
	if index < 0 {
		return verdict.ClusterState{}, false
	}
	return f.states[index], true
}

func (f *fixture) visitStates(visit func(*verdict.ClusterState)) {
	for index := range f.states {
		visit(&f.states[index])
	}
}

func TestPartialReportsAgreeWithTheFullReport(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture()
		readClock := func() time.Duration { return f.now }
		handles := map[string]*Handle{"a": {}, "b": {}, "c": {}}
		shardIndex := uint64(1)
		for range rapid.IntRange(1, 30).Draw(t, "updateCount") {
			f.now += time.Duration(rapid.IntRange(0, 2000).Draw(t, "milliseconds")) * time.Millisecond
			epoch := rapid.SampledFrom([]string{"a", "a@2", "b", "c"}).Draw(t, "epoch")
			name := epoch[:1]
			shardIndex++
			progress := ClusterProgress{Name: name, Handle: handles[name], CoveredIndex: AllIndexes, IsDisputed: rapid.IntRange(0, 9).Draw(t, "dispute") == 0}
			update := Update{Indexes: []uint64{0, shardIndex, 0}}
			switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); kind {
			case 0:
				progress.CoveredIndex, progress.Acknowledged = shardIndex-1, []EpochVersion{{epoch, 100}}
			case 1:
				f.Reset(func() []verdict.ClusterState { return f.states })
			default:
				chain := cluster.ChainState{End: 5, Highest: 9, Gap: kind == 2, Retired: kind == 3}
				stored := verdict.ClusterState{Cluster: epoch, ChainState: chain}
				stored.NeedsSnapshot = kind == 4 // Only the store knows of an unmatched fault.
				f.states = append(slices.DeleteFunc(f.states, func(state verdict.ClusterState) bool { return state.Cluster == epoch }), stored)
				slices.SortFunc(f.states, compareStates)
				update.Results = []*cluster.Result{{Name: name, Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: epoch, State: chain, Heartbeat: true}}}}}
			}
			update.Clusters = []ClusterProgress{progress}
			f.Apply(update)
			f.proveGroups(f.now, shardIndex)
			f.AddProof(2, f.now, 0)

			names, isKnown := f.ListUnchecked(f.visitStates, f.now)
			require.True(t, isKnown)
			_, full := f.Report(readClock, true)
			_, partial := f.ReportClusters(names, f.findState, readClock, true)
			var expectedGaps, gaps []string
			for _, listed := range full {
				if listed.IsUnchecked() {
					require.Contains(t, partial, listed)
				}
				if stored, _ := f.findState(listed.Cluster); stored.Gap {
					expectedGaps = append(expectedGaps, listed.Cluster)
				}
			}
			for _, name := range names {
				isUnchecked := func(listed api.ClusterStatus) bool { return listed.Cluster[:1] == name[:1] && listed.IsUnchecked() }
				require.True(t, slices.ContainsFunc(partial, isUnchecked), "%s is listed without an unchecked epoch", name)
			}
			for _, gap := range f.ListOpenGaps(f.now) {
				gaps = append(gaps, gap.Cluster)
			}
			require.Equal(t, expectedGaps, gaps)
		}
	})
}

func TestReportDoesNotCombineEarlierProofsWithAReplacedStore(t *testing.T) {
	f := newFixture()
	isReplaced := false
	findState := func(epoch string) (verdict.ClusterState, bool) {
		if !isReplaced {
			isReplaced = true
			f.states = []verdict.ClusterState{{Cluster: "eu-1"}}
			f.Reset(func() []verdict.ClusterState { return f.states })
		}
		return f.findState(epoch)
	}
	_, clusters := f.ReportClusters([]string{"eu-1"}, findState, func() time.Duration { return f.now }, true)
	require.Equal(t, api.StateUnchecked, clusters[0].State)
}

func TestQuorumAndEpochCountFollowEachChange(t *testing.T) {
	tracker := NewTracker(2, func(string) int { return 1 })
	require.False(t, tracker.HasQuorum(0))
	tracker.AddProof(1, time.Minute, 0)
	tracker.AddProof(0, time.Second, 0)
	require.True(t, tracker.HasQuorum(time.Minute+MaxProofAge))
	require.False(t, tracker.HasQuorum(time.Minute+MaxProofAge+1))

	tracker.Reset(func() []verdict.ClusterState { return []verdict.ClusterState{{Cluster: "a"}, {Cluster: "a@2"}} })
	require.Equal(t, 2, tracker.CountEpochs())
	tracker.Apply(Update{Clusters: []ClusterProgress{{Name: "b", Acknowledged: []EpochVersion{{"b", 1}}}}})
	require.Equal(t, 3, tracker.CountEpochs())
	tracker.Apply(Update{Results: []*cluster.Result{{Name: "a", Outcome: cluster.Outcome{Lifecycle: &cluster.Lifecycle{}}}}})
	require.Equal(t, 1, tracker.CountEpochs())
}

func TestFenceAndDeletionFollowTheLastProgress(t *testing.T) {
	f := newFixture()
	for _, progress := range []ClusterProgress{{IsFenced: true}, {}, {DeletedEpoch: 2}, {IsFenced: true, DeletedEpoch: 2}, {DeletedEpoch: 3}, {}, {IsFenced: true}} {
		progress.Name = "eu-1"
		f.Apply(Update{Clusters: []ClusterProgress{progress}})
		require.Equal(t, progress.IsFenced, f.IsFenced("eu-1"))
		require.Equal(t, progress.DeletedEpoch, f.GetDeletedEpoch("eu-1"))
	}
	f.Reset(func() []verdict.ClusterState { return nil })
	require.False(t, f.IsFenced("eu-1"))
}
