package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

func (f *fixture) commitObjects(objects ...commit.Object) {
	for _, object := range objects {
		f.store.CommitChange(watch.Modified, object)
	}
}

// The first agent's request has passed the cell's check of the holder, and commits after the takeover.
func TestRequestThatCommitsAfterTakeoverCannotReplaceSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		namespace := kubetest.NewNamespace("prod", "acme")
		namespace.Labels["team"] = "research"
		node := kubetest.NewNode("node", "8")
		node.Labels[adapters.TenantLabel] = "research"
		f.commitObjects(namespace, kubetest.NewPolicy("prod", "deny"), node)
		connection, err := f.source.Connect(t.Context())
		require.NoError(t, err)
		state, err := connection.LoadState(t.Context(), 7, stream.History{})
		require.NoError(t, err)
		_, err = f.leases.SwapLease(t.Context(), f, testCluster, api.Lease{Holder: "former"})
		require.NoError(t, err)

		f.source.Options.TenantLabels = []string{"team"}
		f.startAgent(func(a *testAgent) {
			a.beforeFirstSend = func() {
				require.NoError(t, f.applyActions(action.Action{Cluster: testCluster, Version: 7, Body: slices.Collect(state.BuildSnapshot())[0]}))
			}
		})
		time.Sleep(convergenceTime)
		f.commitObjects(kubetest.BindPod(kubetest.NewPod("prod", "web", "1"), "node"))
		time.Sleep(convergenceTime)
		require.Empty(t, f.getRecord(testCluster).alerts)
		f.requireCurrent(testCluster, 2, 0)
	})
}

// An agent whose clock stopped during a pause finds its last renewal recent, although it has lost the lease.
func TestAgentThatMissedTakeoverCannotSend(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		time.Sleep(convergenceTime + 100*time.Millisecond)
		checkedVersion := f.getRecord(testCluster).CheckedVersion
		stored, err := f.leases.SwapLease(t.Context(), f, testCluster, api.Lease{})
		require.NoError(t, err)
		stored.Holder = "successor"
		takeoverTime := time.Now()
		f.commitNodes(1, 0)
		for ; time.Since(takeoverTime) < 2*renewInterval; time.Sleep(fastRenewInterval) {
			stored, err = f.leases.SwapLease(t.Context(), f, testCluster, stored)
			require.NoError(t, err)
		}
		require.Equal(t, checkedVersion, f.getRecord(testCluster).CheckedVersion)
		require.Less(t, f.getRecord(testCluster).heartbeatAt, takeoverTime)
	})
}

func TestSuccessorKnowsReusedCounterSetNames(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var slices, claims []commit.Object
		for _, name := range []string{"a", "b"} {
			slice := kubetest.NewSlice("node", map[string]string{name: "60Gi"})
			slice.Name, slice.Spec.Pool.ResourceSliceCount = name, 2
			slices, claims = append(slices, slice), append(claims, kubetest.AllocateClaim(kubetest.NewClaim("prod", name), "node", name))
		}
		// Each agent starts while the store has no slice, and sees them created in another order.
		for round := range 3 {
			a := f.startAgent()
			f.commitObjects(slices[round%2], slices[1-round%2], claims[0], claims[1])
			for _, slice := range slices {
				f.store.CommitChange(watch.Deleted, slice)
			}
			require.Empty(t, f.requireCurrent(testCluster, 1, 0).alerts)
			require.NoError(t, a.stop())
		}
	})
}
