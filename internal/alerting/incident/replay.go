package incident

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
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

// pendingHeartbeat is the oldest heartbeat that has overtaken actions. Those can be replayed ones, from before it.
type pendingHeartbeat struct {
	At time.Time `json:"at"`
	// Version is the highest that the source had named at At.
	Version int64 `json:"version"`
}

// trackHeartbeat updates HeartbeatAt once the actions of epoch are applied, at the cell time now.
func (c *Cluster) trackHeartbeat(epoch *cluster.EpochOutcome, now time.Time) {
	chain, pending := &epoch.State, &c.PendingHeartbeat
	// Highest falls at a retraction and in a new epoch.
	if !pending.At.IsZero() && chain.End >= min(pending.Version, chain.Highest) {
		c.HeartbeatAt, *pending = pending.At, pendingHeartbeat{}
	}
	switch {
	case !epoch.Heartbeat:
	case chain.End >= chain.Highest:
		c.HeartbeatAt = now
	case pending.At.IsZero():
		*pending = pendingHeartbeat{At: now, Version: chain.Highest}
	}
}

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
