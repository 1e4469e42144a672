package response

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestReportWithoutActionsGuessesNoRoleAndBoundsTheEnd(t *testing.T) {
	start, subject := time.Date(2027, 3, 2, 0, 0, 0, 0, time.UTC), api.Subject{Node: "n", Resource: "gpu"}
	incident := api.Incident{
		ID: "eu:3:node-overcommit", Cluster: "eu", AlertCount: 3, FirstAlertID: "eu:3", LastAlertID: "eu:5",
		Subjects:   []api.IncidentSubject{{Rule: api.RuleNodeOvercommit, Subject: subject}},
		Resolution: api.ResolutionCleared, ResolvedAt: start.Add(time.Minute),
	}
	for expectedRole, versions := range map[string][]int64{"offender": {5, 3, 4, 5}, "unknown": {3, 5}} {
		builder := NewReportBuilder(&incident)
		for _, version := range versions {
			evidence := api.Evidence{Rule: api.RuleNodeOvercommit, Subject: subject}
			for holderVersion := int64(2); holderVersion <= version; holderVersion++ {
				evidence.Holders = append(evidence.Holders, api.Holder{Pod: fmt.Sprint("p", holderVersion), Namespace: "web", Tenant: "acme", Version: holderVersion})
			}
			builder.AddAlert(api.Alert{ID: fmt.Sprint("eu:", version), Cluster: "eu", Version: version, Kind: "bind", RaisedAt: start, Evidence: []api.Evidence{evidence}})
		}
		report, err := builder.Finish().SelectTenant("acme")
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, report.WriteText(&text))
		require.Regexp(t, `(?s)p2 +victim .*p3 +offender .*p4 +`+expectedRole+` .*p5 +offender `, text.String())
		require.Equal(t, 4, strings.Count(text.String(), "by 2027-03-02 00:01:00.000 UTC  at most 1m0s"), text.String())
	}
}
