package display

import (
	"cmp"
	"io"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// WriteIncidentTable writes one row for each incident.
func WriteIncidentTable(w io.Writer, incidents []api.Incident) error {
	rows := [][]string{{"INCIDENT", "STATE", "SEVERITY", "OPENED (UTC)", "ALERTS", "ACTOR", "SUMMARY"}}
	for _, listed := range incidents {
		state := cmp.Or(string(listed.Resolution), "open")
		if listed.Muted {
			state += ", muted"
		}
		rows = append(rows, []string{
			listed.ID, state, string(listed.Severity), listed.OpenedAt.UTC().Format(time.DateTime),
			strconv.Itoa(listed.AlertCount), listed.Actor, listed.Summary,
		})
	}
	return WriteTable(w, rows)
}
