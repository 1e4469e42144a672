package intervals_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/alerting/console"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

func TestHoldersViewHasBriefHoldersAndBoundedEnds(t *testing.T) {
	// listRows returns the rows of the console for the hours 2 to 6, by pod.
	listRows := func(t *testing.T, later ...entry) map[string][]string {
		log := append([]entry{newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("p"))}, later...)
		page := console.HolderPage{Timeline: recordTimeline(t, log, intervals.TimelineQuery{Cluster: "eu", Node: "n1", Since: getHour(2), Time: getHour(4), Until: getHour(6)})}
		rows := map[string][]string{}
		for _, row := range page.ListHolderRows()[1:] {
			rows[row[1]] = row
		}
		require.Contains(t, rows, "web/p")
		return rows
	}
	const endColumn = 6
	t.Run("holder that ends in the batch of its start", func(t *testing.T) {
		require.Contains(t, listRows(t, newEntry(t, 3, "eu", 4, formatBind("brief"), `"unbind":{"pod":"brief"}`)), "web/brief")
	})
	t.Run("holder that ends after the window", func(t *testing.T) {
		require.Equal(t, "after 2027-03-02 06:00:00.000 UTC", listRows(t, newEntry(t, 3, "eu", 4, putNode), newEntry(t, 7, "eu", 5, `"unbind":{"pod":"p"}`))["web/p"][endColumn])
	})
	t.Run("holder that ends in a lost window", func(t *testing.T) {
		row := listRows(t, newEntry(t, 3, "eu", 9, formatSnapshot(3, putNamespace, putNode)))["web/p"]
		require.Equal(t, "2027-03-02 03:00:00.000 UTC (uncertain)", row[endColumn])
	})
}
