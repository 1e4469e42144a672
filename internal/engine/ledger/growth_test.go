package ledger

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/namedcounter"
)

func newResources(prefix string, count int) action.Amounts {
	amounts := map[string]int64{}
	for index := range count {
		amounts[fmt.Sprint(prefix, "-", index)] = 1
	}
	return action.NewAmounts(amounts)
}

// newCounterChain returns the definitions that give the device counter name namedcounter.MaxDepth ancestors, its own last.
func newCounterChain(name string) (definitions []action.Body) {
	for level := namedcounter.MaxDepth - 1; level >= 0; level-- {
		definitions = append(definitions, &action.PutCounter{Family: action.FamilyDevice, Name: fmt.Sprint(name, "/", level), Parent: fmt.Sprint(name, "/", level+1)})
	}
	return definitions
}

func newDeviceCharges(name string, resourceCount int) *action.PutCharges {
	return &action.PutCharges{Holder: name, Charges: []action.Charge{{Family: action.FamilyDevice, Counter: name + "/0", Amounts: newResources("r", resourceCount)}}}
}

func TestGrowthCoversASnapshotWhateverItNames(t *testing.T) {
	const partCount, itemsPerPart = 10, 100
	for name, buildItem := range map[string]func(id string) []action.Body{
		"resources that only pods name": func(id string) []action.Body {
			if id == "0" {
				return []action.Body{&action.PutNamespace{Name: "n", Tenant: "acme"}, &action.PutNode{Name: "node"}}
			}
			return []action.Body{&action.Bind{Pod: id, Namespace: "n", Node: "node", Requests: newResources(id, 20)}}
		},
		"nodes and namespaces that only pods name": func(id string) []action.Body {
			return []action.Body{&action.Bind{Pod: id, Namespace: id, Node: id, Requests: newResources("r", 3)}}
		},
		"pools and devices that only claims name": func(id string) []action.Body {
			return []action.Body{&action.Allocate{Claim: id, Namespace: id, Devices: []action.Entry{{Pool: id, Device: "0", Amounts: newResources("r", 20)}}}}
		},
		"stated nodes": func(id string) []action.Body {
			return []action.Body{&action.Bind{Pod: id, Namespace: "n", Node: id, Requests: newResources("r", 20)}, &action.PutNode{Name: id, Capacity: newResources("r", 20)}}
		},
		"devices with ancestors of their own": func(id string) []action.Body { return append(newCounterChain(id), newDeviceCharges(id, 40)) },
	} {
		t.Run(name, func(t *testing.T) {
			parts := make([]*action.Action, partCount)
			for index := range parts {
				snapshot := &action.Snapshot{Part: index, Parts: partCount}
				for item := range itemsPerPart {
					snapshot.Objects = append(snapshot.Objects, buildItem(fmt.Sprint(index*itemsPerPart+item))...)
				}
				parts[index] = &action.Action{Version: 1, Body: snapshot}
			}
			var growth, reversed, decoded Growth
			for _, part := range parts {
				growth.AddPart(part)
			}
			for _, part := range slices.Backward(parts) {
				reversed.AddPart(part)
			}
			require.Equal(t, growth, reversed)
			encoded, err := json.Marshal(growth)
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(encoded, &decoded))
			require.Equal(t, growth, decoded)

			l := New(scriptCluster, Options{})
			_, err = l.ApplyParts(partCount, func(index int) (*action.Action, error) { return parts[index], nil }, time.Time{})
			require.NoError(t, err)
			require.GreaterOrEqual(t, growth.CountBytes(), l.CountBytes())
			if name == "stated nodes" {
				require.InEpsilon(t, growth.ObjectBytes, growth.CountBytes(), 0.05, "a stated row counts once")
			} else {
				require.Less(t, growth.ObjectBytes, l.CountBytes(), "the objects alone are no bound")
			}
		})
	}
}

func TestRelinkGrowthCoversTheAccountsOfNewAncestors(t *testing.T) {
	l, version := New(scriptCluster, Options{}), int64(0)
	apply := func(body action.Body) {
		version++
		next, bytesBefore := &action.Action{Version: version, Body: body}, l.CountBytes()
		estimate := EstimateGrowth(next) + l.EstimateRelinkGrowth(next)
		l.Apply([]*action.Action{next}, time.Time{})
		require.LessOrEqual(t, l.CountBytes()-bytesBefore, estimate, "version %d", version)
	}
	for _, name := range []string{"attached", "detached"} {
		apply(newDeviceCharges(name, 1000))
	}
	for _, definition := range newCounterChain("attached") {
		apply(definition)
	}
	require.Zero(t, l.EstimateRelinkGrowth(&action.Action{Body: &action.Transaction{Changes: newCounterChain("attached")}}), "unchanged parents")

	// A ninth ancestor keeps the charged counter detached until it is deleted.
	root := fmt.Sprint("detached/", namedcounter.MaxDepth)
	apply(&action.PutCounter{Family: action.FamilyDevice, Name: root, Parent: "ninth"})
	for _, definition := range newCounterChain("detached") {
		apply(definition)
	}
	apply(&action.DeleteCounter{Family: action.FamilyDevice, Name: root})
}
