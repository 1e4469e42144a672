package trackers_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/namedcounter"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// These tests cover what the model's property test does not reach: deep parents, epochs, the clock and memory.

type fixture struct {
	*ledger.Ledger
	cluster string
	now     time.Time
}

func newFixture() *fixture {
	return &fixture{ledger.New("eu-1", ledger.Options{}), "eu-1", time.Unix(1_800_000_000, 0)}
}

// applyBodies applies each body as an action, and returns the rules that they break.
func (f *fixture) applyBodies(bodies ...action.Body) (broken []api.Rule) {
	actions := make([]*action.Action, len(bodies))
	for index, body := range bodies {
		version := f.Version() + 1 + int64(index)
		actions[index] = &action.Action{Cluster: f.cluster, Version: version, PrevVersion: version - 1, Body: body}
	}
	for _, alert := range f.Apply(actions, f.now).Alerts {
		broken = append(broken, alert.Rules...)
	}
	return broken
}

func (f *fixture) listFindingRules() (names []api.Rule) {
	for _, count := range f.CountFindings() {
		names = append(names, count.Rule)
	}
	return names
}

func newGPUs(count int64) action.Amounts { return action.Amounts{{Name: "gpu", Value: count}} }

func newCharges(holder string, family action.Family, counter string, amounts action.Amounts) *action.PutCharges {
	return &action.PutCharges{Holder: holder, Namespace: "web", Charges: []action.Charge{{Family: family, Counter: counter, Amounts: amounts}}}
}

func newQueue(level int) *action.PutCounter {
	return &action.PutCounter{Family: action.FamilyQueue, Name: fmt.Sprint("level", level), Parent: fmt.Sprint("level", level-1)}
}

func TestCounterBelowTooManyParentsIsACoverageGap(t *testing.T) {
	f, leaf := newFixture(), fmt.Sprint("level", namedcounter.MaxDepth)
	root := &action.PutCounter{Family: action.FamilyQueue, Name: "level0", Limits: newGPUs(1)}
	f.applyBodies(root)
	for level := range namedcounter.MaxDepth {
		f.applyBodies(newQueue(level + 1))
	}
	require.Equal(t, []api.Rule{api.RuleQueueExceeded}, f.applyBodies(newCharges("a", action.FamilyQueue, leaf, newGPUs(2))))
	require.Empty(t, f.Coverage())

	lowered := *root
	lowered.Parent = "top"
	require.Empty(t, f.applyBodies(&lowered, newCharges("b", action.FamilyQueue, leaf, newGPUs(2))))
	require.Len(t, f.Coverage(), 1)
	require.Empty(t, f.listFindingRules())

	require.Empty(t, f.applyBodies(root))
	require.Empty(t, f.Coverage())
	require.Equal(t, []api.Rule{api.RuleQueueExceeded}, f.listFindingRules())
}

func TestUUIDsAndVolumeHistoryOutlastAnEpoch(t *testing.T) {
	newPool := func(name string) action.Body {
		return &action.PutPool{Name: "gpus", Devices: []action.Device{{Name: name, UUID: "GPU-a"}}}
	}
	newClaim := func(id, device string) action.Body {
		return &action.Allocate{Claim: id, Namespace: "batch", Devices: []action.Entry{{Pool: "gpus", Device: device}}}
	}
	f := newFixture()
	require.Empty(t, f.applyBodies(
		newPool("gpu-1"), newClaim("first", "gpu-1"),
		&action.PutNamespace{Name: "web", Tenant: "acme"}, newCharges("volume", action.FamilyVolume, "share", nil),
	))
	f.cluster = "eu-1@2"
	f.StartEpoch(f.cluster)
	objects := []action.Body{newPool("gpu-0"), newClaim("first", "gpu-1"), &action.PutNamespace{Name: "web", Tenant: "globex"}}
	require.Empty(t, f.applyBodies(&action.Snapshot{Parts: 1, Objects: objects}))
	require.Equal(t, []api.Rule{api.RuleDeviceConflict, api.RuleVolumeConflict},
		f.applyBodies(newClaim("second", "gpu-0"), newCharges("volume", action.FamilyVolume, "share", nil)))
}

