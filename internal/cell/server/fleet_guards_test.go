package server

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func TestUnchangedFleetConfigurationRefusesEarlierRequestsInEveryCell(t *testing.T) {
	cells := startCells(t, 2)
	getRevision := func(s *testServer) uint64 {
		_, revision := s.node.GetRevisedConfig()
		return revision
	}
	var revisions []uint64
	for range 2 {
		revisions = []uint64{getRevision(cells[0]), getRevision(cells[1])}
		require.NoError(t, cells[0].handler.mover.ShareConfig(t.Context(), &config.Config{}, revisions[0]))
		reconcileCells(t, cells...)
		reconcileCells(t, cells...)
	}
	for index, s := range cells {
		require.Equal(t, revisions[index]+1, getRevision(s))
		require.ErrorIs(t, s.handler.mover.ShareConfig(t.Context(), &config.Config{ExpectedClusters: []string{"late"}}, revisions[index]), fleet.ErrConflict)
	}
}

func TestFleetConfigurationThatNoCellCouldReadIsRefused(t *testing.T) {
	s := startCells(t, 1)[0]
	_, revision := s.node.GetRevisedConfig()
	large := &config.Config{ExpectedClusters: slices.Repeat([]string{"cluster"}, config.MaxBytes/8)}
	require.ErrorIs(t, s.handler.mover.ShareConfig(t.Context(), large, revision), fleet.ErrInvalid)
	require.NoError(t, s.handler.mover.ShareConfig(t.Context(), &config.Config{}, revision))
}

func TestMovedClusterThatWasDeletedIsNotListed(t *testing.T) {
	cells := startCells(t, 2)
	cells[0].checkActions(t, formatOvercommit("c", 1))
	requireReply(t, cells[0].sendRequest("DELETE /v1/clusters/c?generation=0", nil), http.StatusOK, "")
	_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
	require.NoError(t, err)
	status, err := cells[1].client.Status(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.Clusters)
}

func TestMoveIsNotDecidedAfterTheDirectoryHasFailed(t *testing.T) {
	cells := startCells(t, 3)
	cells[0].checkActions(t, formatOvercommit("c", 1))
	_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
	require.NoError(t, err)
	var isDirectoryDown atomic.Bool
	cells[0].node.setInterceptor(func(_ string, call func() error) error {
		if isDirectoryDown.Load() {
			return fleet.ErrUnavailable
		}
		return call()
	})
	cells[2].node.setInterceptor(func(method string, call func() error) error {
		isDirectoryDown.CompareAndSwap(false, method == "ProposeTransferParts")
		return call()
	})
	_, err = cells[1].handler.mover.MoveCluster(t.Context(), api.MoveRequest{Cluster: "c", To: "c3"}, 2)
	require.Error(t, err)
	require.True(t, isDirectoryDown.Load())
	require.True(t, cells[1].handler.options.Ownership.Index().FindMove("c").IsPending())
}

// fullNode has little memory for ledgers while isFull is set.
type fullNode struct {
	Node
	isFull *atomic.Bool
}

func (n fullNode) Status() api.Status {
	status := n.Node.Status()
	if n.isFull.Load() {
		status.Memory.LimitBytes = 1000
	}
	return status
}

func TestMoveToACellWithoutMemoryIsRefused(t *testing.T) {
	for _, isFullAtStart := range []bool{true, false} {
		cells := startCells(t, 2)
		var lines strings.Builder
		for index := range 100 {
			lines.WriteString(formatOvercommit("c", index+1))
		}
		cells[0].checkActions(t, lines.String())
		var isFull atomic.Bool
		isFull.Store(isFullAtStart)
		cells[1].node.setInterceptor(func(method string, call func() error) error {
			isFull.CompareAndSwap(false, method == "ProposeTransferParts")
			return call()
		})
		options := cells[1].handler.options
		options.Node, options.Registry = fullNode{options.Node, &isFull}, nil
		cells[1].handler.mover = New(options).mover
		_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
		require.ErrorContains(t, err, "409 Conflict: conflicting change: with cluster c, the ledgers of cell c2")
		reconcileCells(t, cells...)
		cells[0].checkActions(t, formatOvercommit("c", 101))
	}
}

type recoveredNode struct{ Node }

func (recoveredNode) GetDataLossID() uint64 { return 1 }

func TestCellHasTheFleetConfigurationOnceItIsConfirmed(t *testing.T) {
	cells := startCells(t, 2)
	_, revision := cells[0].node.GetRevisedConfig()
	expected := []string{"c"}
	require.NoError(t, cells[0].handler.mover.ShareConfig(t.Context(), &config.Config{ExpectedClusters: expected}, revision))
	options := cells[1].handler.options
	options.Node, options.Registry = recoveredNode{options.Node}, nil
	require.NoError(t, New(options).mover.SyncDirectory(t.Context()))
	require.Equal(t, expected, cells[1].node.Config().ExpectedClusters)
}

type unreadyNode struct{ Node }

func (unreadyNode) Ready() bool { return false }

func TestNodeThatLagsBehindItsCellAnswersNoFleetQuery(t *testing.T) {
	s := startCells(t, 1)[0]
	options := s.handler.options
	options.Node, options.Registry = unreadyNode{options.Node}, nil
	lagging := newInterceptedClient(t, New(options).ServeHTTP)
	for _, path := range []string{"/v1/fleet/status", "/v1/fleet/alerts"} {
		require.ErrorContains(t, lagging.Call(t.Context(), http.MethodGet, path, nil, nil), "may lack a cell")
	}
}
