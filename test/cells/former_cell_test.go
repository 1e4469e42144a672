package cells_test

import (
	"bufio"
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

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
	require.Regexp(t, `(?s)eu-1:1.*owned by cell america.*--fleet`, runCommand(t, fleet.Cells[0], 2, "alerts", "--cluster", "eu-1"))
	require.Contains(t, runCommand(t, fleet.Cells[0], 2, "alerts", "--cluster", "eu-1", "--after", "1"), "--fleet")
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
