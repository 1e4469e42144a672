package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelistedInstanceGetsTheResolutionsOfItsIncidents(t *testing.T) {
	for name, hasNarrowerFilter := range map[string]bool{"resolved while removed": false, "filter narrowed": true} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			both, other := newAlertmanager("am", "", "http://am0", "http://am1"), newAlertmanager("am", "", "http://am1")
			resolveIncident := func() {
				c.clear(criticalRule, "node1")
				c.reviewAfter(time.Hour)
			}
			c.setReceivers(both)
			c.breach("node1")
			require.Len(t, c.deliver("am"), 1)
			if hasNarrowerFilter {
				both.Filter.Clusters, other.Filter.Clusters = []string{"us-*"}, []string{"us-*"}
			}
			c.setReceivers(other)
			c.deliver("am")
			if !hasNarrowerFilter {
				resolveIncident()
			}
			c.setReceivers(both)
			if hasNarrowerFilter {
				c.deliver("am")
				resolveIncident()
			}
			require.Equal(t, []uint64{2}, c.listSendable("am"))
		})
	}
}

func TestRelistedInstanceKeepsTheLabelsOfItsIncidents(t *testing.T) {
	c := newCell(t)
	c.setReceivers(newAlertmanager("am", "old", "http://am0", "http://am1"))
	c.breach("node1")
	c.deliver("am")
	c.setReceivers(newAlertmanager("am", "old", "http://am1"))
	c.setReceivers(newAlertmanager("am", "new", "http://am0", "http://am1"))
	c.breach("node2")
	c.deliver("am")
	events := c.tracker.ListNewestEvents(c.findEndpoint("am"), time.Time{})
	require.Equal(t, []string{"old", "new"}, []string{events[0].Labels["cell"], events[1].Labels["cell"]})
	require.Empty(t, c.tracker.ListRemovals())
}
