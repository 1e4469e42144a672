package incident

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// A move takes a cluster's incidents along in three steps. After the source's Fence, HandOver stops their delivery to
// the destinations that both cells notify, and returns them. Adopt stages them in the target. Then the result of an
// Unfence or a Drop decides in each cell, so the incidents are live exactly where the cluster is.

const (
	// arrivalPartBytes keeps a part within the size limit of a command.
	arrivalPartBytes = 256 << 10
	// claimTimeout bounds the wait for the requests that are in flight at a handover. A later reply is sent twice.
	claimTimeout      = 5 * time.Second
	claimPollInterval = 10 * time.Millisecond
)

// HandoverRequest is the request of a move's target for the incidents of the cluster.
type HandoverRequest struct {
	Cluster    string `json:"cluster"`
	Generation uint64 `json:"generation"`
	// Destinations are those that the target notifies from now on, instead of the source.
	Destinations []string `json:"destinations,omitempty"`
	// Receivers has the receiver's name of each destination.
	Receivers map[string]string `json:"receivers,omitempty"`
}

// Handover is the source's reply to a HandoverRequest.
type Handover struct {
	Cluster    string `json:"cluster"`
	Generation uint64 `json:"generation"`
	// State is an encoded Cluster.
	State []byte `json:"state"`
}

// Arrival is a Handover that the target has committed, or the start of one.
type Arrival struct {
	Generation uint64 `json:"generation"`
	// Digest distinguishes the replies to repeated requests, which can differ.
	Digest string `json:"digest"`
	// Received is only appended to. Complete is the last state that was received whole.
	Received []byte `json:"received,omitempty"`
	Complete []byte `json:"complete,omitempty"`
	// IsRestored is set if the cell has lost data since. Its predecessor may have installed and resolved these incidents.
	IsRestored bool `json:"is_restored,omitempty"`
}

type arrivalPart struct {
	Cluster    string `json:"cluster"`
	Generation uint64 `json:"generation"`
	Digest     string `json:"digest"`
	Offset     int    `json:"offset"`
	Data       []byte `json:"data"`
	IsLast     bool   `json:"is_last,omitempty"`
}

// NewHandoverRequest returns this cell's request for the incidents of a cluster that moves here at generation.
func (t *Tracker) NewHandoverRequest(name string, generation uint64) HandoverRequest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.newHandoverRequest(name, generation)
}

func (s *State) newHandoverRequest(name string, generation uint64) HandoverRequest {
	receivers := map[string]string{}
	for _, endpoint := range s.Settings.ListEndpoints() {
		if cursor := s.Cursors[endpoint.Key]; cursor != nil && !cursor.CountsAlerts {
			receivers[cursor.Destination] = endpoint.Name
		}
	}
	return HandoverRequest{Cluster: name, Generation: generation, Destinations: slices.Sorted(maps.Keys(receivers)), Receivers: receivers}
}

// pairDestinations maps each destination of this cell to the one of handover that continues it: that with the same URL, and
// if several have it, the same receiver. Their suffixes depend on each cell's history.
func (s *State) pairDestinations(handover *HandoverRequest) map[string]string {
	listEndpoints := func(request *HandoverRequest) (endpoints []config.Endpoint) {
		for _, destination := range request.Destinations {
			digest, _, _ := strings.Cut(destination, "/")
			endpoints = append(endpoints, config.Endpoint{Receiver: config.Receiver{Name: request.Receivers[destination]}, URL: digest})
		}
		return endpoints
	}
	own, pairs := s.newHandoverRequest("", 0), map[string]string{}
	for index, targetIndex := range PairEndpoints(listEndpoints(handover), listEndpoints(&own)) {
		if targetIndex >= 0 {
			pairs[own.Destinations[index]] = handover.Destinations[targetIndex]
		}
	}
	return pairs
}

