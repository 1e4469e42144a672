package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// slowSource is one agent's connection to the store.
type slowSource struct {
	commit.Source
	loadDuration time.Duration
	// isFrozen keeps the agent from proving any later revision.
	isFrozen atomic.Bool
}

func (s *slowSource) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	if kind == commit.Pods {
		if err := sleepUntil(ctx, time.Now(), s.loadDuration); err != nil {
			return err
		}
	}
	return s.Source.ListObjects(ctx, kind, revision, visit)
}

func (s *slowSource) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	watchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = pollUntil(watchContext, callRetryInterval, func(context.Context) (bool, error) { return s.isFrozen.Load(), nil })
		cancel()
	}()
	err := s.Source.WatchCommits(watchContext, kinds, receiver)
	_ = pollUntil(ctx, callRetryInterval, func(context.Context) (bool, error) { return !s.isFrozen.Load(), nil })
	return err
}

// startAgentPair returns a holder and a standby that are caught up, and that take 12 s to load the cluster.
func (f *fixture) startAgentPair() (holder, standby *testAgent) {
	f.source.Store = &slowSource{Source: f.store, loadDuration: 12 * time.Second}
	holder = f.startAgent()
	time.Sleep(230 * time.Millisecond)
	f.source.Store = &slowSource{Source: f.store, loadDuration: 12 * time.Second}
	standby = f.startAgent()
	time.Sleep(convergenceTime)
	f.requireCurrent(testCluster, 1, 0)
	return holder, standby
}

// commitDuringOutage commits for 150 s, and then compacts the store's history.
func (f *fixture) commitDuringOutage() {
	f.commitNodes(30, 5*time.Second)
	f.store.CompactHistory()
}

func TestStandbyTakesOverFromMemory(t *testing.T) {
	for name, interruptHolder := range map[string]func(*fixture, *testAgent){
		"killed":  func(_ *fixture, a *testAgent) { a.isDisconnected.Store(true) },
		"drained": func(f *fixture, a *testAgent) { go func() { assert.NoError(f.t, a.stop()) }() },
	} {
		for offset := time.Duration(0); offset < fastRenewInterval; offset += 170 * time.Millisecond {
			t.Run(fmt.Sprint(name, "/", offset), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					holder, _ := f.startAgentPair()
					time.Sleep(offset)
					interruptHolder(f, holder)
					// The store's watches take up to 500 ms of these 1.5 s.
					const commitCount, maxPendingCount = 50, 15
					for range commitCount {
						f.commitNodes(1, 100*time.Millisecond)
						require.Subset(t, f.getRecord(testCluster).evaluated, f.committed[:max(0, len(f.committed)-maxPendingCount)])
					}
					f.requireCurrent(testCluster, 1, 0)
				})
			})
		}
	}
}

func TestStandbyTakesOverFromHolderWhoseSourceIsFrozen(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		frozen := &slowSource{Source: f.store}
		f.source.Store = frozen
		f.startAgent()
		f.source.Store = f.store
		f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		frozen.isFrozen.Store(true)
		time.Sleep(2 * callRetryInterval)
		f.commitNodes(1, 5*time.Second)
		require.Subset(t, f.getRecord(testCluster).evaluated, f.committed)
	})
}

func TestElectionCausesNoTakeover(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgentPair()
		expectedHolder := f.leases.GetHolder(testCluster)
		for round := range 60 {
			f.electionEnd.Store(time.Now().Add(300*time.Millisecond + time.Duration(round%7)*250*time.Millisecond).UnixNano())
			f.commitNodes(1, 4*time.Second+37*time.Millisecond)
			require.Equal(t, expectedHolder, f.leases.GetHolder(testCluster), "round %d", round)
		}
	})
}

func TestTwoAgentsCommitTwoLeaseCommandsPerSecond(t *testing.T) {
	// A cell of release 0.2.0 also commits the standby's poll.
	for version, expectedCount := range map[uint64]int{feature.Release020: 60, feature.Release030: 120} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.featureVersion.Store(version)
			f.startAgentPair()
			f.leaseCommandCount.Store(0)
			f.commitNodes(60, time.Second)
			require.InDelta(t, expectedCount, f.leaseCommandCount.Load(), 1)
		})
	}
}

func TestOutageOfCellLosesNothingWhileOneAgentSurvives(t *testing.T) {
	for name, endOutage := range map[string]func(f *fixture, holder, standby *testAgent){
		"the standby reconnects first": func(_ *fixture, holder, standby *testAgent) {
			standby.isDisconnected.Store(false)
			time.Sleep(time.Minute)
			holder.isDisconnected.Store(false)
		},
		"the holder is replaced": func(f *fixture, _, standby *testAgent) {
			f.startAgent()
			standby.isDisconnected.Store(false)
		},
		"the holder's replacement connects first": func(f *fixture, _, standby *testAgent) {
			f.startAgent()
			f.commitNodes(25, time.Second)
			standby.isDisconnected.Store(false)
		},
		"the standby's replacement connects first": func(f *fixture, holder, _ *testAgent) {
			f.startAgent()
			f.commitNodes(25, time.Second)
			holder.isDisconnected.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(_ *testing.T, f *fixture) {
				holder, standby := f.startAgentPair()
				holder.isDisconnected.Store(true)
				standby.isDisconnected.Store(true)
				f.commitDuringOutage()
				endOutage(f, holder, standby)
				f.requireCurrent(testCluster, 1, 0)
			})
		})
	}
}

