package agent

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// pausingSource suspends its watches and probes while isPaused is set, as a pause of the process does, and then continues them.
type pausingSource struct {
	commit.Source
	isPaused atomic.Bool
}

func (s *pausingSource) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	for {
		watchContext, cancel := context.WithCancel(ctx)
		go func() {
			_ = pollUntil(watchContext, callRetryInterval, func(context.Context) (bool, error) { return s.isPaused.Load(), nil })
			cancel()
		}()
		err := s.Source.WatchCommits(watchContext, kinds, receiver)
		cancel()
		if !s.isPaused.Load() {
			return err
		}
		if err := pollUntil(ctx, callRetryInterval, func(context.Context) (bool, error) { return !s.isPaused.Load(), nil }); err != nil {
			return err
		}
	}
}

// commitShortLivedPod takes four revisions. With an empty uid they are those of an unfollowed kind.
func (f *fixture) commitShortLivedPod(uid types.UID) {
	for _, eventType := range []watch.EventType{watch.Added, watch.Deleted} {
		if uid == "" {
			f.store.CommitUnfollowed(2)
			continue
		}
		pod := kubetest.BindPod(kubetest.NewPod("prod", "web", "1"), "node")
		pod.UID = uid
		f.store.CommitChange(eventType, pod)
	}
}

func TestRestoreWithEqualObjectsStartsEpoch(t *testing.T) {
	for name, histories := range map[string]struct {
		formerUID, restoredUID types.UID
		isCompacted            bool
	}{
		"each history has a pod":               {formerUID: "former", restoredUID: "restored"},
		"only the former history has one":      {formerUID: "former"},
		"only the restored history has one":    {restoredUID: "restored"},
		"the witness is compacted":             {restoredUID: "restored", isCompacted: true},
		"equal histories":                      {formerUID: "former", restoredUID: "former"},
		"equal histories, a compacted witness": {isCompacted: true},
	} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/isPaused=", isPaused), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					source := &pausingSource{Source: f.store}
					f.source.Store = source
					f.commitObjects(kubetest.NewNode("node", "8"))
					first := f.startAgent()
					f.requireCurrent(testCluster, 1, 0)
					f.commitShortLivedPod("")
					time.Sleep(time.Second)
					if histories.isCompacted {
						f.store.CompactHistory()
					}
					backupRevision, err := f.store.ReadRevision(t.Context())
					require.NoError(t, err)
					f.commitShortLivedPod(histories.formerUID)
					time.Sleep(convergenceTime)
					if source.isPaused.Store(isPaused); !isPaused {
						require.NoError(t, first.stop())
					}
					time.Sleep(2 * commit.ContactTimeout)
					f.store.RestoreBackup(backupRevision)
					f.commitShortLivedPod(histories.restoredUID)
					if source.isPaused.Store(false); !isPaused {
						f.startAgent()
					}
					expectedCluster := testCluster
					if histories.formerUID != histories.restoredUID {
						f.committed, expectedCluster = nil, testCluster+"@2"
					}
					f.requireCurrent(expectedCluster, 1, 0)
				})
			})
		}
	}
}

// leaseSource has other Leases at every revision in each of its histories.
type leaseSource struct {
	commit.Source
	historyNumber atomic.Uint64
}

func (s *leaseSource) ReadLeaseDigest(_ context.Context, revision int64) (uint64, error) {
	return uint64(revision) + s.historyNumber.Load()<<32, nil
}

func TestLeasesShowARestoreWhoseDifferenceIsCompacted(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		for _, isMappingChanged := range []bool{false, true} {
			t.Run(fmt.Sprint("isRestored=", isRestored, "/isMappingChanged=", isMappingChanged), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					source := &leaseSource{Source: f.store}
					f.source.Store = source
					first := f.startAgent()
					backupRevision := f.requireCurrent(testCluster, 1, 0).CheckedVersion
					f.commitShortLivedPod("")
					time.Sleep(convergenceTime)
					require.NoError(t, first.stop())
					expectedCluster, expectedSnapshotCount := testCluster, 1
					if isMappingChanged {
						f.store.SetScope(scopeWithoutPolicies)
						expectedSnapshotCount++
					}
					if isRestored {
						f.store.RestoreBackup(backupRevision + 1)
						f.commitShortLivedPod("restored")
						source.historyNumber.Add(1)
						f.committed, expectedCluster, expectedSnapshotCount = nil, testCluster+"@2", 1
					}
					f.store.CompactHistory()
					f.startAgent()
					require.Empty(t, f.requireCurrent(expectedCluster, expectedSnapshotCount, 0).replayedWindows)
				})
			})
		}
	}
}
