package apiserver

import (
	"maps"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const watchRecordRetention = time.Minute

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
	// newestWatches is keyed by identity, because a watch proves nothing for the kind of another load or definition.
	newestWatches map[*commit.Kind]*watchRecord
}

type watchRecord struct {
	requestedAt time.Time
	isOpen      bool
	evidence    removalEvidence
}

// recordOpening returns the function to call at the end of the watch. isComplete states that its whole response was delivered.
func (h *watchHistory) recordOpening(kind *commit.Kind, requestedAt time.Time) (recordEnd func(isComplete bool) removalEvidence) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.newestWatches[kind] == nil {
		// The agent's recorder and its follower watch one kind at the same time, so a recent record stays.
		maps.DeleteFunc(h.newestWatches, func(other *commit.Kind, record *watchRecord) bool {
			return other.String() == kind.String() && time.Since(record.requestedAt) > watchRecordRetention
		})
	}
	record := &watchRecord{requestedAt: requestedAt, isOpen: true}
	h.newestWatches[kind] = record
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
	record := h.newestWatches[kind]
	if record == nil {
		return evidenceMissing
	}
	// A paused agent has not read the end of a watch that the server ended long ago.
	if record.isOpen && time.Since(record.requestedAt).Seconds() < float64(watchTimeoutSeconds) {
		record.evidence = evidencePending
	}
	return record.evidence
}
