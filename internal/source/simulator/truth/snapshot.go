package truth

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

type objectKey struct {
	kind            action.Kind
	name, namespace string
}

func (m *Model) applySnapshot(snapshot *action.Snapshot) {
	for _, parent := range m.namespaces {
		for _, existing := range parent.policies {
			m.touchPolicy(existing)
		}
	}
	objects := make(map[objectKey]action.Body, len(snapshot.Objects))
	for _, body := range snapshot.Objects {
		objects[getObjectKey(body)] = body
	}
	m.removeUnlistedObjects(objects)
	m.isSnapshot = true
	m.putListedObjects(objects)
	m.isSnapshot = false
	for _, existing := range m.namespaces {
		existing.forgetIfUnused()
	}
	m.evaluateTouchedObjects()

	m.brokenRules = slices.DeleteFunc(m.brokenRules, func(rule api.Rule) bool { return rule == api.RuleCapacityShrunk })
	for _, c := range m.touchedCounters {
		m.reportIf(c.rule != api.RuleQuotaExceeded && c.used > c.limit && c.usedBefore <= c.limitBefore, c.rule)
	}
}

func getObjectKey(body action.Body) objectKey {
	key := objectKey{kind: body.Kind()}
	switch body := body.(type) {
	case *action.PutNamespace:
		key.name = body.Name
	case *action.PutNode:
		key.name = body.Name
	case *action.PutPool:
		key.name = body.Name
	case *action.PutPolicy:
		key.name, key.namespace = body.Name, body.Namespace
	case *action.PutQuota:
		key.name = body.Tenant
	case *action.Allocate:
		key.name = body.Claim
	case *action.Bind:
		key.name = body.Pod
	case *action.PutCounter:
		key.name, key.namespace = body.Name, string(body.Family)
	case *action.PutCharges:
		key.name = body.Holder
	}
	return key
}

// visitUnlisted calls visit for each item of existing that objects does not list under the kind and namespace of key.
func visitUnlisted[T any](objects map[objectKey]action.Body, key objectKey, existing map[string]T, visit func(string, T)) {
	for name, item := range existing {
		key.name = name
		if objects[key] == nil {
			visit(name, item)
		}
	}
}

func (m *Model) removeUnlistedObjects(objects map[objectKey]action.Body) {
	visitUnlisted(objects, objectKey{kind: action.KindBind}, m.pods, func(name string, _ *pod) { m.unbindPod("", name) })
	visitUnlisted(objects, objectKey{kind: action.KindAllocate}, m.claims, func(name string, _ *claim) { m.releaseClaim("", name) })
	visitUnlisted(objects, objectKey{kind: action.KindPutCharges}, m.holders, func(name string, _ *action.PutCharges) { m.deleteCharges(name) })
	visitUnlisted(objects, objectKey{kind: action.KindPutQuota}, m.quotas, func(_ string, quota *counterSet) { m.setLimits(quota, nil) })
	visitUnlisted(objects, objectKey{kind: action.KindPutNode}, m.nodes, func(_ string, n *node) { m.markDeleted(&n.lifecycle) })
	visitUnlisted(objects, objectKey{kind: action.KindPutPool}, m.pools, func(_ string, p *pool) { m.markDeleted(&p.lifecycle) })
	visitUnlisted(objects, objectKey{kind: action.KindPutNamespace}, m.namespaces, func(name string, _ *namespace) {
		m.applyBody("", &action.DeleteNamespace{Name: name})
	})
	for parentName, parent := range m.namespaces {
		key := objectKey{kind: action.KindPutPolicy, namespace: parentName}
		visitUnlisted(objects, key, parent.policies, func(name string, _ *policy) { m.deletePolicy("", parentName, name) })
	}
}

func (m *Model) putListedObjects(objects map[objectKey]action.Body) {
	for key, body := range objects {
		if key.kind != action.KindAllocate && key.kind != action.KindBind {
			m.applyBody("", body)
		}
	}
	addedEntries := map[*claim][]*entry{}
	for _, body := range objects {
		if body, isAllocate := body.(*action.Allocate); isAllocate {
			target, added := m.restateClaim("", body)
			addedEntries[target] = added
		}
	}
	for _, target := range m.pools {
		m.holdPendingEntries(target)
	}
	for target, added := range addedEntries {
		m.addEntries(target, added)
	}
	for _, body := range objects {
		if body, isBind := body.(*action.Bind); isBind {
			m.bindPod("", body)
		}
	}
}
