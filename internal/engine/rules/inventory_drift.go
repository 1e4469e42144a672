package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.FindingInventoryDrift,
	Severity:       api.SeverityWarning,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"pool", "device", "counter"},
	Kind:           FindingOnly,
	Checks: []AnyCheck{
		Check[DriftView]{
			Holds: DriftView.HasRepublishes,
			Describe: func(d DriftView, evidence *api.Evidence) {
				d.DescribeUsage(evidence)
				charged, published := d.FormatAmounts()
				evidence.Summary = evidence.Subject.Pool + " " + evidence.Subject.Counter + " is charged " + charged +
					", but the published inventory accounts for " + published
			},
		},
		Check[DeviceView]{
			Holds: DeviceView.IsHidden,
			Describe: func(d DeviceView, evidence *api.Evidence) {
				d.DescribeHolds(evidence)
				evidence.Summary = d.FormatName() + " is held but no longer published"
			},
		},
	},
	Runbook: Runbook{
		Violation: "A finding, never an alert. It marks a pool counter on which the published inventory and the ledger " +
			"disagree, because a held device is no longer listed or now costs more or less than it was charged. A hidden " +
			"device that charges no pool counter is listed by itself.",
		Check:  "the republishes in the evidence. Drift towards a lower cost lets the allocator over-commit.",
		Fix:    "correct the driver before the next allocation.",
		Clears: "when the device is published as it was charged, or its last hold is gone.",
	},
})
