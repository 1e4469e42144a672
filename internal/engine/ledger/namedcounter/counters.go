// Package namedcounter holds the named counters of one cluster: their definitions, the charges of their holders, and the
// sums. docs/reference/ledger.md specifies them.
//
// Changes take effect at once, and FinishAction evaluates the difference that a whole action made. The cost of a change
// is that of its body times the depth of the counter, except that a new parent visits the counter's descendants.
package namedcounter

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

type handle = records.Handle

// Set is the named counters of one cluster.
type Set struct {
	context *batch.Context
	// getOwner returns the tenant that owns a namespace now.
	getOwner func(namespace string) string
	// findNodeUID returns the UID of a live node, or "".
	findNodeUID func(node string) string
	timers      Timers

	// These are stored. definitions is keyed as counters is, and volumeUsers by a volume and a tenant.
	definitions, holders, volumeUsers records.Table
	// These are stored too, and keyed by encodeResourceKey.
	baselines, formerLimits, unconfirmedRaises records.Table
	// uncheckedDevices is stored, and keyed as counters is. It has the undefined devices in use that gained a holder outside
	// a snapshot, or in one that has their node. The holders that the first definition of any other finds may be those of a predecessor.
	uncheckedDevices records.Table
	// replacements is stored, and keyed as counters is. It has findLastStaleStamp of each device that has been in use since it got its UID.
	replacements records.Table

	counters records.Map[counter]
	// accounts is keyed by the handle of a counter and a resource.
	accounts records.Map[account]
	// drawn is what all drawers take from a holder, keyed by that holder, a counter and a resource.
	drawn records.Map[uint128.Value]
	// These hold the elements of each counter's lists.
	childLinks, accountLinks, holderLinks, userLinks records.Links
	// unownedHolders lists, by namespace, the holders that have no tenant.
	unownedHolders records.Multimap
	detachedCount  int
	// podHolders lists, by pod, the podHolderCount holders that end with one.
	podHolders     records.Multimap
	podHolderCount int
	// unconfirmedCount is the number of holders with isUnconfirmed.
	unconfirmedCount int
	// overflowedCount is the number of holders with a replaceableBitmap.
	overflowedCount int
	volumeTree      volumeTree
	// These are caches, which CountBytes leaves out.
	tenantIndexes map[handle]tenantIndex
	chargeOffsets chargeOffsets
	unitDetectors map[action.Family]*amount.MixDetector

	// These belong to the current action.
	holderChanges  records.Changes[string, holderChange]
	counterChanges []counterChange
	accountChanges []accountChange
	conversions    []conversion
	// addedVolumeUsers has the keys that volumeUsers lacked before it, or lacked as writers.
	addedVolumeUsers map[string]firstUse
	// listedRules has the rules of the families that a snapshot lists.
	listedRules map[api.Rule]bool
	// omittedSources has the Snapshot.OmittedSources of a snapshot.
	omittedSources map[string]bool

	// These are buffers.
	key, value       records.Writer
	subject, related holderBuffer
	accountView      accountView
	counterView      counterView
}

// New returns an empty set.
func New(context *batch.Context, getOwner, findNodeUID func(name string) string, timers Timers) *Set {
	return &Set{context: context, getOwner: getOwner, findNodeUID: findNodeUID, timers: timers}
}

// ListTables returns the stored tables in the order in which they are restored.
func (s *Set) ListTables() []records.StoredTable {
	return []records.StoredTable{
		{Table: &s.definitions, Restore: s.restoreDefinition},
		{Table: &s.volumeUsers, Restore: s.restoreVolumeUser},
		{Table: &s.holders, Restore: s.restoreHolder},
	}
}

// ListResourceTables returns the stored tables that are restored after those of all trackers.
func (s *Set) ListResourceTables() []records.StoredTable {
	return []records.StoredTable{
		{Table: &s.baselines, Restore: s.restoreBaseline},
		{Table: &s.uncheckedDevices, Restore: func(key, value string) error {
			s.uncheckedDevices.Add(key, value)
			return nil
		}},
		{Table: &s.formerLimits, Restore: s.restoreFormerLimit},
		{Table: &s.replacements, Restore: s.restoreReplacement},
		{Table: &s.unconfirmedRaises, Restore: s.restoreUnconfirmedRaise},
	}
}

