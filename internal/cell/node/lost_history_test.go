package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

func TestOpenBugDuplicateWaitsForHistoryThatNoNodeHas(t *testing.T) {
	c := startCellWithHistory(t)
	c.isFetchBlocked = true
	for _, name := range c.names {
		c.machines[name].ReplaceDisk(simulated.DiskImage{})
		c.startNodes(name)
		c.waitUntilReady(name)
		c.appendActions(name, 3*time.Second)
	}
	c.isFetchBlocked = false
	require.NoError(t, c.submitActions("n1", buildActions(100, 100)...))
	c.appendBatch(1)
	c.RunFor(30 * time.Second)
	require.Less(t, c.getClusterStatus("n1", testCluster).CheckedVersion, c.lastVersion, "if that is fixed, make this a regression test and remove the known issue")
	t.Skip("expected failure: after every disk is replaced before its history is fetched, one old duplicate stops its cluster")
}
