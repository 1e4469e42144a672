// Package model is an executable specification of Plimsoll's verdicts, for tests only.
//
// It follows the reference pages for the ledger, the rules, gaps and snapshots, and shares no logic with the
// product. It stores only what the reference calls frozen or remembered. Every total and every condition is
// recomputed from all live objects before and after each action, so an action costs time linear in the state.
package model

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Pricing selects the values at which held devices are charged to pool counters.
type Pricing int

const (
	// PricingFrozen is the specified behavior: a charge is fixed when its device gains its first hold.
	PricingFrozen Pricing = iota
	// PricingCurrentInventory is a baseline for comparison. Like a scheduler or an audit of current state, it
	// prices held devices from the newest put_pool, so it misses capacity resurrection. See journal/studies/trace-tests.md.
	PricingCurrentInventory
)

// Ledger is the state of one cluster.
type Ledger struct {
	pricing     Pricing
	namespaces  map[string]*published[action.PutNamespace]
	nodes       map[string]*published[action.PutNode]
	pools       map[string]*published[action.PutPool]
	policies    map[policyKey]*action.PutPolicy
	quotas      map[string]action.Amounts
	pods        map[string]*pod
	claims      map[string]*claim
	heldDevices map[deviceKey]*heldDevice
	// pinnedEntries has copies of the entries that replaceHolds is replacing.
	pinnedEntries []*entry
	// formerCosts has what each omitted device consumed of the charged counters for which the last put_pool had no limit or no device.
	formerCosts map[deviceKey]action.Amounts
	// pendingRenames has the new name of each charged pool counter that devices have replaced while it was still listed.
	pendingRenames map[counterKey]string
	// stepwiseRenames has those of pendingRenames that began while other devices still consumed the former counter.
	stepwiseRenames set[counterKey]
	// lastLimits and baselines cover the pool and device counters that are listed or in use.
	lastLimits map[counterKey]int64
	baselines  map[counterKey]int64
	// onceListed has those of them that a put_pool has listed, and relisted those that the current action has listed after a withdrawal.
	onceListed, relisted set[counterKey]
	reportedUnprotected  set[string]
	coverage             []action.CoverageGap

	definitions       map[namedKey]*published[action.PutCounter]
	holders           map[string]*holder
	deviceBaselines   map[accountKey]deviceBaseline
	unconfirmedRaises map[accountKey]unconfirmedRaise
	// uncheckedDevices has the undefined devices in use that gained a holder outside a snapshot, with the first such version.
	uncheckedDevices map[namedKey]int64
	// holderNodeUIDs has, for an undefined device, the UID of its node in the last snapshot that added a holder.
	holderNodeUIDs map[namedKey]string
	// holderVersions has the version that last changed each holder.
	holderVersions map[string]int64
	// poolDedications has the last tenant of each pool without a node.
	poolDedications map[string]string
	// volumeUsers maps a volume and each tenant that has held it since it was erased to whether that tenant could write.
	volumeUsers map[string]map[string]bool
	// unerasedUsers is volumeUsers without the uncertain erasures, and unerasedConflicts has the conditions that result.
	unerasedUsers     map[string]map[string]unerasedUser
	unerasedConflicts set[Condition]
	roleBindings      map[policyKey]*action.PutRoleBinding
	// actionCount is the ordinal of the current action, through all epochs. holderActions has the one that last changed each holder.
	actionCount   int
	holderActions map[string]int
	// lastStaleNodeActions and lastStaleDeviceActions have the ordinal of the last action whose holders can be a predecessor's.
	lastStaleNodeActions   map[string]int
	lastStaleDeviceActions map[namedKey]int
	// isUnchecked belongs to the last action.
	isUnchecked bool
	// bindCount is the number of binds that have changed a node or requests.
	bindCount int
	// withdrawals has the time since which each retained node resource and pool has not been published.
	withdrawals map[api.Subject]time.Time
	// strandedSince has the time since which each counter of the family stranded has had a holder after every action.
	strandedSince map[namedKey]time.Time
	// raisedFrom has the baseline from which a republish raised the limit of a counter in use.
	raisedFrom map[counterKey]int64
	// foreignWrites has the owner of each object that has been written on behalf of another tenant.
	foreignWrites map[api.Subject]string
	// lostGrants has each claim that was released or reduced in use, with what it must regain.
	lostGrants map[string]grants
	// chargedCapacities has the device counters that the current action has charged, other than by a rename.
	chargedCapacities set[counterKey]
	// lastMeasurement is that of the present state, or nil.
	lastMeasurement *measurement
	now             time.Time
}

// published is the newest definition of an object that stays in force after its deletion while it is in use.
type published[Body any] struct {
	body      *Body
	isDeleted bool
	// isRetained marks a pool or a device counter whose deletion waits for that of its node.
	isRetained bool
	// isAwaited marks a pool that has only been stated as incomplete.
	isAwaited bool
}

type pod struct {
	namespace, tenant, node string
	requests                action.Amounts
	unchargedRequests       action.Amounts
	claims                  []string
	ingress                 action.Ingress
	workload                string
	hostAccess              []string
	// dedication is the tenant of its node, as far as host access is concerned: a deleted node counts only for the pods
	// that had host access on it before, and its return does not take their own node from them.
	dedication string
	// isUntrusted is whether its namespace was adoptable at its last bind, and it is no infrastructure.
	isUntrusted bool
	// bindOrdinal is Ledger.bindCount at the last change of its node or requests.
	bindOrdinal int
	// changedAt is Ledger.actionCount at that change.
	changedAt int
	// isChangedBySnapshot reports that this was a snapshot.
	isChangedBySnapshot bool
	// uncheckedResources has the requests that a bind has raised while its node was unknown.
	uncheckedResources set[string]
	// isPlacementUnchecked reports that a bind has put it on its node, which has been unknown since.
	isPlacementUnchecked bool
}

