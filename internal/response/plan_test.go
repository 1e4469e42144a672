package response

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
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

// nextEpoch, among the bodies of planForAlert, starts the epoch eu-1@2.
const nextEpoch = "next epoch"

// planForAlert applies bodies after two namespaces, and plans for an incident with the subjects of the alert of rule at alertIndex.
func planForAlert(t *testing.T, rule api.Rule, alertIndex int, bodies ...string) *Plan {
	t.Helper()
	epoch := "eu-1"
	evaluated, now := ledger.New(epoch, ledger.Options{}), time.Unix(1e9, 0)
	defer evaluated.Close()
	configure := &cluster.Configure{FeatureVersion: cluster.MaxFeatureVersion}
	configure.ApplyTo(evaluated)
	var ruleAlerts []*api.Alert
	alerts := map[string]*api.Alert{}
	history := History{FindAlert: func(id string) (*api.Alert, error) { return alerts[id], nil }}
	for _, body := range slices.Concat(namespaces, bodies) {
		if body == nextEpoch {
			history.Epochs, epoch = []api.ClusterStatus{{Cluster: epoch, CheckedVersion: evaluated.Version()}}, "eu-1@2"
			evaluated.StartEpoch(epoch)
			continue
		}
		parsed, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":%q,"version":%d,%s}`, epoch, evaluated.Version()+1, body))
		require.NoError(t, err)
		for _, alert := range evaluated.Apply([]*action.Action{&parsed[0]}, now).Alerts {
			if alerts[alert.ID] = &alert; slices.Contains(alert.Rules, rule) {
				ruleAlerts = append(ruleAlerts, &alert)
			}
		}
	}
	require.Greater(t, len(ruleAlerts), alertIndex, "too few alerts of %s", rule)
	opening := ruleAlerts[alertIndex]
	incident := api.Incident{ID: opening.ID + ":" + string(rule), Cluster: "eu-1", Rule: rule, FirstAlertID: opening.ID}
	for _, evidence := range opening.Evidence {
		if evidence.Rule == rule {
			incident.Subjects = append(incident.Subjects, api.IncidentSubject{Rule: rule, Subject: evidence.Subject, Active: true})
		}
	}
	for _, omitted := range opening.OmittedEvidence {
		incident.Subjects = append(incident.Subjects, api.IncidentSubject{Rule: omitted.Rule, Condition: omitted.Condition, Active: true})
	}
	incident.ActiveCount = len(incident.Subjects)
	var state bytes.Buffer
	require.NoError(t, export.WriteState(&state, cluster.LedgerState{Ledger: evaluated.Freeze(), Epoch: epoch, Version: evaluated.Version(), Configure: configure, Now: now}))
	plan, err := BuildPlan(&incident, state.Bytes(), history)
	require.NoError(t, err)
	return plan
}

var namespaces = []string{`"put_namespace":{"name":"a","tenant":"acme"}`, `"put_namespace":{"name":"g","tenant":"globex"}`}

func formatSnapshot(objects ...string) string {
	return `"snapshot":{"objects":[{` + strings.Join(slices.Concat(namespaces, objects), "},{") + `}]}`
}

