package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
)

// TestOpenBugBindsOnUnpublishedNodesStopALedger is an expected failure.
func TestOpenBugBindsOnUnpublishedNodesStopALedger(t *testing.T) {
	const podCount = 10_000
	c := startCell(t, 1, useDefaults)
	require.NoError(t, c.applyConfig("n1", &config.Config{Limits: config.Limits{LedgerBytes: 4 << 20}}, 1))
	binds := buildBinds(testCluster, 1, podCount)
	for index := range binds {
		binds[index].Body.(*action.Bind).Node = fmt.Sprint("node-", index)
	}
	require.NoError(t, c.submitActions("n1", binds...), "the bug is fixed: remove its known issue")
	c.RunFor(time.Second)
	require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: podCount + 1, PrevVersion: podCount, Body: &action.Unbind{Pod: buildBind(1).Pod}}))
	c.RunFor(time.Second)
	require.True(t, c.getClusterStatus("n1", testCluster).LedgerOverLimit, "the bug is fixed: remove its known issue")
	t.Skip("expected failure: the node has admitted more than the ledger may hold")
}
