package rules

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// This file has the views that the trackers of a ledger implement, besides CounterView and DeviceView.

// PlainCounter implements the part of CounterView that only the counters of nodes and pools have.
type PlainCounter struct{}

// IsAboveBaseline implements CounterView.
func (PlainCounter) IsAboveBaseline() bool { return false }

// IsInflated implements CounterView.
func (PlainCounter) IsInflated() bool { return false }

// IsAdmitted implements CounterView.
func (PlainCounter) IsAdmitted() bool { return false }

// IsReplaced implements CounterView.
func (PlainCounter) IsReplaced() bool { return false }

// IsExcessUnconfirmed implements CounterView.
func (PlainCounter) IsExcessUnconfirmed() bool { return false }

// MayRestateQuota implements CounterView.
func (PlainCounter) MayRestateQuota() bool { return false }

// IsExcessStale implements CounterView.
func (PlainCounter) IsExcessStale() bool { return false }

// HasZeroLimit implements CounterView. It matters only if IsReplaced is true.
func (PlainCounter) HasZeroLimit() bool { return false }

// IsSuccessorOverInSnapshot implements CounterView.
func (PlainCounter) IsSuccessorOverInSnapshot() bool { return false }

// IsFirstLimit implements CounterView.
func (PlainCounter) IsFirstLimit() bool { return false }

// IsRaiseUnconfirmed implements CounterView.
func (PlainCounter) IsRaiseUnconfirmed() bool { return false }

// IsBaselineClamped implements CounterView.
func (PlainCounter) IsBaselineClamped() bool { return false }

// IsUnitAmbiguous implements CounterView.
func (PlainCounter) IsUnitAmbiguous() bool { return false }

// FindRequiredInference implements CounterView.
func (PlainCounter) FindRequiredInference() RenameInference { return NoRename }

// IsUnlistedCapacity implements CounterView.
func (PlainCounter) IsUnlistedCapacity() bool { return false }

// FormatFormerLimit implements CounterView.
func (PlainCounter) FormatFormerLimit() string { return "" }

// NamedCounterView is a named counter as a whole. Each of its resources is a CounterView.
type NamedCounterView interface {
	View
	GetFamily() action.Family
	// IsDefined reports whether a put_counter is in force.
	IsDefined() bool
	// IsUnhealthy reports whether that put_counter is marked as unhealthy.
	IsUnhealthy() bool
	// IsOverdue reports whether a counter of action.FamilyStranded has had a holder for WithdrawalDelay.
	IsOverdue() bool
	// CountHolders returns the number of holders that charge it directly.
	CountHolders() int
	// HasExclusiveHold reports whether a hold is not shared. For a volume, those since it was last erased count too.
	HasExclusiveHold() bool
	// IsHeldByTenant reports whether a holder of a volume has a tenant.
	IsHeldByTenant() bool
	// CountUsers returns the number of tenants that have held a volume since it was last erased.
	CountUsers() int
	// FindInnerConflict returns a volume below this one that another tenant has held, not all of them read-only, or "".
	FindInnerConflict() string
	// FindLowestErasure returns the least likely erasure that would have prevented a conflict of a volume.
	FindLowestErasure() Erasure
	// HasNewHolder reports whether the action added a holder, or made its hold exclusive, other than as an existing one.
	HasNewHolder() bool
	// HasAdmittedHolder reports whether any such new holder is marked as admitted.
	HasAdmittedHolder() bool
	// FormatName returns "host port node7/TCP/8443".
	FormatName() string
	// DescribeHolders adds the newest holders, and DescribeNewHolder sets Evidence.Change.
	DescribeHolders(*api.Evidence)
	DescribeNewHolder(*api.Evidence)
}

// RoleBindingView is a role binding with the owners of its namespaces.
type RoleBindingView interface {
	View
	GetRole() string
	IsClusterWide() bool
	// HasOwner reports whether it is in the namespace of a tenant.
	HasOwner() bool
	NamesAllNamespaces() bool
	// ListGrantees returns the sorted owners of the namespaces of its subjects, other than its own.
	ListGrantees() []string
	// FindGainedPermission returns a permission that its role did not have before the action, or "".
	FindGainedPermission() string
	// IsWidened reports whether it reaches a tenant that it did not reach before the action, other than by an adoption, or
	// did reach one and has gained a permission.
	IsWidened() bool
}

// NodeKind says whether a node is dedicated to the tenant of a pod on it.
type NodeKind uint8

// The node kinds.
const (
	SharedNode NodeKind = iota
	OwnNode
)

// WorkloadView is the pods with host access of one workload in the namespace of a tenant, or one such pod.
type WorkloadView interface {
	View
	CountPods(NodeKind) int
	// IsWidened reports whether the action gave one of those pods more access, other than by an adoption.
	IsWidened(NodeKind) bool
	// DescribePods adds the newest of those pods. It returns the one that was widened, or else the newest, and sets
	// Evidence.Node to its node.
	DescribePods(NodeKind, *api.Evidence) (example api.Holder, access []string)
}

// WithdrawalView is a node's resource or a pool whose limits are in force but not published.
type WithdrawalView interface {
	View
	// IsOverdue reports whether that has lasted WithdrawalDelay.
	IsOverdue() bool
}
