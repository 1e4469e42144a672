package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

var testCellMap = api.CellMap{Cells: []api.Cell{{Name: "a", Clusters: []string{"eu-*"}}, {Name: "b", Clusters: []string{"us-*"}}}}

func TestFenceSurvivesSnapshotsAndAMissingCellMap(t *testing.T) {
	ownership := NewOwnership("a", testCellMap)
	beforeFence := ownership.Freeze()()
	ownership.ApplyCommand(encodeMoves(map[string]api.Move{"eu-1": {Generation: 1, From: "a", To: "b"}}), time.Time{})
	require.JSONEq(t, `{"version":1,"moves":{"eu-1":{"generation":1,"from":"a","to":"b","done":false}}}`, string(ownership.Freeze()()))

	for _, restored := range []*Ownership{NewOwnership("a", testCellMap), NewOwnership("", api.CellMap{})} {
		require.NoError(t, restored.Restore(ownership.Freeze()()))
		require.NoError(t, restored.Restore(beforeFence))
		_, err := restored.CheckClusters([]string{"eu-1@2"})
		require.ErrorIs(t, err, ErrUnavailable)
		require.False(t, restored.OwnsAllClusters())
	}
	require.ErrorContains(t, ownership.Restore([]byte(`{"version":2}`)), "format version 2")
}

func TestClusterWithoutOwnerIsRefused(t *testing.T) {
	_, err := NewOwnership("a", testCellMap).CheckClusters([]string{"eu-1", "asia-1"})
	require.ErrorIs(t, err, ErrNoOwner)
}

func TestStatusWarnsOfClusterThatTheMapReassigned(t *testing.T) {
	status := NewOwnership("a", testCellMap).AdjustStatus(api.Status{Clusters: []api.ClusterStatus{{Cluster: "eu-1"}, {Cluster: "us-1"}}})
	require.Len(t, status.Clusters, 2)
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], "us-1")
}

func TestParseCursor(t *testing.T) {
	cursor, err := ParseCursor("b:4,a:17")
	require.NoError(t, err)
	require.Equal(t, "a:17,b:4", cursor.String())
	for _, invalid := range []string{"17", "a:", "a:-1", "a:1,", "a:1,a:2", "A:1"} {
		_, err := ParseCursor(invalid)
		require.ErrorIs(t, err, ErrInvalid, invalid)
	}
}
