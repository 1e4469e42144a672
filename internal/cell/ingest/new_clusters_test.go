package ingest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// emptyCell knows no epoch, and counts the lookups.
type emptyCell struct {
	*fixture
	lookupCount int
}

func (c *emptyCell) FindChain(string) (cluster.ChainState, bool) {
	c.lookupCount++
	return cluster.ChainState{}, false
}

func TestNewClustersAreAdmittedUpToTheLimitInLinearTime(t *testing.T) {
	const clusterCount = 1000
	f := newFixture(t)
	f.limits.ClusterCount = 2 * clusterCount
	cell := &emptyCell{fixture: f}
	f.ingester.cell = cell
	submitHeartbeats := func(prefix string, count int) {
		var heartbeats []action.Action
		for index := range count {
			heartbeats = append(heartbeats, action.Action{Cluster: fmt.Sprint(prefix, index), Body: &action.Heartbeat{}})
		}
		f.submit(heartbeats)
	}
	submitHeartbeats("first-", clusterCount)
	submitHeartbeats("second-", clusterCount)
	require.Empty(t, f.results)
	require.Less(t, cell.lookupCount, 5*clusterCount)

	submitHeartbeats("third-", 1)
	require.Len(t, f.results, 1)
	require.ErrorIs(t, f.results[0], ErrTooManyClusters)
}
