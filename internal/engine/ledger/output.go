package ledger

import "github.com/to-harbor/plimsoll/internal/engine/ledger/report"

// Package report defines what a Ledger returns.
type (
	// Output is what a call has decided.
	Output = report.Output
	// Activation summarizes conditions that became active without an alert.
	Activation = report.Activation
	// Cause says why they did.
	Cause = report.Cause
	// Cleared reports the end of a condition.
	Cleared = report.Cleared
	// FindingQuery selects a page of findings.
	FindingQuery = report.FindingQuery
	// FindingCount is the number of findings of one rule.
	FindingCount = report.FindingCount
)

// The causes.
const (
	CauseAction           = report.CauseAction
	CauseSnapshot         = report.CauseSnapshot
	CauseAdoption         = report.CauseAdoption
	CauseUncertainty      = report.CauseUncertainty
	CauseCoverage         = report.CauseCoverage
	CauseConfiguration    = report.CauseConfiguration
	CauseExceptionExpired = report.CauseExceptionExpired
)
