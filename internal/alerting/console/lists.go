package console

import (
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// IncidentList is one page of incidents.
type IncidentList struct {
	*View
	Search          string
	IncludeResolved bool
	// MayOmitResolved reports that the cell may have forgotten older resolved incidents.
	MayOmitResolved bool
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
	if l.Offset >= len(incidents) { // The last page stands in, since an empty one would read as no incident.
		l.Offset = max(len(incidents)-1, 0) / PageLength * PageLength
	}
	l.Incidents = incidents[l.Offset:min(len(incidents), l.Offset+PageLength)]
}

// DescribeEmptyList returns what stands in place of a list without rows.
func (l *IncidentList) DescribeEmptyList() string {
	if text := l.View.DescribeEmptyList(); text != noRowsText || !l.MayOmitResolved && !l.OmitsFormerCells() {
		return text
	}
	return "None among those that the cell has kept"
}

// OmitsFormerCells reports that the list lacks the incidents that were resolved before the cluster arrived.
func (l *IncidentList) OmitsFormerCells() bool { return l.IncludeResolved && l.HasArrived }

// GetNextOffset returns the offset of the next page, which is TotalCount if there is none.
func (l *IncidentList) GetNextOffset() int { return l.Offset + len(l.Incidents) }

// AlertList is one page of alerts, newest first.
type AlertList struct {
	*View
	Alerts []api.Alert
	// NextBefore selects the older alerts. It is 0 if there are none.
	NextBefore uint64
}

// DescribeEmptyList returns what stands in place of a list without rows.
func (l *AlertList) DescribeEmptyList() string {
	if text := l.View.DescribeEmptyList(); text != noRowsText || !l.HasArrived {
		return text
	}
	return "None in this cell"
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

// endedSilenceAge is how long a silence stays in the list after its end.
const endedSilenceAge = 24 * time.Hour

// SilenceList holds the silences in order of creation. One that ends keeps its row, so that no other takes its button.
type SilenceList struct {
	*View
	Now      time.Time
	Silences []api.Silence
}

// SetRows keeps the silences that are in force at l.Now, or have ended recently.
func (l *SilenceList) SetRows(silences []api.Silence) {
	l.Silences = slices.DeleteFunc(silences, func(silence api.Silence) bool { return l.Now.Sub(silence.End) > endedSilenceAge })
}

// DescribeEmptyList returns what stands in place of a list without rows. Silences do not depend on what is checked.
func (l *SilenceList) DescribeEmptyList() string {
	if !l.IsConfirmed {
		return "Unknown"
	}
	return noRowsText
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
