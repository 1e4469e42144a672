package incident

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// adoptionConcurrency bounds the proposals of Adopt that are in flight.
const adoptionConcurrency = 16

// delivery is what one destination knows of an incident.
type delivery struct {
	HasOpening bool              `json:"has_opening,omitempty"`
	Labels     map[string]string `json:"labels,omitempty"`
	Generation uint64            `json:"generation,omitempty"`
}

func (r *record) getDelivery(progress *cursor) delivery {
	delivered, isInherited := r.Inherited[progress.Destination]
	if !isInherited {
		delivered = delivery{Labels: progress.Labels, Generation: r.Generation}
	}
	delivered.HasOpening = delivered.HasOpening || !r.Muted && progress.isAccepted(r.OpenedEvent)
	return delivered
}

// HandoverRequest is the request of a move's target for the open incidents of the cluster.
type HandoverRequest struct {
	Cluster    string `json:"cluster"`
	Generation uint64 `json:"generation"`
	// Destinations are those that the target notifies from now on, instead of the source.
	Destinations []string `json:"destinations,omitempty"`
}

func (h *HandoverRequest) selectsRecord(open *record) bool {
	return open.Rule != api.IncidentClusterUnchecked && open.Generation < h.Generation && action.SelectsCluster(h.Cluster, open.Cluster)
}

// Handover is the source's reply to a HandoverRequest.
type Handover struct {
	Records []record `json:"records,omitempty"`
}

// NewHandoverRequest returns this cell's request for the incidents of a cluster that moves here at generation.
func (t *Tracker) NewHandoverRequest(cluster string, generation uint64) HandoverRequest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request := HandoverRequest{Cluster: cluster, Generation: generation}
	for _, progress := range t.state.Cursors {
		if progress.Destination != "" {
			request.Destinations = append(request.Destinations, progress.Destination)
		}
	}
	return request
}

// HandOver stops sending the open incidents of a sealed cluster to the target's destinations, and returns them. They
// stay open here until the move is done. HandOver can be repeated.
func (t *Tracker) HandOver(ctx context.Context, proposer Proposer, request HandoverRequest) (handover Handover, err error) {
	if err := proposeCommand(ctx, proposer, command{HandOver: &request}); err != nil {
		return handover, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range t.state.Open {
		if !request.selectsRecord(open) {
			continue
		}
		handover.Records = append(handover.Records, record{
			Incident: open.Incident, Subjects: open.Subjects, HasUnlistedSubjects: open.HasUnlistedSubjects,
			Generation: request.Generation, Inherited: open.HandoverDeliveries,
		})
	}
	return handover, nil
}

// applyHandover records each destination's delivery only once, because its cursor then skips the incident's events.
func (s *state) applyHandover(request *HandoverRequest) {
	// Endpoints can share a destination, and every node must select the same one.
	endpointKeys := slices.Sorted(maps.Keys(s.Cursors))
	for _, open := range s.Open {
		if !request.selectsRecord(open) {
			continue
		}
		deliveries := map[string]delivery{}
		for _, key := range endpointKeys {
			if progress := s.Cursors[key]; slices.Contains(request.Destinations, progress.Destination) {
				deliveries[progress.Destination] = open.getDelivery(progress)
			}
		}
		maps.Copy(deliveries, open.HandoverDeliveries)
		open.HandedOver, open.HandoverDeliveries = request.Destinations, deliveries
	}
}

// Adopt continues the incidents of handover on this cell, which must not accept actions of their cluster yet.
// Adopt can be repeated.
func Adopt(ctx context.Context, proposer Proposer, handover Handover) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(adoptionConcurrency)
	for index := range handover.Records {
		group.Go(func() error { return proposeCommand(ctx, proposer, command{Adopt: &handover.Records[index]}) })
	}
	return group.Wait()
}

// applyAdoption replaces what this cell kept of the incident from before the cluster last left it.
func (s *state) applyAdoption(adopted *record) {
	if open := s.Open[adopted.getGroupKey()]; open != nil && open.Generation >= adopted.Generation {
		return
	}
	if index := s.findResolved(adopted.ID); index >= 0 {
		if s.Resolved[index].Generation >= adopted.Generation {
			return
		}
		s.Resolved = slices.Delete(s.Resolved, index, index+1)
	}
	s.openIncident(adopted)
}
