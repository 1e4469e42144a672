package display_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func TestWriteAlertNamesCauseAndEscapesInput(t *testing.T) {
	const summary = "node7/gpu memory over-committed: 120Gi of 80Gi"
	var output strings.Builder
	require.NoError(t, display.WriteAlert(&output, &api.Alert{
		ID: "eu-1:1042", Cluster: "eu-1", Version: 1042, Severity: api.SeverityCritical, Summary: summary,
		Rules: []api.Rule{api.RuleCounterOvercommit}, Actor: "kube\x1b[2J\nscheduler\u202e",
		Evidence: []api.Evidence{{
			Summary: summary, Change: "gave mig-3 (60Gi) to acme-prod/train-4, tenant acme",
			Counter:     &api.CounterUsage{Unit: action.UnitBytes},
			Republishes: []api.Republish{{Version: 1039, Effect: api.EffectDropped, Device: "mig-0"}},
			HolderCount: 4,
			Holders: []api.Holder{
				{Namespace: "acme-prod", Name: "train-4", Version: 1042},
				{Namespace: "globex-prod", Name: "infer-2", Tenant: "globex", Charge: 60 << 30, Version: 377},
			},
		}},
	}))
	require.Equal(t, `CRITICAL eu-1:1042 node7/gpu memory over-committed: 120Gi of 80Gi [counter-overcommit]
  kube\x1b[2J\nscheduler\u202e gave mig-3 (60Gi) to acme-prod/train-4, tenant acme.
  Likely cause: the republish eu-1:1039 dropped mig-0, which is still held.
  At risk: globex-prod/infer-2, tenant globex, 60Gi since eu-1:377.
  At risk: 2 more.
`, output.String())
}
