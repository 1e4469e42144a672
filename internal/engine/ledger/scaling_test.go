package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
)

// scalingCase is an input of some size whose cost is easily quadratic. BenchmarkScaling measures it at two sizes.
type scalingCase struct {
	evaluation *config.Evaluation
	setup      []action.Body
	// measured raises expectedAlertCount alerts.
	measured           []action.Body
	expectedAlertCount int
}

func generateBodies(count int, newBody func(name string, index int) action.Body) (bodies []action.Body) {
	for index := range count {
		bodies = append(bodies, newBody(fmt.Sprintf("n%06d", index), index))
	}
	return bodies
}

// generateNamespaces returns namespaces that each have a tenant of their own.
func generateNamespaces(count int) []action.Body {
	return generateBodies(count, func(name string, index int) action.Body {
		labels := map[string]string{"name": name, "managed": "yes", "half": fmt.Sprint(index % 2), "quarter": fmt.Sprint(index % 4)}
		return &action.PutNamespace{Name: name, Tenant: name, Labels: action.NewLabels(labels)}
	})
}

func generatePolicies(count int, newSelector func(name string) action.Selector) []action.Body {
	return generateBodies(count, func(name string, _ int) action.Body {
		return &action.PutPolicy{Namespace: name, Name: "open", FromNamespaces: []action.Selector{newSelector(name)}}
	})
}

func newMatchingSelector(keysAndValues ...string) func(string) action.Selector {
	labels := map[string]string{}
	for pair := range slices.Chunk(keysAndValues, 2) {
		labels[pair[0]] = pair[1]
	}
	return func(string) action.Selector { return action.Selector{MatchLabels: action.NewLabels(labels)} }
}

func newNarrowingCase(before, after func(string) action.Selector) func(int) scalingCase {
	return func(size int) scalingCase {
		return scalingCase{setup: slices.Concat(generateNamespaces(size), generatePolicies(size, before)), measured: generatePolicies(size, after)}
	}
}

func newAllocation(name string) *action.Allocate {
	return &action.Allocate{Claim: name, Namespace: name, Devices: []action.Entry{{Pool: "rack", Device: name}}}
}

// newRepublishCase fills a counter with size devices, republishes those as given, and allocates as many more.
func newRepublishCase(republish func([]action.Device) []action.Device) func(int) scalingCase {
	return func(size int) scalingCase {
		pool := &action.PutPool{Name: "rack", Counters: action.Amounts{{Name: "power", Value: int64(2 * size)}}}
		allocations := generateBodies(2*size, func(name string, _ int) action.Body {
			pool.Devices = append(pool.Devices, action.Device{Name: name, Consumes: action.Amounts{{Name: "power", Value: 2}}})
			return newAllocation(name)
		})
		republished := *pool
		republished.Devices = slices.Concat(republish(slices.Clone(pool.Devices[:size])), pool.Devices[size:])
		return scalingCase{
			setup:    slices.Concat(generateNamespaces(2*size), []action.Body{pool}, allocations[:size]),
			measured: slices.Concat([]action.Body{&republished}, allocations[size:]), expectedAlertCount: size,
		}
	}
}

// newCounterPool returns a pool of size devices that each consume 1 of a counter of their own, and their allocations.
func newCounterPool(size int, limit int64, unit string) (*action.PutPool, []action.Body) {
	pool := &action.PutPool{Name: "rack"}
	return pool, generateBodies(size, func(name string, _ int) action.Body {
		pool.Counters = append(pool.Counters, action.Amount{Name: name, Value: limit})
		pool.Units = append(pool.Units, action.Label{Key: name, Value: unit})
		pool.Devices = append(pool.Devices, action.Device{Name: name, Consumes: action.Amounts{{Name: name, Value: 1}}})
		return newAllocation(name)
	})
}

