package incident

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// List returns the open incidents that match filter, newest first. If includeResolved is set, the retained resolved
// ones follow. Each has its state of some moment during the call.
func (t *Tracker) List(filter api.IncidentFilter, includeResolved bool) []api.Incident {
	return slices.Collect(t.Iterate(filter, includeResolved))
}

// Iterate is List, but describes each incident only when it is yielded.
func (t *Tracker) Iterate(filter api.IncidentFilter, includeResolved bool) iter.Seq[api.Incident] {
	return t.iterateRecords(filter, includeResolved, (*Record).describe)
}

// ListOutlines is List without the subjects, summaries and descriptions of open incidents, which take most of its time.
func (t *Tracker) ListOutlines(filter api.IncidentFilter, includeResolved bool) []api.Incident {
	return slices.Collect(t.iterateRecords(filter, includeResolved, (*Record).describeOutline))
}

// iterateRecords holds t.mutex for one incident at a time, so that it does not delay the publisher.
func (t *Tracker) iterateRecords(filter api.IncidentFilter, includeResolved bool, describe func(*Record) api.Incident) iter.Seq[api.Incident] {
	readRecord := func(id string) (described api.Incident, isListed bool) {
		defer t.lockForList()()
		record := t.state.recordsByID[id]
		if record == nil || record.Resolution != "" && !includeResolved || !record.matchesFilter(&filter) {
			return described, false
		}
		return describe(record), true
	}
	return func(yield func(api.Incident) bool) {
		for _, id := range t.listIDs(filter.Cluster, includeResolved) {
			if described, isListed := readRecord(id); isListed && !yield(described) {
				return
			}
		}
	}
}

func (t *Tracker) lockForList() (unlock func()) {
	t.listMutex.Lock()
	t.mutex.Lock()
	return func() {
		t.mutex.Unlock()
		t.listMutex.Unlock()
	}
}

// listIDs returns those of the incidents of cluster, or of all clusters if it is empty, in the order of List.
func (t *Tracker) listIDs(cluster string, includeResolved bool) []string {
	type opening struct {
		id   string
		time time.Time
	}
	var openings []opening
	var resolvedIDs []string
	name, _ := action.SplitEpoch(cluster)
	unlock := t.lockForList()
	for open := range t.state.iterateOpen() {
		if action.SelectsCluster(name, open.Cluster) {
			openings = append(openings, opening{open.ID, open.OpenedAt})
		}
	}
	if includeResolved {
		for _, resolved := range slices.Backward(t.state.Resolved) {
			if !t.state.isSuperseded(resolved) {
				resolvedIDs = append(resolvedIDs, resolved.ID)
			}
		}
	}
	unlock()
	slices.SortFunc(openings, func(a, b opening) int { return cmp.Or(b.time.Compare(a.time), cmp.Compare(a.id, b.id)) })
	ids := make([]string, 0, len(openings)+len(resolvedIDs))
	for _, open := range openings {
		ids = append(ids, open.id)
	}
	return append(ids, resolvedIDs...)
}
