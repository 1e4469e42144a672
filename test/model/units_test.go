package model_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/test/model"
)

// scaleBody returns body in unit, with amounts so small that no conversion clamps them.
func scaleBody(body action.Body, unit string) action.Body {
	scaleAmounts := func(lists ...action.Amounts) {
		for _, list := range lists {
			for index := range list {
				list[index].Value = min(list[index].Value, 20) * map[string]int64{action.UnitCount: 1, action.UnitMilli: 1000}[unit]
			}
		}
	}
	scaled, units := action.CloneBody(body), action.Units{{Key: "cores", Value: unit}, {Key: "memory", Value: unit}}
	switch scaled := scaled.(type) {
	case *action.Transaction:
		for index, change := range scaled.Changes {
			scaled.Changes[index] = scaleBody(change, unit)
		}
	case *action.Snapshot:
		for index, object := range scaled.Objects {
			scaled.Objects[index] = scaleBody(object, unit)
		}
	case *action.PutNode:
		scaleAmounts(scaled.Capacity)
		scaled.Units = units
	case *action.PutCounter:
		scaleAmounts(scaled.Limits, scaled.LendLimits, scaled.BorrowLimits)
		scaled.Units = units
	case *action.PutQuota:
		scaleAmounts(scaled.Limits)
	case *action.Bind:
		scaleAmounts(scaled.Requests)
	case *action.PutCharges:
		for _, charge := range scaled.Charges {
			scaleAmounts(charge.Amounts)
		}
	}
	return scaled
}

// drawDefinitions returns a definition of every node, quota and named counter.
func drawDefinitions(t *rapid.T, family action.Family) *action.Transaction {
	definitions := &action.Transaction{Parts: 1}
	for _, name := range []string{"node0", "node1"} {
		definitions.Changes = append(definitions.Changes, &action.PutNode{Name: name, Capacity: limits.Draw(t, "capacity")})
	}
	for _, name := range tenantNames {
		definitions.Changes = append(definitions.Changes, &action.PutQuota{Tenant: name, Limits: limits.Draw(t, "limits")})
	}
	for _, name := range []string{"hami/node0/card", "counter1", "counter2", "counter3"} {
		definitions.Changes = append(definitions.Changes, &action.PutCounter{Family: family, Name: name, Limits: limits.Draw(t, "limits")})
	}
	return definitions
}

// TestChangedUnitChangesNoVerdict gives the model a history in one unit, and the ledger the same one in alternating units.
func TestChangedUnitChangesNoVerdict(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		family := rapid.SampledFrom([]action.Family{action.FamilyDevice, action.FamilyQueue, action.FamilyCohort}).Draw(t, "family")
		mix := source{cluster: ledgerCluster, families: []action.Family{family}, kinds: slices.Concat(counterKinds, extendedSources["pods"].kinds)}
		specification, checked := model.NewLedger(model.PricingFrozen), ledger.New(ledgerCluster, drawLedgerOptions(t, 4))
		unit, otherUnit := action.UnitCount, action.UnitMilli
		var history []*action.Action
		defer func() { t.Logf("history:\n%s", formatActions(history)) }()
		commitBody := func(t *rapid.T, body action.Body) {
			whole := &action.Action{Cluster: ledgerCluster, Version: int64(len(history) + 1), Body: scaleBody(body, action.UnitCount)}
			history = append(history, &action.Action{Cluster: ledgerCluster, Version: whole.Version, Body: scaleBody(body, unit)})
			var actual []api.Rule
			for _, alert := range checked.Apply(history[len(history)-1:], time.Time{}).Alerts {
				actual = append(actual, alert.Rules...)
			}
			require.Equal(t, specification.Apply(whole), actual)
		}
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				for range 3 {
					commitBody(t, mix.drawAction(t).Body)
				}
			},
			"unit": func(t *rapid.T) {
				definitions := drawDefinitions(t, family)
				commitBody(t, definitions)
				unit, otherUnit = otherUnit, unit
				commitBody(t, definitions)
			},
			"checkpoint": func(t *rapid.T) {
				var checkpoint bytes.Buffer
				_, err := checked.Freeze().WriteTo(&checkpoint)
				require.NoError(t, err)
				checked, err = ledger.Load(&checkpoint, ledgerCluster, drawLedgerOptions(t, 4))
				require.NoError(t, err)
			},
		})
	})
}
