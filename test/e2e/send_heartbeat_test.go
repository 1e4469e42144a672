package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestSendFailsIfItDeliversNoneOfItsHeartbeats(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	cell.Nodes[0].Kill()
	_, stderr := runOnCell(t, cell, 2, "send", harness.WriteFile(t, "heartbeat.jsonl", `{"cluster":"eu-1","version":0,"heartbeat":{}}`))
	require.Contains(t, stderr, "no heartbeat was acknowledged")
}
