package display

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Step is one action in the history of a subject.
type Step struct {
	// Version is 0 if the evidence has none, as for the pods in a release-in-use alert of release 0.1.0.
	Version int64
	// Text is not escaped.
	Text string
	// IsCause marks a republish, and IsViolation the action that raised the alert.
	IsCause, IsViolation bool
}

// ListSteps returns the actions that the evidence of alert names, in version order.
func ListSteps(alert *api.Alert, evidence *api.Evidence) []Step {
	var steps []Step
	for _, holder := range listUndescribedHolders(alert, evidence) {
		prefix := "Granted to "
		if holder.Version == 0 {
			prefix = "In use by "
		}
		steps = append(steps, Step{Version: holder.Version, Text: prefix + DescribeHolder(evidence, holder)})
	}
	for _, republish := range evidence.Republishes {
		text := cmp.Or(republish.Actor, "The driver") + " republished the pool and " + describeRepublish(evidence, republish)
		steps = append(steps, Step{Version: republish.Version, Text: text, IsCause: true})
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.Version, b.Version) })
	return append(steps, Step{Version: alert.Version, Text: formatActor(alert) + " " + cmp.Or(evidence.Change, "committed a "+alert.Kind), IsViolation: true})
}

// FormatTime renders a time in UTC with milliseconds.
func FormatTime(at time.Time) string { return at.UTC().Format("2006-01-02 15:04:05.000 UTC") }

// Explanation is an alert with the current state of its subjects.
type Explanation struct {
	Alert api.Alert
	// Incidents are those of the alert's cluster, and Cluster is its newest epoch.
	Incidents []api.Incident
	Cluster   api.ClusterStatus
	// findings has an element for each item of evidence, which is nil if its condition has ended.
	findings []*api.Finding
}

// LoadFindings looks up each subject of the alert with scan, which queries the findings of the alert's cluster.
func (e *Explanation) LoadFindings(scan func(api.FindingQuery, func(api.FindingLine) error) error) error {
	findings := make([]*api.Finding, len(e.Alert.Evidence))
	for index := range e.Alert.Evidence {
		evidence := &e.Alert.Evidence[index]
		query := api.FindingQuery{IncidentFilter: api.IncidentFilter{Cluster: e.Alert.Cluster}, Condition: evidence.Condition}
		// Condition can be the key of the rule's group, and an alert of release 0.1.0 has none.
		if rules.Find(evidence.Rule) != nil {
			query.Condition = rules.NewConditionKey(evidence.Rule, evidence.Subject)
		}
		// The subject lacks fields if the token is limited to a tenant. Condition is then that of the whole subject.
		for _, query.Condition = range slices.Compact([]api.ConditionKey{query.Condition, evidence.Condition}) {
			if query.Condition == "" || findings[index] != nil {
				continue
			}
			err := scan(query, func(line api.FindingLine) error {
				findings[index] = cmp.Or(findings[index], &line.Finding)
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	e.findings = findings
	return nil
}

// ListIncidents returns the incidents that include the alert.
func (e *Explanation) ListIncidents() []api.Incident {
	return slices.DeleteFunc(slices.Clone(e.Incidents), func(candidate api.Incident) bool { return !includesAlert(&candidate, &e.Alert) })
}

// includesAlert infers the answer, because an incident lists neither all its alerts nor all its subjects.
func includesAlert(candidate *api.Incident, alert *api.Alert) bool {
	if candidate.FirstAlertID == alert.ID || candidate.LastAlertID == alert.ID {
		return true
	}
	if !slices.Contains(alert.Rules, candidate.Rule) || compareIDs(candidate.FirstAlertID, alert.ID) > 0 || compareIDs(alert.ID, candidate.LastAlertID) > 0 {
		return false
	}
	if candidate.Storm || len(candidate.Subjects) == 0 {
		return candidate.Actor == alert.Actor
	}
	return slices.ContainsFunc(candidate.Subjects, func(listed api.IncidentSubject) bool {
		return slices.ContainsFunc(alert.Evidence, func(evidence api.Evidence) bool { return evidence.Subject == listed.Subject })
	})
}

// compareIDs orders two action IDs of one cluster.
func compareIDs(a, b string) int {
	aCluster, aVersion, _ := action.ParseID(a)
	bCluster, bVersion, _ := action.ParseID(b)
	_, aEpoch := action.SplitEpoch(aCluster)
	_, bEpoch := action.SplitEpoch(bCluster)
	return cmp.Or(cmp.Compare(aEpoch, bEpoch), cmp.Compare(aVersion, bVersion))
}

// WriteExplanation writes how each subject of the alert came to break its rule, and its state now.
func WriteExplanation(w io.Writer, explanation *Explanation) error {
	alert := &explanation.Alert
	lines := []string{"Raised at " + FormatTime(alert.RaisedAt) + "."}
	if !alert.Time.IsZero() {
		lines[0] = "Committed at " + FormatTime(alert.Time) + ". " + lines[0]
	}
	for _, including := range explanation.ListIncidents() {
		lines = append(lines, fmt.Sprintf("Incident %s has %s and %s.", including.ID, english.Plural(including.AlertCount, "alert", ""), DescribeResolution(&including)))
	}
	for index := range alert.Evidence {
		lines = append(append(lines, ""), explanation.describeSubject(index)...)
	}
	if alert.OmittedEvidenceCount > 0 {
		lines = append(lines, "", describeOmittedEvidence(alert))
	}
	lines = append(lines, describeRunbooks(alert.Rules)...)
	return writeParagraph(w, formatHeadline(alert.Severity, alert.ID, alert.Summary, alert.Rules...), lines)
}

func (e *Explanation) describeSubject(index int) []string {
	evidence := &e.Alert.Evidence[index]
	lines := []string{string(evidence.Rule) + ": " + evidence.Summary}
	for _, line := range DescribeUncertainty(evidence) {
		lines = append(lines, "  "+line)
	}
	if unlistedCount := evidence.HolderCount - len(evidence.Holders); unlistedCount > 0 {
		lines = append(lines, "  ("+english.Plural(unlistedCount, "other holder", "")+" not listed)")
	}
	width := len(e.Alert.ID)
	for _, step := range ListSteps(&e.Alert, evidence) {
		var actionID string
		if step.Version != 0 {
			actionID = action.FormatID(e.Alert.Cluster, step.Version)
		}
		line := fmt.Sprintf("  %-*s  %s.", width, actionID, step.Text)
		if step.IsCause {
			line += "  <- likely cause"
		} else if step.IsViolation {
			line += "  <- violation"
		}
		lines = append(lines, line)
	}
	return append(lines, "  "+e.DescribeState(index))
}

// DescribeState returns an unescaped sentence on whether an item of the alert's evidence still holds.
func (e *Explanation) DescribeState(index int) string {
	if evidence := &e.Alert.Evidence[index]; e.findings == nil || evidence.Subject == (api.Subject{}) && evidence.Condition == "" {
		return "Whether it still stands is unknown."
	}
	state := "no finding on this subject"
	if finding := e.findings[index]; finding != nil && finding.Rule == api.IncidentLedgerStopped {
		state = finding.Summary
	} else if finding != nil {
		state = "still standing: " + finding.Summary
	}
	if e.Cluster.State != api.StateCurrent || e.Cluster.Retired {
		reason := cmp.Or(string(e.Cluster.Reason), "retired")
		return fmt.Sprintf("At version %d, after which the cluster is unchecked (%s): %s.", e.Cluster.CheckedVersion, reason, state)
	}
	return "Now: " + state + "."
}