type claim struct {
	namespace, tenant string
	// entries is ordered from oldest to newest.
	entries []*entry
	// droppedIdentities has, for each device, the oldest identity of the entries that the last allocate dropped or resized.
	droppedIdentities map[deviceKey]*identity
}

func (c *claim) isPlatformAdmin() bool {
	return c.tenant == "" && slices.ContainsFunc(c.entries, func(held *entry) bool { return held.Admin })
}

type entry struct {
	action.Entry
	state entryState
	// charged is Amounts under the present names of the device's capacities.
	charged action.Amounts
	// isChanged is set during the allocate that adds or resizes the entry, and wasChanged from then until the next.
	isChanged, wasChanged bool
	// identity is the device as it was published when the entry took its UUID, or nil.
	identity *identity
}

type identity struct {
	action.Device
	version int64
}

type entryState int

const (
	entryPending entryState = iota
	entryAdmin
	entryShare
	entryExclusive
)

func (e *entry) isHold() bool { return e.state == entryShare || e.state == entryExclusive }

func (e *entry) getDeviceKey() deviceKey { return deviceKey{e.Pool, e.Device} }

type heldDevice struct {
	lastDefinition action.Device
	frozenCharge   map[string]int64
	// hasStepwiseCharge reports that a stepwise rename has moved the charge since the device was last listed.
	hasStepwiseCharge bool
	// renames has the former and the new capacity of each rename that its shares have followed, by former name.
	renames map[string][2]action.Amount
}

type policyKey struct{ namespace, name string }

type deviceKey struct{ pool, device string }

type counterKind int

const (
	poolCounter counterKind = iota
	deviceCounter
	nodeCounter
	quotaCounter
)

// counterKey identifies a counter. Its owner is a pool, a node or a tenant, depending on kind.
type counterKey struct {
	kind                counterKind
	owner, device, name string
}

func (k counterKey) isInPool() bool { return k.kind == poolCounter || k.kind == deviceCounter }

func (k counterKey) getSubject() api.Subject {
	switch k.kind {
	case quotaCounter:
		return api.Subject{Tenant: k.owner, Counter: k.name}
	case nodeCounter:
		return api.Subject{Node: k.owner, Counter: k.name}
	default:
		return api.Subject{Pool: k.owner, Device: k.device, Counter: k.name}
	}
}

type set[Key comparable] map[Key]bool

// addIf adds key to the set if condition holds.
func (s set[Key]) addIf(condition bool, key Key) {
	if condition {
		s[key] = true
	}
}

// NewLedger returns the state of a cluster before its first action.
func NewLedger(pricing Pricing) *Ledger {
	return &Ledger{
		pricing:                pricing,
		namespaces:             map[string]*published[action.PutNamespace]{},
		nodes:                  map[string]*published[action.PutNode]{},
		pools:                  map[string]*published[action.PutPool]{},
		policies:               map[policyKey]*action.PutPolicy{},
		quotas:                 map[string]action.Amounts{},
		pods:                   map[string]*pod{},
		claims:                 map[string]*claim{},
		heldDevices:            map[deviceKey]*heldDevice{},
		formerCosts:            map[deviceKey]action.Amounts{},
		lastLimits:             map[counterKey]int64{},
		relisted:               set[counterKey]{},
		onceListed:             set[counterKey]{},
		baselines:              map[counterKey]int64{},
		reportedUnprotected:    set[string]{},
		definitions:            map[namedKey]*published[action.PutCounter]{},
		holders:                map[string]*holder{},
		poolDedications:        map[string]string{},
		volumeUsers:            map[string]map[string]bool{},
		roleBindings:           map[policyKey]*action.PutRoleBinding{},
		withdrawals:            map[api.Subject]time.Time{},
		raisedFrom:             map[counterKey]int64{},
		holderNodeUIDs:         map[namedKey]string{},
		uncheckedDevices:       map[namedKey]int64{},
		holderVersions:         map[string]int64{},
		pendingRenames:         map[counterKey]string{},
		holderActions:          map[string]int{},
		lastStaleNodeActions:   map[string]int{},
		lastStaleDeviceActions: map[namedKey]int{},
		stepwiseRenames:        set[counterKey]{},
		unerasedUsers:          map[string]map[string]unerasedUser{},
		lostGrants:             map[string]grants{},
		foreignWrites:          map[api.Subject]string{},
	}
}

func (l *Ledger) getNamespaceOwner(name string) string {
	if namespace := l.namespaces[name]; namespace != nil && !namespace.body.System {
		return namespace.body.Tenant
	}
	return ""
}

func (l *Ledger) getNodeTenant(name string) string {
	if node := l.nodes[name]; node != nil {
		return node.body.Tenant
	}
	return ""
}

func (l *Ledger) getPoolTenant(name string) string {
	if pool := l.pools[name]; pool != nil {
		return pool.body.Tenant
	}
	return ""
}

func isAnotherTenant(first, second string) bool {
	return first != "" && second != "" && first != second
}
