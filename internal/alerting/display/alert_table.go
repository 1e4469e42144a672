package display

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// alertRowFormat has fixed widths, because a followed feed is printed row by row.
const alertRowFormat = "%-8s  %-20s  %-8s  %-20s  %-19s  %s\n"

// AlertTable writes one row for each alert, and a header before the first.
type AlertTable struct {
	Output    io.Writer
	hasHeader bool
}

// WriteRow writes alert. cell is empty unless the table has the alerts of several cells.
func (t *AlertTable) WriteRow(cell string, alert *api.Alert) error {
	if !t.hasHeader {
		t.hasHeader = true
		if _, err := fmt.Fprintf(t.Output, alertRowFormat, "SEQ", "RAISED", "SEVERITY", "ACTION", "RULES", "SUMMARY"); err != nil {
			return err
		}
	}
	seq := strconv.FormatUint(alert.Seq, 10)
	if cell != "" {
		seq = cell + ":" + seq
	}
	_, err := fmt.Fprintf(t.Output, alertRowFormat, Escape(seq), alert.RaisedAt.UTC().Format(time.RFC3339),
		Escape(string(alert.Severity)), Escape(alert.ID), Escape(JoinRules(alert.Rules)), Escape(alert.Summary))
	return err
}
