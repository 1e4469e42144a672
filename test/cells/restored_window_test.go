package cells_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func sendLines(t *testing.T, sender *client.Client, lines string) {
	t.Helper()
	actions, err := action.ParseJSONLines([]byte(lines))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	require.NoError(t, sender.Send(ctx, actions))
}

func TestSnapshotOfAClusterThatARestoreHasLostReportsItsWindow(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	sendSnapshots := func(version int, names ...string) {
		for _, name := range names {
			sendLines(t, operator, fmt.Sprintf(`{"cluster":%q,"version":%d,"prev_version":0,"snapshot":{}}`, name, version))
			harness.WaitUntil(t, func(c *assert.CollectT) {
				status, err := operator.ClusterStatus(t.Context(), name)
				require.NoError(c, err)
				require.EqualValues(c, version, status.IndexNewestEpochs()[name].CheckedVersion)
			})
		}
	}
	sendSnapshots(10, "us-kept", "us-returned", "eu-arrived")
	moveCluster(t, operator, "us-returned", "europe")
	backupPath := backUpCell(t, america)
	sendSnapshots(10, "us-created", "us-leaving")
	moveCluster(t, operator, "us-returned", "america")
	moveCluster(t, operator, "eu-arrived", "america")
	waitForReply(t, europe, "us-leaving:11", `"to":"america"`)

	restoreCell(t, america, backupPath)
	moveCluster(t, operator, "us-leaving", "europe")
	sendSnapshots(50, "us-returned", "eu-arrived", "us-created", "us-leaving", "us-new")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status := runCommand(t, europe, 0, "status", "--fleet")
		incidents := runCommand(t, europe, 0, "incidents") + runCommand(t, america, 0, "incidents")
		for _, name := range []string{"us-returned", "eu-arrived", "us-created", "us-leaving"} {
			require.Regexp(c, name+" .*lost 1-49", status)
			require.Contains(c, incidents, name+":1:window-lost")
		}
		require.NotRegexp(c, "us-(kept|new).*lost", status+incidents)
	})
}

func TestFirstSnapshotThatIsResentAfterARestoreLosesNoWindow(t *testing.T) {
	for restoredIndex, prefix := range []string{"eu-", "us-"} {
		t.Run(regions[restoredIndex].Name, func(t *testing.T) {
			fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
			restored, other := fleet.Cells[restoredIndex], fleet.Cells[1-restoredIndex]
			sendSnapshot := func(name string, version int) {
				sendLines(t, operator, fmt.Sprintf(`{"cluster":%q,"version":%d,"prev_version":0,"snapshot":{}}`, prefix+name, version))
			}
			backupPath := backUpCell(t, restored)
			sendSnapshot("resent", 1000)
			sendSnapshot("restarted", 1000)
			harness.WaitUntil(t, func(c *assert.CollectT) {
				var report struct{ Attachments map[string]any }
				getDocument(c, other, "/v1/directory", &report)
				require.Len(c, report.Attachments, 2)
			})

			restoreCell(t, restored, backupPath)
			sendSnapshot("resent", 1000)
			waitUntilChecked := func(name string, version int64) {
				harness.WaitUntil(t, func(c *assert.CollectT) {
					status, err := operator.ClusterStatus(t.Context(), prefix+name)
					require.NoError(c, err)
					require.Equal(c, version, status.IndexNewestEpochs()[prefix+name].CheckedVersion)
				})
			}
			waitUntilChecked("resent", 1000)
			sendSnapshot("restarted", 1001)
			harness.WaitUntil(t, func(c *assert.CollectT) {
				require.Contains(c, runCommand(t, restored, 0, "incidents"), prefix+"restarted:1:window-lost")
				require.Regexp(c, "restarted .*lost 1-1000", runCommand(t, restored, 0, "status"))
			})
			require.NotRegexp(t, "resent.*lost", runCommand(t, restored, 0, "status")+runCommand(t, restored, 0, "incidents"))
		})
	}
}
