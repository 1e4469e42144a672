package apiserver

import (
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// removalEvidence says whether the last events of a kind that is no longer served have been delivered. The API server keeps an open
// watch for another second, in which it sends them, and then ends the response. No later request can show them.
type removalEvidence int

const (
	// evidenceMissing is the state without a watch that was open at the removal, or if that was cut off.
	evidenceMissing removalEvidence = iota
	// evidencePending is the state while such a watch is open.
	evidencePending
	// evidenceComplete is the state once such a watch has been read to the end of its response.
	evidenceComplete
)

// watchHistory holds the newest watch of each custom kind. It outlasts a call of WatchCommits, because each of several deleted
// definitions restarts the watches.
type watchHistory struct {
	mutex sync.Mutex
	// newestWatches is keyed by Kind.String().
	newestWatches map[string]*watchRecord
}

type watchRecord struct {
	// kind differs after a new load or definition, for which this watch proves nothing.
	kind        *commit.Kind
	requestedAt time.Time
	isOpen      bool
	evidence    removalEvidence
}

// recordOpening returns the function to call at the end of the watch. isComplete states that its whole response was delivered.
func (h *watchHistory) recordOpening(kind *commit.Kind, requestedAt time.Time) (recordEnd func(isComplete bool) removalEvidence) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	record := &watchRecord{kind: kind, requestedAt: requestedAt, isOpen: true}
	h.newestWatches[kind.String()] = record
	return func(isComplete bool) removalEvidence {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		wasPending := record.evidence == evidencePending
		record.isOpen, record.evidence = false, evidenceMissing
		if wasPending && isComplete {
			record.evidence = evidenceComplete
		}
		return record.evidence
	}
}

// recordRemoval follows status 404 for kind.
func (h *watchHistory) recordRemoval(kind *commit.Kind) removalEvidence {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	record := h.newestWatches[kind.String()]
	if record == nil || record.kind != kind {
		return evidenceMissing
	}
	// A paused agent has not read the end of a watch that the server ended long ago.
	if record.isOpen && time.Since(record.requestedAt).Seconds() < float64(watchTimeoutSeconds) {
		record.evidence = evidencePending
	}
	return record.evidence
}
