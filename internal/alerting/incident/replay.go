package incident

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// A source that has been down learns of the commits in between all at once, and a Kubernetes commit has no time. So a
// breach that began and ended meanwhile has lasted anything from nothing to the whole outage.

// causeReplay is the cause of the warning for such breaches.
const causeReplay ledger.Cause = "replay"

const (
	replayedStartDetail = "It began while the source was not following the cluster, and has ended. " +
		"It may have been a brief step of routine work, or have outlasted its rule's delay."
	replayedEndDetail = "It ended while the source was not following the cluster. " +
		"It may have outlasted its rule's delay, or have been a brief step of routine work."
)

// newInstant returns the time of the action at version, which has stated sourceTime. Its result is being applied.
func (s *State) newInstant(tracked *Cluster, version int64, sourceTime time.Time) instant {
	at := instant{Cell: s.Time, Source: sourceTime}
	if slices.ContainsFunc(tracked.replayedWindows, func(window api.VersionRange) bool { return window.From <= version && version <= window.To }) {
		at.Earliest = tracked.HeartbeatAt
	}
	return at
}

// pageReplayedBreach adds an ended breach whose duration is unknown to the cluster's one warning for its rule.
func (s *State) pageReplayedBreach(tracked *Cluster, ended *Record) {
	ended.Cause, ended.Severity = string(causeReplay), api.SeverityWarning
	ended.prependDetail(replayedStartDetail)
	if open := tracked.findOpen(func(open *Record) bool { return open.Cause == ended.Cause && open.Rule == ended.Rule }); open != nil {
		s.joinIncident(tracked, open, ended)
	} else {
		s.openIncident(tracked, ended)
	}
}

func (r *Record) prependDetail(line string) {
	for index := range r.Members {
		r.Members[index].Details = slices.Concat([]string{line}, r.Members[index].Details)
	}
}
