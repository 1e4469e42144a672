package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

func TestHedgedCopyIsAcknowledgedWithItsOriginalAndStaysOutOfTheLog(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	shard, acknowledgedCount := testRouting.SelectShard(testCluster), 0
	c.nodes[leader].log.SetStalled(shard, true)
	for _, name := range c.names {
		c.nodes[name].SubmitAsync(ingest.NewRequest(buildActions(1, 9)), func(err error) {
			require.NoError(t, err)
			acknowledgedCount++
		})
		c.RunFor(50 * time.Millisecond)
	}
	require.Zero(t, acknowledgedCount)
	c.nodes[leader].log.SetStalled(shard, false)
	c.waitUntil("every copy is acknowledged", func() bool { return acknowledgedCount == len(c.names) })
	c.requireChecked(9)
	require.EqualValues(t, 2, testutil.ToFloat64(c.nodes[leader].metrics.droppedCopies))
	require.Empty(t, c.getClusterStatus(leader, testCluster).SourceFaults)

	differing := buildActions(1, 9)
	differing[4] = buildAction(testCluster, "conflicting", 5)
	require.NoError(t, c.submitActions(followers[0], differing...))
	c.RunFor(time.Second)
	require.Equal(t, []api.SourceFault{{Version: 5, Kind: api.FaultConflictingDuplicate}}, c.getClusterStatus(leader, testCluster).SourceFaults)
}
