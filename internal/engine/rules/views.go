package rules

import "github.com/to-harbor/plimsoll/api"

// Bounds on one item of evidence.
const (
	MaxHolders      = 5
	MaxRepublishes  = 5
	MaxNamedTenants = 5
)

// View is a read-only subject: its state after the current action, and what that action did to it. For a finding there
// is no current action. The strings that it returns may be kept.
type View interface {
	// GetSubject returns every field that identifies the subject. A rule keeps its SubjectFields.
	GetSubject() api.Subject
	// AppendTenants appends the tenants that a violation affects, besides that of the subject. It may append "",
	// and repeat a tenant.
	AppendTenants(tenants []string) []string
}

// SortedTenantsView is a View that has the result of AppendTenants in a list that many alerts can share.
type SortedTenantsView interface {
	// ListSortedTenants returns the distinct non-empty names in order. The list and its
	// strings are in the Go heap and immutable.
	ListSortedTenants() []string
}

// LocatedView is a View whose subject is on nodes that its fields may not name.
type LocatedView interface {
	// AppendNodes appends the nodes on which the subject breaks rule. It may append "" and repeat a node.
	AppendNodes(nodes []string, rule *Rule) []string
}

// ChargedView is a View that can list more holders than evidence has.
type ChargedView interface {
	// ListHolders returns every holder that charges the subject directly, in no order.
	ListHolders() []api.Holder
}

// CounterKind says what a counter limits.
type CounterKind uint8

// The counter kinds.
const (
	QuotaCounter CounterKind = iota
	NodeCounter
	PoolCounter
	DeviceCounter
	QueueCounter
)

// CounterView is a counter. It is evaluated only while its use exceeds its limit or its baseline, or it is in a
// condition.
type CounterView interface {
	View
	GetKind() CounterKind
	IsOverLimit() bool
	// IsRaised reports whether the action added a charge that is evaluated, and left the use higher than it was.
	IsRaised() bool
	// IsNewlyOverInSnapshot reports whether the action is a snapshot, before which the use was within the limit.
	IsNewlyOverInSnapshot() bool
	// IsLimitLowered reports whether the action lowered the limit, or gave the counter its first, and existing charges
	// that it stated are not the reason for an excess.
	IsLimitLowered() bool
	// IsAboveBaseline reports whether the use exceeds the baseline from before the action, which raised the use or the limit.
	IsAboveBaseline() bool
	// IsInflated reports whether the use exceeds a limit from which a republish has raised the counter.
	IsInflated() bool
	// IsAdmitted reports whether the counter's node itself granted a charge that the action added.
	IsAdmitted() bool
	// IsReplaced reports whether the action replaced the counter's node or device by another of the same name.
	IsReplaced() bool
	// MayRestateQuota reports whether the action is a snapshot that replaces an exceeded put_quota of the charging tenant by named counters.
	MayRestateQuota() bool
	// IsExcessUnconfirmed reports whether the limit is exceeded only with the holders of a source that a snapshot has omitted.
	IsExcessUnconfirmed() bool
	// IsExcessStale reports whether the use would fit the limit without the holders that the last replacement found.
	IsExcessStale() bool
	// IsSuccessorOverInSnapshot reports whether the action is a snapshot that has raised the use without those holders above the limit.
	IsSuccessorOverInSnapshot() bool
	HasZeroLimit() bool
	// IsFirstLimit reports whether the counter had no limit before the action.
	IsFirstLimit() bool
	// IsRaiseUnconfirmed reports whether IsInflated is true only for a raise that came with a new UID or with repriced charges.
	IsRaiseUnconfirmed() bool
	// IsBaselineClamped reports whether the baseline that the use exceeds is only the lower bound of a limit that was published clamped.
	IsBaselineClamped() bool
	// IsUnitAmbiguous reports whether the use has terms in several stated units, and converting them can change IsOverLimit.
	IsUnitAmbiguous() bool
	// FindRequiredInference returns the lowest inference whose charges, with those of the lower ones, exceed the limit.
	FindRequiredInference() RenameInference
	// IsUnlistedCapacity reports whether the counter is a capacity without a known limit, of a device that lists others.
	IsUnlistedCapacity() bool
	// FormatName returns "node7/gpu memory", and FormatUsage "120Gi of 80Gi".
	FormatName() string
	FormatUsage() string
	// FormatFormerLimit returns the limit from which a republish has raised the counter, or "".
	FormatFormerLimit() string
	// DescribeUsage adds the use, the largest holders and the republishes.
	DescribeUsage(*api.Evidence)
	// DescribeCharge and DescribeLimitChange set Evidence.Change.
	DescribeCharge(*api.Evidence)
	DescribeLimitChange(*api.Evidence)
}

