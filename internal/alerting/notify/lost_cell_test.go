package notify

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestLeavingCellEndsOnlyItsOwnPagesWithoutACluster(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"), newWebhookReceiver("pager", ""))
	f.status = &api.Status{Cell: "europe", Ready: true}
	f.world.RunFor(time.Second)
	buildAlert := func(id, name string, labels, annotations map[string]string) postableAlert {
		alert := postableAlert{Labels: map[string]string{"alertname": name, "incident": id}, Annotations: annotations}
		maps.Copy(alert.Labels, labels)
		return alert
	}
	own, foreign := map[string]string{cellLabel: "europe"}, map[string]string{cellLabel: "america"}
	var endedIDs []string
	var lists []map[string][]string
	statusCode := http.StatusServiceUnavailable
	f.answer = func(request Request) *Reply {
		var posted []postableAlert
		var message api.Notification
		switch {
		case statusCode != http.StatusOK:
		case json.Unmarshal(request.Body, &posted) == nil:
			for _, alert := range slices.DeleteFunc(posted, func(alert postableAlert) bool { return alert.Labels["incident"] == "" }) {
				require.False(t, alert.EndsAt.After(f.GetCellTime()))
				endedIDs = append(endedIDs, alert.Labels["incident"])
			}
		case json.Unmarshal(request.Body, &message) == nil && message.Type == api.NotificationIncidentsReconciled:
			lists = append(lists, message.Data.OpenIncidents)
		}
		return &Reply{StatusCode: statusCode, Body: encodeJSON([]postableAlert{
			buildAlert("own", incidentAlertName, nil, own), buildAlert("own outage", outageAlertName, own, nil),
			buildAlert("foreign", incidentAlertName, nil, foreign), buildAlert("foreign outage", outageAlertName, foreign, nil),
			buildAlert("cluster", incidentAlertName, map[string]string{"cluster": "eu-1"}, own),
			buildAlert("group", incidentAlertName, nil, map[string]string{cellLabel: "europe", memberCountAnnotation: "3"}),
		})}
	}
	endPages := func() (results []error) {
		f.nodes[0].notifier.EndLostPages(func(err error) { results = append(results, err) })
		f.world.RunFor(time.Second)
		return results
	}
	require.ErrorContains(t, endPages()[0], "status 503")
	statusCode = http.StatusOK
	require.Equal(t, []error{nil}, endPages())
	require.ElementsMatch(t, []string{"own", "own outage"}, slices.Compact(slices.Sorted(slices.Values(endedIDs))))
	require.Equal(t, []map[string][]string{{"cell:europe": {}}}, lists)
}
