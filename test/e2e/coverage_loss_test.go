package e2e_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCommandsReportALossOfCoverage(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	for _, step := range []struct {
		version, gaps, warning string
		exitCode               int
	}{
		{"1", `{"reason":"no kind","rules":["quota-exceeded"]}`, "^No findings", 0},
		{"2", `{"reason":"no permission","rules":["device-conflict"]}`, "eu-1 has lost the coverage of a rule at version 2", 4},
		{"3", ``, "^No findings", 4},
	} {
		header := `{"cluster":"eu-1","version":` + step.version
		harness.WaitUntil(t, func(c *assert.CollectT) {
			postActions(t, cell.Nodes[0], header+`,"put_coverage":{"gaps":[`+step.gaps+"]}}\n"+header+`,"heartbeat":{}}`, http.StatusOK)
			require.Contains(c, getBody(t, cell.Nodes[0].URL+"/v1/status"), `"state":"current","checked_version":`+step.version)
		})
		runOnCell(t, cell, step.exitCode, "status", "--exit-code")
		_, stderr := runOnCell(t, cell, 0, "findings")
		require.Regexp(t, step.warning, stderr)
	}
}

func TestRuleThatIsSwitchedOnDuringItsGapIsALossOfCoverage(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	commitGaps := func(version, gaps, expectedStatus string) {
		header := `{"cluster":"eu-1","version":` + version
		harness.WaitUntil(t, func(c *assert.CollectT) {
			postActions(t, cell.Nodes[0], header+`,"put_coverage":{"gaps":[`+gaps+"]}}\n"+header+`,"heartbeat":{}}`, http.StatusOK)
			require.Regexp(c, `"state":"current","checked_version":`+version+".*"+expectedStatus, getBody(t, cell.Nodes[0].URL+"/v1/status"))
		})
	}
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "off.yaml", "rules: {device-conflict: {mode: off}}"))
	commitGaps("1", "", "")
	const gap = `{"reason":"no permission","rules":["device-conflict"]}`
	commitGaps("2", gap, "")
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "on.yaml", "rules: {device-conflict: {mode: page}}"))
	commitGaps("2", gap, `"coverage_lost":true`)
	runOnCell(t, cell, 4, "status", "--exit-code")
	_, stderr := runOnCell(t, cell, 0, "findings")
	require.Contains(t, stderr, "eu-1 has lost the coverage of a rule at version 3")

	for index, mode := range []string{"off", "page"} {
		runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "{incidents: {resolve_after: 1s}, rules: {device-conflict: {mode: "+mode+"}}}"))
		harness.WaitUntil(t, func(c *assert.CollectT) {
			postActions(t, cell.Nodes[0], `{"cluster":"eu-1","version":2,"heartbeat":{}}`, http.StatusOK)
			require.Equal(c, index, strings.Count(getBody(t, cell.Nodes[0].URL+"/v1/status"), "coverage_lost"))
			require.Equal(c, index, strings.Count(getBody(t, cell.Nodes[0].URL+"/v1/incidents?rule=window-lost"), "opened_at"))
		})
	}

	commitGaps("3", "", "")
	runOnCell(t, cell, 0, "status", "--exit-code")
	require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/window?cluster=eu-1&from=1&to=3"), `"clear"`)
}

func TestHoldersWarnsOfLostCoverageAndOfASilentSource(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	postActions(t, cell.Nodes[0], formatActions("eu-1", 1, `"put_node":{"name":"n"}`, `"bind":{"pod":"p","namespace":"system","node":"n"}`,
		`"put_coverage":{"gaps":[{"reason":"no permission","rules":["device-conflict"]}]}`, `"put_coverage":{}`, `"put_node":{"name":"other"}`), http.StatusOK)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Regexp(c, `source-silent.*"checked_version":5`, getBody(c, cell.Nodes[0].URL+"/v1/status"))
	})
	for flag, expected := range map[string]string{
		"--version=2": "^$",
		"--version=3": "^Warning: cluster eu-1 had a source that could not observe its claims[^\n]*\nWarning: cluster eu-1 had lost the coverage of a rule at version 3[^\n]*\n$",
		"--node=n":    `^Cluster eu-1 is unchecked \(source-silent\) after version 5.\n$`,
	} {
		_, stderr := runOnCell(t, cell, 0, "holders", "--cluster=eu-1", "--output=json", flag)
		require.Regexp(t, expected, stderr, flag)
	}
}
