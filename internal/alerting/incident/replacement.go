package incident

import (
	"cmp"
	"context"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

// A cell has a predecessor if it was restored, was recovered by force, or started empty under the name of a lost cell. Its
// receivers then know events that it lacks, and it cannot find out which.
//
// Invariants:
//   - Each event that such a cell allocates has a key that no predecessor can have used.
//   - A page stays open at a receiver only if this cell will send its resolution there.

// ProposeReplacement records that the cell has started empty in place of another. It can be repeated.
func ProposeReplacement(ctx context.Context, proposer Proposer) error {
	return proposer.Propose(ctx, MachineName, encodeJSON(command{IsReplacement: true}))
}

// applyReplacement leaves the time of a DataLoss, which has already recorded the predecessor.
func (s *State) applyReplacement() {
	if s.ReplacedAt.IsZero() {
		s.recordReplacement(s.Time)
	}
}

func (s *State) recordReplacement(at time.Time) {
	if !s.hasFeature(feature.ReplacementPages) {
		return
	}
	s.ReplacedAt = at
	for _, cursor := range s.Cursors {
		cursor.RestoredAt = at
	}
}

// GetReplacementTime returns when the cell last recorded a restore or an empty start in place of another cell, or the zero time.
func (t *Tracker) GetReplacementTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.ReplacedAt
}

// hasPredecessor reports whether receivers may have events of tracked that no running cell knows.
func (s *State) hasPredecessor(tracked *Cluster) bool {
	return !s.ReplacedAt.IsZero() || tracked.HasPredecessor
}

// awaitsAnnouncement reports whether open is from before a loss of data, and has not been sent since.
func (s *State) awaitsAnnouncement(open *Record) bool {
	return !open.RestoredAt.IsZero() && s.hasFeature(feature.ReplacementPages)
}

// renewKey precedes an event of opened. A resent action, or a reused version, gives it the ID of an incident that
// a receiver may have seen resolved, and later breaches can join it.
func (s *State) renewKey(opened *Record) {
	if s.hasPredecessor(s.findCluster(opened.Cluster)) {
		opened.AnnouncedAt = s.Time
	}
}

// keepUnsharedIncidents precedes the Drop of a cluster that this history has not handed over. Only an incident from the backup
// can be open at the cluster's owner, so this cell must send the resolution of each other one.
func (s *State) keepUnsharedIncidents(tracked *Cluster) {
	for _, open := range tracked.Open {
		if s.hasFeature(feature.ReplacementPages) && open.RestoredAt.IsZero() && !open.OpenedAt.Before(s.ReplacedAt) {
			open.IsLocal = true
		}
	}
}

// SetDepartureCheck makes the tracker withhold the open incidents of each cluster for which mayHaveLeft holds. That must not block.
func (t *Tracker) SetDepartureCheck(mayHaveLeft func(name string) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.mayHaveLeft = mayHaveLeft
}

// SetPeerStartLookup sets the function that FindPeerStart calls. It must not block.
func (t *Tracker) SetPeerStartLookup(findPeerStart func(name string, limit time.Time) time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findPeerStart = findPeerStart
}

// FindPeerStart returns the last time before limit at which another cell may have lost a page of the cluster name, or zero.
func (t *Tracker) FindPeerStart(name string, limit time.Time) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findPeerStart(name, limit)
}

// isWithheld reports whether the event at position would open a page that nobody might end. The cluster's owner may have
// resolved the incident since the backup, and the Drop leaves the resolution to that cell. It requires mutex.
func (t *Tracker) isWithheld(cursor *Cursor, position uint64) bool {
	record := t.state.recordsByEvent[position]
	if cursor.CountsAlerts || record == nil || record.Resolution != "" || record.Cluster == "" || record.IsLocal {
		return false
	}
	name, _ := action.SplitEpoch(record.Cluster)
	return t.mayHaveLeft(name)
}

// recordAttachment marks a cluster that attaches. A cell that is lost may have paged for it, even if its source resends every version.
func (s *State) recordAttachment(tracked *Cluster) {
	if s.hasFeature(feature.ReplacementPages) && tracked.AttachedEpoch == "" {
		tracked.AttachedAt = s.Time
	}
}

// GetAttachmentTime returns Cluster.AttachedAt of the cluster name, which has no epoch.
func (t *Tracker) GetAttachmentTime(name string) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked := t.state.Clusters[name]; tracked != nil {
		return tracked.AttachedAt
	}
	return time.Time{}
}

// ListPagedIDs returns the IDs of the open incidents of the cluster name, which has no epoch, except those whose resolution
// endpoint would not get. They include each group that has had a member there. The result is not nil.
func (t *Tracker) ListPagedIDs(endpoint *config.Endpoint, name string) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ids, cursor := []string{}, t.state.findCursor(endpoint)
	addPaged := func(tracked *Cluster, isSelected func(*Record) bool) {
		for _, open := range cmp.Or(tracked, &Cluster{}).Open {
			if cursor != nil && isSelected(open) && !open.Muted && !open.Deliveries[cursor.Destination].IsFiltered {
				ids = append(ids, open.ID)
			}
		}
	}
	addPaged(t.state.Clusters[name], func(*Record) bool { return true })
	addPaged(t.state.Clusters[""], func(open *Record) bool { return open.Membership.hasCluster(name) })
	return ids
}
