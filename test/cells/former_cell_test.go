package cells_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

var alertIDPattern = regexp.MustCompile(`"id":"eu-1:\d+"`)

func TestFollowerOfAClusterContinuesThroughMoves(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	sendViolations(t, operator, "eu-1:1")
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, harness.Binary, "alerts", "--server", fleet.Cells[0].URLs()[0], "--cluster", "eu-1", "--follow", "--limit", "3", "--output", "json")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(output)
	for index, nextCell := range []string{"america", "europe", ""} {
		require.True(t, lines.Scan(), "alert %d", index+1)
		require.Contains(t, lines.Text(), fmt.Sprintf(`"id":"eu-1:%d"`, index+1))
		if nextCell != "" {
			moveCluster(t, operator, "eu-1", nextCell)
			sendViolations(t, operator, fmt.Sprint("eu-1:", index+2))
		}
	}
	require.NoError(t, command.Wait())
}

func TestFormerCellSaysThatLaterAlertsAreElsewhere(t *testing.T) {
	fleet, former := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	sendViolations(t, former, "eu-1:1")
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: "eu-1"}}
	err := former.FollowAlerts(ctx, query, func(api.Alert) error {
		_, err := former.MoveCluster(ctx, "eu-1", "america")
		return err
	})
	require.Equal(t, http.StatusTemporaryRedirect, client.GetStatusCode(err), "%v", err)

	sendViolations(t, former, "eu-1:2")
	waitForFleetAlerts(t, former, "", query, "eu-1:1", "eu-1:2")
	listed := runCommand(t, fleet.Cells[0], 0, "alerts", "--cluster", "eu-1", "--output", "json")
	require.Equal(t, []string{`"id":"eu-1:1"`, `"id":"eu-1:2"`}, alertIDPattern.FindAllString(listed, -1))
	require.Contains(t, runCommand(t, fleet.Cells[0], 2, "alerts", "--cluster", "eu-1", "--after", "1"), "--fleet")
	require.Regexp(t, `(?s)owned by cell america.*--fleet`, runCommand(t, fleet.Cells[0], 2, "alerts", "--cluster", "eu-1", "--newest", "2"))
	require.Contains(t, runCommand(t, fleet.Cells[1], 0, "alerts", "--cluster", "eu-1"), "eu-1:2")
}

func TestFleetFollowerKeepsItsPositionInTheFormerCell(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	sendViolations(t, operator, "eu-1:1")
	cursor := waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "eu-1:1")
	moveCluster(t, operator, "eu-1", "america")
	sendViolations(t, operator, "eu-2:1")
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fleet.Cells[0].Nodes[0].URL+"/v1/fleet/alerts?follow=true&cluster=eu-1&cursor="+cursor, nil)
	require.NoError(t, err)
	request.Header.Set(api.HeaderFeedPositions, "true")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	// A cursor that stayed behind the other cluster's alert would expire with it.
	for lines := bufio.NewScanner(response.Body); !strings.Contains(lines.Text(), "europe:2"); {
		require.True(t, lines.Scan(), "the cursor has not passed seq 2")
	}
}
