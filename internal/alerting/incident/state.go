package incident

import (
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// formatVersion covers State and command: see docs/internals/formats/incidents.md.
const formatVersion = 3

// State is what a checkpoint stores of a Tracker. It is exported for the conversion of earlier formats.
//
// Invariants: no two open or resolved records have the same ID unless one is superseded, and every position that a
// cursor of events has not accepted is the OpenedEvent or ResolvedEvent of one of them.
type State struct {
	FormatVersion int `json:"format_version"`
	// Settings is replaced, never modified.
	Settings *config.Config `json:"settings"`
	// Time is the cell's time as of the last applied entry. It can step back.
	Time time.Time `json:"time,omitzero"`
	// DataLossIDs identifies each restore and forced recovery that has been applied. It is only appended to.
	DataLossIDs []uint64 `json:"data_loss_ids,omitempty"`
	// ReplacedAt is when the cell last recorded that it has a predecessor.
	ReplacedAt time.Time `json:"replaced_at,omitzero"`
	// FeatureVersion is 0 until a version after feature.Release020 is active.
	FeatureVersion uint64 `json:"feature_version,omitempty"`
	// Clusters is keyed by the name without its epoch. The key "" holds the incidents about the cell.
	Clusters map[string]*Cluster `json:"clusters"`
	// Arrivals holds the clusters that are moving here, until their Unfence.
	Arrivals map[string]Arrival `json:"arrivals"`
	// Resolved is in order of resolution.
	Resolved []*Record `json:"resolved"`
	// Cursors is keyed by config.Endpoint.Key.
	Cursors  map[string]*Cursor `json:"cursors"`
	Removals []Removal          `json:"removals,omitempty"`
	Silences []api.Silence      `json:"silences,omitempty"`
	// Assignments is keyed by FormatAssignmentKey. It is replaced, never modified.
	Assignments map[string]Assignment `json:"assignments,omitempty"`
	// LimitBreaches outlasts an incident that an operator closes. It is replaced, never modified.
	LimitBreaches []LimitBreach `json:"limit_breaches,omitempty"`
	// AreLimitsTakenOver is set if the last of those began with a LimitUpdate.Standby.
	AreLimitsTakenOver bool `json:"are_limits_taken_over,omitempty"`
	// UnreachableCells outlasts a closed incident too, and is replaced, never modified.
	UnreachableCells        []string `json:"unreachable_cells,omitempty"`
	ReachabilityUpdateCount uint64   `json:"reachability_update_count,omitempty"`

	LastEvent    uint64 `json:"last_event"`
	LastAlertSeq uint64 `json:"last_alert_seq"`
	LastCursorID uint64 `json:"last_cursor_id"`
	// ReviewCount, OperationCount and LimitUpdateCount are the revisions that those commands compare.
	ReviewCount      uint64 `json:"review_count"`
	OperationCount   uint64 `json:"operation_count"`
	LimitUpdateCount uint64 `json:"limit_update_count,omitempty"`
	// LimitBreachCount counts the breaches of fleet limits, and so tells apart the IDs of their incidents.
	LimitBreachCount uint64 `json:"limit_breach_count,omitempty"`
	// DroppedCount counts the notifications that were discarded before their endpoint had them.
	DroppedCount uint64 `json:"dropped_count"`

	recordsByID    map[string]*Record
	recordsByEvent map[uint64]*Record
	// pagesByGroupKey has the open records with a PagedAt. No decision may depend on their order.
	pagesByGroupKey map[groupKey][]*Record
	openCount       int
	resolvedBytes   int64
	names           nameTable
	schedule        *schedule
}

// NewState returns the state of a new cell.
func NewState() *State {
	return &State{
		FormatVersion: formatVersion, Settings: &config.Config{},
		Clusters: map[string]*Cluster{}, Arrivals: map[string]Arrival{}, Cursors: map[string]*Cursor{},
		recordsByID: map[string]*Record{}, recordsByEvent: map[uint64]*Record{},
		pagesByGroupKey: map[groupKey][]*Record{}, names: nameTable{}, schedule: newSchedule(),
	}
}

// EnsureCluster returns the state of the cluster, whose name may have an epoch.
func (s *State) EnsureCluster(cluster string) *Cluster {
	name, _ := action.SplitEpoch(cluster)
	if s.Clusters[name] == nil {
		s.Clusters[name] = &Cluster{}
	}
	return s.Clusters[name]
}

// findCluster returns the state of the cluster, whose name may have an epoch, or nil.
func (s *State) findCluster(cluster string) *Cluster {
	name, _ := action.SplitEpoch(cluster)
	return s.Clusters[name]
}

func (s *State) isFenced(cluster string) bool {
	tracked := s.findCluster(cluster)
	return tracked != nil && tracked.Ownership.IsFenced
}

// isSuperseded reports whether the incident of a resolved record has returned with its cluster, as another record.
func (s *State) isSuperseded(resolved *Record) bool { return s.recordsByID[resolved.ID] != resolved }

// iterateOpen yields the open records in no particular order, so its caller must allocate no event.
func (s *State) iterateOpen() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, tracked := range s.Clusters {
			for _, open := range tracked.Open {
				if !yield(open) {
					return
				}
			}
		}
	}
}

func (s *State) indexRecord(record *Record) {
	s.recordsByID[record.ID] = record
	if record.Resolution == "" {
		s.indexPage(record)
	}
	for _, position := range record.listEvents() {
		s.recordsByEvent[position] = record
	}
}

func cloneValues[V any](values map[string]V, clone func(V) V) map[string]V {
	cloned := maps.Clone(values)
	for key, value := range cloned {
		cloned[key] = clone(value)
	}
	return cloned
}

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}
