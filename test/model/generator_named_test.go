package model_test

import (
	"cmp"
	"fmt"
	"slices"

	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// This file generates transactions, named counters, role bindings, and the optional fields of the other bodies.

var (
	holderID        = rapid.SampledFrom([]string{"holder0", "holder1", "holder2", "holder3", "holder4"})
	namedCounter    = rapid.SampledFrom([]string{"hami/node0/card", "hami/node0/card", "counter1", "counter1", "counter2", "counter3"})
	optionalNode    = rapid.SampledFrom([]string{"node0", "node1", ""})
	bindingScope    = rapid.SampledFrom([]string{"ns0", "ns1", "ns2", ""})
	rolePermission  = rapid.SampledFrom([]string{"none", "get - pods", "get,list - pods", "* - pods", "get - *", "list * secrets", "* * *"})
	roleBindingName = rapid.SampledFrom([]string{"binding0", "binding1"})
)

var (
	counterKinds = []action.Kind{
		action.KindPutCharges, action.KindPutCounter, action.KindPutCharges, action.KindPutCounter, action.KindPutCharges,
		action.KindDeleteCharges, action.KindDeleteCounter, action.KindTransaction, action.KindSnapshot,
	}
	sourceName = rapid.SampledFrom([]string{"", "source0", "source1"})
	recordName = rapid.SampledFrom([]string{"", "record0", "record1", "record2"})
	holdKinds  = []action.Kind{
		action.KindPutCharges, action.KindPutNamespace, action.KindPutCharges, action.KindDeleteCharges,
		action.KindDeleteNamespace, action.KindTransaction, action.KindSnapshot,
	}
)

// extendedSources are the mixes whose bodies have the optional fields. Most are narrow, so that their objects meet.
var extendedSources = map[string]source{
	"cohorts": {kinds: counterKinds, families: []action.Family{action.FamilyCohort}},
	"quotas":  {kinds: counterKinds, families: []action.Family{action.FamilyQuota, action.FamilyQueue, action.FamilyFraction}},
	"cards":   {kinds: append([]action.Kind{action.KindPutNode, action.KindDeleteNode}, counterKinds...), families: []action.Family{action.FamilyDevice}},
	"kept charges": {
		kinds:    append([]action.Kind{action.KindBind, action.KindUnbind}, counterKinds...),
		families: []action.Family{action.FamilyQuota, action.FamilyDevice, action.FamilyAddress},
	},
	"holds":         {kinds: holdKinds, families: []action.Family{action.FamilyHostPort, action.FamilyAddress, action.FamilyVirtualFunction, action.FamilyDeviceID, action.FamilyFabric, action.FamilyRoute, action.FamilyStranded}},
	"volumes":       {kinds: holdKinds, families: []action.Family{action.FamilyVolume}},
	"local volumes": {kinds: holdKinds, families: []action.Family{action.FamilyVolume}, hasLocalVolumes: true},
	"role bindings": {families: action.Families, kinds: []action.Kind{
		action.KindPutRoleBinding, action.KindPutNamespace, action.KindPutRoleBinding, action.KindDeleteRoleBinding,
		action.KindDeleteNamespace, action.KindPutPolicy, action.KindPutCoverage, action.KindTransaction, action.KindSnapshot,
	}},
	"pods": {families: action.Families, kinds: []action.Kind{
		action.KindBind, action.KindPutNode, action.KindPutNamespace, action.KindBind, action.KindUnbind, action.KindReject, action.KindPutQuota,
		action.KindPutPolicy, action.KindDeletePolicy, action.KindDeleteNode, action.KindDeleteNamespace, action.KindTransaction, action.KindSnapshot,
	}},
	"pools": {families: action.Families, kinds: []action.Kind{
		action.KindPutPool, action.KindAllocate, action.KindPutPool, action.KindAllocate, action.KindAllocate, action.KindRelease,
		action.KindDeletePool, action.KindPutNode, action.KindDeleteNode, action.KindTransaction, action.KindSnapshot,
	}},
	"claims": {families: action.Families, kinds: []action.Kind{
		action.KindTransaction, action.KindAllocate, action.KindBind, action.KindPutNamespace, action.KindRelease, action.KindUnbind,
		action.KindPutPool, action.KindSnapshot,
	}},
	"everything": {families: action.Families, kinds: slices.DeleteFunc(action.ListKinds(), func(kind action.Kind) bool { return kind == action.KindHeartbeat })},
}

func (s *source) drawDefinableFamily(t *rapid.T) action.Family {
	if family := rapid.SampledFrom(s.families).Draw(t, "family"); !family.HasHolds() {
		return family
	}
	return action.FamilyQuota
}

func (s *source) drawCounter(t *rapid.T) *action.PutCounter {
	body := &action.PutCounter{Family: s.drawDefinableFamily(t), Name: namedCounter.Draw(t, "name"), Node: optionalNode.Draw(t, "node"), Limits: limits.Draw(t, "limits")}
	body.UID = rapid.SampledFrom([]string{"", "", "uid0", "uid0", "uid0", "uid1"}).Draw(t, "uid")
	if rapid.Bool().Draw(t, "has_parent") {
		body.Parent = namedCounter.Draw(t, "parent")
	}
	if body.Family == action.FamilyCohort {
		body.LendLimits, body.BorrowLimits = limits.Draw(t, "lend_limits"), limits.Draw(t, "borrow_limits")
	}
	return body
}

func (s *source) drawCharges(t *rapid.T) *action.PutCharges {
	body := &action.PutCharges{Holder: holderID.Draw(t, "holder"), Namespace: bindingScope.Draw(t, "namespace"), Existing: rarelyTrue.Draw(t, "existing")}
	body.Admitted = rarelyTrue.Draw(t, "admitted")
	if rarelyTrue.Draw(t, "renamed") {
		body.Name = "renamed"
	}
	if source := holderID.Draw(t, "source"); source != body.Holder && rapid.IntRange(0, 2).Draw(t, "draws") == 2 {
		body.DrawsFrom = source
	}
	for range rapid.SampledFrom([]int{1, 1, 2, 3, 0}).Draw(t, "charge_count") {
		charge := action.Charge{Family: rapid.SampledFrom(s.families).Draw(t, "family"), Counter: namedCounter.Draw(t, "counter")}
		if charge.Family.HasHolds() {
			if charge.Family == action.FamilyVolume {
				if s.hasLocalVolumes {
					charge.Counter = rapid.SampledFrom([]string{"local/*", "local/node0", "local/node1"}).Draw(t, "node")
				}
				charge.Counter += rapid.SampledFrom([]string{"", "", "/", "/a", "/ab", "/a/b"}).Draw(t, "path")
			}
			charge.Shared = rapid.Bool().Draw(t, "shared")
			charge.Erases = charge.Family == action.FamilyVolume && rapid.Bool().Draw(t, "erases")
			charge.ErasureUncertain = charge.Family == action.FamilyVolume && rapid.Bool().Draw(t, "erasure_uncertain")
		} else {
			charge.Amounts = amounts.Draw(t, "amounts")
		}
		body.Charges = append(body.Charges, charge)
	}
	return body
}

// drawExtendedBody returns nil for a kind that drawBodyOfKind generates.
func (s *source) drawExtendedBody(t *rapid.T, kind action.Kind) action.Body {
	switch kind {
	case action.KindPutCounter:
		return s.drawCounter(t)
	case action.KindDeleteCounter:
		return &action.DeleteCounter{Family: s.drawDefinableFamily(t), Name: namedCounter.Draw(t, "name")}
	case action.KindPutCharges:
		return s.drawCharges(t)
	case action.KindDeleteCharges:
		return &action.DeleteCharges{Holder: holderID.Draw(t, "holder")}
	case action.KindPutRoleBinding:
		return &action.PutRoleBinding{
			Namespace: bindingScope.Draw(t, "namespace"), Name: roleBindingName.Draw(t, "name"), Role: "edit",
			SubjectNamespaces: listOf(namespaceName, 3).Draw(t, "subject_namespaces"), AllNamespaces: rarelyTrue.Draw(t, "all_namespaces"),
			Permissions: listOf(rolePermission, 2).Draw(t, "permissions"),
		}
	case action.KindDeleteRoleBinding:
		return &action.DeleteRoleBinding{Namespace: bindingScope.Draw(t, "namespace"), Name: roleBindingName.Draw(t, "name")}
	case action.KindReject:
		return &action.Reject{Pod: podID.Draw(t, "pod"), Namespace: "ns0", Node: nodeName.Draw(t, "node"), Resource: counterName.Draw(t, "resource")}
	case action.KindPutCoverage:
		uncovered := rapid.SampledFrom([]string{string(api.RuleForeignRoleBinding), string(api.RuleNodeOvercommit), string(api.RuleHostAccess)})
		return &action.PutCoverage{Gaps: []action.CoverageGap{{Reason: "a kind is not readable", Rules: listOf(uncovered, 1).Draw(t, "rules")}}}
	default:
		return nil
	}
}

func drawOptionalFields(t *rapid.T, body action.Body) {
	switch body := body.(type) {
	case *action.PutNamespace:
		body.System = rarelyTrue.Draw(t, "system")
		if !body.System && rapid.IntRange(0, 2).Draw(t, "adoptable") == 2 {
			body.Tenant, body.Adoptable = "", true
		}
	case *action.PutNode:
		body.UID = rapid.SampledFrom([]string{"uid0", "uid0", "uid0", "uid1", ""}).Draw(t, "uid")
		if resource := counterName.Draw(t, "retained"); rapid.IntRange(0, 2).Draw(t, "is_retained") == 2 {
			if _, isListed := body.Capacity.Get(resource); !isListed {
				body.Retained = []string{resource}
			}
		}
	case *action.PutPool:
		body.Node, body.Retain = optionalNode.Draw(t, "node"), rapid.Bool().Draw(t, "retain")
		for index := range body.Devices {
			body.Devices[index].UUID = rapid.SampledFrom([]string{"uuid0", "uuid1", ""}).Draw(t, "uuid")
		}
		body.Provisional = rarelyTrue.Draw(t, "provisional")
		if rapid.Bool().Draw(t, "has_counter_sets") {
			drawCounterSets(t, body)
		}
		if rarelyTrue.Draw(t, "incomplete") {
			*body = action.PutPool{Name: body.Name, Node: body.Node, Retain: body.Retain, Incomplete: true}
		}
	case *action.PutCounter:
		body.Source = sourceName.Draw(t, "source")
		body.Unhealthy = body.Family == action.FamilyDevice && rarelyTrue.Draw(t, "unhealthy")
	case *action.PutCharges:
		body.Source, body.Record = sourceName.Draw(t, "source"), recordName.Draw(t, "record")
		if body.Record != "" {
			body.FormerRecord = recordName.Draw(t, "former_record")
		}
		if rapid.Bool().Draw(t, "has_pod") {
			body.Pod = podID.Draw(t, "pod")
		}
	case *action.Allocate:
		// Equal entries of one claim are interchangeable, so they must not differ in a field that is not compared.
		for index := range body.Devices {
			body.Devices[index].Exclusive = body.Claim == "claim2"
		}
	case *action.Bind:
		body.Ungranted, body.Existing = rarelyTrue.Draw(t, "ungranted"), rarelyTrue.Draw(t, "existing")
		body.Infrastructure, body.Tentative = rarelyTrue.Draw(t, "infrastructure"), rarelyTrue.Draw(t, "tentative")
		body.Unreported = rarelyTrue.Draw(t, "unreported")
		if rarelyTrue.Draw(t, "has_uncharged_requests") {
			body.UnchargedRequests = amounts.Draw(t, "uncharged_requests")
		}
		body.Ingress = rapid.SampledFrom([]action.Ingress{action.IngressOpen, action.IngressClosed, ""}).Draw(t, "ingress")
		body.Workload = rapid.SampledFrom([]string{"Deployment/web", ""}).Draw(t, "workload")
		body.HostAccess = listOf(rapid.SampledFrom([]string{"hostPID", "privileged"}), 2).Draw(t, "host_access")
	}
}

// drawTransaction changes each object at most once, as the difference between two states does, but may release a claim first.
func (s *source) drawTransaction(t *rapid.T) *action.Transaction {
	transaction, isChanged := &action.Transaction{Parts: 1}, map[action.Key]bool{}
	for index, kind := range listOf(rapid.SampledFrom(s.kinds), 6).Draw(t, "change_kinds") {
		if kind == action.KindSnapshot || kind == action.KindTransaction {
			continue
		}
		change, key := s.drawBody(t, kind), action.Key{Name: fmt.Sprint(index)}
		if kind != action.KindReject {
			key = action.GetKey(change)
		}
		if !isChanged[key] {
			isChanged[key] = true
			transaction.Changes = append(transaction.Changes, splitPool(t, change)...)
		}
	}
	for _, change := range transaction.Changes {
		if allocation, isAllocation := change.(*action.Allocate); isAllocation && rapid.Bool().Draw(t, "is_released_first") {
			transaction.Changes = append([]action.Body{&action.Release{Claim: allocation.Claim}}, transaction.Changes...)
		}
	}
	// A pod that moves is evaluated with the tenant that it has at that change, and the model knows only the last.
	slices.SortStableFunc(transaction.Changes, func(a, b action.Body) int { return cmp.Compare(getChangeRank(a), getChangeRank(b)) })
	return transaction
}

func getChangeRank(change action.Body) int {
	if change.Kind() == action.KindPutNamespace {
		return 0
	}
	return 1
}

// splitPool returns body, or for some pools two pieces that state the same.
func splitPool(t *rapid.T, body action.Body) []action.Body {
	pool, isPool := body.(*action.PutPool)
	if !isPool || len(pool.Devices) < 2 || !rarelyTrue.Draw(t, "is_split") {
		return []action.Body{body}
	}
	first := *pool
	first.Devices, first.Counters = pool.Devices[:1:1], nil
	first.DroppedDevices = nil
	return []action.Body{&first, &action.PutPool{Name: pool.Name, Counters: pool.Counters, Devices: pool.Devices[1:], DroppedDevices: pool.DroppedDevices, Continued: true}}
}

// drawCounterSets puts the counters of pool into one or two sets, so that a republish can rename them.
func drawCounterSets(t *rapid.T, pool *action.PutPool) {
	prefixes := rapid.SliceOfN(rapid.SampledFrom([]string{"a/", "b/", "c/a/"}), 1, 2).Draw(t, "counter_sets")
	addPrefixes := func(amounts action.Amounts, prefixes ...string) action.Amounts {
		values := map[string]int64{}
		for _, prefix := range prefixes {
			for _, amount := range amounts {
				values[prefix+amount.Name] = amount.Value
			}
		}
		return action.NewAmounts(values)
	}
	pool.Counters = addPrefixes(pool.Counters, prefixes...)
	for index := range pool.Devices {
		pool.Devices[index].Consumes = addPrefixes(pool.Devices[index].Consumes, prefixes[index%len(prefixes)])
	}
}
