// Package api defines the JSON documents of the HTTP API.
package api

// Outcome is the verdict of one action.
type Outcome string

// The outcomes.
const (
	OutcomeSafe      Outcome = "safe"
	OutcomeViolation Outcome = "violation"
	OutcomeUnchecked Outcome = "unchecked"
)

// Verdict is one line of GET /v1/verdicts.
type Verdict struct {
	ID      string  `json:"id"`
	Verdict Outcome `json:"verdict"`
	// Rules is sorted, and empty unless the verdict is a violation.
	Rules []Rule `json:"rules,omitempty"`
}

// WindowResult summarizes the verdicts of a version range.
type WindowResult string

// The window results.
const (
	WindowClear      WindowResult = "clear"
	WindowViolations WindowResult = "violations"
	WindowUnchecked  WindowResult = "unchecked"
)

// Window is the reply of GET /v1/window.
type Window struct {
	Result WindowResult `json:"result"`
	// DisabledRules were off at some version of the window, so Result says nothing about them there.
	DisabledRules []Rule `json:"disabled_rules,omitempty"`
	// DisabledRulesIncomplete says that further rules may have been off, because release 0.2.0 or earlier evaluated a part of the window.
	DisabledRulesIncomplete bool `json:"disabled_rules_incomplete,omitempty"`
}

// VersionRange is the versions from From to To, both included.
type VersionRange struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}