// ListContainers returns every container.
func (s *Set) ListContainers() []records.Container {
	return []records.Container{
		&s.definitions, &s.holders, &s.volumeUsers, &s.counters, &s.accounts, &s.drawn,
		&s.childLinks, &s.accountLinks, &s.holderLinks, &s.userLinks, &s.unownedHolders, &s.podHolders, &s.chargeOffsets, &s.baselines, &s.uncheckedDevices, &s.formerLimits,
		&s.replacements, &s.unconfirmedRaises,
	}
}

// HasDetachedCounters reports whether the parents of some counter form a cycle or exceed MaxDepth.
func (s *Set) HasDetachedCounters() bool { return s.detachedCount > 0 }

// counter is a counter that has a definition, a charge, a child or a history.
//
// Invariant: parent is declaredParent unless isDetached is set, and then 0. So following parent ends within MaxDepth steps.
type counter struct {
	// definition is the record in Set.definitions, or 0.
	definition             handle
	declaredParent, parent handle
	// children lists the counters whose declaredParent this is, and holders those that charge it directly.
	children, accounts, holders, users records.List
	// exclusiveCount is the number of holds that are not shared. Of a volume, it is the number of users that wrote it.
	exclusiveCount uint32
	// ownedCount is the number of holds that have a tenant.
	ownedCount uint32
	// changeIndex is the index in Set.counterChanges plus 1, or 0 if the current action has not touched the counter.
	changeIndex uint32
	// family is an index of action.Families.
	family     uint8
	isDetached bool
	// isDeleted marks a definition that lasts only as long as the counter is charged.
	isDeleted bool
	// isUnhealthy is PutCounter.Unhealthy of the definition.
	isUnhealthy bool
	// conditions are those of the counter as a whole.
	conditions rules.Mask
}

func (c *counter) getFamily() action.Family { return action.Families[c.family] }

// counterChange is a counter that the current action touched.
type counterChange struct {
	counter handle
	// parentBefore is counter.parent before the action.
	parentBefore handle
	// addedBy is the last holder that newly charges the counter and is not exempt as existing, or 0.
	addedBy handle
	// innerAddedBy is the addedBy of innerVolume, a volume below this one that is in conflict with it, or 0.
	innerAddedBy, innerVolume handle
	// isAdmitted reports that any such holder is marked as admitted.
	isAdmitted bool
	// erasure is the highest of the holders of the volume that the action deleted.
	erasure rules.Erasure
	// isReplaced reports that the action defined the counter with a new UID.
	isReplaced bool
	// hasDroppedCharge reports that an edit has lowered a charge on the counter, which its holder had no room to keep.
	hasDroppedCharge bool
	// hadOtherUID reports that this UID was not its first.
	hadOtherUID bool
	// holderNodeUID is uncheckedDevice.nodeUID of a device that the action gave its first definition.
	holderNodeUID string
}

// encodeCounterKey returns a key that is valid until the next use of s.key.
func (s *Set) encodeCounterKey(family action.Family, name string) string {
	return s.key.Reset().WriteInteger(int64(slices.Index(action.Families, family))).WriteStrings(name).String()
}

func decodeCounterKey(key string) (family action.Family, name string, err error) {
	reader := records.NewReader(key)
	family = readFamily(&reader)
	name = reader.ReadString()
	return family, name, reader.Finish()
}

func readFamily(reader *records.Reader) action.Family {
	index := reader.ReadInteger()
	if index >= int64(len(action.Families)) {
		reader.Fail()
		return action.Families[0]
	}
	return action.Families[index]
}

func (s *Set) getName(target handle) string {
	_, name, _ := decodeCounterKey(s.counters.GetKey(target))
	return name
}

func (s *Set) findCounter(family action.Family, name string) handle {
	return s.counters.Find(s.encodeCounterKey(family, name))
}

// ensureCounter returns a counter, which the current action has then touched.
func (s *Set) ensureCounter(family action.Family, name string) handle {
	countBefore := s.counters.Len()
	target := s.counters.Ensure(s.encodeCounterKey(family, name), counter{family: uint8(slices.Index(action.Families, family))})
	if family == action.FamilyVolume && s.counters.Len() > countBefore {
		s.addVolume(target)
	}
	s.touchCounter(target)
	return target
}

func (s *Set) touchCounter(target handle) *counterChange {
	touched := s.counters.Get(target)
	if touched.changeIndex == 0 {
		s.counterChanges = append(s.counterChanges, counterChange{counter: target, parentBefore: touched.parent})
		touched.changeIndex = uint32(len(s.counterChanges))
	}
	return &s.counterChanges[touched.changeIndex-1]
}
