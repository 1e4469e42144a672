package verdict

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestOpenBugEachAlertOfAStormEncodesAllItsTenants(t *testing.T) {
	const tenantCount, nameBytes = 3500, 36
	alert := api.Alert{Cluster: "a", HasCompleteLists: true}
	for index := range tenantCount {
		alert.Tenants = append(alert.Tenants, fmt.Sprintf("%0*d", nameBytes, index))
	}
	entries, err := encodeAlerts([]api.Alert{alert, alert}, time.Unix(1, 0), 1)
	require.NoError(t, err)
	require.Greater(t, len(entries[1].line), tenantCount*nameBytes)
	require.Greater(t, len(entries[1].terms), tenantCount*nameBytes)
	t.Skip("expected failure: the second alert repeats the list of the first in its line and in its terms")
}
