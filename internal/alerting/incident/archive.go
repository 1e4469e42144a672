package incident

import (
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// maxArchiveReportAge keeps a late copy of a report from opening the incident again.
const maxArchiveReportAge = 10 * time.Second

// archiveReport opens api.IncidentArchiveBehind with Summary, or resolves the incident ResolvedID.
type archiveReport struct {
	Summary    string    `json:"summary,omitempty"`
	ReportedAt time.Time `json:"reported_at,omitzero"`
	ResolvedID string    `json:"resolved_id,omitempty"`
}

func (s *State) findArchiveIncident() *Record {
	if tracked := s.Clusters[""]; tracked != nil {
		return tracked.findOpen(func(open *Record) bool { return open.Rule == api.IncidentArchiveBehind })
	}
	return nil
}

// NewArchiveCommand returns the command that records lag, which is "" for a healthy archive, or nil if nothing would change.
func (t *Tracker) NewArchiveCommand(lag string, now time.Time) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch open := t.state.findArchiveIncident(); {
	case open == nil && lag != "":
		return encodeJSON(command{Archive: &archiveReport{Summary: display.Escape(lag), ReportedAt: now.UTC()}})
	case open != nil && lag == "":
		return encodeJSON(command{Archive: &archiveReport{ResolvedID: open.ID}})
	default:
		return nil
	}
}

func (s *State) applyArchiveReport(report *archiveReport) {
	switch open := s.findArchiveIncident(); {
	case open != nil && open.ID == report.ResolvedID:
		s.resolveIncident(s.Clusters[""], open, api.ResolutionCleared)
	case open == nil && report.Summary != "" && s.Time.Sub(report.ReportedAt) <= maxArchiveReportAge:
		s.reportProblem(problem{
			rule: api.IncidentArchiveBehind, severity: api.SeverityCritical, condition: "archive", summary: report.Summary,
			advice: "Checking continues, but the loss of the cell would lose what the archive lacks. Check the store at archive.url, and the credentials of the nodes.",
		})
	}
}
