package incident

import (
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// maxArchiveReportAge keeps a late copy of a report from opening the incident again.
const maxArchiveReportAge = 10 * time.Second

// archiveIndexCondition has an incident of its own, so that an index that lags never hides logs that do.
const archiveIndexCondition api.ConditionKey = "archive-index"

// archiveReport opens api.IncidentArchiveBehind with Summary, or resolves the incident ResolvedID.
type archiveReport struct {
	Summary    string    `json:"summary,omitempty"`
	ReportedAt time.Time `json:"reported_at,omitzero"`
	ResolvedID string    `json:"resolved_id,omitempty"`
	// IsIndex selects the incident about the index. It needs feature.ArchiveIndexLag.
	IsIndex bool `json:"is_index,omitempty"`
}

func (r *archiveReport) newProblem() problem {
	if r.IsIndex {
		return problem{
			rule: api.IncidentArchiveBehind, severity: api.SeverityWarning, condition: archiveIndexCondition, qualifier: "index", summary: r.Summary,
			advice: "Nothing is lost, but usage and report replay the missing time, and the Parquet files lack it. " +
				"Search the logs of the followers for \"cannot write the index\", or give the nodes more cores or a longer --archive-index-period.",
		}
	}
	return problem{
		rule: api.IncidentArchiveBehind, severity: api.SeverityCritical, condition: "archive", summary: r.Summary,
		advice: "Checking continues, but the loss of the cell would lose what the archive lacks. Check the store at archive.url, and the credentials of the nodes.",
	}
}

func (s *State) findArchiveIncident(isIndex bool) *Record {
	if tracked := s.Clusters[""]; tracked != nil {
		return tracked.findOpen(func(open *Record) bool {
			return open.Rule == api.IncidentArchiveBehind && isIndex == (open.members.getSubject(0).Condition == archiveIndexCondition)
		})
	}
	return nil
}

// NewArchiveCommand returns the command that records lag, which is "" for a healthy archive, or nil if nothing would change.
func (t *Tracker) NewArchiveCommand(lag string, now time.Time) []byte {
	return t.newArchiveCommand(lag, now, false)
}

// NewArchiveIndexCommand is NewArchiveCommand for the lag of the archive's index. It needs feature.ArchiveIndexLag.
func (t *Tracker) NewArchiveIndexCommand(lag string, now time.Time) []byte {
	return t.newArchiveCommand(lag, now, true)
}

func (t *Tracker) newArchiveCommand(lag string, now time.Time, isIndex bool) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch open := t.state.findArchiveIncident(isIndex); {
	case open == nil && lag != "":
		return encodeJSON(command{Archive: &archiveReport{Summary: display.Escape(lag), ReportedAt: now.UTC(), IsIndex: isIndex}})
	case open != nil && lag == "":
		return encodeJSON(command{Archive: &archiveReport{ResolvedID: open.ID, IsIndex: isIndex}})
	default:
		return nil
	}
}

func (s *State) applyArchiveReport(report *archiveReport) {
	switch open := s.findArchiveIncident(report.IsIndex); {
	case open != nil && open.ID == report.ResolvedID:
		s.prepareChange("")
		s.resolveIncident(s.Clusters[""], open, api.ResolutionCleared)
	case open == nil && report.Summary != "" && s.Time.Sub(report.ReportedAt) <= maxArchiveReportAge:
		s.reportProblem(report.newProblem())
	}
}
