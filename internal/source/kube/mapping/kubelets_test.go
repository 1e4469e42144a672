package mapping_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/traces"
)

// recordedPhase is a line of kubelets.phases.jsonl.
type recordedPhase struct {
	ResourceVersion int64  `json:"resource_version"`
	Phase           string `json:"phase"`
	Node            string `json:"node"`
}

// The injections take place between these revisions.
const (
	firstInjectionRevision = 19049
	lastInjectionRevision  = 19836
)

// expectedInjectionRules lists the faults that the API shows. A device plug-in that lists each GPU twice leaves no evidence.
var expectedInjectionRules = map[string]api.Rule{
	"inject-device-allocated-twice":    api.RuleDeviceConflict,
	"inject-release-in-use":            api.RuleReleaseInUse,
	"inject-binding-over-cpu":          api.RuleNodeOvercommit,
	"inject-binding-host-port":         api.RuleHostPortConflict,
	"inject-dedicated-node":            api.RuleDedicatedResource,
	"inject-open-policy":               api.RuleNetworkExposed,
	"inject-policy-deleted":            api.RuleNetworkUnprotected,
	"inject-address-records-lost":      api.RuleAddressConflict,
	"inject-static-pod-without-mirror": api.RuleNodeRejection,
	"inject-binding-over-gpu":          api.RuleNodeOvercommit,
	"inject-quota-usage-reset":         api.RuleQuotaExceeded,
}

func readPhases(t *testing.T) (phases []recordedPhase) {
	content, err := os.ReadFile(traces.GetPath("kubelets.phases.jsonl"))
	require.NoError(t, err)
	for line := range bytes.Lines(content) {
		var phase recordedPhase
		require.NoError(t, json.Unmarshal(line, &phase))
		phases = append(phases, phase)
	}
	return phases
}

func TestRoutineWorkOfRealKubeletsPagesNothingCritical(t *testing.T) {
	cluster, phases := kubetest.NewCluster(t), readPhases(t)
	// nodePhases holds the operation that is under way on each node. brokenRules holds the alerts during each operation.
	nodePhases, brokenRules := map[string]string{}, map[string][]api.Rule{}
	// pageTimes holds when each critical condition of routine work would page.
	pageTimes := map[api.ConditionKey]time.Time{}
	for event := range readRecording(t, "kubelets.events.jsonl.gz") {
		for len(phases) > 0 && phases[0].ResourceVersion < event.Revision {
			nodePhases[phases[0].Node], phases = phases[0].Phase, phases[1:]
		}
		for key, pageTime := range pageTimes {
			if finding, isActive := cluster.Ledger.GetFinding(key); !isActive {
				delete(pageTimes, key)
			} else {
				require.True(t, event.ReceivedAt.Before(pageTime), "%v: %s", nodePhases, finding.Summary)
			}
		}
		alert := cluster.ApplyEvent(event)
		require.Empty(t, cluster.Output.Unchecked, event.Revision)
		for _, activation := range cluster.Output.Activations {
			for _, evidence := range activation.Evidence {
				if activation.Cause == ledger.CauseUncertainty {
					t.Logf("%d: %s: %s", event.Revision, evidence.Uncertainty.Reason, evidence.Summary)
					pageTimes[evidence.Condition] = event.ReceivedAt.Add(time.Minute)
				}
			}
		}
		for _, phase := range nodePhases {
			brokenRules[phase] = append(brokenRules[phase], alert.Rules...)
		}
		if firstInjectionRevision < event.Revision && event.Revision <= lastInjectionRevision {
			continue
		}
		for _, evidence := range alert.Evidence {
			t.Logf("%d: %s: %s", event.Revision, evidence.Rule, evidence.Summary)
			if rule := rules.Find(evidence.Rule); rule.Severity == api.SeverityCritical {
				delay := rule.GetPageAfter(rule.Severity)
				require.True(t, delay > 0 && evidence.Condition != "", "%d pages at once", event.Revision)
				pageTimes[evidence.Condition] = cmp.Or(pageTimes[evidence.Condition], event.ReceivedAt.Add(delay))
			}
		}
	}
	for phase, rule := range expectedInjectionRules {
		assert.Contains(t, brokenRules[phase], rule, phase)
	}
}
