package model

import (
	"maps"

	"github.com/to-harbor/plimsoll/action"
)

// applySnapshot replaces the state. No step depends on the order of the objects.
func (l *Ledger) applySnapshot(snapshot *action.Snapshot) {
	objects := indexObjects(snapshot.Objects)
	l.coverage = snapshot.Coverage
	l.removeUnlistedObjects(objects)
	for _, body := range objects {
		l.putObject(body)
	}
	newEntries := map[string][]action.Entry{}
	for _, body := range objects {
		switch body := body.(type) {
		case *action.Allocate:
			newEntries[body.Claim], _ = l.dropEntries(body)
		case *action.Bind:
			l.bindPod(body)
		}
	}
	l.resolvePendingEntries()
	for claimID, entries := range newEntries {
		l.addEntries(claimID, entries)
	}
}

// removeUnlistedObjects removes the pods and claims that objects lacks. It removes or deletes every other
// object, because putting a listed one restores it.
func (l *Ledger) removeUnlistedObjects(objects map[objectKey]action.Body) {
	maps.DeleteFunc(l.pods, func(id string, _ *pod) bool {
		return objects[objectKey{kind: action.KindBind, name: id}] == nil
	})
	maps.DeleteFunc(l.claims, func(id string, _ *claim) bool {
		return objects[objectKey{kind: action.KindAllocate, name: id}] == nil
	})
	l.releaseUnheldDevices()
	clear(l.policies)
	clear(l.quotas)
	for _, namespace := range l.namespaces {
		markDeleted(namespace)
	}
	for _, node := range l.nodes {
		markDeleted(node)
	}
	for _, pool := range l.pools {
		markDeleted(pool)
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
	}
	return key
}
