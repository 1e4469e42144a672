package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

// benchmarkCycle times a sequence of bodies that returns the ledger to its state, and checks the number of alerts.
func benchmarkCycle(b *testing.B, name string, l *Ledger, expectedAlertCount int, bodies ...action.Body) {
	b.Run(name, func(b *testing.B) {
		actions, alertCount := wrapBodies(bodies...), 0
		for b.Loop() {
			alertCount += len(l.Apply(renumberActions(l, actions), time.Time{}).Alerts)
		}
		require.Equal(b, expectedAlertCount*b.N, alertCount)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(actions)), "ns/action")
	})
}

func newPopulatedLedger(b *testing.B, bodies ...action.Body) *Ledger {
	populated := New(scriptCluster, Options{})
	require.Empty(b, populated.Apply(wrapBodies(bodies...), time.Time{}).Alerts)
	return populated
}

// BenchmarkLargePool has 2,000 devices, of which half are held and fill the counter that all of them consume.
func BenchmarkLargePool(b *testing.B) {
	const deviceCount = 2000
	inventory := action.PutPool{Name: "rack"}
	bodies := []action.Body{&inventory}
	allocate := func(deviceName string) *action.Allocate {
		return &action.Allocate{Claim: deviceName, Namespace: "batch", Devices: []action.Entry{{Pool: "rack", Device: deviceName}}}
	}
	for index := range deviceCount {
		name, counterName := fmt.Sprintf("mig-%04d", index), fmt.Sprintf("gpu-%03d/memory", index/8)
		inventory.Devices = append(inventory.Devices, action.Device{Name: name, Consumes: action.Amounts{{Name: counterName, Value: 10}, {Name: "power", Value: 1}}})
		if index%8 == 0 {
			inventory.Counters = append(inventory.Counters, action.Amount{Name: counterName, Value: 80})
		}
		if index%2 == 0 {
			bodies = append(bodies, allocate(name))
		}
	}
	inventory.Counters = append(inventory.Counters, action.Amount{Name: "power", Value: deviceCount / 2})
	l, reduced := newPopulatedLedger(b, bodies...), inventory
	reduced.Devices = inventory.Devices[1:]
	benchmarkCycle(b, "republish-unchanged", l, 0, &inventory)
	benchmarkCycle(b, "drop-and-restore-held-device", l, 0, &reduced, &inventory)
	benchmarkCycle(b, "release-and-allocate", l, 0, &action.Release{Claim: "mig-0000"}, allocate("mig-0000"))
	benchmarkCycle(b, "overcommit-and-release", l, 1, allocate("mig-0001"), &action.Release{Claim: "mig-0001"})
}

// BenchmarkSnapshot has 150,000 pods on 1,500 nodes in 1,000 namespaces.
func BenchmarkSnapshot(b *testing.B) {
	const podCount, nodeCount, namespaceCount = 150_000, 1500, 1000
	newAmounts := func(value int64) action.Amounts {
		return action.Amounts{{Name: "cpu", Value: value}, {Name: "memory", Value: value}, {Name: "pods", Value: value}}
	}
	newSnapshot := func(firstPod int) *action.Snapshot {
		var objects []action.Body
		for index := range podCount {
			namespaceName, nodeName := fmt.Sprint("namespace-", index%namespaceCount), fmt.Sprint("node-", index%nodeCount)
			if index < namespaceCount {
				objects = append(objects, &action.PutNamespace{Name: namespaceName, Tenant: fmt.Sprint("tenant-", index/2)},
					&action.PutPolicy{Namespace: namespaceName, Name: "deny", AllPods: true})
			}
			if index < nodeCount {
				objects = append(objects, &action.PutNode{Name: nodeName, Capacity: newAmounts(podCount / nodeCount)})
			}
			objects = append(objects, &action.Bind{Pod: fmt.Sprintf("%036d", firstPod+index), Namespace: namespaceName, Node: nodeName, Requests: newAmounts(1)})
		}
		return &action.Snapshot{Parts: 1, Objects: objects}
	}
	snapshot := newSnapshot(0)
	b.Run("attach", func(b *testing.B) {
		for b.Loop() {
			newPopulatedLedger(b, snapshot).Close()
		}
	})
	l := newPopulatedLedger(b, snapshot)
	benchmarkCycle(b, "unchanged", l, 0, snapshot)
	benchmarkCycle(b, "all-pods-replaced", l, 0, newSnapshot(podCount), snapshot)
	b.Run("findings", func(b *testing.B) {
		for b.Loop() {
			require.Empty(b, l.Findings())
		}
	})
}

// BenchmarkRelabel has 5,000 namespaces and 20,000 policies with distinct selectors. Half of the selectors share a
// term on the label that changes, and a quarter have only negative terms and admit nearly every tenant.
func BenchmarkRelabel(b *testing.B) {
	newExpression := func(key string, operator action.Operator, values ...string) action.Expression {
		return action.Expression{Key: key, Operator: operator, Values: values}
	}
	newNamespace := func(name, tenantName, environment string) *action.PutNamespace {
		return &action.PutNamespace{Name: name, Tenant: tenantName, Labels: action.NewLabels(map[string]string{"name": name, "environment": environment})}
	}
	newPolicy := func(namespaceName, name string, expressions ...action.Expression) *action.PutPolicy {
		return &action.PutPolicy{Namespace: namespaceName, Name: name, FromNamespaces: []action.Selector{{MatchExpressions: expressions}}}
	}
	var namespaces, policies []action.Body
	for index := range 5000 {
		name := fmt.Sprint("namespace-", index)
		isSelf := newExpression("name", action.OperatorIn, name)
		namespaces = append(namespaces, newNamespace(name, fmt.Sprint("tenant-", index/5), "prod"))
		policies = append(policies,
			newPolicy(name, "in", isSelf, newExpression("environment", action.OperatorIn, "prod")),
			newPolicy(name, "not-in", isSelf, newExpression("environment", action.OperatorNotIn, "prod")),
			newPolicy(name, "exists", newExpression("peer-of-"+name, action.OperatorExists)),
			newPolicy(name, "broad", newExpression("name", action.OperatorNotIn, name), newExpression("quarantine", action.OperatorDoesNotExist)))
	}
	l := New(scriptCluster, Options{})
	require.Len(b, l.Apply(wrapBodies(slices.Concat(namespaces, policies)...), time.Time{}).Alerts, len(namespaces))
	benchmarkCycle(b, "relabel", l, 0, newNamespace("namespace-0", "tenant-0", "dev"), namespaces[0])
	benchmarkCycle(b, "namespace-of-existing-tenant", l, 0, newNamespace("added", "tenant-0", "prod"), &action.DeleteNamespace{Name: "added"})
	benchmarkCycle(b, "new-tenant-opens-5000-policies", l, 1, newNamespace("added", "added", "prod"), &action.DeleteNamespace{Name: "added"})
	benchmarkCycle(b, "policy-admits-every-tenant", l, 1, newPolicy("namespace-0", "open"), &action.DeletePolicy{Namespace: "namespace-0", Name: "open"})
	benchmarkCycle(b, "broad-policy-edited", l, 0, newPolicy("namespace-0", "broad", newExpression("name", action.OperatorNotIn, "namespace-9")), policies[3])
}
