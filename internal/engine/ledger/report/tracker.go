package report

import (
	"unsafe"

	"github.com/google/btree"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// MaxNamedConditions bounds the active conditions of one rule that alerts name by their own key. Further ones are named
// by the key of the rule's group, so that no action clears more keys than a result can hold.
const MaxNamedConditions = 1024

const (
	treeDegree = 32
	// maxUnsorted bounds the sorting that an action or a page of findings has to catch up with.
	maxUnsorted = 1024
	// conditionBytes is the size of a condition besides its subject and actor, with its share of both indexes.
	conditionBytes = 64
)

// status says whether a condition has been reported. The values are stored, and an action only raises them.
type status uint8

const (
	// silent conditions need no report.
	silent status = iota
	// suppressed conditions are reported once their rule is evaluated and no exception matches.
	suppressed
	// announced conditions have been part of an alert or activation.
	announced
	// named conditions are announced under their own key, so their end is reported.
	named
)

// condition is the header of an active condition. Its key is the rules.ConditionID, and its value the encoded subject
// followed by an actor: that of its pending cause, or else the one of all its violations, if they have only one.
type condition struct {
	// A frozen view reads these, so while there is one a change replaces the record.
	subjectLength uint16
	// cause is the one of pending whose actor is stored, or else rule.
	rule, cause ruleIndex
	status      status
	// reported has the rules that have announced the condition. pending has those whose violation is suppressed, until
	// they or the condition's own rule announce it.
	reported, pending causeSet
	// uncertainty is 0 unless the condition may not be real.
	uncertainty rules.Uncertainty
	// isExcepted caches Tracker.matchesException. No view reads it.
	isExcepted bool
	// isOverridden caches Tracker.standsForRelease: the condition is suppressed, but its finding is not excepted. No view reads it.
	isOverridden bool
	// recordCount is the number of records in the stages whose mask has the condition. It is above 0 between actions,
	// except from loading until the first Rebuild, and as hasEnded describes.
	recordCount int32
	// unsortedIndex is the index in ruleConditions.unsorted plus 1, or 0. No view reads it.
	unsortedIndex uint32
}

// ruleConditions indexes the active conditions of one rule.
type ruleConditions struct {
	// Each is in one of these. Most conditions of a storm end before anything reads them in subject order.
	sorted       *btree.BTreeG[store.Handle]
	unsorted     []store.Handle
	statusCounts [named + 1]int
	byteCount    int64
	// exceptedCounts counts those of statusCounts that have isExcepted.
	exceptedCounts [named + 1]int
	// overriddenCount counts the suppressed ones that have isOverridden.
	overriddenCount int
	// isGroupNamed reports that an alert or activation has named the rule's group, which has not cleared since.
	isGroupNamed bool
	// isUsed reports that the rule is in Tracker.usedRules.
	isUsed bool
}

func (c *ruleConditions) count() int {
	return c.statusCounts[silent] + c.statusCounts[suppressed] + c.countAnnounced()
}

func (c *ruleConditions) countAnnounced() int {
	return c.statusCounts[announced] + c.statusCounts[named]
}

// Tracker holds the active conditions of one ledger, whatever the settings say of their rules.
type Tracker struct {
	context    *batch.Context
	finder     Finder
	conditions store.Dictionary[condition]
	// byRule is indexed by ruleIndex.
	byRule []ruleConditions
	// usedRules has, in no order, the elements of byRule that have ever had a condition or a named group.
	usedRules []ruleIndex
	// pivot is the encoded subject for which the zero handle stands in a search of ruleConditions.sorted.
	pivot string
	// totals is nil after a change of the conditions or the settings. Every step of a cluster reads it.
	totals *totals
	// ReportUncheckedAlert is that of ledger.Options.
	ReportUncheckedAlert func(cluster string, version int64)
	// isActionUnchecked is set from MarkActionUnchecked until the end of its batch.
	isActionUnchecked bool
}

// NewTracker returns a tracker without conditions. finder describes them on demand.
func NewTracker(context *batch.Context, finder Finder) *Tracker {
	t := &Tracker{context: context, finder: finder, byRule: make([]ruleConditions, context.Rules.CountSlots())}
	t.conditions.Heap = context.Heap
	return t
}

// Free frees the conditions. The tracker must not be used afterwards.
func (t *Tracker) Free() { t.conditions.Free() }

// Grow must follow the addition of own rules to batch.Context.Rules.
func (t *Tracker) Grow() {
	t.byRule = append(t.byRule, make([]ruleConditions, t.context.Rules.CountSlots()-len(t.byRule))...)
}

func (t *Tracker) getRule(index ruleIndex) *rules.Rule { return t.context.Rules.Get(int(index)) }

// useRule returns the conditions of a rule that is about to get one, or a named group.
func (t *Tracker) useRule(index ruleIndex) *ruleConditions {
	conditions := &t.byRule[index]
	if !conditions.isUsed {
		conditions.isUsed, t.usedRules = true, append(t.usedRules, index)
	}
	return conditions
}

func getKey(id *rules.ConditionID) string { return unsafe.String(&id[0], len(id)) }

func (t *Tracker) find(id rules.ConditionID) store.Handle {
	return t.conditions.Find(store.HashKey(getKey(&id)), getKey(&id))
}

func (t *Tracker) getCondition(handle store.Handle) *condition {
	return &t.conditions.Get(handle).Header
}

func (t *Tracker) getID(handle store.Handle) (id rules.ConditionID) {
	copy(id[:], t.conditions.Get(handle).Key())
	return id
}

func splitValue(record *store.Record[condition]) (subject, actor string) {
	return record.Value()[:record.Header.subjectLength], record.Value()[record.Header.subjectLength:]
}

func (t *Tracker) getEncodedSubject(handle store.Handle) string {
	if handle == 0 {
		return t.pivot
	}
	subject, _ := splitValue(t.conditions.Get(handle))
	return subject
}

func (t *Tracker) insert(id rules.ConditionID, header condition, subject, actor string) store.Handle {
	if header.status == silent {
		actor = ""
	}
	header.subjectLength, header.isExcepted, header.isOverridden = uint16(len(subject)), false, false
	handle := t.conditions.Insert(store.HashKey(getKey(&id)), header, getKey(&id), subject+actor)
	index := t.useRule(header.rule)
	if len(index.unsorted) == maxUnsorted {
		t.sortConditions(index)
	}
	index.unsorted = append(index.unsorted, handle)
	t.getCondition(handle).unsortedIndex = uint32(len(index.unsorted))
	t.totals = nil
	index.statusCounts[header.status]++
	index.byteCount += int64(conditionBytes + len(subject) + len(actor))
	return handle
}

// sortConditions returns all conditions of one rule in subject order.
func (t *Tracker) sortConditions(index *ruleConditions) *btree.BTreeG[store.Handle] {
	if index.sorted == nil {
		index.sorted = btree.NewG(treeDegree, func(a, b store.Handle) bool { return t.getEncodedSubject(a) < t.getEncodedSubject(b) })
	}
	for _, handle := range index.unsorted {
		_, isRepeated := index.sorted.ReplaceOrInsert(handle)
		invariants.Assert(!isRepeated, "two conditions of one rule have the same subject")
		t.getCondition(handle).unsortedIndex = 0
	}
	index.unsorted = index.unsorted[:0]
	return index.sorted
}

// remove leaves the record readable until reclaim.
func (t *Tracker) remove(handle store.Handle) {
	record := t.conditions.Get(handle)
	index := &t.byRule[record.Header.rule]
	if position := record.Header.unsortedIndex; position == 0 {
		index.sorted.Delete(handle)
	} else if last := store.Pop(&index.unsorted); last != handle {
		index.unsorted[position-1] = last
		t.getCondition(last).unsortedIndex = position
	}
	t.totals = nil
	t.clearExcepted(&record.Header)
	index.statusCounts[record.Header.status]--
	index.byteCount -= int64(conditionBytes + len(record.Value()))
	t.conditions.Remove(store.HashKey(record.Key()), handle)
}

// update replaces the header, the encoded subject and the actor of a condition.
func (t *Tracker) update(handle store.Handle, header condition, subject, actor string) {
	record := t.conditions.Get(handle)
	if subjectBefore, actorBefore := splitValue(record); t.context.HasViews || subject != subjectBefore || actor != actorBefore {
		t.remove(handle)
		t.updateExcepted(t.insert(t.getID(handle), header, subject, actor))
		return
	}
	t.clearExcepted(&record.Header)
	t.byRule[header.rule].statusCounts[record.Header.status]--
	t.byRule[header.rule].statusCounts[header.status]++
	t.totals = nil
	header.subjectLength, header.unsortedIndex = record.Header.subjectLength, record.Header.unsortedIndex
	header.isExcepted, header.isOverridden = false, false
	record.Header = header
	t.updateExcepted(handle)
}

// resetStatus gives a condition newStatus, with its own rule as its only cause and no actor.
func (t *Tracker) resetStatus(handle store.Handle, newStatus status) {
	header := t.getCondition(handle)
	t.update(handle, t.newCondition(header.rule, header.rule, newStatus, header.recordCount), t.getEncodedSubject(handle), "")
}

// listHandles returns the conditions of one rule in subject order.
func (t *Tracker) listHandles(rule ruleIndex) (handles []store.Handle) {
	if index := &t.byRule[rule]; index.count() > 0 {
		t.sortConditions(index).Ascend(func(handle store.Handle) bool {
			handles = append(handles, handle)
			return true
		})
	}
	return handles
}

// hasEnded reports whether no record is in a condition. A reported one outlasts a coverage gap of its rule, because the
// source may have removed its objects only for want of seeing them.
func (t *Tracker) hasEnded(header *condition) bool {
	return header.recordCount == 0 &&
		(!t.context.Settings.IsUncovered(t.getRule(header.rule)) || t.selectOffCauses(header, header.reported) == header.reported)
}

func (t *Tracker) reclaim() { t.conditions.Reclaim(t.context.HasViews) }

func getGroupID(rule *rules.Rule) rules.ConditionID { return rules.NewConditionID(rule, api.Subject{}) }

// nameGroup returns the key of a rule's group, or "" if the rule has no announced condition.
func (t *Tracker) nameGroup(rule *rules.Rule) api.ConditionKey {
	index := &t.byRule[rule.GetIndex()]
	if index.countAnnounced() == 0 {
		return ""
	}
	index.isGroupNamed = true
	return getGroupID(rule).FormatKey()
}

// nameCondition returns the key whose clearing ends an announced condition, or "" if id is not active.
func (t *Tracker) nameCondition(id rules.ConditionID) api.ConditionKey {
	handle := t.find(id)
	if handle == 0 {
		return ""
	}
	header := *t.getCondition(handle)
	invariants.Assert(header.status >= announced, "a reported condition is not announced")
	if header.status != named && t.byRule[header.rule].statusCounts[named] >= MaxNamedConditions {
		return t.nameGroup(t.getRule(header.rule))
	}
	if header.status != named {
		header.status = named
		subject, actor := splitValue(t.conditions.Get(handle))
		t.update(handle, header, subject, actor)
	}
	return id.FormatKey()
}

// IsActive reports whether key is that of a condition, or of a group with an announced one, whose rule is not off.
func (t *Tracker) IsActive(key api.ConditionKey) bool {
	id, isValid := rules.ParseConditionKey(key)
	if !isValid {
		return false
	}
	if handle := t.find(id); handle != 0 {
		header := t.getCondition(handle)
		return header.status >= announced || !t.context.Settings.IsOff(t.getRule(header.rule))
	}
	for _, rule := range t.context.Rules.List() {
		if t.byRule[rule.GetIndex()].countAnnounced() > 0 && getGroupID(rule) == id {
			return true
		}
	}
	return false
}

// IndexSnapshotSubjects returns batch.Context.SnapshotSubjects for a snapshot that is about to be applied.
func (t *Tracker) IndexSnapshotSubjects() map[rules.ConditionID]struct{} {
	subjects := map[rules.ConditionID]struct{}{}
	for _, rule := range t.context.Rules.List() {
		for _, check := range rule.Checks {
			fields := check.GetSnapshotFields()
			if fields == nil {
				continue
			}
			for _, handle := range t.listHandles(getRuleIndex(rule)) {
				subjects[rules.NewConditionID(rule, rules.SelectFields(decodeSubject(t.getEncodedSubject(handle)), fields))] = struct{}{}
			}
		}
	}
	return subjects
}
