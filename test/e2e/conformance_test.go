package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

var (
	clusterFieldPattern = regexp.MustCompile(`"(cluster|id)":\s*"`)
	verdictPattern      = regexp.MustCompile(`"id":"(([^:]+):\d+)","verdict":"(\w+)"`)
)

// requireVerdictsAndAlerts waits until every node has exactly the expected lines of /v1/verdicts, and requires one
// alert for each violation, identical on all nodes. It returns the feed.
func requireVerdictsAndAlerts(t *testing.T, cell *localcell.Cell, expectedVerdicts string) string {
	var clusters, violationIDs, alertIDs []string
	for _, match := range verdictPattern.FindAllStringSubmatch(expectedVerdicts, -1) {
		clusters = append(clusters, match[2])
		if match[3] == string(api.OutcomeViolation) {
			violationIDs = append(violationIDs, match[1])
		}
	}
	clusters = slices.Compact(clusters)
	for _, node := range cell.Nodes {
		harness.WaitUntil(t, func(t *assert.CollectT) {
			var actual strings.Builder
			for _, cluster := range clusters {
				actual.WriteString(getBody(t, node.URL+"/v1/verdicts?cluster="+cluster))
			}
			require.Equal(t, strings.Count(expectedVerdicts, "\n"), strings.Count(actual.String(), "\n"))
			require.Equal(t, expectedVerdicts, actual.String())
		})
	}
	feed := getBody(t, cell.Nodes[0].URL+"/v1/alerts")
	for line := range strings.Lines(feed) {
		var alert api.Alert
		require.NoError(t, json.Unmarshal([]byte(line), &alert))
		alertIDs = append(alertIDs, alert.ID)
		require.EqualValues(t, len(alertIDs), alert.Seq)
	}
	require.NotEmpty(t, violationIDs)
	require.ElementsMatch(t, violationIDs, alertIDs)
	for _, node := range cell.Nodes[1:] {
		require.Equal(t, feed, getBody(t, node.URL+"/v1/alerts"))
	}
	return feed
}

func TestConformanceCasesInBothEncodings(t *testing.T) {
	// check declares the open gaps lost at the end of its input; a cell does so after the gap timeout.
	cell, cellClient := harness.StartCell(t, localcell.Options{Arguments: []string{"--gap-timeout", "1s"}})
	expectedPaths, err := filepath.Glob(caseDirectory + "*.expected.jsonl")
	require.NoError(t, err)
	var expectedVerdicts strings.Builder
	for i, expectedPath := range expectedPaths {
		for _, encoding := range []string{"json", "binary"} {
			// The cases reuse cluster names, so each gets a prefix.
			readRenamed := func(path string) string {
				return clusterFieldPattern.ReplaceAllString(readFile(t, path), fmt.Sprintf("${0}%s%d.", encoding, i))
			}
			expectedVerdicts.WriteString(readRenamed(expectedPath))
			lines := readRenamed(strings.Replace(expectedPath, ".expected", "", 1))
			if encoding == "json" {
				postActions(t, cell.Nodes[i%len(cell.Nodes)], lines, http.StatusOK)
				continue
			}
			actions, err := action.ParseJSONLines([]byte(lines))
			require.NoError(t, err)
			require.NoError(t, cellClient.Send(t.Context(), actions))
		}
	}
	requireVerdictsAndAlerts(t, cell, expectedVerdicts.String())
}

func TestInvalidInputStoresNothing(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	paths, err := filepath.Glob(caseDirectory + "invalid/*.jsonl")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	// This file's valid lines would fill several requests.
	paths = append(paths, harness.WriteFile(t, "late-error.jsonl", strings.Repeat(overcommitActions, 20000)+"{}\n"))
	for _, path := range paths {
		var refusal api.Error
		require.NoError(t, json.Unmarshal([]byte(postActions(t, cell.Nodes[0], readFile(t, path), http.StatusBadRequest)), &refusal))
		require.Regexp(t, fmt.Sprintf(`^line %d: \w`, refusal.Line), refusal.Message)
		// The conformance tests pin the line and the cause in the messages of check.
		_, checkError := harness.RunCommand(t, 2, "check", path)
		require.Contains(t, checkError, refusal.Message)
		_, sendError := runOnCell(t, cell, 2, "send", path)
		require.Contains(t, sendError, refusal.Message+"; nothing was sent")
	}
	postActions(t, cell.Nodes[0], overcommitActions+strings.Repeat("\n", action.MaxRequestBytes), http.StatusRequestEntityTooLarge)

	// A current cluster proves that the status covers everything that was stored before its heartbeat.
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.NoError(c, cellClient.Send(t.Context(), []action.Action{{Cluster: "marker", Body: &action.Heartbeat{}}}))
		status, err := cellClient.Status(t.Context())
		require.NoError(c, err)
		require.Len(c, status.Clusters, 1)
		require.Equal(c, "marker", status.Clusters[0].Cluster)
		require.Equal(c, api.StateCurrent, status.Clusters[0].State)
	})
}
