//go:build alertmanager

package delivery_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/test/harness"
)

// breachCluster opens the incident NAME:VERSION:foreign-claim of tenant.
func (n *stubNode) breachCluster(name string, version int64, tenant string) {
	id := action.FormatID(name, version)
	evidence := api.Evidence{Rule: api.RuleForeignClaim, Subject: api.Subject{Pod: id}, Condition: api.ConditionKey(id), Tenants: []string{tenant}}
	documents := cluster.Documents{Alerts: []api.Alert{{ID: id, Cluster: name, Version: version, Actor: "scheduler", Evidence: []api.Evidence{evidence}}}}
	n.tracker.ApplyResult(&cluster.Result{Name: name, Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: name, Documents: documents}}}}, n.Now())
}

// Alertmanager silences the cluster of the group's first member, which must not hide the group.
func TestReleaseInSixtyClustersPagesOnceMoreAndReachesItsTenant(t *testing.T) {
	tenantPager := startReceiver(t, handleAlertmanagerPage)
	url, pager := startAlertmanagerWith(t, func(shipped string) string {
		route := "routes:\n    - {matchers: ['tenant=~\"(.*,)?acme(,.*)?\"'], receiver: acme, group_by: ['...'], group_wait: 0s, continue: true}\n"
		return strings.Replace(shipped, "routes:\n", route, 1) + "  - {name: acme, webhook_configs: [{url: '" + tenantPager.url + "'}]}\n"
	})
	silence := `{"matchers": [{"name": "cluster", "value": "c1", "isRegex": false}], "startsAt": "2020-01-01T00:00:00Z",
		"endsAt": "2100-01-01T00:00:00Z", "createdBy": "test", "comment": "maintenance"}`
	reply, err := http.Post(url+"/api/v2/silences", "application/json", strings.NewReader(silence))
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, http.StatusOK, reply.StatusCode)

	n := startStubNode(t, 0, nil, url)
	n.tracker.ApplyFeatureVersion(feature.Release030, n.Now())
	for index := range 60 * 11 {
		tenant := "other"
		if index == 1*11 || index == 59*11 {
			tenant = "acme"
		}
		n.breachCluster(fmt.Sprint("c", index/11), int64(1+index%11), tenant)
	}
	// This incident is posted last, so Alertmanager has every other alert when it pages.
	n.openIncident(1)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.Len(c, pager.copyHistories(), 11+1+1)
		require.Contains(c, pager.copyHistories(), "eu-1:1:foreign-claim")
		require.Len(c, tenantPager.copyHistories(), 2)
		require.Contains(c, tenantPager.copyHistories(), "c59:1:foreign-claim")
	}, harness.WaitTimeout, harness.PollInterval)
	groups := n.tracker.List(api.IncidentFilter{Cluster: "c1"}, false)
	require.Contains(t, pager.copyHistories(), groups[0].Group)
}
