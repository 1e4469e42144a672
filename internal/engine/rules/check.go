package rules

import (
	"reflect"

	"github.com/to-harbor/plimsoll/api"
)

// Check is the logic of a rule for the subjects of one view. Its functions see the state after a whole action, before
// anything deleted is forgotten. They must be pure, and must not keep the view.
type Check[V View] struct {
	// Holds reports whether the subject is in the rule's condition. It must depend on the state alone, not on what the
	// action did. It is nil if the check has no condition of its own.
	Holds func(V) bool
	// IsCaused reports whether the action violates the rule, given that the condition holds.
	// If it is nil, the action does so if the condition did not hold before.
	IsCaused func(V) bool
	// Occurs, unless it is nil, decides alone whether the action violates the rule.
	Occurs func(V) bool
	// IsExpected, unless it is nil, reports that a condition which began without a violation needs no page.
	IsExpected func(V) bool
	// FindUncertainty, unless it is nil, returns why a violation, or a condition that begins without one, may not be real.
	// It is called only for those, and only with feature.UncertainVerdicts. The condition keeps the result until it ends,
	// or until a violation that is certain.
	FindUncertainty func(V) Uncertainty
	// SnapshotUncertainty applies in a snapshot if FindUncertainty has no result. A snapshot does not state the order of its changes.
	SnapshotUncertainty Uncertainty

	InSnapshots SnapshotMode
	// SnapshotFields, unless it is nil, lists the fields of the subject by which SnapshotIfNew compares conditions at
	// feature version 1. Later versions compare whole subjects.
	SnapshotFields []string

	// Describe completes the evidence, which has its Rule and Subject. It is called only for evidence that is kept.
	Describe func(V, *api.Evidence)
	// DescribeViolation, unless it is nil, replaces Describe in an alert. It can set Evidence.Change.
	DescribeViolation func(V, *api.Evidence)
}

// SnapshotMode says when a snapshot violates a rule.
type SnapshotMode uint8

// The snapshot modes.
const (
	SnapshotIfNew   SnapshotMode = iota // as SnapshotAsUsual, and also if the condition did not hold before
	SnapshotAsUsual                     // as any other action does
	SnapshotNever
	SnapshotIfGated // as SnapshotAsUsual, but only with feature.SnapshotRules
)

// AnyCheck is a Check of any view.
type AnyCheck interface {
	// GetSnapshotFields returns Check.SnapshotFields.
	GetSnapshotFields() []string
}

// GetSnapshotFields implements AnyCheck.
func (c Check[V]) GetSnapshotFields() []string { return c.SnapshotFields }

// Mask is the set of conditions that one subject is in. Its bits differ between releases, so it must not be stored.
type Mask uint32

// BoundCheck is a Check with its rule.
type BoundCheck[V View] struct {
	Check[V]
	Rule *Rule
	// Bit stands for the check's condition in a Mask. It is 0 if Holds is nil.
	Bit Mask
}

// Checks holds every check of one view.
type Checks[V View] []BoundCheck[V]

// SelectChecks returns the checks of the view V.
func SelectChecks[V View]() Checks[V] {
	var checks Checks[V]
	nextBit := Mask(1)
	for _, rule := range registry {
		for _, candidate := range rule.Checks {
			check, isOfView := candidate.(Check[V])
			if !isOfView {
				continue
			}
			bound := BoundCheck[V]{Check: check, Rule: rule}
			if check.Holds != nil {
				if nextBit == 0 {
					panic("rules.Mask is too narrow for the conditions of " + reflect.TypeFor[V]().String())
				}
				bound.Bit = nextBit
				nextBit <<= 1
			}
			checks = append(checks, bound)
		}
	}
	return checks
}

// FindCondition returns the check that has the condition of rule, or nil.
func (c Checks[V]) FindCondition(rule *Rule) *BoundCheck[V] {
	for index := range c {
		if c[index].Rule == rule && c[index].Holds != nil {
			return &c[index]
		}
	}
	return nil
}

// isAlways is a predicate of a Check that is true of every subject.
func isAlways[V View](V) bool { return true }
