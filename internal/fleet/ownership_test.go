package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

var testCellMap = api.CellMap{Cells: []api.Cell{{Name: "a", Clusters: []string{"eu-*"}}, {Name: "b", Clusters: []string{"us-*"}}}}

const testInstance = 7

func applyCommand(ownership *Ownership, applied command) error {
	applied.Version = formatVersion
	return ownership.ApplyCommand(encodeJSON(applied), time.Time{})
}

func newInstance(cell string, instance uint64) *Ownership {
	ownership := NewOwnership(cell, testCellMap)
	ownership.getInstance.Store(new(func() uint64 { return instance }))
	return ownership
}

// newConfirmed returns cell a before the directory exists.
func newConfirmed(t *testing.T) *Ownership {
	ownership := newInstance("a", testInstance)
	require.NoError(t, applyCommand(ownership, command{Confirmation: &confirmation{Cell: "a", Instance: testInstance}}))
	return ownership
}

func TestFenceSurvivesSnapshotsAndAMissingCellMap(t *testing.T) {
	ownership := newConfirmed(t)
	beforeFence := ownership.Freeze()()
	require.NoError(t, applyCommand(ownership, command{Moves: map[string]api.Move{"eu-1": {Generation: 1, From: "a", To: "b"}}}))
	require.JSONEq(t, `{"version":2,"change_count":2,"cells":null,"confirmation":{"cell":"a","instance":7},
		"moves":{"eu-1":{"generation":1,"from":"a","to":"b","done":false}}}`, string(ownership.Freeze()()))

	for expected, restored := range map[string]*Ownership{"is moving": newInstance("a", testInstance), "without a cell map": NewOwnership("", api.CellMap{})} {
		require.NoError(t, restored.Restore(ownership.Freeze()()))
		require.NoError(t, restored.Restore(beforeFence))
		_, err := restored.CheckClusters([]string{"eu-1@2"})
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorContains(t, err, expected)
		require.False(t, restored.OwnsAllClusters())
	}
	require.ErrorContains(t, ownership.Restore([]byte(`{"version":3}`)), "format version 3")
}

func TestConfirmationHoldsForOneInstanceOfOneCell(t *testing.T) {
	for expected, restored := range map[string]*Ownership{
		"cell a has no directory, and waits for every other cell": newInstance("a", testInstance+1),
		"cell b is new or restored, and waits for the directory":  newInstance("b", testInstance),
	} {
		require.NoError(t, restored.Restore(newConfirmed(t).Freeze()()))
		_, err := restored.CheckClusters([]string{"eu-1"})
		require.ErrorContains(t, err, expected)
		status := restored.AdjustStatus(api.Status{Ready: true, Clusters: []api.ClusterStatus{{Cluster: "eu-1", State: api.StateCurrent, Shards: []int{1}}}})
		require.Equal(t, api.ReasonAwaitingDirectory, status.Clusters[0].Reason)
	}
}

func TestDirectoryRefusesWhatCouldGiveTwoOwners(t *testing.T) {
	directory, sender := newConfirmed(t), &identity{Cell: "b", Instance: 2}
	setState := func(state api.CellState) error {
		layout := cloneLayout(*directory.Index().CellMap())
		layout.Revision++
		layout.Cells[1].State = state
		return applyCommand(directory, command{Layout: layout, IsEdit: true})
	}
	decision := map[string]api.Move{"us-1": {Generation: 1, From: "a", To: "b", Done: true}}
	require.NoError(t, applyCommand(directory, command{Instances: map[string]uint64{"b": 2}}))
	require.NoError(t, applyCommand(directory, command{Instances: map[string]uint64{"b": 1}}), "a late registration has no effect")
	require.ErrorContains(t, applyCommand(directory, command{Sender: &identity{Cell: "b", Instance: 1}, Moves: decision}), "restored since")
	require.NoError(t, applyCommand(directory, command{Sender: sender, Moves: decision}))

	require.NoError(t, setState(api.CellClosed))
	require.NoError(t, applyCommand(directory, command{Sender: sender, Moves: map[string]api.Move{"eu-1": {Generation: 1, From: "a", To: "b"}}}))
	require.Zero(t, directory.Index().FindMove("eu-1"), "no move to a closed cell begins")
	require.ErrorContains(t, setState(api.CellRemoved), "still has cluster us-1")
	require.NoError(t, applyCommand(directory, command{Sender: sender, Moves: map[string]api.Move{"us-1": {Generation: 2, From: "b", To: "a", Done: true}}}))
	require.NoError(t, setState(api.CellRemoved))
	require.ErrorContains(t, applyCommand(directory, command{Sender: sender, Moves: decision}), "has been removed")
	_, err := directory.CheckClusters([]string{"us-2"})
	require.ErrorIs(t, err, ErrUnassigned, "the directory's cell is the home in place of a removed one")
}

func TestClusterWithoutOwnerIsRefused(t *testing.T) {
	_, err := newConfirmed(t).CheckClusters([]string{"eu-1", "asia-1"})
	require.ErrorIs(t, err, ErrNoOwner)
}

func TestStatusWarnsOfClusterThatTheMapReassigned(t *testing.T) {
	status := NewOwnership("a", testCellMap).AdjustStatus(api.Status{Clusters: []api.ClusterStatus{
		{Cluster: "eu-1", Shards: []int{1}}, {Cluster: "us-1", Shards: []int{1}}, {Cluster: "us-expected"},
	}})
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

// startingNode has only the methods that Ownership calls.
type startingNode struct {
	Node
	isReady bool
}

func (n *startingNode) Status() api.Status  { return api.Status{Ready: n.isReady} }
func (*startingNode) IsTrial() bool         { return false }
func (*startingNode) GetDataLossID() uint64 { return 0 }

func TestStartingNodeDoesNotCallItsCellNewOrRestored(t *testing.T) {
	ownership, node := newInstance("b", testInstance), &startingNode{}
	ownership.node.Store(new(Node(node)))
	_, err := ownership.CheckClusters([]string{"us-1"})
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorContains(t, err, "the node is starting")
	for _, node.isReady = range []bool{true, false} {
		_, err = ownership.CheckClusters([]string{"us-1"})
		require.ErrorContains(t, err, "is new or restored")
	}
}
