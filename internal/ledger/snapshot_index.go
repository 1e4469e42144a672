package ledger

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// snapshotIndex holds the objects of a snapshot by kind and name. Of an object that is listed twice, the last stands.
type snapshotIndex struct {
	kinds [action.KindSnapshot]struct {
		// bodies is in reverse listing order, and byName holds indexes in it.
		bodies []action.Body
		byName store.Index
	}
}

func newSnapshotIndex(objects []action.Body) *snapshotIndex {
	index := new(snapshotIndex)
	for _, body := range slices.Backward(objects) {
		if qualifier, name := getBodyName(body); !index.has(body.Kind(), qualifier, name) {
			listed := &index.kinds[body.Kind()]
			listed.byName.Insert(store.HashKey(qualifier+name), uint32(len(listed.bodies)))
			listed.bodies = append(listed.bodies, body)
		}
	}
	return index
}

func (x *snapshotIndex) has(kind action.Kind, qualifier, name string) bool {
	listed := &x.kinds[kind]
	for index := range listed.byName.Lookup(store.HashKey(qualifier + name)) {
		if listedQualifier, listedName := getBodyName(listed.bodies[index]); listedName == name && listedQualifier == qualifier {
			return true
		}
	}
	return false
}

// listBodies returns the objects of one kind in listing order.
func (x *snapshotIndex) listBodies(kind action.Kind) []action.Body {
	bodies := slices.Clone(x.kinds[kind].bodies)
	slices.Reverse(bodies)
	return bodies
}

// getBodyName returns what identifies a snapshot object within its kind. Only a policy has a qualifier, its namespace.
func getBodyName(body action.Body) (qualifier, name string) {
	switch body := body.(type) {
	case *action.Bind:
		return "", body.Pod
	case *action.Allocate:
		return "", body.Claim
	case *action.PutNamespace:
		return "", body.Name
	case *action.PutNode:
		return "", body.Name
	case *action.PutPool:
		return "", body.Name
	case *action.PutPolicy:
		return body.Namespace, body.Name
	default:
		return "", body.(*action.PutQuota).Tenant
	}
}