// HandOver returns the incidents and timers of a cluster whose Fence is published. It can be repeated.
func (t *Tracker) HandOver(ctx context.Context, proposer Proposer, request HandoverRequest) (Handover, error) {
	if err := proposer.Propose(ctx, MachineName, encodeJSON(command{HandOver: &request})); err != nil {
		return Handover{}, err
	}
	_ = wait.PollUntilContextTimeout(ctx, claimPollInterval, claimTimeout, true, func(context.Context) (bool, error) {
		return !t.hasClaimedOpening(request.Cluster), nil
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.state.Clusters[request.Cluster]
	if tracked.Handover == nil || tracked.Handover.Generation != request.Generation {
		return Handover{}, fmt.Errorf("%w: move %d of cluster %s has ended", ErrConflict, request.Generation, request.Cluster)
	}
	return Handover{request.Cluster, request.Generation, encodeJSON(t.state.exportCluster(tracked))}, nil
}

func (s *State) applyHandover(request *HandoverRequest) error {
	tracked := s.Clusters[request.Cluster]
	if tracked == nil || tracked.Ownership != (cluster.Ownership{Generation: request.Generation, IsFenced: true}) {
		return fmt.Errorf("%w: cluster %s is not fenced at generation %d", ErrConflict, request.Cluster, request.Generation)
	}
	s.prepareChange(request.Cluster)
	tracked.Handover = request
	return nil
}

func (t *Tracker) hasClaimedOpening(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, cursor := range t.state.Cursors {
		for _, open := range t.state.Clusters[name].Open {
			if !cursor.CountsAlerts && t.state.isHandedOver(open, cursor.Destination) && cursor.isClaimed(open.OpenedEvent) {
				return true
			}
		}
	}
	return false
}

// isMovable is false for the incident that the move itself can cause, which only this cell can resolve.
func isMovable(record *Record) bool { return !record.IsLocal }

// isHandedOver reports whether another cell sends record to destination, or is about to.
func (s *State) isHandedOver(record *Record, destination string) bool {
	if record.Resolution != "" {
		return record.Deliveries[destination].IsHandedOver
	}
	handover := s.findCluster(record.Cluster).Handover
	return handover != nil && isMovable(record) && record.Group == "" && s.pairDestinations(handover)[destination] != ""
}

func (s *State) exportCluster(tracked *Cluster) *Cluster {
	exported := tracked.newDocument()
	exported.Handover = nil
	exported.HasPredecessor = s.hasPredecessor(tracked)
	exported.Silences = s.exportSilences(tracked.Handover.Cluster)
	exported.Restores = s.exportRestores(tracked.Handover)
	exported.Open = slices.DeleteFunc(exported.Open, func(open *Record) bool { return !isMovable(open) })
	for _, open := range exported.Open {
		deliveries := map[string]Delivery{}
		for _, key := range slices.Sorted(maps.Keys(s.Cursors)) {
			if cursor := s.Cursors[key]; !cursor.CountsAlerts && s.isHandedOver(open, cursor.Destination) {
				known := open.getDelivery(cursor.Destination, cursor.Labels)
				known.HasOpening = !open.Muted && !known.IsFiltered && cursor.IsAccepted(open.OpenedEvent)
				deliveries[s.pairDestinations(tracked.Handover)[cursor.Destination]] = known
			}
		}
		open.Deliveries = deliveries
		open.WasGrouped, open.Group = open.Group != "", ""
		open.OpenedEvent = 0
		open.PrecedingEvent = 0
		open.Generation = tracked.Handover.Generation
	}
	exported.Removals = s.exportRemovals(tracked.Open, exported.Open)
	return exported
}

// Adopt stages handover in this cell, before the cluster's Unfence. It can be repeated.
func Adopt(ctx context.Context, proposer Proposer, handover Handover) error {
	if err := json.Unmarshal(handover.State, new(Cluster)); err != nil {
		return fmt.Errorf("decode the incidents of cluster %s: %w", handover.Cluster, err)
	}
	part := arrivalPart{Cluster: handover.Cluster, Generation: handover.Generation, Digest: fmt.Sprintf("%.16x", sha256.Sum256(handover.State))}
	for part.Data = range slices.Chunk(handover.State, arrivalPartBytes) {
		part.IsLast = part.Offset+len(part.Data) == len(handover.State)
		if err := proposer.Propose(ctx, MachineName, encodeJSON(command{Arrival: &part})); err != nil {
			return err
		}
		part.Offset += len(part.Data)
	}
	return nil
}

func (s *State) applyArrival(part *arrivalPart) error {
	staged := s.Arrivals[part.Cluster]
	current := cmp.Or(s.Clusters[part.Cluster], &Cluster{}).Ownership
	isDecided := current.Generation > part.Generation || current.Generation == part.Generation && (!current.IsFenced || current.IsDropped)
	if isDecided || staged.Generation > part.Generation {
		return nil
	}
	if staged.Generation < part.Generation {
		staged = Arrival{Generation: part.Generation}
	}
	if part.Offset == 0 && staged.Digest != part.Digest {
		staged.Digest = part.Digest
		staged.Received = nil
	}
	if staged.Digest != part.Digest || part.Offset > len(staged.Received) {
		return fmt.Errorf("%w: another node is staging the incidents of cluster %s", ErrConflict, part.Cluster)
	}
	if part.Offset == len(staged.Received) {
		staged.Received = append(staged.Received, part.Data...)
	}
	if part.IsLast {
		staged.Complete = staged.Received
	}
	s.Arrivals[part.Cluster] = staged
	return nil
}

func (s *State) applyLifecycle(change *cluster.Lifecycle) {
	tracked := s.EnsureCluster(change.Name)
	staged := s.Arrivals[change.Name]
	switch change.Kind {
	case cluster.Adopt:
		tracked.AwaitsArrival = s.hasFeature(feature.IncompleteArrivals)
		return
	case cluster.Unfence:
		tracked.Handover = nil
		if staged.Generation == change.Generation && staged.Complete != nil {
			s.installCluster(change.Name, staged)
		}
	case cluster.Drop:
		if tracked.Handover == nil {
			// The cell was restored from before the move. Its lost entries have handed over or resolved each destination.
			tracked.Handover = new(s.newHandoverRequest(change.Name, change.Generation))
			s.keepUnsharedIncidents(tracked)
		}
		s.releaseRestores(change.Name, s.pairDestinations(tracked.Handover), tracked.Open)
		s.releaseCluster(change.Name)
		s.releaseSilences(change.Name)
	case cluster.Delete:
		s.releaseRestores(change.Name, nil, nil)
		s.resolveCluster(tracked, api.ResolutionRetired)
		delete(s.Clusters, change.Name)
	default:
		return
	}
	if staged.Generation <= change.Generation {
		delete(s.Arrivals, change.Name)
	}
}

// releaseCluster resolves the incidents of a cluster that has left, at the destinations that its new cell lacks.
func (s *State) releaseCluster(name string) {
	tracked := s.Clusters[name]
	for _, open := range tracked.Open {
		for _, cursor := range s.Cursors {
			if !cursor.CountsAlerts && s.isHandedOver(open, cursor.Destination) {
				cursor.AcceptPosition(open.OpenedEvent)
				open.setDelivery(cursor.Destination, Delivery{IsHandedOver: true})
			}
		}
	}
	s.resolveCluster(tracked, api.ResolutionMoved)
	s.Clusters[name] = &Cluster{}
}

// installCluster replaces what this cell kept of the incidents from before the cluster last left it.
func (s *State) installCluster(name string, staged Arrival) {
	// Only an incident about the move itself can be open here, and it stays.
	local := slices.DeleteFunc(slices.Clone(s.Clusters[name].Open), isMovable)
	for _, open := range local {
		s.Clusters[name].removeOpen(open)
	}
	s.releaseCluster(name)
	installed := s.Clusters[name]
	// Adopt has decoded the same bytes.
	_ = json.Unmarshal(staged.Complete, installed)
	s.adoptSilences(installed.Silences)
	installed.Silences = nil
	s.adoptRestores(name, installed.Restores)
	installed.Restores = nil
	adopted := installed.Open
	installed.Open = local
	installed.buildIndexes(s.names)
	for _, open := range adopted {
		if earlier := s.recordsByID[open.ID]; earlier != nil {
			s.supersedeRecord(earlier, open)
		}
		s.insertIncident(installed, open)
		if staged.IsRestored && !open.Muted {
			s.markRestored(installed, open)
		}
	}
	s.adoptRemovals(installed.Removals)
	installed.Removals = nil
	s.schedule.recordTime(installed.findHighestStartTime())
}

// supersedeRecord lets returned take the ID of earlier, which was resolved when the cluster left. A webhook still gets the
// events of earlier, under their own key. An Alertmanager that lacks the resolution keeps its alert firing instead.
func (s *State) supersedeRecord(earlier, returned *Record) {
	returned.PrecedingEvent = earlier.ResolvedEvent
	if returned.formerGroup = earlier.Group; earlier.Group != "" {
		return // Its alert has other labels than that of returned.
	}
	for _, endpoint := range s.Settings.ListEndpoints() {
		if endpoint.Alertmanager == nil {
			continue
		}
		cursor := s.Cursors[endpoint.Key]
		if _, isKnown := returned.Deliveries[cursor.Destination]; !isKnown && !cursor.IsAccepted(earlier.ResolvedEvent) {
			returned.setDelivery(cursor.Destination, Delivery{Labels: earlier.getDelivery(cursor.Destination, cursor.Labels).Labels})
		}
		earlier.setDelivery(cursor.Destination, Delivery{IsHandedOver: true})
		for _, position := range earlier.listEvents() {
			cursor.AcceptPosition(position)
		}
	}
}
