package response

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func formatQuota(counter, resource string, limit int) string {
	return fmt.Sprintf(`"put_counter":{"family":"quota","name":%q,"limits":{%q:%d}}`, counter, resource, limit)
}

func formatQuotaHolder(uid, name, counter, resource string) string {
	return fmt.Sprintf(`"put_charges":{"holder":"%s/quota","namespace":"a","name":%q,"charges":[{"family":"quota","counter":%q,"amounts":{%q:1}}]}`,
		uid, name, counter, resource)
}

func TestPlanEvictsAnUnscheduledOffenderOfAQuota(t *testing.T) {
	for _, resource := range []string{"requests.cpu", podCountResource} {
		bodies := []string{`"put_node":{"name":"n"}`, formatQuota("q", resource, 2), formatBind("v1", "a", ""),
			formatQuotaHolder("v1", "pod v1", "q", resource), formatQuotaHolder("v2", "pod waiting", "q", resource)}
		plan := planForAlert(t, api.RuleQuotaExceeded, 0, append(bodies, formatQuotaHolder("o", "pod excess", "q", resource))...)
		require.True(t, plan.ClearsIncident())
		require.Empty(t, plan.NewAlerts)
		require.Equal(t, []Pod{{UID: "o", Namespace: "a", Name: "excess", Tenant: "acme", IsOffender: true, MayHaveFinished: resource == podCountResource}}, plan.Evictions)
		require.Len(t, plan.Kept, 2)

		plan = planForAlert(t, api.RuleQuotaExceeded, 0, append(bodies, formatQuotaHolder("o", "claim excess", "q", resource))...)
		require.Empty(t, plan.Evictions, "no eviction deletes a claim")
	}
}

func TestPlanCountsTheConditionsBeyondItsLimit(t *testing.T) {
	const conditionCount = maxPlannedConditions + findingPageSize + 1
	var quotas, holders []string
	for index := range conditionCount {
		name := fmt.Sprint(index)
		quotas, holders = append(quotas, formatQuota(name, "gpu", 0)), append(holders, formatQuotaHolder(name, "claim "+name, name, "gpu"))
	}
	plan := planForAlert(t, api.RuleQuotaExceeded, 0, formatSnapshot(quotas...), `"transaction":{"changes":[{`+strings.Join(holders, "},{")+`}]}`)
	require.Less(t, len(plan.Conditions), conditionCount)
	require.Equal(t, conditionCount, len(plan.Conditions)+plan.UnlistedCount)
}
