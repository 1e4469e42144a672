package response

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
)

// planForFirstAlert applies bodies after two namespaces, and plans for an incident with the subjects of the first alert of rule.
func planForFirstAlert(t *testing.T, rule api.Rule, bodies ...string) *Plan {
	t.Helper()
	evaluated, now := ledger.New("eu-1", ledger.Options{}), time.Unix(1e9, 0)
	defer evaluated.Close()
	configure := &cluster.Configure{FeatureVersion: cluster.MaxFeatureVersion}
	configure.ApplyTo(evaluated)
	incident := api.Incident{Cluster: "eu-1", Rule: rule}
	for index, body := range append([]string{`"put_namespace":{"name":"a","tenant":"acme"}`, `"put_namespace":{"name":"g","tenant":"globex"}`}, bodies...) {
		parsed, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":"eu-1","version":%d,%s}`, index+1, body))
		require.NoError(t, err)
		for _, alert := range evaluated.Apply([]*action.Action{&parsed[0]}, now).Alerts {
			for _, evidence := range alert.Evidence {
				if evidence.Rule == rule && (incident.FirstAlertID == "" || incident.FirstAlertID == alert.ID) {
					incident.ID, incident.FirstAlertID = alert.ID+":"+string(rule), alert.ID
					incident.Subjects = append(incident.Subjects, api.IncidentSubject{Rule: rule, Subject: evidence.Subject, Active: true})
					incident.ActiveCount++
				}
			}
		}
	}
	require.NotEmpty(t, incident.ID, "no alert of %s", rule)
	var state bytes.Buffer
	require.NoError(t, export.WriteState(&state, cluster.LedgerState{Ledger: evaluated.Freeze(), Epoch: "eu-1", Version: evaluated.Version(), Configure: configure, Now: now}))
	plan, err := BuildPlan(&incident, state.Bytes())
	require.NoError(t, err)
	return plan
}

func formatBind(pod, namespace, fields string) string {
	return fmt.Sprintf(`"bind":{"pod":"%s","namespace":"%s","node":"n"%s}`, pod, namespace, fields)
}

func formatGPUBind(pod string, gpuCount int) string {
	return formatBind(pod, "a", fmt.Sprintf(`,"requests":{"gpu":%d}`, gpuCount))
}

func formatAllocate(claim, namespace, device string) string {
	return fmt.Sprintf(`"allocate":{"claim":"%s","namespace":"%s","devices":[{"pool":"p","device":"%s"}]}`, claim, namespace, device)
}

func formatClaimBind(pod, namespace, claim string) string {
	return formatBind(pod, namespace, `,"claims":["`+claim+`"]`)
}

func formatCharges(pod, charge string) string {
	return fmt.Sprintf(`"put_charges":{"holder":"%s/purpose","namespace":"a","charges":[%s]}`, pod, charge)
}

