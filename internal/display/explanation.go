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
)

// Step is one action in the history of a subject.
type Step struct {
	Version int64
	// Text is not escaped.
	Text string
	// IsCause marks a republish, and IsViolation the action that raised the alert.
	IsCause, IsViolation bool
}

// ListSteps returns the actions that the evidence of alert names, in version order.
func ListSteps(alert *api.Alert, evidence *api.Evidence) []Step {
	var steps []Step
	for _, holder := range evidence.Holders {
		if holder.Version != alert.Version {
			steps = append(steps, Step{Version: holder.Version, Text: "Granted to " + describeHolder(evidence, holder)})
		}
	}
	for _, republish := range evidence.Republishes {
		text := cmp.Or(republish.Actor, "The driver") + " republished the pool and " + describeRepublish(evidence, republish)
		steps = append(steps, Step{Version: republish.Version, Text: text, IsCause: true})
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.Version, b.Version) })
	return append(steps, Step{Version: alert.Version, Text: formatActor(alert) + " " + cmp.Or(evidence.Change, "committed a "+alert.Kind), IsViolation: true})
}

// DescribeIncidents returns an unescaped sentence for each of the incidents that includes alert.
func DescribeIncidents(alert *api.Alert, incidents []api.Incident) []string {
	var lines []string
	for _, candidate := range incidents {
		_, first, _ := action.ParseID(candidate.FirstAlertID)
		_, last, _ := action.ParseID(candidate.LastAlertID)
		if candidate.Cluster != alert.Cluster || candidate.Actor != alert.Actor || !slices.Contains(alert.Rules, candidate.Rule) ||
			alert.Version < first || alert.Version > last {
			continue
		}
		state := "is open"
		if candidate.Resolution != "" {
			state = fmt.Sprintf("was resolved (%s) at %s", candidate.Resolution, FormatTime(candidate.ResolvedAt))
		}
		lines = append(lines, fmt.Sprintf("Incident %s has %s and %s.", candidate.ID, english.Plural(candidate.AlertCount, "alert", ""), state))
	}
	return lines
}

// FormatTime renders a time in UTC with milliseconds.
func FormatTime(at time.Time) string { return at.UTC().Format("2006-01-02 15:04:05.000 UTC") }

// Explanation is an alert with the current state of its subjects.
type Explanation struct {
	Alert api.Alert
	// Incidents and Findings are those of the alert's cluster.
	Incidents []api.Incident
	Findings  []api.Finding
	Cluster   api.ClusterStatus
}

// WriteExplanation writes how each subject of the alert came to break its rule, and its state now.
func WriteExplanation(w io.Writer, explanation *Explanation) error {
	alert := &explanation.Alert
	lines := []string{"Raised at " + FormatTime(alert.RaisedAt) + "."}
	if !alert.Time.IsZero() {
		lines[0] = "Committed at " + FormatTime(alert.Time) + ". " + lines[0]
	}
	lines = append(lines, DescribeIncidents(alert, explanation.Incidents)...)
	for index := range alert.Evidence {
		lines = append(append(lines, ""), explanation.describeSubject(&alert.Evidence[index])...)
	}
	if alert.OmittedEvidenceCount > 0 {
		lines = append(lines, "", describeOmittedEvidence(alert))
	}
	return writeParagraph(w, formatHeadline(alert.Severity, alert.ID, alert.Summary, alert.Rules...), lines)
}

func (e *Explanation) describeSubject(evidence *api.Evidence) []string {
	lines := []string{string(evidence.Rule) + ": " + evidence.Summary}
	if unlistedCount := evidence.HolderCount - len(evidence.Holders); unlistedCount > 0 {
		lines = append(lines, "  ("+english.Plural(unlistedCount, "smaller holder", "")+" not listed)")
	}
	width := len(e.Alert.ID)
	for _, step := range ListSteps(&e.Alert, evidence) {
		line := fmt.Sprintf("  %-*s  %s.", width, action.FormatID(e.Alert.Cluster, step.Version), step.Text)
		if step.IsCause {
			line += "  <- likely cause"
		} else if step.IsViolation {
			line += "  <- violation"
		}
		lines = append(lines, line)
	}
	return append(lines, "  "+e.describeState(evidence))
}

func (e *Explanation) describeState(evidence *api.Evidence) string {
	state := "no finding on this subject"
	for _, finding := range e.Findings {
		if isSameCondition(evidence, &finding) {
			state = "still standing: " + finding.Summary
		}
	}
	if e.Cluster.State != api.StateCurrent {
		return fmt.Sprintf("At version %d, after which the cluster is unchecked (%s): %s.", e.Cluster.CheckedVersion, e.Cluster.Reason, state)
	}
	return "Now: " + state + "."
}

func isSameCondition(evidence *api.Evidence, finding *api.Finding) bool {
	// The subject of release-in-use is a claim, and that of its finding is a pod that lists the claim.
	return slices.Contains(evidence.Rule.ListFindingRules(), finding.Rule) &&
		(finding.Subject == evidence.Subject || evidence.Rule == api.RuleReleaseInUse && finding.Subject.Claim == evidence.Subject.Claim)
}
