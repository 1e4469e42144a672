package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// ruleStorm adds holders that each violate one rule, on one subject if the rule allows that.
type ruleStorm struct {
	setup        []action.Body
	addHolder    func(name, namespace string) action.Body
	removeHolder func(name string) action.Body
}

func newPodStorm(template action.Bind, setup ...action.Body) ruleStorm {
	return ruleStorm{setup, func(name, namespace string) action.Body {
		pod := template
		pod.Pod, pod.Namespace, pod.Node = name, namespace, "node1"
		if template.Namespace != "" {
			pod.Namespace = template.Namespace
		}
		if template.Ingress == "" {
			pod.Ingress = action.IngressClosed
		}
		return &pod
	}, func(name string) action.Body { return &action.Unbind{Pod: name} }}
}

// newClaimStorm allocates the device gpu0 of pool.
func newClaimStorm(pool *action.PutPool, amounts action.Amounts) ruleStorm {
	return ruleStorm{[]action.Body{pool}, func(name, namespace string) action.Body {
		return &action.Allocate{Claim: name, Namespace: namespace, Devices: []action.Entry{{Pool: "gpu", Device: "gpu0", Amounts: amounts}}}
	}, func(name string) action.Body { return &action.Release{Claim: name} }}
}

func newChargeStorm(charge action.Charge, setup ...action.Body) ruleStorm {
	return ruleStorm{setup, func(name, namespace string) action.Body {
		return &action.PutCharges{Holder: name, Namespace: namespace, Charges: []action.Charge{charge}}
	}, func(name string) action.Body { return &action.DeleteCharges{Holder: name} }}
}

var ruleStorms = func() map[api.Rule]ruleStorm {
	one := action.Amounts{{Name: "cpu", Value: 1}, {Name: "memory", Value: 1}}
	newPool := func(device action.Device) *action.PutPool {
		return &action.PutPool{Name: "gpu", Node: "node1", Devices: []action.Device{device}}
	}
	return map[api.Rule]ruleStorm{
		api.RuleNodeOvercommit:    newPodStorm(action.Bind{Requests: one}, &action.PutNode{Name: "node1", Capacity: one}),
		api.RuleQuotaExceeded:     newPodStorm(action.Bind{Namespace: "n000000", Requests: one}, &action.PutQuota{Tenant: "n000000", Limits: one}),
		api.RuleDedicatedResource: newPodStorm(action.Bind{}, &action.PutNode{Name: "node1", Tenant: "other"}),
		api.RuleUnallocatedClaim:  newPodStorm(action.Bind{Claims: []string{"claim"}}),
		api.RuleForeignClaim: newPodStorm(action.Bind{Claims: []string{"claim"}}, &action.PutNamespace{Name: "other", Tenant: "other"},
			newPool(action.Device{Name: "gpu0"}), &action.Allocate{Claim: "claim", Namespace: "other", Devices: []action.Entry{{Pool: "gpu", Device: "gpu0"}}}),
		api.RuleNetworkUnprotected: newPodStorm(action.Bind{Ingress: action.IngressOpen}),
		api.RuleDeviceConflict:     newClaimStorm(newPool(action.Device{Name: "gpu0"}), nil),
		api.RuleUnknownDevice:      newClaimStorm(newPool(action.Device{Name: "gpu1"}), nil),
		api.RuleCounterOvercommit:  newClaimStorm(newPool(action.Device{Name: "gpu0", Shareable: true, Capacity: one}), one),
		api.RuleQueueExceeded: newChargeStorm(action.Charge{Family: action.FamilyQueue, Counter: "queue", Amounts: one},
			&action.PutCounter{Family: action.FamilyQueue, Name: "queue", Limits: one}),
		api.RuleHostPortConflict: newChargeStorm(action.Charge{Family: action.FamilyHostPort, Counter: "node1/tcp/80"}),
		api.RuleAddressConflict:  newChargeStorm(action.Charge{Family: action.FamilyAddress, Counter: "10.0.0.1"}),
		api.RuleVolumeConflict:   newChargeStorm(action.Charge{Family: action.FamilyVolume, Counter: "volume"}),
		api.RuleFabricConflict:   newChargeStorm(action.Charge{Family: action.FamilyFabric, Counter: "fabric"}),
	}
}()

// formatStormTenant returns the tenant, and so the namespace, of the holder at index.
func formatStormTenant(index, tenantCount int) string {
	const prime = 7919
	return fmt.Sprintf("n%06d", index*prime%tenantCount)
}

// prepare adds holderCount holders. applyNext replaces the oldest ones, and returns the alerts.
func (s ruleStorm) prepare(holderCount, tenantCount int) (applyNext func(count int) []api.Alert) {
	l, addedCount := New(scriptCluster, Options{}), 0
	l.Configure(nil, 0)
	l.Apply(renumberActions(l, wrapBodies(append(generateNamespaces(tenantCount), s.setup...)...)), time.Time{})
	applyNext = func(count int) []api.Alert {
		var bodies []action.Body
		for range count {
			if addedCount >= holderCount {
				bodies = append(bodies, s.removeHolder(fmt.Sprint("h", addedCount-holderCount)))
			}
			bodies = append(bodies, s.addHolder(fmt.Sprint("h", addedCount), formatStormTenant(addedCount, tenantCount)))
			addedCount++
		}
		return l.Apply(renumberActions(l, wrapBodies(bodies...)), time.Time{}).Alerts
	}
	for addedCount < holderCount {
		applyNext(min(inlineChunkSize, holderCount-addedCount))
	}
	return applyNext
}

// TestStormsNameTheTenantsOfAllHolders has sizes on both sides of the bounds from which the tenants are cached.
func TestStormsNameTheTenantsOfAllHolders(t *testing.T) {
	for _, rule := range []api.Rule{api.RuleNodeOvercommit, api.RuleDeviceConflict, api.RuleCounterOvercommit, api.RuleQueueExceeded, api.RuleAddressConflict} {
		for _, holderCount := range []int{8, 300} {
			alerts := ruleStorms[rule].prepare(holderCount, 2*holderCount)(3 * holderCount)
			require.Len(t, alerts, 3*holderCount, rule)
			for index, alert := range alerts {
				var expected []string
				for offset := range holderCount {
					expected = append(expected, formatStormTenant(index+1+offset, 2*holderCount))
				}
				slices.Sort(expected)
				require.Equal(t, []api.Rule{rule}, alert.Rules)
				require.True(t, slices.Equal(expected, alert.Tenants), "%s: alert %d has the tenants %v", rule, index, alert.Tenants)
			}
		}
	}
}

// BenchmarkRuleStorm reports the time for one alert and the removal of one holder, with the generation of both actions.
func BenchmarkRuleStorm(b *testing.B) {
	const batchAlertCount = 50
	for _, rule := range slices.Sorted(maps.Keys(ruleStorms)) {
		for _, holderCount := range []int{30, 300, 3000} {
			b.Run(fmt.Sprintf("%s/holders=%d", rule, holderCount), func(b *testing.B) {
				applyNext := ruleStorms[rule].prepare(holderCount, holderCount/10)
				for b.Loop() {
					applyNext(batchAlertCount)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*batchAlertCount), "µs/alert")
			})
		}
	}
}
