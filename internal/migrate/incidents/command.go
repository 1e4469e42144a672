package incidents

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

type command struct {
	Open     []api.Incident            `json:"open"`
	Changes  []change                  `json:"changes"`
	Accepted map[string][]uint64       `json:"accepted"`
	HandOver *incident.HandoverRequest `json:"hand_over"`
	Adopt    *record                   `json:"adopt"`
}

// change resolves the incident ID unless it has gained an alert, or unmutes it if Resolution is empty.
type change struct {
	GroupKey   string         `json:"group_key"`
	ID         string         `json:"id"`
	AlertCount int            `json:"alert_count"`
	Resolution api.Resolution `json:"resolution"`
}

// ApplyCommand applies a committed command, and ignores a malformed one.
func (t *Tracker) ApplyCommand(payload []byte, at time.Time) {
	var committed command
	if json.Unmarshal(payload, &committed) != nil {
		return
	}
	for _, opened := range committed.Open {
		if added := (&record{Incident: opened}); t.Open[added.getGroupKey()] == nil && t.findResolved(opened.ID) < 0 {
			t.openIncident(added)
		}
	}
	for _, requested := range committed.Changes {
		t.applyChange(requested, at.UTC())
	}
	for key, positions := range committed.Accepted {
		for index := 0; t.Cursors[key] != nil && index < len(positions); index++ {
			t.Cursors[key].AcceptPosition(positions[index])
		}
	}
	if committed.HandOver != nil {
		t.applyHandover(committed.HandOver)
	}
	if committed.Adopt != nil {
		t.applyAdoption(committed.Adopt)
	}
}

func (t *Tracker) findResolved(id string) int {
	return slices.IndexFunc(t.Resolved, func(resolved *record) bool { return resolved.ID == id })
}

func (t *Tracker) applyChange(requested change, at time.Time) {
	switch open := t.Open[requested.GroupKey]; {
	case open == nil || open.ID != requested.ID:
	case requested.Resolution == "" && open.Muted:
		t.unmuteIncident(open)
	case requested.Resolution != "" && open.AlertCount == requested.AlertCount:
		t.resolveIncident(open, requested.Resolution, at)
	}
}

func (t *Tracker) applyHandover(request *incident.HandoverRequest) {
	endpointKeys := slices.Sorted(maps.Keys(t.Cursors))
	for _, open := range t.Open {
		if open.Rule == api.IncidentClusterUnchecked || open.Generation >= request.Generation || !action.SelectsCluster(request.Cluster, open.Cluster) {
			continue
		}
		deliveries := map[string]delivery{}
		for _, key := range endpointKeys {
			if progress := t.Cursors[key]; slices.Contains(request.Destinations, progress.Destination) {
				deliveries[progress.Destination] = open.getDelivery(progress)
			}
		}
		maps.Copy(deliveries, open.HandoverDeliveries)
		open.HandedOver = request.Destinations
		open.HandoverDeliveries = deliveries
	}
}

func (t *Tracker) applyAdoption(adopted *record) {
	if open := t.Open[adopted.getGroupKey()]; open != nil && open.Generation >= adopted.Generation {
		return
	}
	if index := t.findResolved(adopted.ID); index >= 0 {
		if t.Resolved[index].Generation >= adopted.Generation {
			return
		}
		t.Resolved = slices.Delete(t.Resolved, index, index+1)
	}
	t.openIncident(adopted)
}
