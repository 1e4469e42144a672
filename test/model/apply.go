package model

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Apply applies the next action of the cluster and returns the rules that it breaks, sorted.
// A snapshot must hold the objects of all its parts.
func (l *Ledger) Apply(next *action.Action) []api.Rule {
	broken := set[api.Rule]{}
	owner, isOwned := l.findWrittenOwner(next.Body)
	broken.addIf(isOwned && next.Tenant != "" && next.Tenant != owner, api.RuleCrossTenantWrite)

	before, admittingNodes := l.measureState(), l.findAdmittingNodes(next.Body)
	l.judgeBody(next.Body, before, broken)
	l.applyBody(next.Body, broken)
	after := l.measureState()

	l.judgeCounters(next.Body.Kind(), admittingNodes, before, after, broken)
	l.judgeNetwork(before, after, broken)
	if next.Body.Kind() == action.KindSnapshot {
		judgeSnapshot(admittingNodes, before, after, broken)
	} else {
		judgeHolds(before, after, broken)
	}

	l.forgetUnusedObjects(after)
	l.updateLimitsAndBaselines(after)
	for _, gap := range l.coverage {
		for _, rule := range gap.Rules {
			delete(broken, api.Rule(rule))
			if api.Rule(rule) == api.RuleNodeOvercommit {
				delete(broken, api.RuleAdmissionOvercommit)
			}
		}
	}
	return slices.Sorted(maps.Keys(broken))
}

func (l *Ledger) applyBody(body action.Body, broken set[api.Rule]) {
	switch body := body.(type) {
	case *action.DeleteNamespace:
		markDeleted(l.namespaces[body.Name])
	case *action.DeleteNode:
		markDeleted(l.nodes[body.Name])
	case *action.DeletePool:
		markDeleted(l.pools[body.Name])
	case *action.DeletePolicy:
		delete(l.policies, policyKey{body.Namespace, body.Name})
	case *action.Allocate:
		newEntries, droppedCount := l.dropEntries(body)
		l.addEntries(body.Claim, newEntries)
		l.judgeAllocation(body.Claim, len(newEntries), droppedCount, broken)
	case *action.Release:
		delete(l.claims, body.Claim)
		l.releaseUnheldDevices()
	case *action.Bind:
		l.bindPod(body)
	case *action.Unbind:
		delete(l.pods, body.Pod)
	case *action.Snapshot:
		l.applySnapshot(body)
	default:
		l.putObject(body)
		l.resolvePendingEntries()
	}
}

// putObject applies a put_* body and ignores any other.
func (l *Ledger) putObject(body action.Body) {
	switch body := body.(type) {
	case *action.PutNamespace:
		l.namespaces[body.Name] = &published[action.PutNamespace]{body: body}
	case *action.PutNode:
		l.nodes[body.Name] = &published[action.PutNode]{body: body}
	case *action.PutPool:
		l.putPool(body)
	case *action.PutPolicy:
		l.policies[policyKey{body.Namespace, body.Name}] = body
	case *action.PutQuota:
		l.quotas[body.Tenant] = body.Limits
	}
}

func (l *Ledger) bindPod(body *action.Bind) {
	if l.pods[body.Pod] == nil {
		l.pods[body.Pod] = &pod{namespace: body.Namespace, tenant: l.getNamespaceOwner(body.Namespace)}
	}
	bound := l.pods[body.Pod]
	bound.node, bound.requests, bound.claims = body.Node, body.Requests, body.Claims
}

func markDeleted[Body any](object *published[Body]) {
	if object != nil {
		object.isDeleted = true
	}
}

// forgetUnusedObjects forgets each deleted namespace, node and pool that no live pod or claim names.
func (l *Ledger) forgetUnusedObjects(after *measurement) {
	for name, namespace := range l.namespaces {
		if namespace.isDeleted && !after.isNamed[objectKey{kind: action.KindPutNamespace, name: name}] {
			delete(l.namespaces, name)
			delete(l.reportedUnprotected, name)
			maps.DeleteFunc(l.policies, func(key policyKey, _ *action.PutPolicy) bool { return key.namespace == name })
		}
	}
	maps.DeleteFunc(l.nodes, func(name string, node *published[action.PutNode]) bool {
		return node.isDeleted && !after.isNamed[objectKey{kind: action.KindPutNode, name: name}]
	})
	maps.DeleteFunc(l.pools, func(name string, pool *published[action.PutPool]) bool {
		return pool.isDeleted && !after.isNamed[objectKey{kind: action.KindPutPool, name: name}]
	})
}

// updateLimitsAndBaselines performs the end-of-action step of every pool and device counter.
func (l *Ledger) updateLimitsAndBaselines(after *measurement) {
	limits := l.collectListedLimits()
	for key := range after.used {
		if key.isInPool() && after.isUsedAbove(key, 0) {
			limits[key] = l.lastLimits[key]
		}
	}
	baselines := map[counterKey]int64{}
	for key, limit := range limits {
		baseline, hasBaseline := l.baselines[key]
		if !hasBaseline || !after.isUsedAbove(key, 0) || after.isUsedAbove(key, baseline) {
			baseline = max(baseline, limit)
		}
		baselines[key] = baseline
	}
	l.lastLimits, l.baselines = limits, baselines
}