func TestRetainedLimitsAreAFindingAfterTheDelay(t *testing.T) {
	f, pool := newFixture(), &action.PutPool{Name: "gpus", Node: "node1", Retain: true}
	node := &action.PutNode{Name: "node1", Capacity: newGPUs(4)}
	require.Empty(t, f.applyBodies(node, pool, &action.PutNode{Name: "node1", Retained: []string{"gpu"}}, &action.DeletePool{Name: "gpus"}))
	f.now = f.now.Add(rules.WithdrawalDelay - time.Millisecond)
	f.applyBodies()
	require.Empty(t, f.CountFindings())
	f.now = f.now.Add(time.Millisecond)
	f.applyBodies()
	require.Equal(t, []ledger.FindingCount{{Rule: api.FindingCapacityWithdrawn, Severity: api.SeverityWarning, Count: 2}}, f.CountFindings())
	require.Empty(t, f.applyBodies(node, pool))
	require.Empty(t, f.CountFindings())
}

func TestRemovedObjectsLeaveNoBytes(t *testing.T) {
	f := newFixture()
	emptyBytes := f.CountBytes()
	objects := []action.Body{
		&action.PutNode{Name: "node1"},
		&action.PutPool{Name: "gpus", Node: "node1", Retain: true, Devices: []action.Device{{Name: "gpu-0", UUID: "GPU-a"}}},
		&action.Allocate{Claim: "claim", Namespace: "web", Devices: []action.Entry{{Pool: "gpus", Device: "gpu-0"}}},
		&action.Bind{Pod: "pod", Namespace: "web", Node: "node1", HostAccess: []string{"hostPID"}},
		&action.PutRoleBinding{Name: "admins", AllNamespaces: true},
		&action.PutCounter{Family: action.FamilyDevice, Name: "card", Parent: "board", Node: "node1", Limits: newGPUs(1)},
		newCharges("share", action.FamilyDevice, "card", newGPUs(2)),
		newCharges("port", action.FamilyHostPort, "node1/TCP/80", nil),
	}
	f.applyBodies(objects...)
	require.Greater(t, f.CountBytes(), emptyBytes)
	f.applyBodies(&action.Snapshot{Parts: 1})
	require.Equal(t, emptyBytes, f.CountBytes())
}

