package ledger

import (
	"fmt"
	"testing"

	"github.com/to-harbor/plimsoll/api"
)

func TestStaleExcessHidesNoOvercommitOfNewHolders(t *testing.T) {
	for rule, subject := range map[api.Rule]struct {
		definition, removal string
		formatHolder        func(id string, amount int64) string
	}{
		api.RuleNodeOvercommit: {
			`"put_node":{"name":"n","uid":%q,"capacity":{"cpu":%d}}`, `"unbind":{"pod":%q}`,
			func(id string, amount int64) string { return formatBind(id, "n", amount) },
		},
		api.RuleCounterOvercommit: {
			`"put_counter":{"family":"device","name":"k","uid":%q,"limits":{"m":%d}}`, `"delete_charges":{"holder":%q}`, formatDeviceCharge,
		},
	} {
		predecessor, successor := fmt.Sprintf(subject.definition, "u", 8), fmt.Sprintf(subject.definition, "v", 4)
		stale, removal := subject.formatHolder("stale", 7), fmt.Sprintf(subject.removal, "stale")
		first, second := subject.formatHolder("a", 3), subject.formatHolder("b", 3)
		for name, test := range map[string]struct {
			fields   string
			expected []api.Rule
		}{
			"transaction":              {formatTransaction(removal, first, second), []api.Rule{rule}},
			"restated":                 {formatSnapshot(successor, stale), nil},
			"added again":              {formatTransaction(removal, stale), nil},
			"removed again":            {formatTransaction(removal, first, second, fmt.Sprintf(subject.removal, "b")), nil},
			"resized on the successor": {formatTransaction(subject.formatHolder("stale", 2), first), []api.Rule{rule}},
			"further machine":          {formatSnapshot(fmt.Sprintf(subject.definition, "w", 2), first), nil},
		} {
			t.Run(fmt.Sprint(rule, "/", name), func(t *testing.T) {
				s := newScript(t)
				s.requireSafe(predecessor, stale, successor)
				s.reloadLedger()
				s.requireRules(test.fields, test.expected...)
			})
		}
	}
}

func TestStaleExcessBlamesNoMoveOrReservation(t *testing.T) {
	const device = `"put_counter":{"family":"device","name":"k","uid":%q,"limits":{"m":%d}}`
	const holder = `"put_charges":{"holder":%q,"draws_from":%q,"charges":[{"family":"device","counter":%q,"amounts":{"m":60}}]}`
	for name, holders := range map[string][2]string{
		"move to a child":  {fmt.Sprintf(holder, "a", "", "k"), fmt.Sprintf(holder, "a", "", "child")},
		"late reservation": {fmt.Sprintf(holder, "a", "r", "k"), fmt.Sprintf(holder, "r", "", "k")},
	} {
		t.Run(name, func(t *testing.T) {
			newScript(t).requireSafe(fmt.Sprintf(device, "u", 80), `"put_counter":{"family":"device","name":"child","parent":"k"}`,
				holders[0], fmt.Sprintf(device, "v", 40), holders[1])
		})
	}
}

func TestUnpublishedLimitDoesNotBoundLostWindow(t *testing.T) {
	const successor = `"put_node":{"name":"n","uid":"v"}`
	newScript(t).requireSafe(`"put_node":{"name":"n","uid":"u","capacity":{"cpu":8}}`, formatBind("stale", "n", 8), successor,
		formatSnapshot(successor, formatBind("new", "n", 1)))
}

func TestLimitMayReturnAndFallWithinLostWindow(t *testing.T) {
	const shrunk = `"put_node":{"name":"n","uid":"u","capacity":{"cpu":7}}`
	s := newScript(t)
	s.requireSafe(`"put_node":{"name":"n","uid":"u","capacity":{"cpu":8}}`, formatBind("old", "n", 8))
	s.requireRules(shrunk, api.RuleCapacityShrunk)
	s.requireSafe(formatSnapshot(shrunk, formatBind("new", "n", 8)))
}
