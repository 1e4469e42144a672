package cells_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/recording"
)

var regions = []api.Cell{{Name: "europe", Clusters: []string{"eu-*"}}, {Name: "america", Default: true}, {Name: "spare"}}

// formatViolations returns one action for each ID. Each allocates an unknown device, so each raises an alert.
func formatViolations(ids ...string) string {
	var lines strings.Builder
	for _, id := range ids {
		cluster, version, _ := strings.Cut(id, ":")
		fmt.Fprintf(&lines, `{"cluster":%q,"version":%s,"allocate":{"claim":%q,"namespace":"n","devices":[{"pool":"p","device":"d"}]}}`+"\n",
			cluster, version, id)
	}
	return lines.String()
}

// waitForFleetAlerts waits for exactly the expected action IDs and notices, and returns the last cursor.
func waitForFleetAlerts(t *testing.T, fleetClient *client.Client, cursor string, query api.AlertQuery, expected ...string) (lastCursor string) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var actual []string
		require.NoError(c, fleetClient.ScanFleetAlerts(t.Context(), cursor, query, func(line api.FleetAlert) error {
			if lastCursor = line.Cursor; line.Alert == nil {
				actual = append(actual, line.Cell+" "+string(line.Unavailable))
			} else {
				actual = append(actual, line.ID)
				require.Contains(c, strings.Split(line.Cursor, ","), fmt.Sprintf("%s:%d.%d", line.Cell, line.Seq, line.Generation))
			}
			return nil
		}))
		require.Equal(c, expected, actual)
	})
	return lastCursor
}

func TestWrongCellRedirectsAndStoresNothing(t *testing.T) {
	fleet, europe := startFleet(t, regions, localcell.Options{NodeCount: 1})
	for lines, expectedCode := range map[string]int{
		formatViolations("us-1:1"):           http.StatusOK,
		formatViolations("eu-1:1", "us-2:1"): http.StatusMisdirectedRequest,
	} {
		// http.Post follows a 307, as curl --location does.
		response, err := http.Post(fleet.Cells[0].Nodes[0].URL+"/v1/actions", action.ContentTypeJSONLines, strings.NewReader(lines))
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, expectedCode, response.StatusCode)
	}
	require.Regexp(t, `^america:1\.\d+$`, waitForFleetAlerts(t, europe, "", api.AlertQuery{}, "us-1:1"))
	status, err := europe.Status(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.Clusters)

	window, err := europe.Window(t.Context(), "us-1", 1, 1)
	require.NoError(t, err)
	require.Equal(t, api.WindowViolations, window)
	_, err = europe.Alerts(t.Context(), api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: "us-1"}})
	require.ErrorContains(t, err, "owned by cell america", "an empty list would read as all-clear")
	alert, err := europe.Alert(t.Context(), "us-1:1")
	require.NoError(t, err)
	require.Equal(t, "us-1:1", alert.ID)
}

func TestFleetAlertsOfOneClusterIncludeItsNextOwner(t *testing.T) {
	_, europe := startFleet(t, regions, localcell.Options{NodeCount: 1})
	sendViolation := func(id string) error {
		return europe.SendBatch(t.Context(), client.Batch{Body: []byte(formatViolations(id)), Encoding: client.EncodingJSON})
	}
	require.NoError(t, sendViolation("us-1:1"))
	query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: "us-1"}, Limit: 2}
	waitForFleetAlerts(t, europe, "", query, "us-1:1")

	var cursors []string
	require.NoError(t, europe.FollowFleetAlerts(t.Context(), "", query, func(line api.FleetAlert) error {
		if line.Alert == nil {
			require.NotContains(t, line.Error, "owned by cell")
			return nil
		}
		if cursors = append(cursors, line.Cursor); len(cursors) > 1 {
			return nil
		}
		_, err := europe.MoveCluster(t.Context(), "us-1", "europe")
		require.NoError(t, err)
		return sendViolation("us-1:2")
	}))
	require.Len(t, cursors, 2)
	require.Regexp(t, `^america:1\.\d+$`, cursors[0])
	require.Regexp(t, "^"+cursors[0]+`,europe:1\.\d+$`, cursors[1])
}