var scalingCases = map[string]func(size int) scalingCase{
	"snapshot-adds-tenant-to-open-policies": func(size int) scalingCase {
		namespaces, policies := generateNamespaces(size+1), generatePolicies(size, newMatchingSelector())
		return scalingCase{
			setup:    []action.Body{&action.Snapshot{Parts: 1, Objects: slices.Concat(namespaces[:size], policies)}},
			measured: []action.Body{&action.Snapshot{Parts: 1, Objects: slices.Concat(namespaces, policies)}}, expectedAlertCount: 1,
		}
	},
	"new-tenants-with-open-policies": func(size int) (c scalingCase) {
		namespaces, policies := generateNamespaces(size), generatePolicies(size, newMatchingSelector())
		for index := range size {
			c.measured = append(c.measured, namespaces[index], policies[index])
		}
		c.expectedAlertCount = 2 * (size - 1)
		return c
	},
	"removing-tenants-with-open-policies": func(size int) scalingCase {
		return scalingCase{
			setup:    slices.Concat(generateNamespaces(size), generatePolicies(size, newMatchingSelector())),
			measured: generateBodies(size, func(name string, _ int) action.Body { return &action.DeleteNamespace{Name: name} }),
		}
	},
	"narrowing-by-a-term":    newNarrowingCase(newMatchingSelector("half", "0"), newMatchingSelector("half", "0", "managed", "yes")),
	"narrowing-to-a-subset":  newNarrowingCase(newMatchingSelector("half", "0"), newMatchingSelector("quarter", "0")),
	"narrowing-from-a-label": newNarrowingCase(newMatchingSelector("managed", "yes"), newAllButSelfSelector),
	"narrowing-from-all":     newNarrowingCase(newMatchingSelector(), newAllButSelfSelector),
	"long-in": func(size int) scalingCase {
		expression := action.Expression{Key: "name", Operator: action.OperatorIn}
		for index := range size {
			expression.Values = append(expression.Values, fmt.Sprintf("n%06d", index))
		}
		namespaces := generateNamespaces(size)
		policy := generatePolicies(1, func(string) action.Selector {
			return action.Selector{MatchExpressions: []action.Expression{expression}}
		})
		return scalingCase{measured: slices.Concat(namespaces[:size/2], policy, namespaces[size/2:]), expectedAlertCount: 1 + size - size/2}
	},
	"overcommits-after-dropping": newRepublishCase(func([]action.Device) []action.Device { return nil }),
	"overcommits-after-repricing": newRepublishCase(func(devices []action.Device) []action.Device {
		for index := range devices {
			devices[index].Consumes = action.Amounts{{Name: "power", Value: 1}}
		}
		return devices
	}),
	"overcommits-after-inferred-rename": func(size int) scalingCase {
		renamed := newRepublishCase(func(devices []action.Device) []action.Device { return devices[:1] })(size)
		pool := renamed.measured[0].(*action.PutPool)
		pool.Counters = action.Amounts{{Name: "b/power", Value: int64(2 * size)}}
		for index := range pool.Devices {
			pool.Devices[index].Consumes = action.Amounts{{Name: "b/power", Value: 2}}
		}
		return renamed
	},
	"counters-with-units": func(size int) scalingCase {
		before, _ := newCounterPool(size, 1, action.UnitBytes)
		after, _ := newCounterPool(size, 1, action.UnitCount)
		return scalingCase{setup: []action.Body{before}, measured: []action.Body{after}}
	},
	"overcommits-of-distinct-counters": func(size int) scalingCase {
		pool, allocations := newCounterPool(size, 0, action.UnitCount)
		return scalingCase{setup: []action.Body{pool}, measured: allocations, expectedAlertCount: size}
	},
	"shrinking-all-counters": func(size int) scalingCase {
		before, allocations := newCounterPool(size, 1, action.UnitCount)
		after, _ := newCounterPool(size, 0, action.UnitCount)
		return scalingCase{setup: append([]action.Body{before}, allocations...), measured: []action.Body{after}, expectedAlertCount: 1}
	},
	"oversubscription-entries": func(size int) scalingCase {
		evaluation := &config.Evaluation{}
		for index := range size / 5 {
			selector := newMatchingSelector("tier", fmt.Sprint(index))("")
			evaluation.Oversubscription = append(evaluation.Oversubscription, config.Oversubscription{Resource: "cpu", NodeSelector: selector, Ratio: 2})
		}
		node := &action.PutNode{Name: "node1", Capacity: action.Amounts{{Name: "cpu", Value: int64(size / 2)}}, Labels: action.Labels{{Key: "tier", Value: fmt.Sprint(size/5 - 1)}}}
		return scalingCase{evaluation: evaluation, setup: []action.Body{node}, expectedAlertCount: 1, measured: generateBodies(size+1, func(name string, _ int) action.Body {
			return &action.Bind{Pod: name, Namespace: "batch", Node: "node1", Requests: action.Amounts{{Name: "cpu", Value: 1}}}
		})}
	},
	"adopting-running-namespaces": func(size int) (c scalingCase) {
		c.setup = slices.Concat(
			generateBodies(size, func(name string, _ int) action.Body { return &action.PutNamespace{Name: name, Adoptable: true} }),
			generateBodies(size, func(name string, _ int) action.Body { return &action.Bind{Pod: name, Namespace: name, Node: "node1"} }))
		c.measured = generateNamespaces(size)
		return c
	},
}

func newAllButSelfSelector(name string) action.Selector {
	return action.Selector{MatchExpressions: []action.Expression{{Key: "name", Operator: action.OperatorNotIn, Values: []string{name}}}}
}

// prepare returns a function that applies the measured actions, in batches as a cluster does.
func (c scalingCase) prepare(t testing.TB) (applyMeasured func()) {
	l := New(scriptCluster, Options{})
	l.Configure(c.evaluation, 0)
	countAlerts := func(actions []*action.Action) (count int) {
		for chunk := range slices.Chunk(renumberActions(l, actions), inlineChunkSize) {
			count += len(l.Apply(chunk, time.Time{}).Alerts)
		}
		return count
	}
	countAlerts(wrapBodies(c.setup...))
	measured := wrapBodies(c.measured...)
	return func() { require.Equal(t, c.expectedAlertCount, countAlerts(measured)) }
}

func TestLargeInputsGetTheRightAlerts(t *testing.T) {
	for name, newCase := range scalingCases {
		t.Run(name, func(t *testing.T) { newCase(3000).prepare(t)() })
	}
}

// BenchmarkScaling reports the time for each unit of size, which stays level if the cost is linear.
func BenchmarkScaling(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(scalingCases)) {
		for _, size := range []int{5000, 50_000} {
			b.Run(fmt.Sprintf("%s/size=%d", name, size), func(b *testing.B) {
				measured := scalingCases[name](size)
				for b.Loop() {
					b.StopTimer()
					applyMeasured := measured.prepare(b)
					b.StartTimer()
					applyMeasured()
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/unit")
			})
		}
	}
}
