package console

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// IncidentList is one page of incidents.
type IncidentList struct {
	*View
	Search          string
	IncludeResolved bool
	// Incidents holds the rows from Offset on, of TotalCount.
	Incidents          []api.Incident
	Offset, TotalCount int
}

// SetRows keeps the page at l.Offset of the incidents that contain l.Search, the most urgent first.
func (l *IncidentList) SetRows(incidents []api.Incident) {
	search := strings.ToLower(l.Search)
	incidents = slices.DeleteFunc(incidents, func(listed api.Incident) bool {
		return search != "" && !strings.Contains(strings.ToLower(listed.ID+"\n"+listed.Actor+"\n"+listed.Summary+"\n"+listed.Description), search)
	})
	slices.SortStableFunc(incidents, compareUrgency)
	l.TotalCount = len(incidents)
	l.Offset = min(l.Offset, len(incidents))
	l.Incidents = incidents[l.Offset:min(len(incidents), l.Offset+PageLength)]
}

// GetNextOffset returns the offset of the next page, which is TotalCount if there is none.
func (l *IncidentList) GetNextOffset() int { return l.Offset + len(l.Incidents) }

// AlertList is one page of alerts, newest first.
type AlertList struct {
	*View
	Alerts []api.Alert
	// NextBefore selects the older alerts. It is 0 if there are none.
	NextBefore uint64
}

// SetRows takes the newest PageLength+1 matches, in order of seq.
func (l *AlertList) SetRows(alerts []api.Alert) {
	slices.Reverse(alerts)
	l.Alerts = alerts[:min(len(alerts), PageLength)]
	if len(alerts) > PageLength {
		l.NextBefore = alerts[PageLength-1].Seq
	}
}

// FindingList is one page of findings.
type FindingList struct {
	*View
	Findings []api.FindingLine
	// IsCutShort reports that the search ran out of time.
	IsCutShort bool
}

// SilenceList holds the silences that are in force.
type SilenceList struct {
	*View
	Silences []api.Silence
}

// IncidentPage is the view of one incident.
type IncidentPage struct {
	*View
	Incident *api.Incident
}

// AlertPage is the view of one alert.
type AlertPage struct {
	*View
	*display.Explanation
}
