package display

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// WriteIncidentTable writes one row for each incident.
func WriteIncidentTable(w io.Writer, incidents []api.Incident) error {
	rows := [][]string{{"INCIDENT", "STATE", "SEVERITY", "OPENED (UTC)", "ALERTS", "ACTOR", "SUMMARY"}}
	for _, listed := range incidents {
		rows = append(rows, []string{
			listed.ID, FormatIncidentState(&listed), string(listed.Severity), listed.OpenedAt.UTC().Format(time.DateTime),
			strconv.Itoa(listed.AlertCount), listed.Actor, listed.Summary,
		})
	}
	return WriteTable(w, rows)
}

// FormatIncidentState returns words such as "open, active, acknowledged".
func FormatIncidentState(listed *api.Incident) string {
	state := cmp.Or(string(listed.Resolution), "open")
	switch {
	case listed.Resolution != "":
	case listed.MemberCount > 0:
		state += ", group of " + strconv.Itoa(listed.MemberCount)
	case listed.ActiveCount > 0:
		state += ", active"
	case listed.UncheckedAfterVersion == nil:
		state += ", inactive"
	}
	if listed.Muted {
		state += ", muted"
	}
	if listed.Group != "" {
		state += ", grouped"
	}
	if listed.Acknowledged != nil && listed.Resolution == "" {
		state += ", acknowledged"
	}
	return state
}

// DescribeResolution returns the end of a sentence whose subject is the incident.
func DescribeResolution(described *api.Incident) string {
	if described.Resolution == "" {
		return "is open"
	}
	return fmt.Sprintf("was resolved (%s) at %s", described.Resolution, FormatTime(described.ResolvedAt))
}

// DescribeIncidentState returns unescaped sentences on whether an incident still holds, and who has worked on it.
func DescribeIncidentState(described *api.Incident) []string {
	lines := []string{fmt.Sprintf("Opened at %s, and %s.", FormatTime(described.OpenedAt), DescribeResolution(described))}
	if described.Resolution == "" {
		lines = append(lines, describeConditions(described))
	}
	if described.Muted {
		lines = append(lines, "A maintenance window or a silence has held back its page.")
	}
	if described.Group != "" {
		lines = append(lines, "The group "+described.Group+" pages for it.")
	}
	if described.Acknowledged != nil {
		lines = append(lines, "Acknowledged "+DescribeNote(described.Acknowledged))
	}
	if described.Closed != nil {
		lines = append(lines, "Closed "+DescribeNote(described.Closed))
	}
	return lines
}

func describeConditions(open *api.Incident) string {
	count := english.Plural(open.ActiveCount, "condition", "")
	// Only an incident with several conditions can have one that stands for a whole group.
	if open.ActiveCount > 1 {
		count = "at least " + count
	}
	isAboutChecking := open.Rule == api.IncidentClusterUnchecked || open.Rule == api.IncidentLedgerStopped
	switch version := open.UncheckedAfterVersion; {
	case open.MemberCount > 0:
		return "It resolves with the last of its members."
	case version != nil && isAboutChecking && open.ActiveCount > 0:
		return fmt.Sprintf("Still standing: the cluster is unchecked after version %d.", *version)
	case version != nil:
		return fmt.Sprintf("Whether it still stands is unknown: the cluster is unchecked after version %d, at which it had %s.", *version, count)
	case open.ActiveCount > 0:
		return "Still standing: " + count + "."
	default:
		return "No condition of it is known to stand. It resolves once its cluster is current, and covered, after incidents.resolve_after."
	}
}

// DescribeNote returns the unescaped end of a sentence such as "Closed by NAME at TIME: COMMENT".
func DescribeNote(note *api.OperatorNote) string {
	text := fmt.Sprintf("by %s at %s", cmp.Or(note.By, "an operator"), FormatTime(note.At))
	if note.Comment == "" {
		return text + "."
	}
	return text + ": " + note.Comment
}

