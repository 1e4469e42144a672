package model

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// definitionKinds starts with nodes, because a new one ends what its predecessor retained.
var definitionKinds = []action.Kind{
	action.KindPutNode, action.KindPutPool, action.KindPutNamespace, action.KindPutPolicy, action.KindPutQuota,
	action.KindPutCounter, action.KindPutRoleBinding,
}

// applySnapshot replaces the state. No verdict depends on the order of the objects.
func (l *Ledger) applySnapshot(snapshot *action.Snapshot, done *effects) {
	objects := indexObjects(joinPools(snapshot.Objects))
	l.coverage, done.omittedSources = snapshot.Coverage, snapshot.OmittedSources
	l.clearRepairedWrites(objects)
	l.removeUnlistedObjects(objects, done)
	maps.DeleteFunc(objects, func(_ objectKey, body action.Body) bool { return isTentativeBind(body) })
	for _, body := range objects {
		if node, isNode := body.(*action.PutNode); isNode && l.isNodeLive(node.Name) {
			formerUID := l.nodes[node.Name].body.UID
			done.reidentifiedNodes.addIf(formerUID != "" && formerUID != node.UID, node.Name)
		}
	}
	unknownLimits := l.findUnknownLimits(objects)
	for _, kind := range definitionKinds {
		for key, body := range objects {
			if key.kind == kind {
				l.putDefinition(body, done)
			}
		}
	}
	newEntries := map[string][]action.Entry{}
	for index, body := range snapshot.Objects {
		if objects[getObjectKey(body)] != body || slices.Contains(snapshot.Objects[index+1:], body) {
			continue
		}
		switch body := body.(type) {
		case *action.Allocate:
			newEntries[body.Claim] = l.dropEntries(body, done)
		case *action.Bind:
			l.bindPod(body, done)
		case *action.PutCharges:
			l.putCharges(body, done)
		}
	}
	l.resolvePendingEntries()
	for claimID, entries := range newEntries {
		l.addEntries(claimID, entries, done.version)
	}
	l.inferUnknownLimits(unknownLimits, objects)
	isListed := set[api.Rule]{}
	for _, body := range objects {
		switch body := body.(type) {
		case *action.PutCounter:
			isListed[familyRules[body.Family]] = true
		case *action.PutCharges:
			for _, charge := range body.Charges {
				isListed[familyRules[charge.Family]] = true
			}
		}
	}
	isHidden := func(key namedKey) bool {
		return l.IsUncovered(familyRules[key.family]) && !isListed[familyRules[key.family]]
	}
	for id, former := range l.holders {
		isVisible := len(former.isExclusive) == 0
		for key := range former.isExclusive {
			isVisible = isVisible || !isHidden(key)
		}
		if objects[objectKey{kind: action.KindPutCharges, name: id}] == nil {
			l.removeUnlistedHolder(id, isVisible, done)
		}
	}
	for key := range l.definitions {
		if objects[objectKey{action.KindPutCounter, string(key.family), key.name}] == nil && !isHidden(key) && !l.hasOmittedSource(key, done) {
			l.deleteCounter(key)
		}
	}
}

// removeUnlistedObjects removes or deletes what objects lacks, but for named counters and their holders.
func (l *Ledger) removeUnlistedObjects(objects map[objectKey]action.Body, done *effects) {
	maps.DeleteFunc(l.pods, func(id string, _ *pod) bool {
		return objects[objectKey{kind: action.KindBind, name: id}] == nil
	})
	l.updateReleasedClaims()
	hasClaims := slices.ContainsFunc(slices.Collect(maps.Keys(objects)), func(key objectKey) bool { return key.kind == action.KindAllocate })
	keepsClaims := l.IsUncovered(api.RuleCounterOvercommit) || l.IsUncovered(api.RuleDeviceConflict) && !hasClaims
	for id := range l.claims {
		if objects[objectKey{kind: action.KindAllocate, name: id}] == nil && !keepsClaims {
			l.releaseClaim(id, done)
		}
	}
	l.releaseUnheldDevices()
	if !l.arePoliciesStale() {
		clear(l.policies)
	}
	clear(l.quotas)
	for _, namespace := range l.namespaces {
		markDeleted(namespace)
	}
	maps.DeleteFunc(l.roleBindings, func(key policyKey, _ *action.PutRoleBinding) bool {
		return key.namespace == "" && !l.IsUncovered(api.RuleClusterRoleBinding) || key.namespace != "" && !l.IsUncovered(api.RuleForeignRoleBinding)
	})
	for name := range l.nodes {
		if objects[objectKey{kind: action.KindPutNode, name: name}] == nil {
			l.deleteNode(name)
		}
	}
	for name := range l.pools {
		if objects[objectKey{kind: action.KindPutPool, name: name}] == nil {
			l.deletePool(name)
		}
	}
}

// indexObjects keeps the last body of each object.
func indexObjects(bodies []action.Body) map[objectKey]action.Body {
	objects := map[objectKey]action.Body{}
	for _, body := range bodies {
		objects[getObjectKey(body)] = body
	}
	return objects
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
		key.scope, key.name = body.Namespace, body.Name
	case *action.PutQuota:
		key.name = body.Tenant
	case *action.Allocate:
		key.name = body.Claim
	case *action.Bind:
		key.name = body.Pod
	case *action.PutCounter:
		key.scope, key.name = string(body.Family), body.Name
	case *action.PutCharges:
		key.name = body.Holder
	case *action.PutRoleBinding:
		key.scope, key.name = body.Namespace, body.Name
	}
	return key
}
