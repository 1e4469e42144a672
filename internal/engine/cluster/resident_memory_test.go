package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

// objectShape says how long, deep and wide the values of the objects are.
type objectShape struct {
	suffix string
	width  int
}

func (s objectShape) listNames(prefix string) (names []string) {
	for index := range s.width {
		names = append(names, fmt.Sprintf("%s-%03d%s", prefix, index, s.suffix))
	}
	return names
}

func (s objectShape) buildAmounts(prefix string, value int64) (amounts action.Amounts) {
	for _, name := range s.listNames(prefix) {
		amounts = append(amounts, action.Amount{Name: name, Value: value})
	}
	return amounts
}

func (s objectShape) buildLabels(id string) (labels action.Labels) {
	for _, name := range s.listNames("label") {
		labels = append(labels, action.Label{Key: name, Value: id})
	}
	return labels
}

// objectBuilder returns the bodies that add and remove the object id.
type objectBuilder func(id string, shape objectShape) (put, removal action.Body)

// newHolderBuilder returns holders of counters of their own or, if isShared is set, in conflict over the same ones.
func newHolderBuilder(family action.Family, isShared bool) objectBuilder {
	return func(id string, shape objectShape) (action.Body, action.Body) {
		body, prefix := &action.PutCharges{Holder: id, Namespace: "owned", Pod: id}, id[:6]
		if isShared {
			prefix = id[:5]
		}
		for _, name := range shape.listNames(prefix) {
			body.Charges = append(body.Charges, action.Charge{Family: family, Counter: name, Erases: family == action.FamilyVolume})
			if !family.HasHolds() {
				body.Charges[len(body.Charges)-1].Amounts = action.Amounts{{Name: "memory", Value: 1}}
			}
		}
		return body, &action.DeleteCharges{Holder: id}
	}
}

var objectBuilders = map[string]objectBuilder{
	"namespaces": func(id string, shape objectShape) (action.Body, action.Body) {
		return &action.PutNamespace{Name: id, Tenant: id, Labels: shape.buildLabels(id)}, &action.DeleteNamespace{Name: id}
	},
	"policies": func(id string, _ objectShape) (action.Body, action.Body) {
		return &action.PutPolicy{Namespace: "owned", Name: id, AllPods: true}, &action.DeletePolicy{Namespace: "owned", Name: id}
	},
	"quotas": func(id string, shape objectShape) (action.Body, action.Body) {
		return &action.PutQuota{Tenant: id, Limits: shape.buildAmounts("resource", 1)}, &action.PutQuota{Tenant: id}
	},
	"nodes": func(id string, shape objectShape) (action.Body, action.Body) {
		return &action.PutNode{Name: id, Capacity: shape.buildAmounts("resource", 1), Labels: shape.buildLabels(id)}, &action.DeleteNode{Name: id}
	},
	"pools": func(id string, shape objectShape) (action.Body, action.Body) {
		body := &action.PutPool{Name: id}
		for _, name := range shape.listNames(id[:6]) {
			body.Devices = append(body.Devices, action.Device{Name: name, UUID: name, Capacity: action.Amounts{{Name: "memory", Value: 1}}})
		}
		return body, &action.DeletePool{Name: id}
	},
	"pods": func(id string, shape objectShape) (action.Body, action.Body) {
		return &action.Bind{Pod: id, Name: id, Namespace: "owned", Node: id[:5], Requests: shape.buildAmounts("resource", 1)}, &action.Unbind{Pod: id}
	},
	"pods that list claims": func(id string, shape objectShape) (action.Body, action.Body) {
		return &action.Bind{Pod: id, Namespace: "owned", Node: "node", Claims: shape.listNames(id[:6])}, &action.Unbind{Pod: id}
	},
	"claims": func(id string, shape objectShape) (action.Body, action.Body) {
		body := &action.Allocate{Claim: id, Namespace: "owned"}
		for _, name := range shape.listNames(id[:6]) {
			body.Devices = append(body.Devices, action.Entry{Pool: id[:5], Device: name})
		}
		return body, &action.Release{Claim: id}
	},
	"role bindings": func(id string, shape objectShape) (action.Body, action.Body) {
		return &action.PutRoleBinding{Namespace: "owned", Name: id, SubjectNamespaces: shape.listNames(id[:6])}, &action.DeleteRoleBinding{Namespace: "owned", Name: id}
	},
	"counters": func(id string, shape objectShape) (action.Body, action.Body) {
		return &action.PutCounter{Family: action.FamilyDevice, Name: id, Parent: id[:5], Limits: shape.buildAmounts("resource", 1)},
			&action.DeleteCounter{Family: action.FamilyDevice, Name: id}
	},
	"device charges":        newHolderBuilder(action.FamilyDevice, false),
	"volumes":               newHolderBuilder(action.FamilyVolume, false),
	"addresses":             newHolderBuilder(action.FamilyAddress, false),
	"conflicting addresses": newHolderBuilder(action.FamilyAddress, true),
}

func measureGoHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves the elements of each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// Admission counts State.LedgerBytes and the free space in the ledger's heap. Nothing counts what a ledger has in the Go heap.
// The test is not parallel, because it measures that heap.
func TestResidentBytesFollowCountedBytes(t *testing.T) {
	const keptDivisor, allowanceBytes = 10, 512 << 10
	shapes := map[string]objectShape{
		"plain": {width: 1}, "long": {strings.Repeat("x", 400), 2}, "deep": {strings.Repeat("/a", 200), 2}, "wide": {width: 50},
	}
	configure := &cluster.Configure{Revision: 1, Evaluation: &config.Evaluation{Rules: map[api.Rule]config.RuleSetting{}}}
	for _, subject := range []string{"pod", "claim", "node", "pool"} {
		rule := config.OwnRule{Name: api.Rule("own-" + subject), Subject: subject, Require: subject + ".name == 'absent'"}
		configure.Evaluation.OwnRules = append(configure.Evaluation.OwnRules, rule)
	}
	for kind, build := range objectBuilders {
		for shapeName, shape := range shapes {
			t.Run(kind+"/"+shapeName, func(t *testing.T) {
				c, random, version := newTestCluster(t, cluster.Options{}), rand.New(rand.NewPCG(1, 2)), int64(0)
				defer c.Close()
				applyBodies := func(bodies ...action.Body) {
					actions := make([]action.Action, len(bodies))
					for index, body := range bodies {
						version++
						actions[index] = action.Action{Cluster: "a", Version: version, PrevVersion: version - 1, Body: body}
					}
					c.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions(actions)})
					require.NoError(t, c.CompactLedger(true))
				}
				c.apply(cluster.Input{Configure: configure})
				applyBodies(&action.PutNamespace{Name: "owned", Tenant: "acme"})
				initialBytes, order := measureGoHeap(), random.Perm(4000/(shape.width+len(shape.suffix)/100))
				for _, isRemoval := range []bool{false, true} {
					var bodies []action.Body
					for _, index := range order {
						put, removal := build(fmt.Sprintf("%06d%s", index, shape.suffix), shape)
						if !isRemoval {
							bodies = append(bodies, put)
						} else if index%keptDivisor != 0 {
							bodies = append(bodies, removal)
						}
					}
					applyBodies(bodies...)
					goBytes, countedBytes := measureGoHeap()-initialBytes, c.State().LedgerBytes
					require.LessOrEqual(t, c.MeasureLedgerHeap()+goBytes, 2*countedBytes+allowanceBytes, "isRemoval=%v", isRemoval)
				}
			})
		}
	}
}
