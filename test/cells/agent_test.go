package cells_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/agent"
	"github.com/to-harbor/plimsoll/internal/source/kube"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestAgentContinuesItsChainThroughMoves(t *testing.T) {
	const cluster = "eu-1"
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	store, agentClient := kubetest.NewStore(), newClient(t, fleet.Cells[0])
	ctx, stopAgent := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- agent.SendToCell(ctx, agent.Options{
			Cluster: cluster, Source: kube.Source{Store: store, Options: adapters.NewDefaultOptions()},
			BufferBytes: agent.DefaultBufferBytes, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), Monitor: agent.NewMonitor(),
		}, agentClient)
	}()
	defer func() {
		stopAgent()
		assert.NoError(t, <-result)
	}()
	nodeCount := 0
	commitNode := func() (revision int64) {
		nodeCount++
		return store.CommitChange(watch.Modified, kubetest.NewNode(fmt.Sprint("node-", nodeCount), "8")).Revision
	}
	waitUntilChecked := func(revision int64) {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			status, err := operator.ClusterStatus(t.Context(), cluster)
			require.NoError(c, err)
			require.GreaterOrEqual(c, status.IndexNewestEpochs()[cluster].CheckedVersion, revision)
		})
	}
	waitUntilChecked(commitNode())

	for _, destination := range []string{"spare", "europe"} {
		first := commitNode()
		moveCluster(t, operator, cluster, destination)
		commitNode()
		last := commitNode()
		waitUntilChecked(last)
		window, err := operator.Window(t.Context(), cluster, first, last)
		require.NoError(t, err)
		require.Equal(t, api.WindowClear, window, "after the move to %s", destination)
	}
}
