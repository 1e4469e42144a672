package incident

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Bounds that keep a description short enough for a page.
const (
	maxDetailLines       = 8
	maxDescribedSubjects = 5
	maxDescribedTenants  = 50
	// maxListedSubjects bounds api.Incident.Subjects.
	maxListedSubjects = 16
)

// causeAttachment is the cause of the conditions in a cluster's first snapshot.
const causeAttachment ledger.Cause = "attachment"

// causeUpgrade is the cause of the conditions for which release 0.1.0 had no incident.
const causeUpgrade ledger.Cause = "upgrade"

// causeHeadlines says when the conditions of a summary became known.
var causeHeadlines = map[ledger.Cause]string{
	causeAttachment:              "Found at first attachment",
	causeReplay:                  "Duration unknown",
	causeUpgrade:                 "Standing at the upgrade from release 0.1.0",
	ledger.CauseSnapshot:         "Found in a snapshot",
	ledger.CauseAction:           "Standing after an action that broke no rule",
	ledger.CauseUncertainty:      "Possible violation",
	ledger.CauseCoverage:         "Found when a coverage gap ended",
	ledger.CauseAdoption:         "Found when a namespace got its owner",
	ledger.CauseConfiguration:    "Standing after a change of the configuration",
	ledger.CauseExceptionExpired: "Standing after an exception expired",
}

// describe returns the incident as it stands.
func (r *Record) describe() api.Incident {
	described := r.Incident
	if len(r.Members) == 0 {
		return described
	}
	ranked := r.rankMembers()
	for _, member := range ranked {
		if member.Active {
			described.ActiveCount++
		}
		if len(described.Subjects) < maxListedSubjects {
			described.Subjects = append(described.Subjects, member.IncidentSubject)
		}
	}
	active := ranked[:cmp.Or(described.ActiveCount, len(ranked))]
	described.Summary = r.formatSummary(active[0].Summary)
	described.Description = strings.Join(r.listDescriptionLines(active), "\n")
	return described
}

// rankMembers returns the active members, and then the others from the one that ended last.
func (r *Record) rankMembers() []*Member {
	var active, ended []*Member
	for index := range r.Members {
		if member := &r.Members[index]; member.Active {
			active = append(active, member)
		} else {
			ended = append(ended, member)
		}
	}
	slices.SortStableFunc(ended, func(a, b *Member) int { return b.EndedAt.Compare(a.EndedAt) })
	return append(active, ended...)
}

func (r *Record) formatSummary(firstSummary string) string {
	switch {
	case r.Storm:
		return fmt.Sprintf("Storm of %s violations, such as: %s", r.Rule, firstSummary)
	case r.Cause != "":
		return causeHeadlines[ledger.Cause(r.Cause)] + ": " + firstSummary
	}
	return firstSummary
}

func (r *Record) listDescriptionLines(active []*Member) []string {
	lines := slices.Clone(active[0].Details)
	for _, deletion := range r.Deletions {
		lines = append(lines, fmt.Sprintf("%s is a deletion by %s.", deletion.AlertID, display.Escape(deletion.User)))
	}
	for _, member := range active[1:min(len(active), maxDescribedSubjects)] {
		lines = append(lines, "Also: "+member.Summary+".")
	}
	if len(active) > maxDescribedSubjects {
		lines = append(lines, fmt.Sprintf("Further subjects: at least %d. Run plimsoll findings.", len(active)-maxDescribedSubjects))
	}
	if len(r.Tenants) > 0 {
		lines = append(lines, "Affected tenants: "+display.Escape(display.JoinFirst(r.Tenants, maxDescribedTenants))+".")
	}
	if rule := rules.Find(active[0].Rule); rule != nil && rule.Runbook.Fix != "" {
		lines = append(lines, display.FixPrefix+display.FormatRunbookText(rule.Runbook.Fix))
	}
	return lines
}

// describeEvidence returns escaped lines on one subject of alert.
func describeEvidence(alert api.Alert, evidence *api.Evidence) []string {
	alert.Summary = evidence.Summary
	alert.Evidence = []api.Evidence{*evidence}
	alert.OmittedEvidenceCount = 0
	lines := display.DescribeAlert(&alert)
	lines = lines[:min(len(lines), maxDetailLines)]
	for index, line := range lines {
		lines[index] = display.Escape(line)
	}
	return lines
}
