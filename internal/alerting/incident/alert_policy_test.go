package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestQueuedAlertIsJudgedByTheConfigurationOfItsTime(t *testing.T) {
	c := newCell(t)
	receiver := newWebhook("archive")
	receiver.Webhook.Mode = config.WebhookAlerts
	c.setReceivers(receiver)
	var alerts []api.Alert
	raiseAlert := func() {
		c.applyConfig()
		c.breach("node1")
		alerts = append(alerts, api.Alert{Seq: c.seq, Cluster: "eu-1", Rules: []api.Rule{criticalRule}, RaisedAt: c.now})
	}
	raiseAlert()
	c.settings.Rules = map[api.Rule]config.RuleSetting{criticalRule: {Mode: config.ModeRecord}}
	raiseAlert()
	c.settings.Rules = nil
	c.settings.MaintenanceWindows = []config.MaintenanceWindow{{Start: c.now, End: c.now.Add(time.Hour)}}
	raiseAlert()
	c.settings.MaintenanceWindows = nil
	raiseAlert()
	receiver.Filter.Clusters = []string{"us-*"}
	c.setReceivers(receiver)
	raiseAlert()
	c.reviewAfter(0)
	for index, expected := range []bool{true, false, false, true, false} {
		require.Equal(t, expected, c.tracker.IsAlertDelivered(&alerts[index], c.findEndpoint("archive")), "alert %d", index+1)
	}
}

func TestNotificationsOfRemovedReceiverAreCounted(t *testing.T) {
	c := newCell(t)
	c.setReceivers(newWebhook("pager"), newAlertmanager("am", "", "http://first", "http://second"))
	c.breach("node1")
	c.deliver("am")
	c.setReceivers(newAlertmanager("am", "", "http://first"))
	require.EqualValues(t, 1, c.tracker.GetDroppedCount())
}

func TestAlertOfRetiredClusterIsNotDelivered(t *testing.T) {
	c := newCell(t)
	receiver := newWebhook("archive")
	receiver.Webhook.Mode = config.WebhookAlerts
	c.setReceivers(receiver)
	c.breach("node1")
	queued := api.Alert{Seq: c.seq, Cluster: "eu-1@2", Rules: []api.Rule{criticalRule}}
	c.settings.RetiredClusters = []string{"eu-1"}
	c.applyConfig()
	late := queued
	late.Seq++
	require.True(t, c.tracker.IsAlertDelivered(&queued, c.findEndpoint("archive")))
	require.False(t, c.tracker.IsAlertDelivered(&late, c.findEndpoint("archive")))
}

func TestAlertFilterUsesTheSeverityOfEachRule(t *testing.T) {
	c := newCell(t)
	c.settings.OwnRules = []config.OwnRule{{Name: "own", Severity: api.SeverityWarning}}
	c.settings.Rules = map[api.Rule]config.RuleSetting{criticalRule: {Mode: config.ModeRecord}}
	alert := api.Alert{Seq: 1, Cluster: "eu-1", Rules: []api.Rule{criticalRule, "quota-exceeded", "own"}, Severity: api.SeverityCritical}
	for _, severity := range []api.Severity{api.SeverityCritical, api.SeverityWarning} {
		receiver := newWebhook("archive")
		receiver.Webhook.Mode, receiver.Filter.Severity = config.WebhookAlerts, severity
		c.setReceivers(receiver)
		require.Equal(t, severity == api.SeverityWarning, c.tracker.IsAlertDelivered(&alert, c.findEndpoint("archive")), severity)
	}
}
