package response

import (
	"io"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// WriteText writes the timeline and the exposures as tables.
func (r *Report) WriteText(w io.Writer) error {
	var text textBuilder
	text.addLine("Incident %s (%s, %s)", r.Incident, r.Rule, r.Severity)
	if r.Tenant != "" {
		text.addLine("Report for tenant %s", r.Tenant)
	} else {
		text.addLine("%s", r.Summary)
	}
	rows := [][]string{{"TIME", "EVENT", "ACTION", "KIND", "ACTOR", "DETAILS"}}
	for _, event := range r.Timeline {
		rows = append(rows, []string{display.FormatTime(event.Time), string(event.Type), event.Action, event.Kind, event.Actor, event.Details})
	}
	text.addLine("")
	text.addTable(dropEmptyColumns(rows))

	rows = [][]string{{"TENANT", "OBJECT", "CHARGE", "ROLE", "FROM", "UNTIL", "DURATION", "CONDITION"}}
	for _, exposure := range r.Exposures {
		role, until, duration := "", "no known end", ""
		if exposure.IsRoleUnknown {
			role = "unknown"
		} else if exposure.Object != "" {
			role = formatRole(exposure.IsOffender)
		}
		if !exposure.Until.IsZero() {
			until, duration = display.FormatTime(exposure.Until), formatDuration(exposure.From, exposure.Until)
		} else if !exposure.EndedBy.IsZero() {
			until, duration = "by "+display.FormatTime(exposure.EndedBy), "at most "+formatDuration(exposure.From, exposure.EndedBy)
		}
		rows = append(rows, []string{exposure.Tenant, exposure.Object, exposure.Charge, role, display.FormatTime(exposure.From), until, duration, exposure.Subject})
	}
	if len(r.Exposures) > 0 {
		text.addLine("")
		text.addTable(dropEmptyColumns(rows))
	}
	for _, limitation := range r.Limitations {
		text.addLine("")
		text.addLine("%s", limitation)
	}
	_, err := io.WriteString(w, text.String())
	return err
}

func formatDuration(from, until time.Time) string {
	return max(until.Sub(from), 0).Round(time.Millisecond).String()
}

// dropEmptyColumns removes each column that has only its header.
func dropEmptyColumns(rows [][]string) [][]string {
	for column := len(rows[0]) - 1; column >= 0; column-- {
		if !slices.ContainsFunc(rows[1:], func(row []string) bool { return row[column] != "" }) {
			for index := range rows {
				rows[index] = slices.Delete(rows[index], column, column+1)
			}
		}
	}
	return rows
}
