package cluster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestFileHasALargeConfigurationOnceFromItsFeatureVersion(t *testing.T) {
	evaluation := new(config.Evaluation)
	for index := range uint32(5000) {
		evaluation.PinnedLimits = append(evaluation.PinnedLimits, config.PinnedLimit{Node: fmt.Sprint("node-", index*2654435761), Counter: "gpu"})
	}
	measureFile := func(featureVersion uint64) int {
		c := newTestCluster(t, cluster.Options{})
		c.applyConfigure(cluster.Configure{FeatureVersion: featureVersion, Evaluation: evaluation})
		c.applyActions(newSafeAction("a", 0, 1))
		c.reload()
		require.Len(t, c.GetConfigure().Evaluation.PinnedLimits, len(evaluation.PinnedLimits))
		state, err := c.FreezeLedger()
		require.NoError(t, err)
		state.Ledger.Discard()
		require.Same(t, c.GetConfigure(), state.Configure)
		return len(writeFile(t, freezeCluster(t, c.Cluster)))
	}
	require.Less(t, 3*measureFile(feature.Release031), measureFile(feature.Release030))
}
