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

func TestOpenBugReplacedDirectoryWithoutAnotherCellServesAfterARestart(t *testing.T) {
	fleet, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	original := fleet.Cells[0]
	restored := restoreAtNewAddresses(t, original)
	original.Kill()
	runCommand(t, restored, 0, "cells", "add", "c1", restored.URLs()[0])
	if !*isControl {
		runCommand(t, restored, 0, "cells", "confirm", "c1")
		waitForReply(t, restored, "eu-1:1", "200")
	}
	require.NoError(t, original.Start(t.Context()))
	time.Sleep(2 * time.Second)
	isServing := func(cell *localcell.Cell) bool { return strings.HasPrefix(postViolation(t, cell, "eu-1:1"), "200") }
	skipExpectedFailure(t, isServing(original) && isServing(restored), "two instances acknowledge eu-1:1")
}
