package rules

import (
	"cmp"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// This file holds what the rules on named counters share.

// newHolderCheck returns the check of a condition that a new holder causes. Its summary is the counter and its problem.
func newHolderCheck(holds func(NamedCounterView) bool, formatProblem func(NamedCounterView) string) Check[NamedCounterView] {
	describe := func(c NamedCounterView, evidence *api.Evidence) {
		evidence.Summary = c.FormatName() + " " + formatProblem(c)
		c.DescribeHolders(evidence)
	}
	return Check[NamedCounterView]{
		Holds:       holds,
		IsCaused:    NamedCounterView.HasNewHolder,
		InSnapshots: SnapshotAsUsual,
		Describe:    describe,
		DescribeViolation: func(c NamedCounterView, evidence *api.Evidence) {
			describe(c, evidence)
			c.DescribeNewHolder(evidence)
		},
	}
}

// newConflictCheck returns the check of a family whose holds conflict unless all are shared.
func newConflictCheck(family action.Family) Check[NamedCounterView] {
	return newHolderCheck(
		func(c NamedCounterView) bool {
			return c.GetFamily() == family && c.CountHolders() >= 2 && c.HasExclusiveHold()
		},
		func(c NamedCounterView) string { return "has " + formatCount(c.CountHolders(), "holder") },
	)
}

// DescribeCharging sets the Change of an action that gave an amount, or a whole named counter, to holder.
func DescribeCharging(evidence *api.Evidence, holder api.Holder, given string) {
	describePlacement(evidence, &holder, appendTexts(make([]byte, 0, typicalChangeBytes), "gave ", given, " to ", FormatHolder(holder)))
}

// FormatHolder names a holder of named counters: "pod web-0 in acme-prod".
func FormatHolder(holder api.Holder) string {
	if holder.Namespace == "" {
		return cmp.Or(holder.Name, holder.Holder)
	}
	return cmp.Or(holder.Name, holder.Holder) + " in " + holder.Namespace
}
