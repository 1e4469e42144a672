package limits_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet/limits"
)

func TestLimitCountsAClusterThatMovesWhileTheCellsAnswer(t *testing.T) {
	parsed, err := config.Read(strings.NewReader("fleet_limits: [{name: gpus, limit: 4, resource: gpu}]"))
	require.NoError(t, err)
	limit := &parsed.FleetLimits[0]
	for name, c := range map[string]struct {
		// isListed says for each expected round whether a cell reports the cluster.
		isListed []bool
		// moveCount is the number of moves of which the copy of the directory learns in each round.
		moveCount uint64
		expected  api.LimitState
	}{
		"no move":                     {[]bool{true}, 0, api.LimitExceeded},
		"move that the copy lacks":    {[]bool{false, true}, 0, api.LimitExceeded},
		"move in each of both rounds": {[]bool{false, false}, 1, api.LimitUnchecked},
		"retired cluster":             {[]bool{false, false}, 0, api.LimitWithin},
	} {
		roundCount := uint64(0)
		reports, err := limits.CollectReports(func() ([]limits.CellReport, error) {
			reports := []limits.CellReport{{Cell: "a"}, {Cell: "b"}}
			if roundCount++; c.isListed[roundCount-1] {
				reports[1].Usage.Clusters = []api.ClusterUsage{{Cluster: "eu-1@2", Amounts: map[string]map[string]int64{limit.GetID(): {"acme": 1 << 40}}}}
			}
			return reports, nil
		}, func() map[string]api.Move {
			return map[string]api.Move{"eu-1": {Generation: roundCount * c.moveCount, From: "a", To: "b", Done: true}}
		})
		require.NoError(t, err)
		require.Len(t, c.isListed, int(roundCount), name)
		require.Equal(t, c.expected, limits.BuildStatus(limit, reports).State, name)
	}
}
