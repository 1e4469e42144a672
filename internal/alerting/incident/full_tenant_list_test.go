package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestSilenceOfAnUnlistedTenantCoversNoAlertWithAFullList(t *testing.T) {
	alert := api.Alert{Cluster: "c", Evidence: []api.Evidence{{Rule: api.RuleNodeOvercommit, Subject: api.Subject{Node: "n", Counter: "cpu"}}}}
	for index := range api.MaxAlertTenants {
		alert.Tenants = append(alert.Tenants, fmt.Sprintf("a%04d", index))
	}
	for tenant, expected := range map[string]bool{"a0001": true, "unlisted": false} {
		state := State{Silences: make([]api.Silence, 1)}
		state.Silences[0].Tenant = tenant
		require.Equal(t, expected, state.isAlertSilenced(&alert, api.RuleNodeOvercommit), tenant)
	}
}