func TestHolderThatMissedCommitsYieldsToStandbyThatHasThem(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		frozen := &slowSource{Source: f.store}
		f.source.Store = frozen
		holder := f.startAgent()
		f.source.Store = f.store
		standby := f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		holder.isDisconnected.Store(true)
		standby.isDisconnected.Store(true)
		frozen.isFrozen.Store(true)
		f.commitDuringOutage()
		frozen.isFrozen.Store(false)
		f.commitNodes(10, time.Second)
		holder.isDisconnected.Store(false)
		f.commitNodes(20, time.Second)
		standby.isDisconnected.Store(false)
		f.requireCurrent(testCluster, 1, 0)
	})
}

func TestStandbyFollowsSnapshotOfHolder(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder, _ := f.startAgentPair()
		version := f.getRecord(testCluster).CheckedVersion
		require.NoError(t, f.applyActions(action.Action{Cluster: testCluster, Version: version, Body: &action.DeleteNode{Name: "conflict"}}))
		time.Sleep(convergenceTime)
		holder.isDisconnected.Store(true)
		f.commitNodes(1, 2*time.Second)
		require.Subset(t, f.getRecord(testCluster).evaluated, f.committed)
		f.requireCurrent(testCluster, 2, 1)
	})
}

func TestStandbyIsReadyOnceItHasCaughtUp(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgentPair()
		// This one follows the chain with the flags of its holder.
		f.source.Options.TenantLabels = []string{"team"}
		started := f.startAgent()
		f.commitNodes(10, time.Second)
		require.Contains(t, started.sendProbe("/readyz").Body.String(), "has not caught up")
		f.commitNodes(4, time.Second)
		require.Equal(t, http.StatusOK, started.sendProbe("/readyz").Code)

		// One that cannot reproduce the mapping must not block a rolling update.
		other := kubetest.NewStore()
		other.SetScope(scopeWithoutPolicies)
		f.source.Store = scopedSource{f.store, other}
		started = f.startAgent()
		f.commitNodes(2, time.Second)
		require.Equal(t, http.StatusOK, started.sendProbe("/readyz").Code)
	})
}

// scopedSource reads a store with the permissions of another.
type scopedSource struct {
	commit.Source
	permissions commit.Source
}

func (s scopedSource) DiscoverScope(ctx context.Context, kinds []*commit.Kind) (commit.Scope, error) {
	return s.permissions.DiscoverScope(ctx, kinds)
}

func TestRandomFaultsOfAgentsLoseNothing(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				agents := []*testAgent{f.startAgent(), f.startAgent(), f.startAgent()}
				expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
				var expectedAlerts []int64
				for range 40 {
					index := random.IntN(len(agents))
					switch selected := agents[index]; random.IntN(6) {
					case 0:
						selected.isDisconnected.Store(!selected.isDisconnected.Load())
					case 1:
						selected.losesLeaseReplies.Store(!selected.losesLeaseReplies.Load())
					case 2:
						selected.skipsRenewals.Store(!selected.skipsRenewals.Load())
					case 3, 4:
						selected.isDisconnected.Store(selected.isDisconnected.Load() || random.IntN(2) == 0)
						go func() { _ = selected.stop() }()
						f.source.Options.TenantLabels = []string{fmt.Sprint("team-", random.IntN(2))}
						agents[index] = f.startAgent()
					}
					expectedAlerts = append(expectedAlerts, f.commitOvercommit())
					time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
				}
				for _, a := range agents {
					a.isDisconnected.Store(false)
					a.losesLeaseReplies.Store(false)
					a.skipsRenewals.Store(false)
				}
				time.Sleep(convergenceTime)
				record := f.getRecord(testCluster)
				require.Equal(t, expectedAlerts, record.listAlertVersions())
				require.Equal(t, expectedWindows, record.LostWindows)
				require.Empty(t, record.SourceFaults)
			})
		})
	}
}

func TestStandbyBuffersThroughOutageAfterPermissionIsRevoked(t *testing.T) {
	for _, isHolderFirst := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			holder, standby := f.startAgentPair()
			holder.isDisconnected.Store(true)
			standby.isDisconnected.Store(true)
			expectedAlerts := []int64{f.commitOvercommit()}
			f.store.SetScope(scopeWithoutPolicies)
			for range 30 {
				time.Sleep(5 * time.Second)
				expectedAlerts = append(expectedAlerts, f.commitOvercommit())
			}
			time.Sleep(time.Second)
			f.store.CompactHistory()
			holder.isDisconnected.Store(!isHolderFirst)
			time.Sleep(time.Second)
			standby.isDisconnected.Store(false)
			time.Sleep(convergenceTime)
			holder.isDisconnected.Store(true)
			expectedAlerts = append(expectedAlerts, f.commitOvercommit())
			time.Sleep(convergenceTime)
			first, second := f.getRecord(testCluster), f.getRecord(testCluster+"@2")
			require.Equal(t, expectedAlerts, append(first.listAlertVersions(), second.listAlertVersions()...))
			require.Equal(t, 1, second.snapshotCount)
			require.Empty(t, append(first.SourceFaults, second.SourceFaults...))
		})
	}
}

func TestFormerHolderIsReadyOnlyOnceItFollowsAgain(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder, _ := f.startAgentPair()
		holder.skipsRenewals.Store(true)
		time.Sleep(2 * time.Second)
		holder.skipsRenewals.Store(false)
		// It has now lost the lease, and takes 12 s to load the cluster.
		for range 10 {
			time.Sleep(time.Second)
			require.Contains(t, holder.sendProbe("/readyz").Body.String(), "has not caught up")
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, http.StatusOK, holder.sendProbe("/readyz").Code)
	})
}
