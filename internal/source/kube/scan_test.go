package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestScanDuringGenerationChangeFindsNoUnknownDevice(t *testing.T) {
	// From Kubernetes 1.35 the counters have a slice of their own. It has the new generation, and the devices' has the old.
	counters, devices := kubetest.NewSlice("node", nil), kubetest.NewSlice("node", map[string]string{"held": "40Gi"})
	counters.Name, counters.Spec.Pool.Generation, counters.Spec.Pool.ResourceSliceCount = "counters", 2, 2
	devices.Spec.SharedCounters, devices.Spec.Pool.ResourceSliceCount = nil, 2
	store := kubetest.NewStore()
	for _, object := range []commit.Object{counters, devices, kubetest.AllocateClaim(kubetest.NewClaim("prod", "gpu"), "node", "held")} {
		store.CommitChange(watch.Modified, object)
	}
	result, err := kube.Source{Store: store, Options: adapters.NewDefaultOptions()}.ScanCluster(t.Context(), "test", nil)
	require.NoError(t, err)
	require.Equal(t, 1, result.ObjectCounts[action.KindAllocate])
	require.Empty(t, result.Findings)
}
