package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleDeviceConflict,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"pool", "device", "family", "counter"},
	Checks: []AnyCheck{Check[DeviceView]{
		Holds: func(d DeviceView) bool {
			exclusiveCount, shareCount := d.CountHolds()
			return exclusiveCount >= 1 && exclusiveCount+shareCount >= 2
		},
		IsCaused: DeviceView.HasNewHold,
		Describe: describeDeviceConflict,
		DescribeViolation: func(d DeviceView, evidence *api.Evidence) {
			describeDeviceConflict(d, evidence)
			d.DescribeNewHold(evidence)
		},
	}},
	Runbook: Runbook{
		Violation: "An action adds a hold to a device that after it has two or more holds, at least one of them exclusive. " +
			"Holds on the same [`uuid`](ledger.md#device-uuids) count as holds on one device, and so do holds on a device and on its partition.",
		Check: "the holders' versions. Close versions mean an allocator race. A `sharing-changed` republish means that the " +
			"driver changed the device's mode while it was held.",
		Fix:    "delete the newer claim and its pod. If the tenants differ, treat the device's memory as exposed to both.",
		Clears: "when the device has at most one hold, or only shares.",
	},
})

func describeDeviceConflict(d DeviceView, evidence *api.Evidence) {
	exclusiveCount, shareCount := d.CountHolds()
	evidence.Summary = d.FormatName() + " has " + formatCount(exclusiveCount, "exclusive hold")
	if shareCount > 0 {
		evidence.Summary += " and " + formatCount(shareCount, "share")
	}
	d.DescribeHolds(evidence)
}
