package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestMetricsFollowTheAdjustedStatus(t *testing.T) {
	node := startCell(t, 1, useDefaults).nodes["n1"]
	node.AdjustStatusMetrics(func(status api.Status) api.Status {
		status.Clusters = []api.ClusterStatus{{Cluster: testCluster, State: api.StateUnchecked, Reason: api.ReasonMoving}}
		return status
	})
	require.Equal(t, 1, testutil.CollectAndCount(node.Collector(), "plimsoll_cluster_unchecked"))
}