// DeviceView is a device with its holds. It is evaluated when an entry or a republish changes them.
type DeviceView interface {
	View
	CountHolds() (exclusiveCount, shareCount int)
	// HasNewHold reports whether the action added one of the holds.
	HasNewHold() bool
	// IsHidden reports whether the device is held and no longer published, and charges no pool counter.
	IsHidden() bool
	// FormatName returns "node7/gpu gpu-0".
	FormatName() string
	// DescribeHolds adds the oldest holds and the republishes.
	DescribeHolds(*api.Evidence)
	// DescribeNewHold sets Evidence.Change.
	DescribeNewHold(*api.Evidence)
}

// DriftView is a pool counter whose charges may differ from the published inventory.
type DriftView interface {
	View
	// HasRepublishes reports whether a republish hides or misprices one of its charges.
	HasRepublishes() bool
	// FormatAmounts returns the use in the ledger, and that for which the published inventory accounts.
	FormatAmounts() (charged, published string)
	// DescribeUsage adds the use, the largest holders and the republishes.
	DescribeUsage(*api.Evidence)
}

// EntryView is an entry of a claim, other than an admin entry.
type EntryView interface {
	View
	GetClaim() api.Holder
	// GetNode returns the node of the entry's pool, or "".
	GetNode() string
	// IsNew reports whether the action added the entry.
	IsNew() bool
	// IsPending reports whether the entry has no hold, because its pool does not list the device.
	IsPending() bool
	IsPoolKnown() bool
	// IsInventoryAwaited reports whether the pool has only been stated as incomplete.
	IsInventoryAwaited() bool
	// IsInventoryProvisional reports whether the pool's newest inventory is provisional.
	IsInventoryProvisional() bool
	// DescribeAddition sets Evidence.Change.
	DescribeAddition(*api.Evidence)
}

// OccupancyView is the pods on a dedicated node, or the entries in a dedicated pool, that belong to one other tenant
// or to one untrusted namespace. There is at least one.
type OccupancyView interface {
	View
	// IsUntrusted reports whether they are the pods of an untrusted namespace.
	IsUntrusted() bool
	// HasNewMember reports whether the action put one of them there.
	HasNewMember() bool
	// IsRededicated reports whether the action changed the tenant of the node or pool.
	IsRededicated() bool
	// IsReplaced reports whether the action replaced the node by another of the same name.
	IsReplaced() bool
	// AreMembersStale reports whether the last replacement of the node found all of them.
	AreMembersStale() bool
	GetDedicatedTenant() string
	// DescribeMembers adds the newest pods or claims.
	DescribeMembers(*api.Evidence)
	// DescribeChange adds those that the action is to blame for, and sets Evidence.Change.
	DescribeChange(*api.Evidence)
}

// RejectionView is a node's refusal of a scheduled pod for lack of a resource.
type RejectionView interface {
	View
	GetPod() api.Holder
	// WasWithinLimit reports whether the node's use of the resource was within its limit before the action.
	WasWithinLimit() bool
	// DescribeUsage adds the use and the largest holders, if the node has such a counter.
	DescribeUsage(*api.Evidence)
}

