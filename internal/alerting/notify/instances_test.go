package notify

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func (f *fixture) activateVersion(version uint64) {
	f.featureVersion = version
	for _, node := range f.nodes {
		node.tracker.ApplyFeatureVersion(version, f.GetCellTime())
	}
}

func TestClusterLabelOmitsTheEpochOfANewIncident(t *testing.T) {
	for version, expectedLabel := range map[uint64]string{feature.Release030: "eu.1@2", feature.Release031: "eu.1"} {
		f := newFixture(t, newAlertmanagerReceiver("http://am"))
		f.activateVersion(version)
		alert := api.Alert{ID: "eu.1@2:1", Cluster: "eu.1@2", Version: 1, Rules: []api.Rule{api.RuleForeignClaim}, Evidence: []api.Evidence{{Rule: api.RuleForeignClaim, Condition: "1"}}}
		outcome := cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: alert.Cluster, Documents: cluster.Documents{Alerts: []api.Alert{alert}}}}}
		f.nodes[0].tracker.ApplyResult(&cluster.Result{Name: "eu.1", Outcome: outcome}, f.GetCellTime())
		for range 2 {
			require.Equal(t, expectedLabel, f.takeAlerts("am", time.Minute)[incidentAlertName].Labels["cluster"])
			f.activateVersion(feature.Release031)
		}
	}
}

func TestAddedInstanceGetsAnOpenIncidentUnderItsFirstLabels(t *testing.T) {
	f := newFixture(t)
	f.activateVersion(feature.Release031)
	setReceiver := func(team string, urls ...string) {
		receiver := newAlertmanagerReceiver(urls...)
		receiver.Alertmanager.Labels = map[string]string{"team": team}
		f.setReceivers(receiver)
	}
	setReceiver("platform", "http://first")
	f.raiseAlerts(1)
	expected := f.takeAlerts("first", time.Second)[incidentAlertName].Labels
	setReceiver("compute", "http://first")
	setReceiver("compute", "http://first", "http://second")
	require.Equal(t, expected, f.takeAlerts("second", time.Second)[incidentAlertName].Labels)
	f.raiseAlerts(1)
	require.Equal(t, "compute", f.takeAlerts("second", time.Second)[incidentAlertName].Labels["team"])
}

func TestResolutionIsNotRepeatedWhileAnotherInstanceLacksIt(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://first", "http://second"))
	f.raiseAlerts(1)
	opening := f.takeAlerts("first", time.Second)[incidentAlertName]
	firing := []postableAlert{}
	f.answer = func(request Request) *Reply {
		if strings.HasPrefix(request.URL, "http://second") {
			return &Reply{StatusCode: http.StatusBadGateway}
		}
		body, err := json.Marshal(firing)
		require.NoError(t, err)
		return &Reply{StatusCode: http.StatusOK, Body: body}
	}
	f.resolve()
	require.Contains(t, f.takeAlerts("first", time.Second), incidentAlertName)
	require.NotContains(t, f.takeAlerts("first", 2*time.Minute), incidentAlertName)

	// A delayed request has reopened the alert.
	firing = append(firing, opening)
	require.WithinRange(t, f.takeAlerts("first", time.Minute)[incidentAlertName].EndsAt, opening.StartsAt, f.GetCellTime())
}

func TestRemovedInstanceEndsThePageThatARestoreHasLost(t *testing.T) {
	for _, isResent := range []bool{false, true} {
		c := newPagedCell(t)
		backup := c.takeBackup()
		c.breachPod(1, "a")
		c.restoreBackup(backup)
		receiveRequest := c.answer
		c.answer = func(request Request) *Reply {
			if strings.HasPrefix(request.URL, "http://other") {
				return nil
			}
			return receiveRequest(request)
		}
		c.setReceivers(newAlertmanagerReceiver("http://other"))
		require.Len(t, c.firingAlerts, 1)
		if isResent {
			c.breachPod(1, "a")
			c.runReviews(10 * time.Minute)
			require.Len(t, c.firingAlerts, 1, "the incident is open")
			c.repairPod("a")
		}
		c.runReviews(10 * time.Minute)
		require.Empty(t, c.firingAlerts)
		require.Empty(t, c.nodes[0].tracker.ListRemovals())
	}
}

func TestLeaderDeliversInPlaceOfAnAssignedNodeThatIsCutOff(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", config.WebhookIncidents))
	f.nodes[0].egressReply = &Reply{StatusCode: http.StatusForbidden}
	f.raiseAlerts(1)
	require.Len(t, f.takeMessageIDs("pager", 5*time.Second), 1)
	f.nodes[0].egressReply, f.nodes[1].isCutOff = nil, true
	f.raiseAlerts(1)
	require.Len(t, f.takeMessageIDs("pager", time.Second), 1)
}

// replaceCellAfterBreach returns an empty cell at featureVersion, whose webhook has seen the breach of version 2 resolved.
func replaceCellAfterBreach(t *testing.T, featureVersion uint64) *pagedCell {
	c := newPagedCell(t)
	c.activateVersion(featureVersion)
	empty := c.takeBackup()
	c.evaluateFirstVersion()
	c.breachPod(2, "a")
	c.repairPod("a")
	c.runReviews(10 * time.Minute)
	c.replaceState(empty)
	c.evaluateFirstVersion()
	return c
}

func TestBriefRecurrenceInAResentIncidentFromBeforeTheUpgradePagesAtOnce(t *testing.T) {
	c := replaceCellAfterBreach(t, feature.Release030)
	c.breachPod(2, "a")
	c.world.RunFor(time.Second)
	require.Empty(t, c.webhookPages)
	c.activateVersion(feature.Release031)
	c.repairPod("a")
	c.breachPod(4, "a")
	c.repairPod("a")
	c.world.RunFor(time.Second)
	require.Equal(t, 1, c.requirePagesMatch())
	c.runReviews(10 * time.Minute)
	require.Zero(t, c.requirePagesMatch())
}
