package action

import "fmt"

// Kind identifies the type of a Body. The values are stored on disk.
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
)

var kindNames = [...]string{
	KindPutNamespace:    "put_namespace",
	KindPutNode:         "put_node",
	KindPutPool:         "put_pool",
	KindPutPolicy:       "put_policy",
	KindPutQuota:        "put_quota",
	KindDeleteNamespace: "delete_namespace",
	KindDeleteNode:      "delete_node",
	KindDeletePool:      "delete_pool",
	KindDeletePolicy:    "delete_policy",
	KindAllocate:        "allocate",
	KindRelease:         "release",
	KindBind:            "bind",
	KindUnbind:          "unbind",
	KindSnapshot:        "snapshot",
	KindHeartbeat:       "heartbeat",
}

// String returns the JSON key of the body, such as "put_pool".
func (k Kind) String() string { return kindNames[k] }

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

// isValid reports whether k is one of the declared kinds.
func (k Kind) isValid() bool { return k >= KindPutNamespace && k <= KindHeartbeat }

// checkObject returns an error unless a snapshot can list a body of this kind.
func (k Kind) checkObject() error {
	if k <= KindPutQuota || k == KindAllocate || k == KindBind {
		return nil
	}
	return fmt.Errorf("%s is not allowed in a snapshot: expected put_*, allocate or bind", k)
}
