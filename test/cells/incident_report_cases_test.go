package cells_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/response"
	"github.com/to-harbor/plimsoll/test/harness"
)

// checkBodies sends bodies as the versions of epoch from firstVersion on, and waits for the last verdict.
func checkBodies(t *testing.T, operator *client.Client, epoch string, firstVersion int64, bodies ...string) {
	t.Helper()
	var lines []byte
	for offset, body := range bodies {
		lines = fmt.Appendf(lines, `{"cluster":%q,"version":%d,%s}`+"\n", epoch, firstVersion+int64(offset), body)
	}
	actions, err := action.ParseJSONLines(lines)
	require.NoError(t, err)
	require.NoError(t, operator.Send(t.Context(), actions))
	lastVersion := actions[len(actions)-1].Version
	harness.WaitUntil(t, func(c *assert.CollectT) {
		verdicts, err := operator.Verdicts(t.Context(), epoch, lastVersion, lastVersion)
		require.NoError(c, err)
		require.Len(c, verdicts, 1)
	})
}

// waitForOutput repeats a command until it succeeds, because a node that has just started has no checkpoint to export.
func waitForOutput(t *testing.T, cell *localcell.Cell, arguments ...string) (output []byte) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var err error
		output, err = exec.CommandContext(t.Context(), harness.Binary, append(arguments, cell.ClientArguments()...)...).Output()
		require.NoError(c, err)
	})
	return output
}

func formatGPUNode(name string) string {
	return fmt.Sprintf(`"put_node":{"name":%q,"capacity":{"gpu":8}}`, name)
}

func formatGPUPod(pod, namespace, node string, gpuCount int) string {
	return fmt.Sprintf(`"bind":{"pod":%q,"namespace":%q,"node":%q,"requests":{"gpu":%d}}`, pod, namespace, node, gpuCount)
}

func joinBodies(bodies []string) string { return "[{" + strings.Join(bodies, "},{") + "}]" }

func TestIncidentReportFollowsEverySubjectEpochAndCharge(t *testing.T) {
	t.Parallel()
	cell, operator := harness.StartCell(t, localcell.Options{NodeCount: 1})
	readReport := func(t *testing.T, id string, expectedAlertCount int, isActive bool) (report response.Report) {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			incident, err := operator.Incident(t.Context(), id)
			require.NoError(c, err)
			require.Equal(c, expectedAlertCount, incident.AlertCount)
			require.Equal(c, isActive, incident.ActiveCount > 0)
		})
		require.NoError(t, json.Unmarshal(waitForOutput(t, cell, "incidents", "report", id, "--output=json"), &report))
		require.NotEmpty(t, report.Exposures)
		return report
	}
	// Version 5 over-commits the node n.
	breach := []string{
		`"put_namespace":{"name":"a","tenant":"acme"}`, `"put_namespace":{"name":"g","tenant":"globex"}`,
		formatGPUNode("n"), formatGPUPod("legal", "g", "n", 6), formatGPUPod("excess", "a", "n", 4),
	}
	t.Run("one action breaks many subjects", func(t *testing.T) {
		var nodes, binds, unbinds []string
		for _, node := range strings.Split("abcdefgh", "") {
			nodes, binds = append(nodes, formatGPUNode(node)), append(binds, formatGPUPod(node, "a", node, 9))
			unbinds = append(unbinds, fmt.Sprintf(`"unbind":{"pod":%q}`, node))
		}
		checkBodies(t, operator, "many", 1, slices.Concat(nodes, []string{`"transaction":{"changes":` + joinBodies(binds) + "}"}, unbinds)...)
		report := readReport(t, "many:9:node-overcommit", 1, false)
		require.Len(t, report.Exposures, 8)
		require.Empty(t, report.Limitations)
		for _, exposure := range report.Exposures {
			require.True(t, exposure.IsOffender && !exposure.Until.IsZero(), "%+v", exposure)
		}
	})
	t.Run("second incident of a node", func(t *testing.T) {
		checkBodies(t, operator, "second", 1, append(breach, `"put_namespace":{"name":"i","tenant":"initech"}`)...)
		checkBodies(t, operator, "second", 7, `"time":"2020-01-01T00:00:00Z",`+formatGPUPod("late", "i", "n", 1))
		timeline := readReport(t, "second:7:node-overcommit", 1, true).Timeline
		require.Equal(t, []response.EventType{response.EventBegan, response.EventAlerted}, []response.EventType{timeline[0].Type, timeline[1].Type})
	})
	t.Run("repair in the next epoch", func(t *testing.T) {
		checkBodies(t, operator, "epochs", 1, breach...)
		checkBodies(t, operator, "epochs@2", 1, `"snapshot":{"objects":`+joinBodies(breach)+"}", `"unbind":{"pod":"excess"}`)
		report := readReport(t, "epochs:5:node-overcommit", 1, false)
		require.Empty(t, report.Limitations)
		require.Len(t, report.Exposures, 2)
		ended := report.Timeline[slices.IndexFunc(report.Timeline, func(event response.Event) bool { return event.Type == response.EventEnded })]
		require.Equal(t, "epochs@2:2", ended.Action)
		for _, exposure := range report.Exposures {
			require.Equal(t, ended.Time, exposure.Until)
		}
	})
	t.Run("alerts in three epochs", func(t *testing.T) {
		objects := append(slices.Clone(breach), formatGPUPod("second", "a", "n", 1), formatGPUPod("third", "a", "n", 1), formatGPUPod("fourth", "a", "n", 1))
		checkBodies(t, operator, "three", 1, objects[:6]...)
		checkBodies(t, operator, "three@2", 1, `"snapshot":{"objects":`+joinBodies(objects[:6])+"}", objects[6])
		checkBodies(t, operator, "three@3", 1, `"snapshot":{"objects":`+joinBodies(objects[:7])+"}", objects[7])
		report := readReport(t, "three:5:node-overcommit", 4, true)
		require.Len(t, report.Exposures, 5)
		for _, exposure := range report.Exposures {
			require.Equal(t, exposure.Tenant == "acme", exposure.IsOffender, "%+v", exposure)
		}
		require.Equal(t, []string{"A condition still stood at three@3:2, the last action that was replayed."}, report.Limitations)
	})
	t.Run("growth of a pod raises an alert", func(t *testing.T) {
		checkBodies(t, operator, "growth", 1, append(breach, formatGPUPod("legal", "g", "n", 8))...)
		exposures := readReport(t, "growth:5:node-overcommit", 2, true).Exposures
		var actual [][]any
		for _, exposure := range exposures {
			actual = append(actual, []any{exposure.Tenant, exposure.Charge, exposure.IsOffender, exposure.Until.IsZero()})
		}
		require.Equal(t, [][]any{{"acme", "4", true, true}, {"globex", "6", false, false}, {"globex", "8", true, true}}, actual)
	})
}
