package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

func (c *cell) updateReachability(unreachable string, reachable ...string) {
	update := incident.ReachabilityUpdate{Observer: "a", Ended: reachable}
	if _, update.Number = c.tracker.ListUnreachableCells(); unreachable != "" {
		update.Begun = []incident.UnreachableCell{{Name: unreachable, Error: "connection refused"}}
	}
	require.NoError(c.t, incident.ProposeReachabilityUpdate(c.t.Context(), c, &update))
}

func TestEachUnreachableCellPagesOnce(t *testing.T) {
	const firstID, secondID = "cell:0:cell-unreachable:b:a:1798761600", "cell:0:cell-unreachable:c:a:1798761600"
	c := newCell(t)
	c.updateReachability("b")
	c.updateReachability("c", "b")
	c.updateReachability("b")
	require.Len(t, c.reviewAfter(time.Hour), 2)
	c.requirePages(firstID, secondID)

	c.updateReachability("", "b")
	require.NoError(t, c.tracker.Close(t.Context(), c, secondID, c.buildWrite(api.OperatorNote{At: c.now})))
	require.Empty(t, c.reviewAfter(time.Hour))
	c.requirePages(secondID+" closed", firstID+" cleared")
	recorded, _ := c.tracker.ListUnreachableCells()
	require.Equal(t, []string{"c"}, recorded, "a closed incident must not open again")
}
