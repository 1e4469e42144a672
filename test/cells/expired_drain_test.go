package cells_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCursorBeforeTheExpiredAlertsOfADrainedCellGetsANotice(t *testing.T) {
	fleet, operator := startFleet(t, localcell.NewDefaultCells(2), localcell.Options{NodeCount: 1})
	directory, drained := fleet.Cells[0], fleet.Cells[1]
	version := 0
	sendSafeAction := func(c require.TestingT) {
		version++
		actions, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":"eu-1","version":%d,"release":{"claim":"c"}}`, version))
		require.NoError(c, err)
		require.NoError(c, operator.Send(t.Context(), actions))
	}
	sendSafeAction(t)
	moveCluster(t, operator, "eu-1", "c2")
	first, last := sendAndGetAlert(t, operator, "eu-1:2"), sendAndGetAlert(t, operator, "eu-1:3")
	version = 3
	readFeed := func(c require.TestingT, after api.Alert) string {
		response, err := http.Get(fmt.Sprintf("%s/v1/fleet/alerts?cursor=c2:%d.%d", directory.URLs()[0], after.Seq, after.Generation))
		require.NoError(c, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(c, err)
		return string(body)
	}
	const notice = "seq 2 to 2 have expired"
	runCommand(t, drained, 0, "config", "apply", "--allow-deletion", harness.WriteFile(t, "config.yaml", "retention: {alert_age: 1s}\n"))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		sendSafeAction(c) // Only a result advances the retention clock.
		require.Contains(c, readFeed(c, first), notice)
	})

	runCommand(t, directory, 0, "cells", "drain", "c2")
	drained.Kill()
	require.Contains(t, readFeed(t, first), notice)
	require.Empty(t, readFeed(t, last))
}
