// Package trial shows what a candidate configuration would raise, by evaluating an export under it and under the
// configuration that the export has.
package trial

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

const (
	maxExamples     = 5
	findingPageSize = 4096
)

// Effect is what the candidate changes for one rule in one cluster. Alerts and findings that it leaves as they are do
// not count, unless the rule's mode or severity changes.
type Effect struct {
	Cluster  string       `json:"cluster"`
	Rule     api.Rule     `json:"rule"`
	Severity api.Severity `json:"severity"`
	Mode     config.Mode  `json:"mode"`
	// The counts of the alerts of the export's actions, and of the findings at its end that no exception covers.
	NewAlertCount       int `json:"new_alert_count"`
	RemovedAlertCount   int `json:"removed_alert_count"`
	NewFindingCount     int `json:"new_finding_count"`
	RemovedFindingCount int `json:"removed_finding_count"`
	// Examples has the first of the new alerts and findings.
	Examples []string `json:"examples,omitempty"`
}

// Result is the difference for one export.
type Result struct {
	// Effects is sorted by rule.
	Effects []Effect
	// NewUncheckedCount is the number of further actions for which a rule could not be evaluated.
	NewUncheckedCount int
	// Untested describes each part of the cluster's input that neither configuration could evaluate.
	Untested []string
}

// item is one rule of an alert, or a finding.
type item struct {
	rule api.Rule
	// version is 0 for a finding.
	version   int64
	condition rules.ConditionID
}

// treatment is what an item leads to.
type treatment struct {
	severity api.Severity
	mode     config.Mode
}

// run is one evaluation of an export.
type run struct {
	cluster        string
	evaluation     *config.Evaluation
	uncheckedCount int
	untested       []string
}

// evaluate passes visit each item with its description. A nil evaluation selects the configurations of the export.
func evaluate(input io.Reader, evaluation *config.Evaluation, visit func(item, string)) (finished run, err error) {
	finished.evaluation = cmp.Or(evaluation, &config.Evaluation{})
	options := export.Options{Config: evaluation, ReadLedger: func(final *ledger.Ledger, inForce *config.Evaluation) {
		finished.evaluation = inForce
		visitFindings(final, visit)
	}}
	options.ReportUncheckedWindow = func(window export.Window) {
		finished.untested = append(finished.untested, fmt.Sprintf("Cluster %s is not fully tested: its versions %d to %d read unchecked.", window.Cluster, window.From, window.To))
	}
	err = actionfile.ReadDecompressed(input, func(text io.Reader) error {
		return export.Evaluate(text, options, func(outcome *cluster.EpochOutcome) error {
			finished.cluster = outcome.Cluster
			finished.uncheckedCount += len(outcome.Unchecked)
			for index := range outcome.Alerts {
				visitAlert(&outcome.Alerts[index], visit)
			}
			return nil
		})
	})
	return finished, err
}

func visitAlert(alert *api.Alert, visit func(item, string)) {
	for _, rule := range alert.Rules {
		summary := alert.Summary
		if index := slices.IndexFunc(alert.Evidence, func(evidence api.Evidence) bool { return evidence.Rule == rule }); index >= 0 {
			summary = alert.Evidence[index].Summary
		}
		visit(item{rule: rule, version: alert.Version}, "alert "+alert.ID+": "+summary)
	}
}

func visitFindings(final *ledger.Ledger, visit func(item, string)) {
	for query := (ledger.FindingQuery{Limit: findingPageSize}); ; {
		findings, next := final.ListFindings(query)
		for index := range findings {
			if finding := &findings[index]; !finding.Excepted {
				visit(item{rule: finding.Rule, condition: rules.NewConditionID(rules.Find(finding.Rule), finding.Subject)}, "finding: "+finding.Summary)
			}
		}
		if next == "" {
			return
		}
		query.After = next
	}
}

func getTreatment(evaluation *config.Evaluation, cluster string, rule api.Rule) treatment {
	return treatment{cmp.Or(evaluation.GetSeverity(rule), rules.Find(rule).Severity), evaluation.GetMode(cluster, rule)}
}

// Compare reads the export in input twice. It keeps one ledger in memory at a time.
func Compare(input io.ReadSeeker, candidate *config.Evaluation) (Result, error) {
	compared := newComparison(candidate)
	before, err := evaluate(input, nil, compared.addItemInForce)
	if err != nil {
		return Result{}, err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return Result{}, err
	}
	compared.cluster = before.cluster
	after, err := evaluate(input, candidate, func(raised item, description string) {
		compared.addCandidateItem(raised, description, before.evaluation)
	})
	if err != nil {
		return Result{}, err
	}
	result := compared.buildResult(after.uncheckedCount - before.uncheckedCount)
	result.Untested = before.untested
	return result, nil
}

// comparison collects the effects in one cluster.
type comparison struct {
	cluster   string
	candidate *config.Evaluation
	// remaining has the items of the configuration in force that the candidate has not raised so far.
	remaining map[item]struct{}
	effects   map[api.Rule]*Effect
}

func newComparison(candidate *config.Evaluation) *comparison {
	return &comparison{candidate: candidate, remaining: map[item]struct{}{}, effects: map[api.Rule]*Effect{}}
}

func (c *comparison) ensureEffect(rule api.Rule) *Effect {
	if c.effects[rule] == nil {
		treated := getTreatment(c.candidate, c.cluster, rule)
		c.effects[rule] = &Effect{Cluster: c.cluster, Rule: rule, Severity: treated.severity, Mode: treated.mode}
	}
	return c.effects[rule]
}

func (c *comparison) addItemInForce(raised item, _ string) { c.remaining[raised] = struct{}{} }

func (c *comparison) addCandidateItem(raised item, description string, inForce *config.Evaluation) {
	_, wasRaised := c.remaining[raised]
	delete(c.remaining, raised)
	if !wasRaised || getTreatment(inForce, c.cluster, raised.rule) != getTreatment(c.candidate, c.cluster, raised.rule) {
		c.ensureEffect(raised.rule).addNew(raised, description)
	}
}

// countRemoved ends the items that the candidate has not raised.
func (c *comparison) countRemoved() {
	for removed := range c.remaining {
		c.ensureEffect(removed.rule).addRemoved(removed)
	}
	clear(c.remaining)
}

func (c *comparison) buildResult(newUncheckedCount int) Result {
	c.countRemoved()
	result := Result{NewUncheckedCount: max(0, newUncheckedCount)}
	for _, rule := range slices.Sorted(maps.Keys(c.effects)) {
		result.Effects = append(result.Effects, *c.effects[rule])
	}
	return result
}

func (e *Effect) addNew(raised item, description string) {
	count := &e.NewAlertCount
	if raised.version == 0 {
		count = &e.NewFindingCount
	}
	*count++
	if *count <= maxExamples {
		e.Examples = append(e.Examples, description)
	}
}

func (e *Effect) addRemoved(removed item) {
	if removed.version == 0 {
		e.RemovedFindingCount++
	} else {
		e.RemovedAlertCount++
	}
}
