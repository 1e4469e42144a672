package server

import (
	"crypto/sha512"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

type lowMemoryNode struct {
	Node
	version *atomic.Uint64
}

func (n lowMemoryNode) GetFeatureVersion() feature.Version { return feature.Version(n.version.Load()) }

// useLowMemoryNodes makes the movers of cells report version, which is that of release 0.2.0 at first.
func useLowMemoryNodes(cells []*testServer) (version *atomic.Uint64) {
	version = new(atomic.Uint64)
	version.Store(feature.Release020)
	for _, cell := range cells {
		options := cell.handler.options
		options.Node, options.Registry = lowMemoryNode{options.Node, version}, nil
		cell.handler.mover = New(options).mover
	}
	return version
}

func (n lowMemoryNode) Status() api.Status {
	status := n.Node.Status()
	status.Memory.LimitBytes = 256 << 10
	return status
}

func TestMoveWithMoreWaitingActionsThanTheTargetCanHoldInMemoryWaitsForItsUpgrade(t *testing.T) {
	cells := startCellsWithGapTimeout(t, 2, time.Hour)
	version := useLowMemoryNodes(cells)
	for name, waitingCount := range map[string]int{"short": 100, "long": 8000} {
		cells[0].checkActions(t, formatOvercommit(name, 1))
		var lines strings.Builder
		for index := range waitingCount {
			fmt.Fprintf(&lines, `{"cluster":%q,"version":%d,"unbind":{"pod":"%x"}}`+"\n", name, 10+index, sha512.Sum512(fmt.Append(nil, index)))
		}
		requireReply(t, cells[0].postActions(lines.String()), http.StatusOK, "")
		require.NoError(t, cells[0].node.SyncVerdicts(t.Context()))
		// Freeze spills the waiting actions.
		require.NoError(t, cells[0].node.WithCluster(t.Context(), name, func(state *cluster.Cluster) error {
			_, err := state.Freeze()
			return err
		}))
	}
	_, err := cells[0].client.MoveCluster(t.Context(), "long", "c2")
	require.ErrorContains(t, err, "the waiting actions and digests of cluster long exceed")
	require.False(t, cells[0].handler.options.Ownership.Index().FindMove("long").IsPending())
	_, err = cells[0].client.MoveCluster(t.Context(), "short", "c2")
	require.NoError(t, err)

	version.Store(feature.Release030)
	_, err = cells[0].client.MoveCluster(t.Context(), "long", "c2")
	require.NoError(t, err)
}

func TestMoveWithManyEpochsWaitsForTheUpgradeWithoutFencingTheCluster(t *testing.T) {
	cells := startCells(t, 2)
	version := useLowMemoryNodes(cells)
	const firstVersion = 1_000_000_000_000_000
	for epoch := 1; epoch <= 140; epoch++ {
		var lines strings.Builder
		fmt.Fprintf(&lines, `{"cluster":"c@%d","version":%d,"prev_version":0,"unbind":{"pod":"p"}}`+"\n", epoch, firstVersion)
		for offset := 1; offset < 1000; offset++ {
			fmt.Fprintf(&lines, `{"cluster":"c@%d","version":%d,"unbind":{"pod":"p"}}`+"\n", epoch, firstVersion+offset)
		}
		cells[0].checkActions(t, lines.String())
		if epoch == 110 { // The header still fits a command, but can grow until the fence.
			_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
			require.ErrorContains(t, err, "too many epochs")
		}
	}
	_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
	require.ErrorContains(t, err, "too many epochs")
	require.False(t, cells[0].handler.options.Ownership.Index().FindMove("c").IsPending())

	version.Store(feature.Release030)
	_, err = cells[0].client.MoveCluster(t.Context(), "c", "c2")
	require.NoError(t, err)
	store, err := cells[1].node.Verdicts()
	require.NoError(t, err)
	require.Len(t, store.Clusters(), 140)
	for _, epoch := range store.Clusters() {
		require.EqualValues(t, firstVersion+999, epoch.End, epoch.Cluster)
	}
}
