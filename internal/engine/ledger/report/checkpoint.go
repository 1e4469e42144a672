package report

import (
	"math"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// pendingFlag is only read. In a stored status, it stands for a further record: a suppressed violation of the own rule.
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

// WriteConditions writes the named groups, and for each condition one record for each of its causes.
func (f *Frozen) WriteConditions(w *format.Writer) {
	for _, record := range f.conditions.All() {
		subject, actor := splitValue(record)
		header := &record.Header
		writeCauses := func(causeStatus status, causes ...ruleIndex) {
			for _, cause := range causes {
				w.StartRecord(format.TagCondition)
				w.WriteStrings(string(f.ruleNames[header.rule]), string(f.ruleNames[cause]), subject, actor)
				w.WriteIntegers(int64(causeStatus))
			}
		}
		writeCauses(header.status, header.listCauses(header.reported)...)
		if header.pending != 0 || header.status == silent {
			writeCauses(min(header.status, suppressed), header.cause)
			writeCauses(suppressed, header.listCauses(header.pending&^getCauseBit(header.cause))...)
		}
		if header.uncertainty != 0 {
			w.StartRecord(format.TagUncertainty)
			w.WriteStrings(string(f.ruleNames[header.rule]), subject, header.uncertainty.Describe().Reason)
		}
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
	switch handle := t.find(id); {
	case len(encoded) > math.MaxUint16 || rule.ConditionRule != nil:
		r.Fail("a condition of rule %s is invalid", rule.Name)
	case handle == 0:
		header := t.newCondition(getRuleIndex(rule), getRuleIndex(cause), storedStatus&^pendingFlag, 0)
		if storedStatus&pendingFlag != 0 {
			t.addCause(&header, header.rule, suppressed)
		}
		t.insert(id, header, encoded, actor)
	case rules.IsOwn(t.getRule(t.getCondition(handle).cause).Name) || storedStatus > named ||
		!t.recordCause(handle, getRuleIndex(cause), storedStatus, encoded, actor):
		r.Fail("a condition of rule %s is repeated with the cause %s", rule.Name, cause.Name)
	}
}

// ReadNamedGroup restores a format.TagNamedGroup record.
func (t *Tracker) ReadNamedGroup(r *format.Reader) {
	if rule := t.readRule(r); rule != nil {
		t.useRule(getRuleIndex(rule)).isGroupNamed = true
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
