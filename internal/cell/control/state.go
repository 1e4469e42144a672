package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// FirstFeatureVersion is active until an entry activates another. A new cell does that before it takes input.
const FirstFeatureVersion = feature.Release020

// ErrConflict reports a compare-and-set whose expected value is no longer current.
var ErrConflict = errors.New("conflict")

// State is the replicated state of the control log.
//
// Invariants: the accepted results of a cluster are contiguous, so no step is published twice or skipped. Revision
// rises with each change of Config, and FeatureVersion never falls. Config is replaced, never modified.
type State struct {
	// FeatureVersion is the highest format and rule version that every member has declared support for.
	FeatureVersion uint64         `json:"feature_version"`
	Revision       uint64         `json:"revision"`
	Config         *config.Config `json:"config"`
	// Positions holds the published position of each cluster that has one. A deleted cluster keeps its position,
	// because a late copy of its first result would otherwise be accepted again.
	Positions map[string]cluster.Position `json:"positions"`
	// DisputeCount counts the accepted final disputes. Votes are comparable only if they were cast at the same count.
	DisputeCount uint64 `json:"dispute_count,omitempty"`
	// DataLosses is only appended to.
	DataLosses []DataLoss `json:"data_losses,omitempty"`
	// Time is that of the last entry.
	Time time.Time `json:"time,omitzero"`
}

// DataLoss is the first entry with a DataLossID.
type DataLoss struct {
	ID   uint64    `json:"id"`
	Time time.Time `json:"time"`
	// Revision is State.Revision before that entry.
	Revision uint64 `json:"revision,omitempty"`
}

// HasDataLoss reports whether DataLosses has id.
func (s *State) HasDataLoss(id uint64) bool {
	return slices.ContainsFunc(s.DataLosses, func(loss DataLoss) bool { return loss.ID == id })
}

// NewState returns the state of an empty log.
func NewState() State {
	return State{FeatureVersion: FirstFeatureVersion, Revision: 1, Config: &config.Config{}, Positions: map[string]cluster.Position{}}
}

// Clone returns a copy that later calls of Apply do not affect.
func (s *State) Clone() State {
	cloned := *s
	cloned.Positions = maps.Clone(s.Positions)
	return cloned
}

// Effects is what State accepted of an entry.
type Effects struct {
	Time time.Time
	ID   uint64
	// Rejection is why Entry.Configure had no effect.
	Rejection error
	Results   []Result
	// Config is nil unless the revision has changed.
	Config  *config.Config
	Command *Command
	Dispute *Dispute
	// DataLossID is 0 unless the entry has added to State.DataLosses.
	DataLossID uint64
	// FeatureVersion is that of the entry, which may be active already.
	FeatureVersion uint64
	// ActiveVersion is the feature version that was active before the entry. It is set only with DataLossID.
	ActiveVersion feature.Version
}

// Apply applies the next committed entry.
func (s *State) Apply(entry *Entry) Effects {
	s.Time = entry.Time
	previousRevision := s.Revision
	effects := Effects{Time: entry.Time, ID: entry.ID, Command: entry.Command, FeatureVersion: entry.FeatureVersion}
	for _, result := range entry.Results {
		// This is the exactly-once point.
		if s.Positions[result.Name] == result.From {
			s.Positions[result.Name] = result.To
			effects.Results = append(effects.Results, result)
		}
	}
	if dispute := entry.Dispute; dispute != nil && s.Positions[dispute.Name] == dispute.From {
		s.Positions[dispute.Name] = dispute.To
		effects.Dispute = dispute
		if dispute.IsFinal() {
			s.DisputeCount++
		}
	}
	if id := entry.DataLossID; id != 0 && !s.HasDataLoss(id) {
		s.DataLosses = append(s.DataLosses, DataLoss{ID: id, Time: entry.Time, Revision: s.Revision})
		effects.DataLossID = id
		effects.ActiveVersion = feature.Version(s.FeatureVersion)
	}
	if entry.Configure != nil {
		effects.Rejection = s.applyConfigure(entry.Configure)
	}
	s.FeatureVersion = max(s.FeatureVersion, entry.FeatureVersion)
	if s.Revision != previousRevision {
		effects.Config = s.Config
	}
	return effects
}

func (s *State) applyConfigure(request *Configure) error {
	if request.ExpectedRevision != s.Revision {
		return fmt.Errorf("%w: the configuration has revision %d, expected %d", ErrConflict, s.Revision, request.ExpectedRevision)
	}
	var decoded config.Config
	if err := json.Unmarshal(request.Config, &decoded); err != nil {
		return fmt.Errorf("decode the configuration: %w", err)
	}
	s.Config = &decoded
	s.Revision++
	return nil
}

// BuildConfigure returns the part of the state that the leader copies to every action log.
func (s *State) BuildConfigure() *cluster.Configure {
	return &cluster.Configure{
		Revision: s.Revision, FeatureVersion: s.FeatureVersion,
		Evaluation: &s.Config.Evaluation, MaxLedgerBytes: s.Config.Limits.GetLedgerBytes(),
	}
}

// CheckSupport returns ErrNewerFormat if the cell has activated a feature version above supportedVersion.
func (s *State) CheckSupport(supportedVersion uint64) error {
	if s.FeatureVersion > supportedVersion {
		return fmt.Errorf("%w: feature version %d is active, and this release supports %d", ErrNewerFormat, s.FeatureVersion, supportedVersion)
	}
	return nil
}
