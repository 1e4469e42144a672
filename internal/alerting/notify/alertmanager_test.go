package notify

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestResolutionIsBackdatedForAlertmanagerWhoseClockIsBehind(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"))
	getClock := func() time.Time { return f.GetCellTime().Add(-time.Hour) }
	f.answer = func(Request) *Reply {
		return &Reply{StatusCode: http.StatusOK, Header: http.Header{"Date": {getClock().Format(http.TimeFormat)}}}
	}
	f.raiseAlerts(1)
	f.world.RunFor(time.Minute)
	f.resolve()
	for name, alert := range f.takeAlerts("am", time.Second) {
		require.Equal(t, name == "PlimsollWatchdog", alert.EndsAt.After(getClock()), name)
		require.False(t, alert.EndsAt.Before(alert.StartsAt), name)
	}
}

func TestIncidentThatResolvedUndeliveredFiresBeforeItEnds(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"))
	f.raiseAlerts(1)
	f.resolve()
	require.True(t, f.takeAlerts("am", firingDelay)[incidentAlertName].EndsAt.After(f.GetCellTime()))
	require.True(t, f.takeAlerts("am", firingDelay)[incidentAlertName].EndsAt.Before(f.GetCellTime()))
}

func TestAlertsOfRemovedReceiverEnd(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"))
	f.raiseAlerts(1)
	opened := f.takeAlerts("am", time.Minute)[incidentAlertName]
	f.setReceivers()
	ended := f.takeAlerts("am", time.Second)[incidentAlertName]
	require.Equal(t, opened.Labels, ended.Labels)
	require.True(t, ended.EndsAt.Before(f.GetCellTime()))
	require.Empty(t, f.takeRequests("am", time.Hour))
	require.Empty(t, f.nodes[1].tracker.ListRemovals())
}

func TestRestoredCellEndsOnlyAlertsThatItLost(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"))
	f.raiseAlerts(1)
	var listed []postableAlert
	for _, id := range []string{"eu.1:1:foreign-claim", "eu.1:2:foreign-claim", "us.1:1:foreign-claim"} {
		labels := map[string]string{"alertname": id, "incident": id, "cluster": id[:4]}
		listed = append(listed, postableAlert{Labels: labels, StartsAt: f.GetCellTime()})
	}
	f.answer = func(Request) *Reply { return &Reply{StatusCode: http.StatusOK, Body: encodeJSON(listed)} }
	require.NotContains(t, f.takeAlerts("am", 5*time.Minute), "eu.1:2:foreign-claim")
	f.recordDataLoss()
	alerts := f.takeAlerts("am", 2*time.Minute)
	require.WithinDuration(t, f.GetCellTime(), alerts["eu.1:2:foreign-claim"].EndsAt, time.Minute)
	require.NotContains(t, alerts, "eu.1:1:foreign-claim")
	require.NotContains(t, alerts, "us.1:1:foreign-claim")
}

func TestBodyLimitBlocksNoIncident(t *testing.T) {
	const maxBodyBytes = 4096
	f := newFixture(t, newAlertmanagerReceiver("http://am"))
	f.answer = func(request Request) *Reply {
		if len(request.Body) > maxBodyBytes {
			return &Reply{StatusCode: http.StatusRequestEntityTooLarge}
		}
		return nil
	}
	f.raiseAlerts(50)
	oversized := f.alerts[len(f.alerts)-1]
	oversized.Tenants = []string{strings.Repeat("t", maxBodyBytes)}
	f.applyDocuments(cluster.Documents{Alerts: []api.Alert{oversized}})
	f.raiseAlerts(50)
	isPosted := map[string]bool{}
	for _, request := range f.takeRequests("am", time.Second) {
		var alerts []postableAlert
		require.NoError(t, json.Unmarshal(request.Body, &alerts))
		for _, alert := range alerts {
			isPosted[alert.Labels["incident"]] = true
		}
	}
	delete(isPosted, "")
	require.Len(t, isPosted, 100)
	require.Zero(t, f.countPending(0))
}
