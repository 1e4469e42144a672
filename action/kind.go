package action

import (
	"fmt"
	"unsafe"
)

// Kind identifies the type of a Body. The values are stored on disk, and plus 16 they are the field numbers of
// api/action.proto, so a new kind goes at the end.
type Kind uint8

// The kinds, one for each Body type.
const (
	KindPutNamespace Kind = iota + 1
	KindPutNode
	KindPutPool
	KindPutPolicy
	KindPutQuota
	KindDeleteNamespace
	KindDeleteNode
	KindDeletePool
	KindDeletePolicy
	KindAllocate
	KindRelease
	KindBind
	KindUnbind
	KindSnapshot
	KindHeartbeat
	KindTransaction
	KindPutCoverage
	KindPutCounter
	KindDeleteCounter
	KindPutCharges
	KindDeleteCharges
	KindPutRoleBinding
	KindDeleteRoleBinding
	KindReject
	kindCount
)

// kindTable has a row for each kind. It is all that the codecs, the digest and the validation know of a kind.
var kindTable = [kindCount]kindRow{
	KindPutNamespace:      defineKind[PutNamespace]("put_namespace", putNamespaceSchema, inSnapshot|inTransaction, nil),
	KindPutNode:           defineKind[PutNode]("put_node", putNodeSchema, inSnapshot|inTransaction, nil),
	KindPutPool:           defineKind[PutPool]("put_pool", putPoolSchema, inSnapshot|inTransaction, nil),
	KindPutPolicy:         defineKind[PutPolicy]("put_policy", putPolicySchema, inSnapshot|inTransaction, nil),
	KindPutQuota:          defineKind[PutQuota]("put_quota", putQuotaSchema, inSnapshot|inTransaction, nil),
	KindDeleteNamespace:   defineKind[DeleteNamespace]("delete_namespace", deleteNamespaceSchema, inTransaction, nil),
	KindDeleteNode:        defineKind[DeleteNode]("delete_node", deleteNodeSchema, inTransaction, nil),
	KindDeletePool:        defineKind[DeletePool]("delete_pool", deletePoolSchema, inTransaction, nil),
	KindDeletePolicy:      defineKind[DeletePolicy]("delete_policy", deletePolicySchema, inTransaction, nil),
	KindAllocate:          defineKind("allocate", allocateSchema, inSnapshot|inTransaction, func(a *arena) *Allocate { return a.allocates.allocateItem() }),
	KindRelease:           defineKind("release", releaseSchema, inTransaction, func(a *arena) *Release { return a.releases.allocateItem() }),
	KindBind:              defineKind("bind", bindSchema, inSnapshot|inTransaction, func(a *arena) *Bind { return a.binds.allocateItem() }),
	KindUnbind:            defineKind("unbind", unbindSchema, inTransaction, func(a *arena) *Unbind { return a.unbinds.allocateItem() }),
	KindSnapshot:          defineKind[Snapshot]("snapshot", snapshotSchema, 0, nil),
	KindHeartbeat:         defineKind[Heartbeat]("heartbeat", heartbeatSchema, 0, nil),
	KindTransaction:       defineKind("transaction", transactionSchema, 0, func(a *arena) *Transaction { return a.transactions.allocateItem() }),
	KindPutCoverage:       defineKind[PutCoverage]("put_coverage", putCoverageSchema, inTransaction, nil),
	KindPutCounter:        defineKind[PutCounter]("put_counter", putCounterSchema, inSnapshot|inTransaction, nil),
	KindDeleteCounter:     defineKind[DeleteCounter]("delete_counter", deleteCounterSchema, inTransaction, nil),
	KindPutCharges:        defineKind("put_charges", putChargesSchema, inSnapshot|inTransaction, func(a *arena) *PutCharges { return a.putCharges.allocateItem() }),
	KindDeleteCharges:     defineKind("delete_charges", deleteChargesSchema, inTransaction, func(a *arena) *DeleteCharges { return a.deleteCharges.allocateItem() }),
	KindPutRoleBinding:    defineKind[PutRoleBinding]("put_role_binding", putRoleBindingSchema, inSnapshot|inTransaction, nil),
	KindDeleteRoleBinding: defineKind[DeleteRoleBinding]("delete_role_binding", deleteRoleBindingSchema, inTransaction, nil),
	KindReject:            defineKind[Reject]("reject", rejectSchema, inTransaction, nil),
}

type kindRow struct {
	// name is the JSON key of the body.
	name       string
	schema     *schema
	containers containers
	// allocate returns a zero body and its address.
	allocate func(*arena) (Body, unsafe.Pointer)
	// locate returns the address of a body. It panics for a type that only claims to be of this kind.
	locate func(Body) unsafe.Pointer
}

