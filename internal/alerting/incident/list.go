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
// ones follow. Which are open, and each group with its members, are as at the start of the call. Subjects can be newer.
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

// listEntry has what a record can change after the start of a list, and on which other records of that list depend.
type listEntry struct {
	record           *Record
	isOpen, hasGroup bool
}

func newListEntry(record *Record) listEntry {
	if record.Membership != nil && record.Resolution == "" {
		record = new(*record)
		record.Membership = record.Membership.clone()
	}
	return listEntry{record: record, isOpen: record.Resolution == "", hasGroup: record.Group != ""}
}

// iterateRecords holds t.mutex for one incident at a time, so that it does not delay the publisher.
func (t *Tracker) iterateRecords(filter api.IncidentFilter, includeResolved bool, describe func(*Record) api.Incident) iter.Seq[api.Incident] {
	readEntry := func(entry listEntry) (described api.Incident, isListed bool) {
		defer t.lockForList()()
		if !entry.record.matchesFilter(&filter) {
			return described, false
		}
		described = describe(entry.record)
		if entry.isOpen {
			clearResolution(&described)
		}
		if !entry.hasGroup {
			described.Group = ""
		}
		return described, true
	}
	return func(yield func(api.Incident) bool) {
		for _, entry := range t.listEntries(filter.Cluster, includeResolved) {
			if described, isListed := readEntry(entry); isListed && !yield(described) {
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

// listEntries returns those of the incidents of cluster, or of all clusters if it is empty, in the order of List.
func (t *Tracker) listEntries(cluster string, includeResolved bool) []listEntry {
	type opening struct {
		entry listEntry
		id    string
		time  time.Time
	}
	var openings []opening
	var resolvedEntries []listEntry
	name, _ := action.SplitEpoch(cluster)
	unlock := t.lockForList()
	for open := range t.state.iterateOpen() {
		if action.SelectsCluster(name, open.Cluster) {
			openings = append(openings, opening{newListEntry(open), open.ID, open.OpenedAt})
		}
	}
	if includeResolved {
		for _, resolved := range slices.Backward(t.state.Resolved) {
			if !t.state.isSuperseded(resolved) {
				resolvedEntries = append(resolvedEntries, newListEntry(resolved))
			}
		}
	}
	unlock()
	slices.SortFunc(openings, func(a, b opening) int { return cmp.Or(b.time.Compare(a.time), cmp.Compare(a.id, b.id)) })
	entries := make([]listEntry, 0, len(openings)+len(resolvedEntries))
	for _, open := range openings {
		entries = append(entries, open.entry)
	}
	return append(entries, resolvedEntries...)
}
