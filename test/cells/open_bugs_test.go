package cells_test

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

var isControl = flag.Bool("control", false, "omit the trigger of each expected failure in open_bugs_test.go, which must then pass")

func skipExpectedFailure(t *testing.T, hasBug bool, description string) {
	t.Helper()
	if hasBug {
		require.False(t, *isControl, description)
		t.Skip("expected failure: " + description)
	}
}

func TestOpenBugConfirmedDrainListsADeletedCluster(t *testing.T) {
	fleet, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory := fleet.Cells[0]
	sendViolations(t, operator, "eu-1:1")
	runCommand(t, directory, 0, "clusters", "delete", "eu-1", "--yes")
	added := startAndAddCell(t, fleet, "added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	if !*isControl {
		moveCluster(t, operator, "eu-1", "added")
	}
	added.Kill()
	restoreCell(t, directory, backUpCell(t, directory))
	runCommand(t, directory, 0, "cells", "confirm", "c1", "--drained", "added")
	time.Sleep(time.Second)
	skipExpectedFailure(t, strings.Contains(runCommand(t, directory, 0, "status"), "eu-1"), "the status lists the deleted cluster eu-1")
}
