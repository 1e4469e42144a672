package report

import (
	"math"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// pendingFlag is added to the stored status of a condition that has isPending.
const pendingFlag status = 4

// Frozen is an immutable view of a Tracker.
type Frozen struct {
	conditions  *store.View[condition]
	namedGroups []*rules.Rule
	// ruleNames is indexed by ruleIndex.
	ruleNames []api.Rule
}

// Freeze returns a view, which is valid while batch.Context.HasViews is set.
func (t *Tracker) Freeze() *Frozen {
	frozen := &Frozen{conditions: t.conditions.Freeze(), ruleNames: make([]api.Rule, len(t.byRule))}
	for _, rule := range t.context.Rules.List() {
		frozen.ruleNames[rule.GetIndex()] = rule.Name
		if t.byRule[rule.GetIndex()].isGroupNamed {
			frozen.namedGroups = append(frozen.namedGroups, rule)
		}
	}
	return frozen
}

// WriteConditions writes the conditions and the named groups.
func (f *Frozen) WriteConditions(w *format.Writer) {
	for _, record := range f.conditions.All() {
		subject, actor := splitValue(record)
		w.StartRecord(format.TagCondition)
		w.WriteStrings(string(f.ruleNames[record.Header.rule]), string(f.ruleNames[record.Header.cause]), subject, actor)
		storedStatus := record.Header.status
		if record.Header.isPending {
			storedStatus |= pendingFlag
		}
		w.WriteIntegers(int64(storedStatus))
	}
	for _, rule := range f.namedGroups {
		w.StartRecord(format.TagNamedGroup)
		w.WriteStrings(string(rule.Name))
	}
}

// ReadCondition restores a format.TagCondition record. It skips a rule that only a later release has, which was not
// evaluated at the checkpoint's feature version. A batch.Rebuild must follow the last record.
func (t *Tracker) ReadCondition(r *format.Reader) {
	rule, cause := t.readRule(r), t.readRule(r)
	encoded, actor, storedStatus := r.ReadLongString(), r.ReadString(), status(r.ReadBounded(uint64(named|pendingFlag)))
	if rule == nil || cause == nil || r.GetError() != nil {
		return
	}
	subject := decodeSubject(encoded)
	id := rules.NewConditionID(rule, subject)
	if t.find(id) != 0 || len(encoded) > math.MaxUint16 || rule.ConditionRule != nil {
		r.Fail("a condition of rule %s is repeated or invalid", rule.Name)
		return
	}
	header := condition{rule: getRuleIndex(rule), cause: getRuleIndex(cause), status: storedStatus &^ pendingFlag, isPending: storedStatus&pendingFlag != 0}
	t.insert(id, header, encoded, actor)
}

// ReadNamedGroup restores a format.TagNamedGroup record.
func (t *Tracker) ReadNamedGroup(r *format.Reader) {
	if rule := t.readRule(r); rule != nil {
		t.byRule[rule.GetIndex()].isGroupNamed = true
	}
}

// readRule returns nil for a rule that only a later release has. It adds an own rule, whose definition comes later.
func (t *Tracker) readRule(r *format.Reader) *rules.Rule {
	name := api.Rule(r.ReadString())
	if t.context.Rules.CountSlots() > math.MaxUint16 {
		r.Fail("input has more than %d rules", math.MaxUint16)
		return nil
	}
	defer t.Grow()
	return t.context.Rules.Ensure(name)
}
