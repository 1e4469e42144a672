package rules

import "github.com/to-harbor/plimsoll/action"

// ObjectKind is a type that own rules read. An object refers only to kinds that precede its own.
type ObjectKind uint8

// The object kinds.
const (
	NamespaceObject ObjectKind = iota
	NodeObject
	PoolObject
	// DeviceObject is one entry of a claim. It is the only kind that is never a subject.
	DeviceObject
	ClaimObject
	PodObject
	ObjectKindCount
)

// String returns the name of the kind in the configuration.
func (k ObjectKind) String() string {
	return [...]string{"namespace", "node", "pool", "device", "claim", "pod"}[k]
}

// Object is what own rules read of an object. It has the fields that its kind has in a ledger, and may alias the
// ledger's memory until the end of the action.
type Object struct {
	Name, Tenant string
	// Namespace, Node and Pool are the names of the objects that it refers to.
	Namespace, Node, Pool string
	Labels                action.Labels
	// Amounts is the capacity of a node, the requests of a pod, or the amounts of a device.
	Amounts action.Amounts
	// Names is the identifiers of a pod's claims, or the names of a pool's devices.
	Names             []string
	Entries           []action.Entry
	IsSystem, IsAdmin bool
	// IsDeleted marks a namespace, node or pool that is in force only for the pods and claims that name it.
	IsDeleted bool
}