func TestFleetViewThroughLossOfOneCell(t *testing.T) {
	fleet, europe := startFleet(t, regions, localcell.Options{NodeCount: 1})
	var sentIDs []string
	for _, id := range []string{"us-1:1", "eu-1:1", "us-1:2"} {
		require.NoError(t, europe.SendBatch(t.Context(), client.Batch{Body: []byte(formatViolations(id)), Encoding: client.EncodingJSON}))
		sentIDs = append(sentIDs, id)
		waitForFleetAlerts(t, europe, "", api.AlertQuery{}, sentIDs...)
	}
	require.Regexp(t, `^america:2\.\d+,europe:1\.\d+$`, waitForFleetAlerts(t, europe, "", api.AlertQuery{Newest: 1}, "us-1:2"))
	cursor := waitForFleetAlerts(t, europe, "", api.AlertQuery{Limit: 1}, "us-1:1")

	america := fleet.Cells[1].Nodes[0]
	harness.PauseNode(t, america)
	harness.RunCommandWithInput(t, formatViolations("eu-1:2"), 0, append(fleet.Cells[0].ClientArguments(), "send", "-")...)
	cursor = waitForFleetAlerts(t, europe, cursor, api.AlertQuery{}, "america cell-unreachable", "eu-1:1", "eu-1:2")
	stdout, _ := harness.RunCommand(t, 3, append(fleet.Cells[0].ClientArguments(), "status", "--fleet", "--exit-code")...)
	require.Regexp(t, `america +unchecked +cell-unreachable`, stdout)
	require.Regexp(t, `america +us-1 +unchecked +cell-unreachable`, stdout)
	_, stderr := harness.RunCommand(t, 3, append(fleet.Cells[0].ClientArguments(), "alerts", "--fleet")...)
	require.Contains(t, stderr, "cell america are unavailable")

	var followedIDs []string
	require.NoError(t, europe.FollowFleetAlerts(t.Context(), cursor, api.AlertQuery{Limit: 1}, func(line api.FleetAlert) error {
		if line.Alert == nil {
			return america.Resume()
		}
		followedIDs = append(followedIDs, line.ID)
		return nil
	}))
	require.Equal(t, []string{"us-1:2"}, followedIDs)
}

func TestMoveCommandKeepsFrozenCharges(t *testing.T) {
	fleet, europe := startFleet(t, regions, localcell.Options{NodeCount: 1})
	actions, err := recording.ReadAll(t.Context(), "../conformance/testdata/held-device-dropped-from-inventory.jsonl")
	require.NoError(t, err)
	var republishIndex int
	for i := range actions {
		if actions[i].Cluster = "us-1"; actions[i].Body.Kind() == action.KindPutPool {
			republishIndex = i
		}
	}
	require.NoError(t, europe.Send(t.Context(), actions[:republishIndex+1]))
	for range 2 {
		stdout, _ := harness.RunCommand(t, 0, slices.Concat([]string{"cells", "move", "us-1", "spare"}, fleet.Cells[0].ClientArguments())...)
		require.Equal(t, "Cell spare owns cluster us-1.\n", stdout)
	}

	// A new client finds the cluster without its former cell.
	fleet.Cells[1].Kill()
	require.NoError(t, newClient(t, fleet.Cells[0]).Send(t.Context(), actions))
	require.NoError(t, newClient(t, fleet.Cells[2]).FollowAlerts(t.Context(), api.AlertQuery{Limit: 1}, func(alert api.Alert) error {
		require.Equal(t, []api.Rule{api.RuleCounterOvercommit}, alert.Rules)
		require.Equal(t, actions[republishIndex].Version, alert.Evidence[0].Republishes[0].Version)
		return nil
	}))
}

func TestIsolatedNodeRefusesToServeItsCellMap(t *testing.T) {
	fleet, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{})
	isolated := partitionLastNode(t, fleet.Cells[0])
	harness.WaitUntil(t, func(c *assert.CollectT) {
		_, err := isolated.Client.CellMap(t.Context())
		assert.Error(t, err)
		require.ErrorContains(c, err, "quorum")
		require.NotContains(c, err.Error(), "cell map of its file", "the node has yet to load its checkpoint")
	})
}

func TestListWarnsOfACopyThatTheDirectoryHasNotConfirmed(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	require.NotContains(t, runCommand(t, fleet.Cells[1], 0, "cells", "list"), "may be outdated")
	fleet.Cells[0].Kill()
	require.Contains(t, runCommand(t, fleet.Cells[1], 0, "cells", "list"), "may be outdated")
}
