package notify

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestReceiversWithOneURLAreIndependent(t *testing.T) {
	var receivers []config.Receiver
	for _, team := range []string{"removed", "kept", "filtered"} {
		receivers = append(receivers, config.Receiver{Name: team, Alertmanager: &config.Alertmanager{URLs: []string{"http://am"}, Labels: map[string]string{"team": team}}})
	}
	receivers[2].Filter.Clusters = []string{"us.*"}
	f := newFixture(t, receivers...)
	isFiring := map[string]bool{}
	requireFiring := func(expected map[string]bool) {
		t.Helper()
		for _, request := range f.takeRequests("am", time.Minute) {
			var alerts []postableAlert
			require.NoError(t, json.Unmarshal(request.Body, &alerts))
			for _, alert := range alerts {
				if alert.Labels["alertname"] == incidentAlertName {
					isFiring[alert.Labels["team"]] = alert.EndsAt.After(f.GetCellTime())
				}
			}
		}
		require.Equal(t, expected, isFiring)
	}
	f.raiseAlerts(1)
	requireFiring(map[string]bool{"removed": true, "kept": true})
	f.setReceivers(receivers[1:]...)
	requireFiring(map[string]bool{"removed": false, "kept": true})
	f.resolve()
	requireFiring(map[string]bool{"removed": false, "kept": false})
}

func TestNewLeaderObeysRetryAfter(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.answer = func(Request) *Reply {
		f.refuse("none")
		return &Reply{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {"600"}}}
	}
	f.raiseAlerts(1)
	f.world.RunFor(time.Second)
	f.leader = 1
	require.Empty(t, f.takeMessageIDs("pager", 9*time.Minute))
	require.Equal(t, []string{firstOpening}, f.takeMessageIDs("pager", 2*time.Minute))
}
