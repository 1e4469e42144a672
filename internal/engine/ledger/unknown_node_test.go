package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

func TestFirstPutNodeIsEvaluatedForEarlierBinds(t *testing.T) {
	const node, identifiedNode = `"put_node":{"name":"n","capacity":{"cpu":4}}`, `"put_node":{"name":"n","uid":"u","capacity":{"cpu":4}}`
	for _, definition := range []string{node, identifiedNode, formatSnapshot(identifiedNode, formatBind("p1", "n", 5))} {
		s := newScript(t)
		s.requireSafe(formatBind("p1", "n", 5))
		s.reloadLedger()
		s.requireRules(definition, api.RuleNodeOvercommit)
		s.requireSafe(definition)
	}
	newScript(t).requireSafe(formatBind("p1", "n", 4), identifiedNode)
	// These pods can be those of a predecessor.
	newScript(t).requireSafe(formatSnapshot(formatBind("p1", "n", 5)), identifiedNode)
	newScript(t).requireSafe(formatBind("p1", "n", 1), `"unbind":{"pod":"p1"}`, formatTenantBind("p2", "n", 5, true), identifiedNode)
}

func TestFirstPutNodeBlamesOnlyLiveUncheckedRequests(t *testing.T) {
	const node = `"put_node":{"name":"n","uid":"u","capacity":{"cpu":4}}`
	const gpuPod, unbind = `"bind":{"pod":"p1","namespace":"acme","node":"n","requests":{"gpu":1}}`, `"unbind":{"pod":"p2"}`
	const admitted = `"bind":{"pod":"p1","namespace":"acme","node":"n","requests":{"cpu":5},"admitted":true}`
	small := formatBind("p2", "n", 1)
	for name, test := range map[string]struct {
		history     []string
		isViolation bool
	}{
		"other resource":        {history: []string{formatSnapshot(gpuPod), small}},
		"finished pod":          {history: []string{formatSnapshot(formatBind("p1", "n", 5)), small, unbind}},
		"later admitted pod":    {history: []string{small, admitted}},
		"resize by admission":   {history: []string{formatBind("p1", "n", 1), admitted}},
		"lowered snapshot pod":  {history: []string{formatSnapshot(formatBind("p1", "n", 6)), formatBind("p1", "n", 5)}},
		"raised snapshot pod":   {[]string{formatSnapshot(formatBind("p1", "n", 1)), formatBind("p1", "n", 5)}, true},
		"lowered unchecked pod": {[]string{formatBind("p1", "n", 6), formatBind("p1", "n", 5)}, true},
		"bind onto a full node": {[]string{formatSnapshot(formatBind("p1", "n", 4)), small}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(test.history...)
			s.reloadLedger()
			if test.isViolation {
				s.requireRules(node, api.RuleNodeOvercommit)
			} else {
				s.requireSafe(node)
			}
		})
	}
}

func TestFirstDefinitionWithUIDHasNoPredecessor(t *testing.T) {
	const node = `"put_node":{"name":"n","uid":"u","tenant":"globex","capacity":{"cpu":4}}`
	namespace, pod := formatTenantNamespace("acme"), formatTenantBind("p1", "n", 0, false)
	for _, definition := range []string{node, formatSnapshot(namespace, node, pod)} {
		s := newScript(t)
		s.requireSafe(namespace, formatTenantBind("p1", "n", 1, false), pod)
		s.reloadLedger()
		s.requireRules(definition, api.RuleDedicatedResource)
	}
	newScript(t).requireSafe(formatSnapshot(namespace, pod), node)

	s := newScript(t)
	s.requireRules(formatDeviceCharge("a", 120), api.RuleUnknownDevice)
	s.reloadLedger()
	const device = `"put_counter":{"family":"device","name":"k","uid":"u","limits":{"m":80}}`
	s.requireRules(device, api.RuleCapacityShrunk)

	s = newScript(t)
	s.applyAction(formatSnapshot(formatDeviceCharge("a", 120)))
	s.requireSafe(device)
}

