package notify

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestNewCellPagesARecurrenceWithoutTimeOnce(t *testing.T) {
	c := newPagedCell(t)
	c.activateVersion(feature.Release031)
	c.evaluateFirstVersion()
	c.breachPod(2, "a")
	c.runReviews(20 * time.Second)
	c.repairPod("a")
	c.breachPod(4, "a")
	c.runReviews(3 * time.Minute)
	require.Equal(t, 1, c.requirePagesMatch())
	require.Equal(t, 1, c.countOpenings())
}

func TestBriefRecurrenceWithoutTimeHasAPageInAnEmptySingleCell(t *testing.T) {
	for _, resendDelay := range []time.Duration{0, 11 * time.Minute} {
		c := replaceCellAfterBreach(t, feature.Release031)
		c.runReviews(resendDelay)
		c.breachPod(2, "a")
		c.repairPod("a")
		c.breachPod(4, "a")
		c.repairPod("a")
		c.world.RunFor(time.Second)
		require.Equal(t, 1, c.requirePagesMatch(), "resendDelay %s", resendDelay)
		c.runReviews(10 * time.Minute)
		require.Zero(t, c.requirePagesMatch())
		require.Equal(t, 2, c.countOpenings(), "one of each cell")
	}
}

func TestOnlyAnActionThatMayBeResentHasATimedKey(t *testing.T) {
	for actionAge, isTimed := range map[time.Duration]bool{0: false, 59 * time.Second: false, time.Minute: true} {
		c := newPagedCell(t)
		c.activateVersion(feature.Release031)
		c.evaluateFirstVersion()
		now := c.GetCellTime()
		c.applyDocuments(cluster.Documents{Alerts: []api.Alert{{
			ID: "eu.1:2", Cluster: "eu.1", Version: 2, Time: now.Add(-actionAge), Evidence: []api.Evidence{{Rule: api.RuleForeignClaim}},
		}}})
		c.runReviews(6 * time.Minute)
		key := "eu%2E1:2:foreign-claim"
		if isTimed {
			key += fmt.Sprintf(":at-%d", now.Unix())
		}
		require.Subset(t, c.seenMessageIDs, map[string]bool{key + ":opened": true, key + ":resolved": true}, "actionAge %s", actionAge)
	}
}
