package model_test

import (
	"flag"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// TestMain makes `go test` reproducible. Flags such as -rapid.seed and variables such as RAPID_SEED override the defaults.
func TestMain(m *testing.M) {
	for name, value := range map[string]string{"rapid.seed": "1", "rapid.checks": "100", "rapid.steps": "60", "rapid.nofailfile": "true"} {
		if os.Getenv(strings.ToUpper(strings.ReplaceAll(name, ".", "_"))) != "" {
			continue
		}
		if err := flag.Set(name, value); err != nil {
			panic(err)
		}
	}
	os.Exit(m.Run())
}

// The name spaces are small, so that random actions refer to the same objects.
var (
	tenantNames    = []string{"acme", "globex", "initech"}
	optionalTenant = rapid.SampledFrom(append([]string{"", "", ""}, tenantNames...))
	namespaceName  = rapid.SampledFrom([]string{"ns0", "ns1", "ns2"})
	nodeName       = rapid.SampledFrom([]string{"node0", "node1"})
	poolName       = rapid.SampledFrom([]string{"pool0", "pool0", "pool1"})
	policyName     = rapid.SampledFrom([]string{"policy0", "policy1"})
	podID          = rapid.SampledFrom([]string{"pod0", "pod1", "pod2", "shared-id"})
	claimID        = rapid.SampledFrom([]string{"claim0", "claim1", "claim2", "shared-id"})
	deviceNames    = []string{"device0", "device1", "device2"}
	deviceName     = rapid.SampledFrom(deviceNames)
	counterName    = rapid.SampledFrom([]string{"memory", "cores"})
	labelKey       = rapid.SampledFrom([]string{"team", "tier"})
	labelValue     = rapid.SampledFrom([]string{"a", "b", ""})
	amountValue    = rapid.SampledFrom([]int64{1, 2, 1, 2, 3, 0, 3, 4, 5, 6, 8, 12, math.MaxInt64 - 1, math.MaxInt64})
	limitValue     = rapid.SampledFrom([]int64{2, 4, 8, 3, 6, 12, 1, 0, 20, math.MaxInt64})
	rarelyTrue     = rapid.SampledFrom([]bool{false, false, false, false, false, true})

	amounts = rapid.Map(rapid.MapOfN(counterName, amountValue, 0, 2), action.NewAmounts)
	limits  = rapid.Map(rapid.MapOfN(counterName, limitValue, 0, 2), action.NewAmounts)
	labels  = rapid.Map(rapid.MapOfN(labelKey, labelValue, 0, 2), action.NewLabels)
)

// listOf generates nil rather than an empty list, so that equal actions are deeply equal.
func listOf[Element any](element *rapid.Generator[Element], maxLength int) *rapid.Generator[[]Element] {
	return rapid.Map(rapid.SliceOfN(element, 0, maxLength), func(list []Element) []Element {
		return append([]Element(nil), list...)
	})
}

var expression = rapid.Custom(func(t *rapid.T) action.Expression {
	operators := []action.Operator{action.OperatorIn, action.OperatorNotIn, action.OperatorExists, action.OperatorDoesNotExist}
	result := action.Expression{Key: labelKey.Draw(t, "key"), Operator: rapid.SampledFrom(operators).Draw(t, "operator")}
	if result.Operator == action.OperatorIn || result.Operator == action.OperatorNotIn {
		result.Values = slices.Sorted(slices.Values(rapid.SliceOfNDistinct(labelValue, 1, 2, rapid.ID).Draw(t, "values")))
	}
	return result
})

var selector = rapid.Custom(func(t *rapid.T) action.Selector {
	return action.Selector{
		MatchLabels:      action.NewLabels(rapid.MapOfN(labelKey, labelValue, 0, 1).Draw(t, "match_labels")),
		MatchExpressions: listOf(expression, 2).Draw(t, "match_expressions"),
	}
})

var device = rapid.Custom(func(t *rapid.T) action.Device {
	return action.Device{
		Name: deviceName.Draw(t, "name"), Consumes: amounts.Draw(t, "consumes"),
		Capacity: limits.Draw(t, "capacity"), Shareable: rapid.Bool().Draw(t, "shareable"),
	}
})

var entry = rapid.Custom(func(t *rapid.T) action.Entry {
	return action.Entry{
		Pool: poolName.Draw(t, "pool"), Device: deviceName.Draw(t, "device"),
		Amounts: amounts.Draw(t, "amounts"), Admin: rarelyTrue.Draw(t, "admin"),
	}
})

func drawBodyOfKind(t *rapid.T, kind action.Kind) action.Body {
	switch kind {
	case action.KindPutNamespace:
		owner := rapid.SampledFrom(append(slices.Clone(tenantNames), "")).Draw(t, "tenant")
		return &action.PutNamespace{Name: namespaceName.Draw(t, "name"), Tenant: owner, Labels: labels.Draw(t, "labels")}
	case action.KindPutNode:
		return &action.PutNode{Name: nodeName.Draw(t, "name"), Tenant: optionalTenant.Draw(t, "tenant"), Capacity: limits.Draw(t, "capacity")}
	case action.KindPutPool:
		devices := rapid.SliceOfNDistinct(device, 0, 3, func(d action.Device) string { return d.Name }).Draw(t, "devices")
		return &action.PutPool{
			Name: poolName.Draw(t, "name"), Tenant: optionalTenant.Draw(t, "tenant"),
			Counters: limits.Draw(t, "counters"), Devices: append([]action.Device(nil), devices...),
		}
	case action.KindPutPolicy:
		return &action.PutPolicy{
			Namespace: namespaceName.Draw(t, "namespace"), Name: policyName.Draw(t, "name"),
			FromNamespaces: listOf(selector, 2).Draw(t, "from_namespaces"),
			AllPods:        rapid.Bool().Draw(t, "all_pods"), Public: rarelyTrue.Draw(t, "public"),
		}
	case action.KindPutQuota:
		return &action.PutQuota{Tenant: rapid.SampledFrom(tenantNames).Draw(t, "tenant"), Limits: limits.Draw(t, "limits")}
	case action.KindDeleteNamespace:
		return &action.DeleteNamespace{Name: namespaceName.Draw(t, "name")}
	case action.KindDeleteNode:
		return &action.DeleteNode{Name: nodeName.Draw(t, "name")}
	case action.KindDeletePool:
		return &action.DeletePool{Name: poolName.Draw(t, "name")}
	case action.KindDeletePolicy:
		return &action.DeletePolicy{Namespace: namespaceName.Draw(t, "namespace"), Name: policyName.Draw(t, "name")}
	case action.KindAllocate:
		return &action.Allocate{Claim: claimID.Draw(t, "claim"), Namespace: namespaceName.Draw(t, "namespace"), Devices: listOf(entry, 3).Draw(t, "devices")}
	case action.KindRelease:
		return &action.Release{Claim: claimID.Draw(t, "claim")}
	case action.KindBind:
		return &action.Bind{
			Pod: podID.Draw(t, "pod"), Namespace: namespaceName.Draw(t, "namespace"), Node: nodeName.Draw(t, "node"),
			Requests: amounts.Draw(t, "requests"), Claims: listOf(claimID, 2).Draw(t, "claims"),
			Admitted: rapid.IntRange(0, 3).Draw(t, "admitted") == 3,
		}
	default:
		return &action.Unbind{Pod: podID.Draw(t, "pod")}
	}
}

// drawTightPool lists every device, with limits near the sum of a few charges, which is where baselines matter.
func drawTightPool(t *rapid.T) *action.PutPool {
	drawMemory := func(maxValue int64) action.Amounts {
		return action.Amounts{{Name: "memory", Value: rapid.Int64Range(1, maxValue).Draw(t, "memory")}}
	}
	pool := &action.PutPool{Name: poolName.Draw(t, "name"), Counters: drawMemory(12)}
	for _, name := range deviceNames {
		pool.Devices = append(pool.Devices, action.Device{
			Name: name, Consumes: drawMemory(6), Capacity: drawMemory(8), Shareable: rapid.Bool().Draw(t, "shareable"),
		})
	}
	return pool
}

// workloads are mixes of kinds. Each narrow mix reaches states of one part of the ledger that the full mix rarely does.
var workloads = [][]action.Kind{
	{
		action.KindPutPool, action.KindAllocate, action.KindPutPool, action.KindAllocate, action.KindAllocate,
		action.KindRelease, action.KindRelease, action.KindDeletePool, action.KindSnapshot,
	},
	{
		action.KindPutNamespace, action.KindBind, action.KindAllocate, action.KindPutPool, action.KindPutNode,
		action.KindPutPolicy, action.KindPutQuota, action.KindRelease, action.KindUnbind, action.KindDeleteNamespace,
		action.KindDeleteNode, action.KindDeletePool, action.KindDeletePolicy, action.KindSnapshot,
	},
	{
		action.KindPutNamespace, action.KindPutPolicy, action.KindBind, action.KindUnbind,
		action.KindDeletePolicy, action.KindDeleteNamespace, action.KindSnapshot,
	},
	{
		action.KindBind, action.KindPutNode, action.KindPutNamespace, action.KindPutQuota, action.KindUnbind,
		action.KindAllocate, action.KindRelease, action.KindDeleteNode, action.KindSnapshot,
	},
}

// source generates the actions of one cluster in version order.
type source struct {
	cluster string
	kinds   []action.Kind
	// families is nil unless the bodies have the optional fields.
	families []action.Family
	// hasLocalVolumes puts the volumes on nodes.
	hasLocalVolumes bool
	lastVersion     int64
	// objects holds every body so far that a snapshot may list.
	objects []action.Body
}

func drawSource(t *rapid.T, cluster string) *source {
	return &source{cluster: cluster, kinds: rapid.SampledFrom(workloads).Draw(t, "workload")}
}

func (s *source) drawAction(t *rapid.T) *action.Action {
	next := &action.Action{Cluster: s.cluster, PrevVersion: s.lastVersion, Actor: "generator", Tenant: optionalTenant.Draw(t, "writer")}
	s.lastVersion += rapid.Int64Range(1, 3).Draw(t, "version_step")
	next.Version = s.lastVersion
	switch kind := rapid.SampledFrom(s.kinds).Draw(t, "kind"); kind {
	case action.KindSnapshot:
		next.Body = s.drawSnapshot(t)
	case action.KindTransaction:
		next.Body = s.drawTransaction(t)
	default:
		next.Body = s.drawBody(t, kind)
	}
	return next
}

func (s *source) drawBody(t *rapid.T, kind action.Kind) action.Body {
	body := s.drawExtendedBody(t, kind)
	if body == nil {
		body = drawBodyOfKind(t, kind)
	}
	if kind == action.KindPutPool && rapid.Bool().Draw(t, "is_tight") {
		body = drawTightPool(t)
	}
	if allocation, isAllocation := body.(*action.Allocate); isAllocation {
		s.repeatEarlierEntries(t, allocation)
	}
	if s.families != nil {
		drawOptionalFields(t, body)
	}
	if kind != action.KindReject && kind != action.KindPutCoverage && action.GetKey(body).Kind == kind {
		s.objects = append(s.objects, body)
	}
	if pool, isPool := body.(*action.PutPool); isPool && s.families != nil && !pool.Incomplete && rapid.IntRange(0, 2).Draw(t, "is_partial") == 2 {
		// The copy leaves a whole pool for snapshots.
		partial := *pool
		partial.Partial = true
		partial.DroppedCounters, partial.DroppedDevices = listOf(counterName, 2).Draw(t, "dropped_counters"), listOf(deviceName, 2).Draw(t, "dropped_devices")
		return &partial
	}
	return body
}

// repeatEarlierEntries adds some entries of the claim's last allocate to body, so that restating keeps entries.
func (s *source) repeatEarlierEntries(t *rapid.T, body *action.Allocate) {
	for _, object := range slices.Backward(s.objects) {
		if earlier, isAllocation := object.(*action.Allocate); isAllocation && earlier.Claim == body.Claim && len(earlier.Devices) > 0 {
			body.Devices = append(body.Devices, listOf(rapid.SampledFrom(earlier.Devices), 2).Draw(t, "repeated_entries")...)
			return
		}
	}
}

// drawSnapshot lists some new objects and most recent ones, of which many are listed twice.
func (s *source) drawSnapshot(t *rapid.T) *action.Snapshot {
	for _, kind := range listOf(rapid.SampledFrom(s.kinds), 4).Draw(t, "unseen_kinds") {
		if kind != action.KindSnapshot && kind != action.KindTransaction {
			s.drawBody(t, kind)
		}
	}
	snapshot := &action.Snapshot{Parts: 1}
	for _, object := range s.objects[max(0, len(s.objects)-16):] {
		if !rarelyTrue.Draw(t, "is_omitted") {
			snapshot.Objects = append(snapshot.Objects, object)
		}
	}
	if s.families != nil && rapid.Bool().Draw(t, "has_omitted_source") {
		snapshot.OmittedSources = []string{"source0"}
	}
	if s.families != nil && rarelyTrue.Draw(t, "has_coverage_gap") {
		uncovered := rapid.SampledFrom([]api.Rule{api.RuleDeviceConflict, api.RuleCounterOvercommit, api.RuleNetworkUnprotected,
			api.RuleVolumeConflict, api.RuleQuotaExceeded, api.RuleQueueExceeded, api.RuleForeignRoleBinding, api.RuleClusterRoleBinding}).Draw(t, "uncovered_rule")
		snapshot.Coverage = []action.CoverageGap{{Reason: "a kind is not readable", Rules: []string{string(uncovered)}}}
		// Together with these, the gap says that the devices or the policies are stale.
		companions := map[api.Rule]api.Rule{api.RuleDeviceConflict: api.RuleUnknownDevice, api.RuleNetworkUnprotected: api.RuleNetworkExposed}
		if companion := companions[uncovered]; companion != "" && rapid.Bool().Draw(t, "has_companion_rule") {
			snapshot.Coverage[0].Rules = append(snapshot.Coverage[0].Rules, string(companion))
		}
	}
	return snapshot
}

// formatActions returns actions as JSON lines, which `plimsoll check` reads.
func formatActions(actions []*action.Action) string {
	var lines []byte
	for _, next := range actions {
		lines = action.AppendJSON(lines, next)
	}
	return string(lines)
}
