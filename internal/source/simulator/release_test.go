package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

func TestReleaseBreaksRulesOnlyInItsClustersAndWhileItRuns(t *testing.T) {
	const phaseActionCount = 20_000
	fleet := newFleet(t, simulator.PresetBadRelease, func(config *simulator.Config) {
		config.ClusterCount, config.NodeCount, config.TenantCount, config.Bugs = 2, 60, 10, nil
		config.Release.StartActionCount, config.Release.EndActionCount = phaseActionCount, 2*phaseActionCount
	})
	for _, cluster := range fleet.Clusters {
		for !cluster.IsPopulated() {
			cluster.Next(0)
		}
		var violationCounts [2]int
		actionCount := int(phaseActionCount * cluster.Weight)
		for index := range 2 * actionCount {
			if cluster.Next(0).Rules != nil {
				violationCounts[index/actionCount]++
			}
		}
		require.Zero(t, violationCounts[0])
		if cluster == fleet.Clusters[0] {
			require.Greater(t, violationCounts[1], actionCount/5)
		} else {
			require.Zero(t, violationCounts[1])
		}
	}
}
