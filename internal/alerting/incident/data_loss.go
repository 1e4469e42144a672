package incident

import (
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// restoreGracePeriod lets sources resend what a restored cell lacks, before its incidents are announced again.
const restoreGracePeriod = time.Minute

// DataLoss is a restore from a backup or a forced recovery. Receivers may then know more than the cell does.
type DataLoss struct {
	// ID is random, and not 0.
	ID uint64 `json:"id"`
	// ResumedAt is a cell time after the last entry that may be lost, and before the cell served again.
	ResumedAt time.Time `json:"resumed_at"`
	// IsRecovery is false for a restore, whose operator knows what the backup covers.
	IsRecovery bool `json:"recovery,omitempty"`
}

// NewDataLossCommand returns the command that records loss, or nil if it is recorded.
func (t *Tracker) NewDataLossCommand(loss DataLoss) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.Contains(t.state.DataLossIDs, loss.ID) {
		return nil
	}
	return encodeJSON(command{DataLoss: &loss})
}

// applyDataLoss stops trusting what the cursors say of the open incidents: the lost entries may have resolved them.
func (s *State) applyDataLoss(loss *DataLoss) {
	if slices.Contains(s.DataLossIDs, loss.ID) {
		return
	}
	s.DataLossIDs = append(s.DataLossIDs, loss.ID)
	s.recordReplacement(s.Time)
	for _, name := range slices.Sorted(maps.Keys(s.Clusters)) {
		for _, open := range s.Clusters[name].Open {
			// Without the gate, an incident that has opened since the cell resumed keeps its key.
			if open.Muted || open.OpenedAt.After(loss.ResumedAt) && !s.hasFeature(feature.ReplacementPages) {
				continue
			}
			s.markRestored(s.Clusters[name], open)
			// An alert has joined it since the cell resumed.
			if open.UpdatedAt.After(loss.ResumedAt) {
				s.announceIncident(open)
			}
		}
	}
	for name, staged := range s.Arrivals {
		staged.IsRestored = s.hasFeature(feature.IncompleteArrivals)
		s.Arrivals[name] = staged
	}
	for _, progress := range s.Cursors {
		progress.Claims = nil
		progress.RestoredAt = s.Time
	}
	if loss.IsRecovery {
		s.reportProblem(problem{
			rule: api.IncidentDataLoss, severity: api.SeverityCritical, summary: "Acknowledged actions may have been lost with a node's disk",
			advice: "The cell has continued without log entries that no remaining disk has. Run plimsoll status, and have the sources of clusters with a gap resend or send a snapshot.",
		})
	}
}

// markRestored makes open, which a predecessor may have resolved, page again if it still stands.
func (s *State) markRestored(tracked *Cluster, open *Record) {
	open.RestoredAt = s.Time
	tracked.forgetEndedConditions(open)
}

func isAnnouncementDue(open *Record, checkedAt time.Time) bool {
	return !open.RestoredAt.IsZero() && checkedAt.Sub(open.RestoredAt) >= restoreGracePeriod && open.members.isActive()
}