// WriteIncident writes the state of an incident, its subjects and what to do.
func WriteIncident(w io.Writer, described *api.Incident) error {
	lines := DescribeIncidentState(described)
	if described.AlertCount > 0 {
		lines = append(lines, fmt.Sprintf("It has %s, from %s to %s.", english.Plural(described.AlertCount, "alert", ""), described.FirstAlertID, described.LastAlertID))
	}
	lines = append(append(lines, ""), ListDescriptionLines(described)...)
	if len(described.Subjects) > 1 {
		lines = append(lines, "")
		for _, subject := range described.Subjects {
			state := "ended:   "
			if subject.Active {
				state = "standing:"
			}
			lines = append(lines, state+" "+subject.Summary)
		}
	}
	lines = append(lines, describeRunbooks(ListIncidentRules(described))...)
	return writeParagraph(w, formatHeadline(described.Severity, described.ID, described.Summary, described.Rule), lines)
}

// FixPrefix begins the line of a description that quotes the runbook.
const FixPrefix = "Fix: "

// ListDescriptionLines returns the description of an incident, for a reader who is also shown the whole runbook.
func ListDescriptionLines(described *api.Incident) []string {
	description, _, _ := strings.Cut("\n"+described.Description, "\n"+FixPrefix)
	return strings.Split(description, "\n")[1:]
}

// ListIncidentRules returns the rules of an incident's listed subjects.
func ListIncidentRules(described *api.Incident) []api.Rule {
	names := []api.Rule{described.Rule}
	for _, subject := range described.Subjects {
		if !slices.Contains(names, subject.Rule) {
			names = append(names, subject.Rule)
		}
	}
	return names
}

// ListRunbookRules returns those of names that have a runbook.
func ListRunbookRules(names []api.Rule) (found []*rules.Rule) {
	for _, name := range names {
		if rule := rules.Find(name); rule != nil && rule.Runbook.Fix != "" {
			found = append(found, rule)
		} else if runbook, isListed := incidentRunbooks[name]; isListed {
			found = append(found, &rules.Rule{Name: name, Runbook: runbook})
		}
	}
	return found
}

func describeRunbooks(names []api.Rule) (lines []string) {
	for _, rule := range ListRunbookRules(names) {
		lines = append(lines, "", "What to do about "+string(rule.Name)+":",
			"  Check: "+FormatRunbookText(rule.Runbook.Check), "  "+FixPrefix+FormatRunbookText(rule.Runbook.Fix))
	}
	return lines
}

var markdownLink = regexp.MustCompile(`\[([^]]*)\]\([^)]*\)`)

// FormatRunbookText returns a paragraph of a runbook on one line, without the links that only work in the manual.
func FormatRunbookText(markdown string) string {
	return markdownLink.ReplaceAllString(strings.Join(strings.Fields(markdown), " "), "$1")
}

// WriteSilenceTable writes one row for each silence.
func WriteSilenceTable(w io.Writer, silences []api.Silence) error {
	rows := [][]string{{"SILENCE", "MATCHES", "ENDS (UTC)", "BY", "EXPIRED BY", "COMMENT"}}
	for _, silence := range silences {
		var expiredBy string
		if silence.Expired != nil {
			expiredBy = cmp.Or(silence.Expired.By, "an operator")
		}
		rows = append(rows, []string{
			silence.ID, FormatSilenceScope(silence), silence.End.UTC().Format(time.DateTime), silence.Created.By, expiredBy, silence.Created.Comment,
		})
	}
	return WriteTable(w, rows)
}

// FormatFilter returns unescaped text such as "cluster eu-1, tenant acme".
func FormatFilter(filter api.IncidentFilter) string {
	var parts []string
	for _, field := range [][2]string{{"cluster", filter.Cluster}, {"tenant", filter.Tenant}, {"node", filter.Node}, {"rule", string(filter.Rule)}} {
		if field[1] != "" {
			parts = append(parts, field[0]+" "+field[1])
		}
	}
	return strings.Join(parts, ", ")
}

// FormatSilenceScope is FormatFilter, with the original and the first clusters of a copy.
func FormatSilenceScope(silence api.Silence) string {
	const maxListedClusterCount = 3
	text := FormatFilter(silence.IncidentFilter)
	if silence.CopyOf == "" {
		return text
	}
	listed := silence.Clusters[:min(len(silence.Clusters), maxListedClusterCount)]
	text += " in " + strings.Join(listed, ", ")
	if omittedCount := len(silence.Clusters) - len(listed); omittedCount > 0 {
		text += fmt.Sprintf(" and %d more", omittedCount)
	}
	return text + " (copy of " + silence.CopyOf + ")"
}