// BenchmarkCharges replaces one holder of a quota in each two actions. Its cost must not grow with the holder count.
func BenchmarkCharges(b *testing.B) {
	amounts := action.NewAmounts(map[string]int64{"pods": 1, "requests.cpu": 500, "requests.memory": 1 << 30})
	for _, holderCount := range []int{10_000, 100_000, 1_000_000} {
		for _, limit := range []int64{1 << 62, 0} {
			b.Run(fmt.Sprintf("holders=%d/alerts=%t", holderCount, limit == 0), func(b *testing.B) {
				f, puts, deletes := newFixture(), make([]action.Body, holderCount), make([]action.Body, holderCount)
				for index := range puts {
					puts[index] = newCharges(fmt.Sprintf("6f1c1f0e-8a52-4c7b-9d3e-%012d", index), action.FamilyQuota, "web/compute", amounts)
					deletes[index] = action.NewRemoval(puts[index])
				}
				f.applyBodies(puts...)
				f.applyBodies(&action.PutCounter{Family: action.FamilyQuota, Name: "web/compute", Limits: action.Amounts{{Name: "pods", Value: limit}}})
				const batchSize = 50
				bodies, next := make([]action.Body, batchSize), 0
				for b.Loop() {
					for index := 0; index < batchSize; index += 2 {
						next = (next + 7919) % holderCount
						bodies[index], bodies[index+1] = deletes[next], puts[next]
					}
					f.applyBodies(bodies...)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/action")
				b.ReportMetric(float64(f.CountBytes())/float64(holderCount), "B/holder")
			})
		}
	}
}

func TestPendingEntryKeepsItsUUIDThroughARename(t *testing.T) {
	newPool := func(name string) action.Body {
		return &action.PutPool{Name: "gpus", Devices: []action.Device{{Name: name, UUID: "GPU-a"}}}
	}
	newClaim := func(id, device string) action.Body {
		return &action.Allocate{Claim: id, Namespace: "batch", Devices: []action.Entry{{Pool: "gpus", Device: device}}}
	}
	f := newFixture()
	require.Empty(t, f.applyBodies(&action.PutPool{Name: "gpus", Incomplete: true}, newClaim("first", "gpu-1"), newPool("gpu-1"), newPool("gpu-0")))
	require.Equal(t, []api.Rule{api.RuleDeviceConflict}, f.applyBodies(newClaim("second", "gpu-0")))
}

func TestAlertNamesEveryTenantOfALargeCounterAndOfItsChildren(t *testing.T) {
	const tenantCount = 3 * namedcounter.MaxExaminedHolders
	f := newFixture()
	f.applyBodies(&action.PutCounter{Family: action.FamilyQueue, Name: "level0", Limits: newGPUs(1)}, newQueue(1))
	addHolder := func(id, tenant, counter string) []string {
		f.applyBodies(&action.PutNamespace{Name: tenant, Tenant: tenant}, &action.PutPolicy{Namespace: tenant, Name: "deny", AllPods: true})
		charges := newCharges(id, action.FamilyQueue, counter, newGPUs(2))
		charges.Namespace = tenant
		return f.Apply([]*action.Action{{Cluster: f.cluster, Version: f.Version() + 1, Body: charges}}, f.now).Alerts[0].Tenants
	}
	var expected, inRoot []string
	for index := range tenantCount {
		tenant := fmt.Sprintf("tenant%03d", index)
		expected = append(expected, tenant)
		if index%2 == 0 {
			inRoot = append(inRoot, tenant)
		}
		require.Equal(t, expected, addHolder(tenant, tenant, fmt.Sprint("level", index%2)))
	}
	f.applyBodies(&action.DeleteCharges{Holder: expected[0]}, &action.DeleteCharges{Holder: expected[1]})
	require.Equal(t, expected[2:], addHolder("second", expected[2], "level0"))
	f.applyBodies(&action.PutCounter{Family: action.FamilyQueue, Name: "level1"})
	require.Equal(t, inRoot[1:], addHolder("third", expected[2], "level0"))
	f.applyBodies(newQueue(1))
	require.Equal(t, expected[2:], addHolder("fourth", expected[2], "level0"))
}

func TestEstimateCoversTheAccountsOfAncestors(t *testing.T) {
	f, leaf := newFixture(), fmt.Sprint("level", namedcounter.MaxDepth)
	for level := range namedcounter.MaxDepth {
		f.applyBodies(newQueue(level + 1))
	}
	transaction := &action.Transaction{Parts: 1}
	for index := range 100 {
		amounts := map[string]int64{}
		for resource := range 10 {
			amounts[fmt.Sprint("resource", index, "-", resource)] = 1
		}
		transaction.Changes = append(transaction.Changes, newCharges(fmt.Sprint("holder", index), action.FamilyQueue, leaf, action.NewAmounts(amounts)))
	}
	bytesBefore := f.CountBytes()
	f.applyBodies(transaction)
	require.LessOrEqual(t, f.CountBytes()-bytesBefore, ledger.EstimateGrowth(&action.Action{Body: transaction}))
}

func TestCounterUsageOfANodeAndOfATenant(t *testing.T) {
	f := newFixture()
	f.applyBodies(
		&action.PutNamespace{Name: "web", Tenant: "acme"}, &action.PutQuota{Tenant: "acme", Limits: newGPUs(10)},
		&action.PutNode{Name: "node1", Capacity: newGPUs(4)}, &action.PutNode{Name: "node2", Capacity: newGPUs(4)},
		&action.Bind{Pod: "pod", Namespace: "web", Node: "node1", Requests: newGPUs(1)},
		&action.PutPool{Name: "gpus", Node: "node1", Counters: newGPUs(3)},
		&action.PutCounter{Family: action.FamilyDevice, Name: "card", Node: "node1", Limits: newGPUs(2)},
		&action.PutCounter{Family: action.FamilyQuota, Name: "web/compute", Limits: newGPUs(5)},
		newCharges("share", action.FamilyDevice, "card", newGPUs(2)), newCharges("quota", action.FamilyQuota, "web/compute", newGPUs(1)),
		newCharges("removed", action.FamilyQuota, "other", newGPUs(1)), &action.DeleteCharges{Holder: "removed"},
	)
	listSummaries := func(node, tenant string) (summaries []string) {
		for _, described := range f.ListCounterUsage(node, tenant) {
			summaries = append(summaries, described.Summary)
		}
		return summaries
	}
	require.Equal(t, []string{"device card gpu: 2 of 2", "node1 gpu: 1 of 4", "gpus gpu: 0 of 3"}, listSummaries("node1", ""))
	require.Equal(t, []string{"quota web/compute gpu: 1 of 5", "tenant acme gpu: 1 of 10"}, listSummaries("", "acme"))
	require.Empty(t, listSummaries("unknown", ""))
}
