//go:build faults

package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/inject"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestSlowClockRevivesNoExceptionWhileANodeIsDown(t *testing.T) {
	cell, err := localcell.New(localcell.Options{Binary: harness.Binary})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cell.Close()) })
	for _, node := range cell.Nodes {
		require.NoError(t, inject.Faults{}.WriteFile(getFaultPath(node)))
		node.Environment = append(slices.Clip(node.Environment), inject.FileVariable+"="+getFaultPath(node))
	}
	require.NoError(t, cell.Start(t.Context()))
	settings := fmt.Sprintf("exceptions: [{rule: node-overcommit, reason: test, expires: %s}]", time.Now().Add(-time.Hour).UTC().Format(time.RFC3339))
	harness.RunCommand(t, 0, append(cell.ClientArguments(), "config", "apply", harness.WriteFile(t, "config.yaml", settings))...)

	cell.Nodes[2].Kill()
	require.NoError(t, inject.Faults{ClockOffset: -2 * time.Hour}.WriteFile(getFaultPath(cell.Nodes[1])))
	time.Sleep(faultDuration) // The nodes exchange their clocks.
	cellClient := cell.Nodes[0].Client
	require.NoError(t, cellClient.Send(t.Context(), []action.Action{
		newAction("eu-1", 1, &action.PutNode{Name: "node", Capacity: action.Amounts{{Name: "cpu", Value: 1}}}),
		newAction("eu-1", 2, &action.Bind{Pod: "pod", Namespace: "system", Node: "node", Requests: action.Amounts{{Name: "cpu", Value: 2}}}),
	}))
	var verdicts []api.Verdict
	harness.WaitUntil(t, func(c *assert.CollectT) {
		verdicts, err = cellClient.Verdicts(t.Context(), "eu-1", 2, 2)
		require.NoError(c, err)
		require.Len(c, verdicts, 1)
	})
	require.Equal(t, api.OutcomeViolation, verdicts[0].Verdict)
}
