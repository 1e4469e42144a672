package rules

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

var _ = register(Rule{
	Name:           api.RuleUnknownDevice,
	Severity:       api.SeverityWarning,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"pool", "device", "tenant", "namespace", "claim", "family", "counter"},
	Checks: []AnyCheck{Check[EntryView]{
		Holds:               func(e EntryView) bool { return e.IsPending() && !e.IsInventoryAwaited() },
		IsCaused:            EntryView.IsNew,
		FindUncertainty:     findEntryUncertainty,
		SnapshotUncertainty: unorderedWithdrawal,
		SnapshotFields:      []string{"claim"},
		Describe:            describeUnknownDevice,
		DescribeViolation: func(e EntryView, evidence *api.Evidence) {
			describeUnknownDevice(e, evidence)
			e.DescribeAddition(evidence)
		},
	}, newUndefinedDeviceCheck()},
	Runbook: Runbook{
		Violation: "An action adds a pending entry: one for a device that the pool does not list, or in an unknown pool. A " +
			"pool that has only been stated as `incomplete` is exempt. It also applies to a new holder of a [named " +
			"counter](named-counters.md) of the family `device` that has no definition.",
		Check: "whether the driver had just withdrawn the device, so that the allocator worked from an old inventory.",
		Fix: "republish the device if it exists. The `put_pool` is then evaluated for the new hold. Otherwise delete the " +
			"claim.",
		Clears: "when the entry becomes a hold or is removed.",
	},
})

var unorderedWithdrawal = registerUncertainty("unordered-withdrawal", MarkOnly,
	"the device was published when it was allocated, and was withdrawn before the snapshot", "it was allocated while it was not published")

var provisionalInventory = registerUncertainty("provisional-inventory", MarkOnly,
	"the device is moving to a part of the pool that has not been published yet", "the driver has withdrawn it")

func findEntryUncertainty(e EntryView) Uncertainty {
	if e.IsInventoryProvisional() {
		return provisionalInventory
	}
	return 0
}

func newUndefinedDeviceCheck() Check[NamedCounterView] {
	check := newHolderCheck(
		func(c NamedCounterView) bool {
			return c.GetFamily() == action.FamilyDevice && (!c.IsDefined() || c.IsUnhealthy()) && c.CountHolders() > 0
		},
		func(c NamedCounterView) string {
			if c.IsUnhealthy() {
				return "is charged, but is unhealthy"
			}
			return "is charged, but is not published"
		},
	)
	check.SnapshotUncertainty = unorderedWithdrawal
	return check
}

func describeUnknownDevice(e EntryView, evidence *api.Evidence) {
	problem := " of the unknown pool " + evidence.Subject.Pool
	if e.IsPoolKnown() {
		problem = ", which " + evidence.Subject.Pool + " does not list"
	}
	evidence.Summary = FormatObject(e.GetClaim()) + " names " + evidence.Subject.Device + problem
	evidence.Node = e.GetNode()
}