// appendEpoch appends an epoch that restates bodies.
func appendEpoch(bodies ...string) []string {
	return append(bodies, nextEpoch, formatSnapshot(bodies...))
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

func formatMixedPool(limit int) string {
	return fmt.Sprintf(`"put_pool":{"name":"p","node":"n","counters":{"memory":%d},"devices":[{"name":"shared","shareable":true,"consumes":{"memory":10}},`+
		`{"name":"single","consumes":{"memory":8}}]}`, limit)
}

func TestPlanCoversTheSubjectsThatItsAlertOmits(t *testing.T) {
	const nodeCount = 10
	var legal, excess []string
	for index := range nodeCount {
		const bind = `"bind":{"pod":"%s-%d","namespace":"a","node":"n%[2]d","requests":{"gpu":1}}`
		legal = append(legal, fmt.Sprintf(`"put_node":{"name":"n%d","capacity":{"gpu":1}}`, index), fmt.Sprintf(bind, "legal", index))
		excess = append(excess, fmt.Sprintf(bind, "excess", index))
	}
	plan := planForAlert(t, api.RuleNodeOvercommit, 0, append(legal, formatSnapshot(slices.Concat(legal, excess)...))...)
	require.True(t, plan.ClearsIncident())
	require.Len(t, plan.Evictions, nodeCount)
	for _, pod := range plan.Evictions {
		require.True(t, pod.IsOffender && strings.HasPrefix(pod.UID, "excess-"), pod.UID)
	}
}

// The reference knows when each pod took its GPUs, which a resize of the CPU and an epoch hide from the ledger.
func TestPlansOfRandomHistoriesSpareThePodsThatFitted(t *testing.T) {
	const limit, node = 8, `"put_node":{"name":"n","capacity":{"gpu":8,"cpu":1000}}`
	knownCount := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		bodies, objects, amounts, hasFitted, used := []string{node}, []string{}, []int{}, map[string]bool{}, 0
		for step := 1; used <= limit || random.IntN(4) > 0; step++ {
			index := random.IntN(3*len(amounts) + 1)
			if index >= len(amounts) {
				index, amounts, objects = len(amounts), append(amounts, 1+random.IntN(6)), append(objects, "")
				used += amounts[index]
				hasFitted[fmt.Sprint(index)] = used <= limit
			}
			objects[index] = formatBind(fmt.Sprint(index), "a", fmt.Sprintf(`,"requests":{"cpu":%d,"gpu":%d}`, step, amounts[index]))
			bodies = append(bodies, objects[index])
		}
		if random.IntN(2) == 0 {
			bodies = append(bodies, nextEpoch, formatSnapshot(append(objects, node)...))
		}
		plan := planForAlert(t, api.RuleNodeOvercommit, 0, bodies...)
		require.True(t, plan.ClearsIncident(), "seed %d", seed)
		for _, pod := range plan.Evictions {
			require.True(t, pod.IsRoleUnknown || pod.IsOffender && !hasFitted[pod.UID], "seed %d evicts pod %s", seed, pod.UID)
		}
		if !plan.HasUnknownRole() {
			knownCount++
		}
	}
	require.Greater(t, knownCount, 120)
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
		name       string
		rule       api.Rule
		bodies     []string
		expected   string
		isPartial  bool
		alertIndex int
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
		{name: "offenders of an earlier epoch", rule: api.RuleNodeOvercommit, expected: "cordon n; o1 offender, o2 offender",
			bodies: appendEpoch(node, formatGPUBind("v", 8), formatGPUBind("o1", 2), formatGPUBind("o2", 2))},
		{name: "conflict of an earlier epoch", rule: api.RuleHostPortConflict, expected: "cordon n; o offender",
			bodies: appendEpoch(node, formatBind("v", "a", ""), formatCharges("v", port), formatBind("o", "a", ""), formatCharges("o", port))},
		{name: "victim resizes another resource", rule: api.RuleNodeOvercommit, expected: "cordon n; o1 offender, o2 offender",
			bodies: []string{node, formatGPUBind("v", 8), formatGPUBind("o1", 2), formatGPUBind("o2", 2), formatBind("v", "a", `,"requests":{"cpu":1,"gpu":8}`)}},
		{name: "offender resizes another resource", rule: api.RuleNodeOvercommit, expected: "cordon n; o unknown",
			bodies: []string{node, formatGPUBind("v", 8), formatGPUBind("o", 2), formatBind("o", "a", `,"requests":{"cpu":1,"gpu":2}`)}},
		{name: "victim with the alert of an ended breach", rule: api.RuleNodeOvercommit, alertIndex: 1, expected: "cordon n; o unknown",
			bodies: []string{node, formatGPUBind("ended", 1), formatGPUBind("v", 8), `"unbind":{"pod":"ended"}`,
				formatGPUBind("o", 2), formatBind("o", "a", `,"requests":{"cpu":1,"gpu":2}`)}},
		{name: "offender of an earlier incident", rule: api.RuleNodeOvercommit, alertIndex: 1, expected: "cordon n; large offender",
			bodies: []string{node, formatGPUBind("v", 6), formatGPUBind("large", 4), formatGPUBind("small", 1)}},
		{name: "pods of one snapshot", rule: api.RuleNodeOvercommit, expected: "cordon n; p1 unknown",
			bodies: []string{node, formatSnapshot(node, formatGPUBind("p1", 6), formatGPUBind("p2", 4))}},
		{name: "shared device and a lowered limit", rule: api.RuleCapacityShrunk, expected: "cordon n; single victim",
			bodies: []string{node, formatMixedPool(20), formatAllocate("c1", "a", "single"), formatClaimBind("single", "a", "c1"), formatAllocate("c2", "a", "shared"),
				formatClaimBind("s1", "a", "c2"), formatAllocate("c3", "a", "shared"), formatClaimBind("s2", "a", "c3"), formatMixedPool(12)}},
		{name: "open policy", rule: api.RuleNetworkExposed, expected: "cordon ; ", isPartial: true,
			bodies: []string{node, formatBind("v", "a", ""), `"put_policy":{"namespace":"a","name":"open","all_pods":true,"from_namespaces":[{}]}`}},
	} {
		t.Run(c.name, func(t *testing.T) {
			plan := planForAlert(t, c.rule, c.alertIndex, c.bodies...)
			var evictions []string
			for _, pod := range plan.Evictions {
				evictions = append(evictions, pod.UID+" "+pod.formatRole())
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
