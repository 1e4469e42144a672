package cells_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

func TestFleetAlertsExitWith3WhileClusterHasGap(t *testing.T) {
	fleet, europe := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	sendViolations(t, europe, "eu-1:1", "eu-1:3")
	waitForFleetAlerts(t, europe, "", api.AlertQuery{}, "eu-1:1")
	require.Regexp(t, `(?s)eu-1:1.*Cluster eu-1 is unchecked`, runCommand(t, fleet.Cells[1], 3, "alerts", "--fleet"))
}
