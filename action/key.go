package action

import (
	"bytes"
	"fmt"
)

// Key identifies an object of a cluster's state.
type Key struct {
	// Kind is that of the body that states the object, such as KindBind.
	Kind Kind
	// Scope is the namespace of a policy or role binding, or the family of a counter.
	Scope string
	Name  string
}

// GetKey returns the key of the object that body states or removes. It panics for a body that does neither.
func GetKey(body Body) Key {
	switch body := body.(type) {
	case *PutNamespace:
		return Key{KindPutNamespace, "", body.Name}
	case *DeleteNamespace:
		return Key{KindPutNamespace, "", body.Name}
	case *PutNode:
		return Key{KindPutNode, "", body.Name}
	case *DeleteNode:
		return Key{KindPutNode, "", body.Name}
	case *PutPool:
		return Key{KindPutPool, "", body.Name}
	case *DeletePool:
		return Key{KindPutPool, "", body.Name}
	case *PutPolicy:
		return Key{KindPutPolicy, body.Namespace, body.Name}
	case *DeletePolicy:
		return Key{KindPutPolicy, body.Namespace, body.Name}
	case *PutQuota:
		return Key{KindPutQuota, "", body.Tenant}
	case *Allocate:
		return Key{KindAllocate, "", body.Claim}
	case *Release:
		return Key{KindAllocate, "", body.Claim}
	case *Bind:
		return Key{KindBind, "", body.Pod}
	case *Unbind:
		return Key{KindBind, "", body.Pod}
	case *PutCoverage:
		return Key{Kind: KindPutCoverage}
	case *PutCounter:
		return Key{KindPutCounter, string(body.Family), body.Name}
	case *DeleteCounter:
		return Key{KindPutCounter, string(body.Family), body.Name}
	case *PutCharges:
		return Key{KindPutCharges, "", body.Holder}
	case *DeleteCharges:
		return Key{KindPutCharges, "", body.Holder}
	case *PutRoleBinding:
		return Key{KindPutRoleBinding, body.Namespace, body.Name}
	case *DeleteRoleBinding:
		return Key{KindPutRoleBinding, body.Namespace, body.Name}
	default:
		panic(fmt.Sprintf("%s neither states nor removes an object", body.Kind()))
	}
}

// NewRemoval returns the body that removes the object that body states.
func NewRemoval(body Body) Body { return GetKey(body).NewRemoval() }

// NewRemoval returns the body that removes the object.
func (k Key) NewRemoval() Body {
	switch k.Kind {
	case KindPutNamespace:
		return &DeleteNamespace{k.Name}
	case KindPutNode:
		return &DeleteNode{k.Name}
	case KindPutPool:
		return &DeletePool{k.Name}
	case KindPutPolicy:
		return &DeletePolicy{k.Scope, k.Name}
	case KindPutQuota:
		return &PutQuota{Tenant: k.Name}
	case KindAllocate:
		return &Release{k.Name}
	case KindBind:
		return &Unbind{k.Name}
	case KindPutCoverage:
		return &PutCoverage{}
	case KindPutCounter:
		return &DeleteCounter{Family(k.Scope), k.Name}
	case KindPutCharges:
		return &DeleteCharges{k.Name}
	case KindPutRoleBinding:
		return &DeleteRoleBinding{k.Scope, k.Name}
	default:
		panic(fmt.Sprintf("%s states no object", k.Kind))
	}
}

// AreBodiesEqual reports whether two canonical bodies have the same content.
func AreBodiesEqual(a, b Body) bool {
	var buffers [2][512]byte
	return bytes.Equal(appendBinaryBody(buffers[0][:0], a), appendBinaryBody(buffers[1][:0], b))
}

// CloneBody returns a copy of a valid body that shares no memory with it.
func CloneBody[B Body](body B) B { return (&Action{Body: body}).Clone().Body.(B) }

// MeasureBody returns the size of a body in the binary encoding.
func MeasureBody(body Body) int { return len(appendBinaryBody(nil, body)) }
