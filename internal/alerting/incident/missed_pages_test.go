package incident_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestSilenceOfOneTenantDoesNotMuteAnothersBreach(t *testing.T) {
	for otherTenant, expected := range map[string][]string{"acme": nil, "globex": {"1"}} {
		c := newCell(t)
		archive := newWebhook("archive")
		archive.Webhook.Mode = config.WebhookAlerts
		c.setReceivers(newWebhook("pager"), archive)
		silence := api.Silence{ID: "s", IncidentFilter: api.IncidentFilter{Tenant: "acme"}, End: c.now.Add(time.Hour), Created: api.OperatorNote{At: c.now}}
		require.NoError(t, c.tracker.AddSilence(t.Context(), c, silence, c.getRevision()))
		alert := newAlert("", newEvidence(criticalRule, "node1", "acme"), newEvidence(criticalRule, "node2", otherTenant))
		alert.Tenants, alert.RaisedAt = []string{"acme", otherTenant}, c.now
		c.raise(alert)
		c.reviewAfter(time.Minute)
		c.requirePages(expected...)
		require.Equal(t, expected != nil, c.tracker.IsAlertDelivered(&alert, c.findEndpoint("archive")))
	}
}

func TestReceiverGetsSummaryOnceItHasARuleOfItsFilter(t *testing.T) {
	c := newCell(t)
	receiver := newWebhook("pager")
	receiver.Filter.Rules = []api.Rule{criticalRule}
	c.setReceivers(receiver)
	alert := newAlert("", newEvidence(api.RuleDedicatedResource, "node1"), newEvidence(criticalRule, "node2"))
	alert.FirstSnapshot = true
	c.raise(alert)
	c.requirePages("1:existing-conditions")
}

func TestWarningIncidentDoesNotCoverCriticalBreach(t *testing.T) {
	c := newCell(t)
	c.settings.Rules = map[api.Rule]config.RuleSetting{criticalRule: {Severity: api.SeverityWarning}}
	c.settings.Receivers[0].Filter.Severity = api.SeverityCritical
	c.applyConfig()
	for index := range 12 {
		c.breach(strconv.Itoa(index))
	}
	require.Len(t, c.reviewAfter(time.Hour), 11)
	c.settings.Rules = nil
	c.applyConfig()
	c.breach("0")
	c.requirePages("13")
}

func TestFirstSnapshotPagesALastingCriticalFindingOfAWarning(t *testing.T) {
	for _, isLasting := range []bool{true, false} {
		c := newCell(t)
		alert := newAlert("", newEvidence(api.RuleAdmissionOvercommit, "node1"))
		alert.FirstSnapshot = true
		c.raise(alert)
		require.Empty(t, c.reviewAfter(time.Second), "the kubelet's reports may only be reordered")
		if !isLasting {
			c.clear(criticalRule, "node1")
			require.Empty(t, c.reviewAfter(time.Minute))
			continue
		}
		require.Len(t, c.reviewAfter(time.Minute), 1)
		require.Equal(t, api.SeverityCritical, c.listOpen()[0].Severity)
		c.requirePages("1:existing-conditions")
	}
}

func TestRecurrenceTakesTheSeverityOfItsOwnAlert(t *testing.T) {
	c := newCell(t)
	c.raise(newAlert("", newEvidence(api.RuleAddressConflict, "address")))
	c.clear(api.RuleAddressConflict, "address")
	c.settings.Rules = map[api.Rule]config.RuleSetting{api.RuleAddressConflict: {Severity: api.SeverityCritical}}
	c.applyConfig()
	c.raise(newAlert("", newEvidence(api.RuleAddressConflict, "address")))
	require.Equal(t, api.SeverityCritical, c.reviewAfter(time.Minute)[0].Severity)
}

func TestActivationCoversTheDelayedConditionOfAFirstSnapshot(t *testing.T) {
	c := newCell(t)
	alert := newAlert("", newEvidence(api.RuleAdmissionOvercommit, "node1"))
	alert.FirstSnapshot = true
	c.raise(alert)
	c.activate("configuration", newEvidence(criticalRule, "node1"))
	require.Len(t, c.reviewAfter(time.Minute), 1)
}

func TestFirstSnapshotPagesACriticalRuleUnderItsOwnName(t *testing.T) {
	c := newCell(t)
	c.settings.Rules = map[api.Rule]config.RuleSetting{api.RuleAdmissionOvercommit: {Severity: api.SeverityCritical}}
	c.settings.Receivers[0].Filter.Rules = []api.Rule{api.RuleAdmissionOvercommit}
	c.applyConfig()
	alert := newAlert("", newEvidence(api.RuleAdmissionOvercommit, "node1"))
	alert.FirstSnapshot = true
	c.raise(alert)
	c.requirePages("1:existing-conditions")
}