// ClaimView is a live claim with its entries.
type ClaimView interface {
	View
	GetClaim() api.Holder
	HasTenant() bool
	HasAdminEntry() bool
	// FindNewAdminEntry returns the last admin entry that the action added.
	FindNewAdminEntry() (pool, device string, found bool)
}

// ReleasedClaimView is a claim that was released or reduced while a pod listed it. A pod still lists it, and it has
// not regained what it lost.
type ReleasedClaimView interface {
	View
	GetClaim() api.Holder
	// IsReleasedInUse reports whether the action released or reduced it, and one of the pods listed it before the action.
	IsReleasedInUse() bool
	IsClaimLive() bool
	// GetLostDevice returns the first device of which the action took something from a claim that stays live.
	GetLostDevice() string
	// ListPods returns the first MaxHolders of the pods, and the number of all.
	ListPods() (first []api.Holder, count int)
}

// ListingView is a pod with one of the claims that it lists.
type ListingView interface {
	View
	GetPod() api.Holder
	GetClaim() api.Holder
	// IsNew reports whether the pod lists the claim since the action.
	IsNew() bool
	IsClaimLive() bool
	// IsClaimReleased reports whether the claim is the subject of a ReleasedClaimView.
	IsClaimReleased() bool
	// IsClaimOfOtherTenant reports whether the claim is live, and both have a tenant but not the same.
	IsClaimOfOtherTenant() bool
	// HasPlatformAdminAccess reports whether the pod has a tenant, and the claim has none and an admin entry.
	HasPlatformAdminAccess() bool
	// IsClaimGranted reports whether the action made the claim live, or gave one without a tenant its first admin entry.
	IsClaimGranted() bool
}

// NamespaceView is a namespace with the number of its pods, claims and policies.
type NamespaceView interface {
	View
	GetOwner() string
	// GetOwnerBefore returns the owner from before the action.
	GetOwnerBefore() string
	// IsAdopted reports whether the action gave an adoptable namespace its owner.
	IsAdopted() bool
	// GetIgnoredOwner returns the tenant that is stated for a system namespace, and whether the action changed it.
	GetIgnoredOwner() (tenant string, isChanged bool)
	CountObjects() (podCount, claimCount int)
	// HasOlderObject reports whether a pod or claim was in it before the action and still is.
	HasOlderObject() bool
	// HasFormerOwners reports whether a pod or claim has another tenant than the owner, or lacks the owner.
	HasFormerOwners() bool
	// ListFormerOwners returns the sorted tenants of those pods and claims.
	ListFormerOwners() []string
	// CountUnprotectedPods returns the pods that need an all_pods policy which the namespace of a tenant lacks: those
	// that are stated as open, and those whose source states no ingress.
	CountUnprotectedPods() (openCount, unstatedCount int)
	// CountOpenPodsBefore returns that openCount from before the action. It includes the pods by which the action
	// has lowered a reported unstatedCount, since a source that starts to state their ingress adds no pod.
	CountOpenPodsBefore() int
	// IsReported reports whether an earlier action left an unstatedCount above 0, with no all_pods policy or new owner
	// since. If that raised no alert, it counts only for an action that does not raise unstatedCount.
	IsReported() bool
}

// PolicyView is a network policy with the other tenants that it admits.
type PolicyView interface {
	View
	AdmitsOtherTenant() bool
	// ListAdmittedTenants returns up to MaxNamedTenants+1 of them.
	ListAdmittedTenants() []string
	// ListNewTenants returns up to MaxNamedTenants+1 that it did not admit before the action. It returns none if they
	// result from an adoption.
	ListNewTenants() []string
}

// WriteView is an object that has been written on behalf of a tenant which did not own it.
type WriteView interface {
	View
	// FormatName returns "pod acme-prod/web-1" or "the quota of acme".
	FormatName() string
	// GetWrite returns the tenant for which the action writes the object, the owner, and the kind of the body.
	GetWrite() (writer, owner, kind string)
}