// containers is a set of the bodies that can list another.
type containers uint8

const (
	inSnapshot containers = 1 << iota
	inTransaction
)

// defineKind returns the row of the body type T. A frequent kind has allocateInArena, and for any other it is nil.
func defineKind[T any, P interface {
	*T
	Body
}](name string, s *schema, allowed containers, allocateInArena func(*arena) *T) kindRow {
	if allocateInArena == nil {
		allocateInArena = func(*arena) *T { return new(T) }
	}
	return kindRow{
		name: name, schema: s, containers: allowed,
		allocate: func(a *arena) (Body, unsafe.Pointer) {
			message := allocateInArena(a)
			return P(message), unsafe.Pointer(message)
		},
		locate: func(body Body) unsafe.Pointer { return unsafe.Pointer(body.(P)) },
	}
}

// kindNames is indexed by kind. It stops the program if kindTable lacks a row or has one at the wrong index.
var kindNames = func() (names [kindCount]string) {
	for kind := KindPutNamespace; kind < kindCount; kind++ {
		if row := kindTable[kind]; row.schema == nil || row.schema.kind != kind {
			panic(fmt.Sprintf("kindTable has no row for kind %d, or that of another kind", kind))
		}
		names[kind] = kindTable[kind].name
	}
	return names
}()

// ListKinds returns every kind, in order. A test of code that switches on bodies uses it to find an unhandled one.
func ListKinds() []Kind {
	var kinds []Kind
	for kind := KindPutNamespace; kind < kindCount; kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

// String returns the JSON key of the body, such as "put_pool".
func (k Kind) String() string { return kindNames[k] }

// isValid reports whether k is one of the declared kinds.
func (k Kind) isValid() bool { return k >= KindPutNamespace && k < kindCount }

// checkContainer returns an error unless container, which is 0 for an action, can hold a body of this kind.
func (k Kind) checkContainer(container containers) error {
	switch {
	case kindTable[k].containers&container == container:
		return nil
	case container == inSnapshot:
		return fmt.Errorf("%s is not allowed in a snapshot: expected allocate, bind, or put_* other than put_coverage", k)
	default:
		return fmt.Errorf("%s is not allowed in a transaction", k)
	}
}

// inspectBody returns the schema and the address of body.
func inspectBody(body Body) (*schema, unsafe.Pointer) {
	row := &kindTable[body.Kind()]
	return row.schema, row.locate(body)
}

// Kind implements Body.
func (*PutNamespace) Kind() Kind { return KindPutNamespace }

// Kind implements Body.
func (*PutNode) Kind() Kind { return KindPutNode }

// Kind implements Body.
func (*PutPool) Kind() Kind { return KindPutPool }

// Kind implements Body.
func (*PutPolicy) Kind() Kind { return KindPutPolicy }

// Kind implements Body.
func (*PutQuota) Kind() Kind { return KindPutQuota }

// Kind implements Body.
func (*DeleteNamespace) Kind() Kind { return KindDeleteNamespace }

// Kind implements Body.
func (*DeleteNode) Kind() Kind { return KindDeleteNode }

// Kind implements Body.
func (*DeletePool) Kind() Kind { return KindDeletePool }

// Kind implements Body.
func (*DeletePolicy) Kind() Kind { return KindDeletePolicy }

// Kind implements Body.
func (*Allocate) Kind() Kind { return KindAllocate }

// Kind implements Body.
func (*Release) Kind() Kind { return KindRelease }

// Kind implements Body.
func (*Bind) Kind() Kind { return KindBind }

// Kind implements Body.
func (*Unbind) Kind() Kind { return KindUnbind }

// Kind implements Body.
func (*Snapshot) Kind() Kind { return KindSnapshot }

// Kind implements Body.
func (*Heartbeat) Kind() Kind { return KindHeartbeat }

// Kind implements Body.
func (*Transaction) Kind() Kind { return KindTransaction }

// Kind implements Body.
func (*PutCoverage) Kind() Kind { return KindPutCoverage }

// Kind implements Body.
func (*PutCounter) Kind() Kind { return KindPutCounter }

// Kind implements Body.
func (*DeleteCounter) Kind() Kind { return KindDeleteCounter }

// Kind implements Body.
func (*PutCharges) Kind() Kind { return KindPutCharges }

// Kind implements Body.
func (*DeleteCharges) Kind() Kind { return KindDeleteCharges }

// Kind implements Body.
func (*PutRoleBinding) Kind() Kind { return KindPutRoleBinding }

// Kind implements Body.
func (*DeleteRoleBinding) Kind() Kind { return KindDeleteRoleBinding }

// Kind implements Body.
func (*Reject) Kind() Kind { return KindReject }