func TestPlanEvictsTheCheapestPodsThatClearTheCondition(t *testing.T) {
	const (
		node = `"put_node":{"name":"n","capacity":{"gpu":8,"cpu":8}}`
		pool = `"put_pool":{"name":"p","node":"n","counters":{"memory":80},"devices":[{"name":"d1","consumes":{"memory":60}},` +
			`{"name":"d2","consumes":{"memory":60}},{"name":"shared","shareable":true,"consumes":{"memory":60}}]}`
		quota      = `{"family":"quota","counter":"q","amounts":{"gpu":2}}`
		sharedPort = `{"family":"host-port","counter":"n/TCP/80","shared":true}`
		port       = `{"family":"host-port","counter":"n/TCP/80"}`
	)
	var intruders []string
	for index := range 7 {
		intruders = append(intruders, formatBind(fmt.Sprint("i", index), "g", ""))
	}
	for _, c := range []struct {
		name      string
		rule      api.Rule
		bodies    []string
		expected  string
		isPartial bool
	}{
		{name: "offenders before one large victim", rule: api.RuleNodeOvercommit, expected: "cordon n; o1 offender, o2 offender, o3 offender",
			bodies: []string{node, formatGPUBind("v", 8), formatGPUBind("o1", 2), formatGPUBind("o2", 2), formatGPUBind("o3", 2)}},
		{name: "offender that the evidence omits", rule: api.RuleNodeOvercommit, expected: "cordon n; o offender",
			bodies: []string{`"put_node":{"name":"n","capacity":{"gpu":12}}`, formatGPUBind("v1", 2), formatGPUBind("v2", 2), formatGPUBind("v3", 2),
				formatGPUBind("v4", 2), formatGPUBind("v5", 2), formatGPUBind("v6", 2), formatGPUBind("o", 1)}},
		{name: "offender that fits once another has ended", rule: api.RuleNodeOvercommit, expected: "cordon n; large offender",
			bodies: []string{node, formatGPUBind("v", 6), formatGPUBind("large", 4), formatGPUBind("small", 1)}},
		{name: "second counter of the node", rule: api.RuleNodeOvercommit, expected: "cordon n; o1 offender, o2 offender",
			bodies: []string{node, formatGPUBind("v", 8), formatGPUBind("o1", 1), formatBind("o2", "a", `,"requests":{"cpu":9}`)}},
		{name: "lowered limit", rule: api.RuleCapacityShrunk, expected: "cordon n; large victim",
			bodies: []string{node, formatGPUBind("large", 4), formatGPUBind("s1", 2), formatGPUBind("s2", 2), `"put_node":{"name":"n","capacity":{"gpu":4}}`}},
		{name: "claim of two pods", rule: api.RuleCounterOvercommit, expected: "cordon n; o1 offender, o2 offender",
			bodies: []string{node, pool, formatAllocate("c1", "g", "d1"), formatClaimBind("v", "g", "c1"),
				formatAllocate("c2", "a", "d2"), formatClaimBind("o1", "a", "c2"), formatClaimBind("o2", "a", "c2")}},
		{name: "device of two claims", rule: api.RuleCounterOvercommit, expected: "cordon n; o1 offender, o2 offender",
			bodies: []string{node, pool, formatAllocate("c1", "g", "d1"), formatClaimBind("v", "g", "c1"),
				formatAllocate("c2", "a", "shared"), formatClaimBind("o1", "a", "c2"), formatAllocate("c3", "a", "shared"), formatClaimBind("o2", "a", "c3")}},
		{name: "offending claim without a pod", rule: api.RuleCounterOvercommit, expected: "cordon n; ", isPartial: true,
			bodies: []string{node, pool, formatAllocate("c1", "g", "d1"), formatClaimBind("v", "g", "c1"), formatAllocate("c2", "a", "d2")}},
		{name: "device conflict", rule: api.RuleDeviceConflict, expected: "cordon n; o offender",
			bodies: []string{node, pool, formatAllocate("c1", "g", "d1"), formatClaimBind("v", "g", "c1"), formatAllocate("c2", "a", "d1"), formatClaimBind("o", "a", "c2")}},
		{name: "exclusive hold between shared ones", rule: api.RuleHostPortConflict, expected: "cordon n; o offender",
			bodies: []string{node, formatBind("v1", "a", ""), formatCharges("v1", sharedPort), formatBind("o", "a", ""), formatCharges("o", port),
				formatBind("v2", "a", ""), formatCharges("v2", sharedPort)}},
		{name: "named quota", rule: api.RuleQuotaExceeded, expected: "cordon ; o offender",
			bodies: []string{node, `"put_counter":{"family":"quota","name":"q","limits":{"gpu":3}}`,
				formatBind("v", "a", ""), formatCharges("v", quota), formatBind("o", "a", ""), formatCharges("o", quota)}},
		{name: "more intruders than the evidence lists", rule: api.RuleDedicatedResource,
			expected: "cordon n; i0 offender, i1 offender, i2 offender, i3 offender, i4 offender, i5 offender, i6 offender",
			bodies:   append([]string{`"put_node":{"name":"n","tenant":"acme"}`, formatBind("v", "a", "")}, intruders...)},
		{name: "foreign claim", rule: api.RuleForeignClaim, expected: "cordon ; o offender",
			bodies: []string{node, pool, formatAllocate("c1", "g", "d1"), formatClaimBind("v", "g", "c1"), formatClaimBind("o", "a", "c1")}},
		{name: "open policy", rule: api.RuleNetworkExposed, expected: "cordon ; ", isPartial: true,
			bodies: []string{node, formatBind("v", "a", ""), `"put_policy":{"namespace":"a","name":"open","all_pods":true,"from_namespaces":[{}]}`}},
	} {
		t.Run(c.name, func(t *testing.T) {
			plan := planForFirstAlert(t, c.rule, c.bodies...)
			var evictions []string
			for _, pod := range plan.Evictions {
				evictions = append(evictions, pod.UID+" "+formatRole(pod.IsOffender))
			}
			require.Equal(t, c.expected, "cordon "+strings.Join(plan.Cordons, ",")+"; "+strings.Join(evictions, ", "))
			require.NotEmpty(t, plan.Conditions)
			require.Equal(t, !c.isPartial, plan.ClearsIncident())
			require.Empty(t, plan.NewAlerts)
		})
	}
}

func TestCommandsHaveNoNameThatAShellWouldInterpret(t *testing.T) {
	plan := Plan{Cordons: []string{"--all"}, Evictions: []Pod{{UID: "1", Namespace: "a", Name: "x'\nreboot"}}}
	require.Equal(t, []string{`# "--all" is no name of a Kubernetes node`, `# "a/x'\nreboot" with the UID "1" is no Kubernetes pod`}, plan.ListCommands())
}
