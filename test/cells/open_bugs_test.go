package cells_test

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

var isControl = flag.Bool("control", false, "omit the trigger of each expected failure in open_bugs_test.go, which must then pass")

func skipExpectedFailure(t *testing.T, hasBug bool, description string) {
	t.Helper()
	require.Equal(t, !*isControl, hasBug, "%s; if that is fixed, make this a regression test and remove the known issue", description)
	if hasBug {
		t.Skip("expected failure: " + description)
	}
}

func TestOpenBugReplacedSingleCellAcknowledgesARestartedSource(t *testing.T) {
	original, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	replacement, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	waitForReply(t, original, "c:1", "200")
	restoreCellInMode(t, replacement, backUpCell(t, original), "--replace=standalone")
	token := waitForGrant(t, replacement, 0)
	if *isControl {
		postWithGrant(t, original, token.String())
	}
	isAcknowledged := strings.HasPrefix(postViolation(t, original, "c:2"), "200")
	require.Regexp(t, `c +unchecked`, runCommand(t, replacement, 3, "status", "--exit-code"))
	skipExpectedFailure(t, isAcknowledged, "the replaced instance acknowledges c:2")
}

func TestOpenBugRolledBackCellWithoutTheDirectoryAcknowledgesAClusterThatHasLeft(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	america := fleet.Cells[1]
	sendViolations(t, operator, "us-1:1")
	rollBack := copyDisk(t, america.Nodes[0])
	require.NoError(t, america.Start(t.Context()))
	moveCluster(t, operator, "us-1", "europe")
	if !*isControl {
		fleet.Cells[0].Kill()
	}
	rollBack()
	require.NoError(t, america.Start(t.Context()))
	var reply string
	harness.WaitUntil(t, func(c *assert.CollectT) {
		reply = postViolation(c, america, "us-1:2")
		require.NotRegexp(c, "^503", reply)
	})
	skipExpectedFailure(t, strings.HasPrefix(reply, "200"), "cell america acknowledges us-1:2, although cell europe owns us-1")
}

func TestOpenBugConfirmationThatOmitsACellGivesItsClusterASecondOwner(t *testing.T) {
	t.Parallel()
	directory := loseDirectoryOfGrownFleet(t, false)
	if !*isControl {
		runCommand(t, directory, 0, "cells", "confirm", "c1")
		waitForReply(t, directory, "late:2", "200")
	}
	skipExpectedFailure(t, strings.HasPrefix(postViolation(t, directory, "late:2"), "200"), "cell c1 acknowledges late:2, although cell added owns late")
}
