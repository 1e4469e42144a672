package e2e_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestClaimsAreUncertainDuringLostCoverage(t *testing.T) {
	t.Parallel()
	cell, admin := harness.StartCell(t, localcell.Options{NodeCount: 1})
	startTime := time.Now()
	sendHolders(t, cell)
	sendBodies(t, cell, 7, `"put_coverage":{"gaps":[{"reason":"no permission to list claims","rules":["device-conflict"]}]}`)
	var list api.HolderList
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var err error
		list, err = admin.ListHolders(t.Context(), api.HolderQuery{Cluster: "eu-1"})
		require.NoError(c, err)
		require.Equal(c, int64(7), list.Version)
	})
	require.Equal(t, []api.HistoryGap{{Cluster: "eu-1", Reason: api.GapUncoveredClaims}}, list.Gaps)
	for _, holding := range list.Holders {
		require.Equal(t, holding.Claim != "", holding.Uncertain, "%+v", holding)
	}

	since := getTimeAfterActions(t, admin, "eu-1")
	var until time.Time
	harness.WaitUntil(t, func(c *assert.CollectT) {
		until = getTimeAfterActions(t, admin, "eu-1")
		require.True(c, until.After(since))
	})
	stdout, stderr := runOnCell(t, cell, 0, append([]string{"usage", "--tenant", formulaTenant, "--output=json"}, listWindowFlags(since, until)...)...)
	require.Contains(t, stderr, "cluster eu-1 had a source that could not observe its claims")
	// The source sends no heartbeats, so a step of over 5 s is a silence.
	isSilent := time.Since(startTime) > 5*time.Second && strings.Contains(stderr, "had a silent source")
	isUncertain := map[api.UsageKind]bool{}
	for line := range strings.Lines(stdout) {
		var row api.ResourceHours
		require.NoError(t, json.Unmarshal([]byte(line), &row))
		isUncertain[row.Kind] = row.Uncertain
	}
	require.Equal(t, map[api.UsageKind]bool{api.UsageRequest: isSilent, api.UsageDevice: true, api.UsageCounter: true}, isUncertain)
}
