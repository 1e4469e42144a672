package incident

import (
	"maps"
	"time"
)

// ReconciliationPeriod is how long after a DataLoss the incidents that it has discarded are ended at their receivers.
const ReconciliationPeriod = 7 * 24 * time.Hour

// ClusterRestore says that an endpoint may have incidents of a cluster, from before At, that no cell knows.
type ClusterRestore struct {
	At time.Time `json:"at"`
	// HasLeft is set if the cluster was deleted or retired, or has moved to a cell that does not notify the endpoint.
	HasLeft bool `json:"has_left,omitempty"`
	// MovedIDs are the incidents that such a cell has continued.
	MovedIDs []string `json:"moved_ids,omitempty"`
}

// GetClusterRestore returns the last restore, of this cell or of an earlier owner, that concerns the local cluster name.
func (p Progress) GetClusterRestore(name string) ClusterRestore {
	restore := p.ClusterRestores[name]
	if p.RestoredAt.After(restore.At) {
		return ClusterRestore{At: p.RestoredAt}
	}
	return restore
}

// IsExpired is true for the zero value.
func (r ClusterRestore) IsExpired(now time.Time) bool {
	return r.At.IsZero() || now.Sub(r.At) > ReconciliationPeriod
}

func (c *Cursor) getClusterRestore(name string) ClusterRestore {
	return Progress{RestoredAt: c.RestoredAt, ClusterRestores: c.ClusterRestores}.GetClusterRestore(name)
}

// setClusterRestore also removes the expired entries, which may include restore.
func (c *Cursor) setClusterRestore(name string, restore ClusterRestore, now time.Time) {
	restores := map[string]ClusterRestore{}
	maps.Copy(restores, c.ClusterRestores)
	restores[name] = restore
	maps.DeleteFunc(restores, func(_ string, entry ClusterRestore) bool { return c.CountsAlerts || entry.IsExpired(now) })
	c.ClusterRestores = nil
	if len(restores) > 0 {
		c.ClusterRestores = restores
	}
}

// exportRestores returns, by the target's destination, the restores that the target of handover must reconcile.
func (s *State) exportRestores(handover *HandoverRequest) map[string]ClusterRestore {
	restores, pairs := map[string]ClusterRestore{}, s.pairDestinations(handover)
	for _, cursor := range s.Cursors {
		if restore := cursor.getClusterRestore(handover.Cluster); !cursor.CountsAlerts && pairs[cursor.Destination] != "" && !restore.IsExpired(s.Time) {
			restores[pairs[cursor.Destination]] = restore
		}
	}
	return restores
}

func (s *State) adoptRestores(name string, restores map[string]ClusterRestore) {
	for _, cursor := range s.Cursors {
		restore := restores[cursor.Destination]
		if earlier := cursor.ClusterRestores[name]; earlier.At.After(restore.At) {
			restore = ClusterRestore{At: earlier.At}
		}
		cursor.setClusterRestore(name, restore, s.Time)
	}
}

// releaseRestores keeps the restores of the cluster name, which is leaving with the incidents moved, at the destinations
// that are not keys of handedOver.
func (s *State) releaseRestores(name string, handedOver map[string]string, moved []*Record) {
	for _, cursor := range s.Cursors {
		var restore ClusterRestore
		if handedOver[cursor.Destination] == "" {
			restore = ClusterRestore{At: cursor.getClusterRestore(name).At, HasLeft: true}
			for _, open := range moved {
				restore.MovedIDs = append(restore.MovedIDs, open.ID)
			}
		}
		cursor.setClusterRestore(name, restore, s.Time)
	}
}

// SetLimitsUndecided records whether a fleet limit may be exceeded without a committed breach. It is not replicated.
func (t *Tracker) SetLimitsUndecided(isUndecided bool) { t.areLimitsUndecided.Store(isUndecided) }

// AreLimitsUndecided returns the last argument of SetLimitsUndecided.
func (t *Tracker) AreLimitsUndecided() bool { return t.areLimitsUndecided.Load() }
