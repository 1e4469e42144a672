package control

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/ingest"
)

// recentCommandCount is the number of commands among which a repeated proposal is recognized.
const recentCommandCount = 256

// State is the replicated state of the control log. Apply never modifies memory that a copy of a State refers to,
// so an assignment takes a snapshot.
type State struct {
	// Routing is nil until the cell has formed, and fixed from then on.
	Routing *ingest.Routing `json:"routing"`
	// FeatureVersion is the highest format and rule version that every member has declared support for.
	FeatureVersion uint64         `json:"feature_version"`
	Config         *config.Config `json:"config"`
	LastCut        Cut            `json:"last_cut"`
	// ResultNumber is the last cut whose whole result is committed.
	ResultNumber uint64 `json:"result_number"`
	// PartialResult holds the committed parts of the next result.
	PartialResult Result `json:"partial_result,omitzero"`
	// ConfigPending and EvaluatorCommands are input for the next cut.
	ConfigPending     bool     `json:"config_pending,omitempty"`
	EvaluatorCommands [][]byte `json:"evaluator_commands,omitempty"`
	RecentCommandIDs  []uint64 `json:"recent_command_ids,omitempty"`
}

// NewState returns the state of an empty log.
func NewState() State { return State{FeatureVersion: 1, Config: &config.Config{}} }

// Effects is what State accepted of an entry.
type Effects struct {
	Time    time.Time
	Cut     *AcceptedCut
	Results []Result
	Command *Command
}

// AcceptedCut is a cut with the rest of its input.
type AcceptedCut struct {
	Cut
	Time time.Time
	// Config is nil unless the configuration has changed since the preceding cut.
	Config            *config.Config
	EvaluatorCommands [][]byte
}

// ApplyEncoded decodes and applies the next committed entry. The entries that Raft itself writes are empty.
func (s *State) ApplyEncoded(data []byte) (Effects, error) {
	if len(data) == 0 {
		return Effects{}, nil
	}
	entry, err := DecodeEntry(data)
	if err != nil {
		return Effects{}, err
	}
	return s.Apply(entry)
}

// Apply applies the next committed entry. It ignores the parts that fail their compare-and-set, which a former
// leader or a repeated proposal can leave in the log.
func (s *State) Apply(entry *Entry) (Effects, error) {
	effects := Effects{Time: entry.Time}
	if entry.Cut != nil && s.Routing != nil && entry.Cut.Number == s.LastCut.Number+1 {
		if len(entry.Cut.Indexes) != s.Routing.ShardCount {
			return effects, fmt.Errorf("cut %d has %d indexes, expected %d", entry.Cut.Number, len(entry.Cut.Indexes), s.Routing.ShardCount)
		}
		effects.Cut = s.acceptCut(*entry.Cut, entry.Time)
	}
	for _, part := range entry.ResultParts {
		if result, complete := s.acceptResultPart(part); complete {
			effects.Results = append(effects.Results, result)
		}
	}
	if command := entry.Command; command != nil && !slices.Contains(s.RecentCommandIDs, command.ID) {
		if err := s.applyCommand(command); err != nil {
			return effects, fmt.Errorf("command of kind %d: %w", command.Kind, err)
		}
		recent := s.RecentCommandIDs[max(0, len(s.RecentCommandIDs)+1-recentCommandCount):]
		s.RecentCommandIDs = append(slices.Clip(recent), command.ID)
		effects.Command = command
	}
	return effects, nil
}

func (s *State) acceptCut(cut Cut, at time.Time) *AcceptedCut {
	cut.Indexes = slices.Clone(cut.Indexes)
	for shard, index := range s.LastCut.Indexes {
		cut.Indexes[shard] = max(cut.Indexes[shard], index)
	}
	accepted := &AcceptedCut{Cut: cut, Time: at, EvaluatorCommands: s.EvaluatorCommands}
	if s.ConfigPending {
		accepted.Config = s.Config
	}
	s.LastCut, s.ConfigPending, s.EvaluatorCommands = cut, false, nil
	return accepted
}

// acceptResultPart is the exactly-once point: a compare-and-set on (cut number, offset). A first part always starts
// the result again, so that a new leader need not continue where a former one stopped.
func (s *State) acceptResultPart(part ResultPart) (result Result, complete bool) {
	partial := &s.PartialResult
	switch {
	case part.CutNumber != s.ResultNumber+1 || part.CutNumber > s.LastCut.Number:
		return Result{}, false
	case part.Offset == 0:
		*partial = part.Result
		partial.Data = slices.Clip(partial.Data)
	case part.Offset == len(partial.Data) && part.Digest == partial.Digest:
		partial.Data = append(partial.Data, part.Data...)
	default:
		return Result{}, false
	}
	if len(partial.Data) < part.TotalBytes {
		return Result{}, false
	}
	result, *partial = *partial, Result{}
	s.ResultNumber++
	return result, true
}

func (s *State) applyCommand(command *Command) error {
	switch command.Kind {
	case CommandForm:
		if s.Routing != nil {
			return nil
		}
		s.Routing = &ingest.Routing{}
		if err := json.Unmarshal(command.Payload, s.Routing); err != nil {
			return err
		}
		return s.Routing.Validate()
	case CommandActivate:
		var version uint64
		err := json.Unmarshal(command.Payload, &version)
		s.FeatureVersion = max(s.FeatureVersion, version)
		return err
	case CommandConfigure:
		s.Config, s.ConfigPending = &config.Config{}, true
		return json.Unmarshal(command.Payload, s.Config)
	case CommandEvaluator:
		s.EvaluatorCommands = append(slices.Clip(s.EvaluatorCommands), command.Payload)
		return nil
	case CommandExtension:
		return nil
	default:
		return ErrNewerFormat
	}
}

// HasPendingInput reports whether a command waits for the next cut.
func (s *State) HasPendingInput() bool { return s.ConfigPending || len(s.EvaluatorCommands) > 0 }

// CheckSupport returns ErrNewerFormat if the cell has activated a feature version above supportedVersion.
func (s *State) CheckSupport(supportedVersion uint64) error {
	if s.FeatureVersion > supportedVersion {
		return fmt.Errorf("%w: feature version %d is active, and this release supports %d", ErrNewerFormat, s.FeatureVersion, supportedVersion)
	}
	return nil
}