func TestEarlierBindIsEvaluatedOnceRetainedResourceIsPublished(t *testing.T) {
	for _, requestsKey := range []string{`"requests"`, `"admitted":true,"requests"`} {
		for cpu, expected := range map[int64][]api.Rule{4: nil, 5: {api.RuleNodeOvercommit}} {
			s := newScript(t)
			s.requireSafe(formatBind("p1", "n", 6))
			// The warning pages only if the resource stays unpublished.
			s.requireRules(`"put_node":{"name":"n","uid":"u","retained":["cpu"]}`, api.RuleCapacityShrunk)
			s.requireSafe(strings.Replace(formatBind("p1", "n", cpu), `"requests"`, requestsKey, 1))
			s.reloadLedger()
			s.requireRules(`"put_node":{"name":"n","uid":"u","capacity":{"cpu":4}}`, expected...)
		}
	}
}

func TestUncheckedRequestsCountForLedgerSize(t *testing.T) {
	measureSecondPod := func(node string) int64 {
		s := newScript(t)
		s.requireSafe(`"put_node":{"name":"n","capacity":{"cpu":4}}`, formatBind("p1", node, 1))
		before := s.CountBytes()
		s.requireSafe(formatBind("p2", node, 1))
		return s.CountBytes() - before
	}
	require.Greater(t, measureSecondPod("m"), measureSecondPod("n"))
}

func TestDeletedHolderLeavesSnapshotHoldersExempt(t *testing.T) {
	s := newScript(t)
	s.applyAction(formatSnapshot(formatDeviceCharge("a", 120)))
	s.applyAction(formatDeviceCharge("b", 1))
	s.requireSafe(`"delete_charges":{"holder":"b"}`, `"put_counter":{"family":"device","name":"k","uid":"u","limits":{"m":80}}`)
}

func TestSnapshotHoldersOnLiveNodeHaveNoPredecessor(t *testing.T) {
	const node, successor = `"put_node":{"name":"n","uid":"u"}`, `"put_node":{"name":"n","uid":"v"}`
	const card = `"put_counter":{"family":"device","name":"hami/n/0","uid":"c","limits":{"m":80}}`
	formatHolder := func(id string) string { return strings.Replace(formatDeviceCharge(id, 120), `"k"`, `"hami/n/0"`, 1) }
	holder := formatHolder("a")
	attachment := formatSnapshot(node, holder)
	for name, test := range map[string]struct {
		history    []string
		definition string
		expected   []api.Rule
	}{
		"put_counter":            {[]string{attachment}, card, []api.Rule{api.RuleCapacityShrunk}},
		"snapshot":               {[]string{attachment, attachment}, formatSnapshot(node, card, holder), []api.Rule{api.RuleCounterOvercommit}},
		"returning node":         {[]string{formatSnapshot(holder), node}, card, nil},
		"replaced with holder":   {[]string{node, formatSnapshot(successor, holder)}, card, nil},
		"replaced node":          {[]string{attachment, successor}, card, nil},
		"replaced in a snapshot": {[]string{attachment}, formatSnapshot(card, successor, holder), nil},
		"replaced after card":    {[]string{attachment}, formatTransaction(card, successor), nil},
		"holder on a successor":  {[]string{attachment, successor, formatHolder("b")}, card, []api.Rule{api.RuleCapacityShrunk}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			for _, fields := range test.history {
				s.applyAction(fields)
			}
			s.reloadLedger()
			s.requireRules(test.definition, test.expected...)
		})
	}
}

func TestPodsOnUnknownNodesAreACoverageGap(t *testing.T) {
	s := newScript(t)
	requireGap := func(expectedNodes string) {
		t.Helper()
		for range 2 {
			require.Len(t, s.Coverage(), 1)
			require.Equal(t, "the pods of a node are not checked against it until it is published: "+expectedNodes, s.Coverage()[0].Reason)
			s.reloadLedger()
		}
	}
	for _, node := range []string{"f", "e", "d", "c", "b", "a"} {
		s.requireChecked(formatBind(node, node, 1))
	}
	requireGap("a, b, c, d, e, and others")
	s.requireChecked(`"put_node":{"name":"a","capacity":{"cpu":1}}`, `"delete_node":{"name":"a"}`, formatBind("b", "b", 2))
	requireGap("b, c, d, e, f")
	s.requireChecked(`"unbind":{"pod":"b"}`, `"unbind":{"pod":"a"}`, formatBind("a", "a", 1))
	requireGap("a, c, d, e, f")
	s.requireChecked(formatSnapshot(formatBind("c", "c", 1)))
	requireGap("c")

	s.Configure(nil, feature.Release030)
	require.Empty(t, s.Coverage())
	s.Configure(nil, feature.Release031)
	s.requireChecked(`"put_node":{"name":"c","capacity":{"cpu":1}}`)
	require.Empty(t, s.Coverage())
}
