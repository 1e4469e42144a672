package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestNodeWithoutCellFlagsAcknowledgesNothingAndSaysSo(t *testing.T) {
	cell, restarted := newConfirmed(t), NewOwnership("", api.CellMap{})
	require.NoError(t, restarted.Restore(cell.Freeze()()))
	_, err := restarted.CheckClusters([]string{"us-1"})
	require.ErrorIs(t, err, ErrUnavailable, "before any cluster has a record")
	require.ErrorIs(t, restarted.CheckRead("us-1"), ErrUnavailable)

	require.NoError(t, applyCommand(restarted, command{Moves: map[string]api.Move{"us-1": {Generation: 1, From: "b", To: "a", Done: true}}}))
	status := restarted.AdjustStatus(api.Status{Ready: true, Clusters: []api.ClusterStatus{{Cluster: "us-1", Shards: []int{1}}}})
	require.Len(t, status.Clusters, 1, "a cluster that is not listed never pages as unchecked")
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], "--cell a")
}
