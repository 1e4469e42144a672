package incident

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/config"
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
	described := r.describeOutline()
	if r.Membership != nil || len(r.members.slots) == 0 {
		return described
	}
	ranked := r.members.rankMembers()
	var listed []Member
	for _, index := range ranked[:min(len(ranked), maxListedSubjects)] {
		listed = append(listed, r.members.getStoredMember(index))
		described.Subjects = append(described.Subjects, listed[len(listed)-1].IncidentSubject)
	}
	listed[0] = r.members.getMember(ranked[0]) // The description has the details of no other member.
	described.Summary = r.formatSummary(listed[0].Summary)
	described.Description = strings.Join(r.listDescriptionLines(listed, cmp.Or(described.ActiveCount, len(ranked))), "\n")
	return described
}

// describeOutline is describe without what it decodes from the members.
func (r *Record) describeOutline() api.Incident {
	if r.Membership != nil {
		return r.describeGroup(&config.Filter{})
	}
	described := r.Incident
	described.ActiveCount += r.members.countSlots(func(slot *memberSlot) bool { return slot.isActive })
	return described
}

// rankMembers returns the indexes of the active members, and then those of the others from the one that ended last.
func (l *memberList) rankMembers() []int {
	var active, ended []int
	for index := range l.slots {
		if l.slots[index].isActive {
			active = append(active, index)
		} else {
			ended = append(ended, index)
		}
	}
	slices.SortFunc(ended, func(a, b int) int {
		first, second := &l.slots[a], &l.slots[b]
		return cmp.Or(cmp.Compare(second.endedSeconds, first.endedSeconds), cmp.Compare(second.endedNanoseconds, first.endedNanoseconds), a-b)
	})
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

// listDescriptionLines describes the first activeCount ranked members, of which active has the first ones.
func (r *Record) listDescriptionLines(active []Member, activeCount int) []string {
	lines := slices.Clone(active[0].Details)
	for _, deletion := range r.Deletions {
		lines = append(lines, fmt.Sprintf("%s is a deletion by %s.", deletion.AlertID, display.Escape(deletion.User)))
	}
	for _, member := range active[1:min(activeCount, maxDescribedSubjects)] {
		lines = append(lines, "Also: "+member.Summary+".")
	}
	if activeCount > maxDescribedSubjects {
		lines = append(lines, fmt.Sprintf("Further subjects: at least %d. Run plimsoll findings.", activeCount-maxDescribedSubjects))
	}
	return append(lines, listClosingLines(r.Tenants, active[0].Rule)...)
}

// listClosingLines says who is affected, and what to do about a violation of name.
func listClosingLines(tenants []string, name api.Rule) (lines []string) {
	if len(tenants) > 0 {
		lines = append(lines, "Affected tenants: "+display.Escape(display.JoinFirst(tenants, maxDescribedTenants))+".")
	}
	if rule := rules.Find(name); rule != nil && rule.Runbook.Fix != "" {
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
