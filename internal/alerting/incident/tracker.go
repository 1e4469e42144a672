// Package incident decides what pages, and records how far each endpoint has been notified.
//
// A Tracker is a function of the control log, equal on every node. It reads no clock and no ledger: results say
// which conditions began and ended, and reviews, which the leader proposes, say up to which time a cluster is checked.
package incident

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// MachineName is the name under which a Tracker is a state machine of a node.
const MachineName = "incidents"

// Tracker holds the incidents and delivery cursors of a cell. It is safe for concurrent use.
type Tracker struct {
	mutex    sync.Mutex
	state    *State
	listener func()
	// mayHaveLeft is the last argument of SetDepartureCheck.
	mayHaveLeft func(name string) bool
	// findPeerStart is the last argument of SetPeerStartLookup.
	findPeerStart func(name string, limit time.Time) time.Time
	byteCount     atomic.Int64
	// listMutex lets only one reader of a list compete with the publisher for mutex.
	listMutex sync.Mutex
	// delayedByteLimit is the last argument of SetDelayedByteLimit.
	delayedByteLimit atomic.Int64

	areLimitsUndecided atomic.Bool
}

// NewTracker returns an empty tracker.
func NewTracker() *Tracker {
	return &Tracker{
		state: NewState(), listener: func() {}, mayHaveLeft: func(string) bool { return false },
		findPeerStart: func(string, time.Time) time.Time { return time.Time{} },
	}
}

// SetListener makes the tracker call listener, which must not block, whenever there may be something new to deliver.
func (t *Tracker) SetListener(listener func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.listener = listener
}

// updateState runs an update that can change any cluster. Its cost follows their number.
func (t *Tracker) updateState(update func(*State)) {
	t.updateClusters(func(s *State) {
		s.prepareAllChanges()
		update(s)
		s.prepareAllChanges() // The update may have added clusters.
	})
}

// updateClusters runs an update that calls State.prepareChange for each cluster that it changes.
func (t *Tracker) updateClusters(update func(*State)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lastEvent, lastAlertSeq := t.state.LastEvent, t.state.LastAlertSeq
	update(t.state)
	t.state.trimResolved()
	t.state.schedule.recordTime(t.state.Time)
	if t.state.LastEvent != lastEvent || t.state.LastAlertSeq != lastAlertSeq && t.state.hasAlertCursor() {
		t.listener()
	}
}

// hasAlertCursor reports whether some endpoint gets each alert.
func (s *State) hasAlertCursor() bool {
	for _, cursor := range s.Cursors {
		if cursor.CountsAlerts {
			return true
		}
	}
	return false
}

// Find returns the open or retained incident id.
func (t *Tracker) Find(id string) (found api.Incident, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if record := t.state.recordsByID[id]; record != nil {
		return record.describe(), true
	}
	return found, false
}

// CountOpen returns the number of open incidents of each severity.
func (t *Tracker) CountOpen() map[api.Severity]int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := map[api.Severity]int{api.SeverityCritical: 0, api.SeverityWarning: 0}
	for open := range t.state.iterateOpen() {
		counts[open.Severity]++
	}
	return counts
}

// AnnotateStatus sets the count of open incidents, and the coverage of the audit stream at the cell time now, in the
// newest epoch of each cluster of status. It adds a warning for each endpoint to which no node can deliver.
func (t *Tracker) AnnotateStatus(status *api.Status, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status.Warnings = append(slices.Clip(status.Warnings), t.state.listDeliveryWarnings(status.Members, now)...)
	for index := range status.Clusters {
		listed := &status.Clusters[index]
		name, _ := action.SplitEpoch(listed.Cluster)
		if tracked := t.state.Clusters[name]; tracked != nil && !listed.Retired {
			listed.OpenIncidentCount = len(tracked.Open)
			listed.Coverage = tracked.Audit.adjustCoverage(listed.Coverage, now)
			listed.HasAuditOutage = tracked.Audit.hasOutage(now)
		}
	}
}
