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
