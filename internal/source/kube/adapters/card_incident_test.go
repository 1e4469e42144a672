package adapters_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestOvercommitOfACardHasOneIncident(t *testing.T) {
	for _, s := range readScripts(t, "testdata/card-incidents.txt") {
		t.Run(s.name, func(t *testing.T) {
			c, incidents := kubetest.NewCluster(t), map[api.Subject]bool{}
			addIncidents := func(evidence []api.Evidence) {
				for _, item := range evidence {
					require.Equal(t, api.RuleCounterOvercommit, item.Rule)
					incidents[rules.Find(item.Rule).GetIncidentSubject(item.Subject)] = true
				}
			}
			for _, step := range s.steps {
				mapped := c.MapEvent(step.commitChange(c.Store))
				output := c.Ledger.Apply([]*action.Action{&mapped}, time.Time{})
				require.Empty(t, output.Cleared, step.location)
				for _, alert := range output.Alerts {
					addIncidents(alert.Evidence)
				}
				for _, activation := range output.Activations {
					addIncidents(activation.Evidence)
				}
			}
			require.Len(t, incidents, 1)
		})
	}
}
