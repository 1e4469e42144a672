package legacy

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/config"
)

// ControlState is the replicated state of the control log.
type ControlState struct {
	// Routing is nil until the cell has formed.
	Routing *Routing       `json:"routing"`
	Config  *config.Config `json:"config"`
	LastCut Cut            `json:"last_cut"`
	// ResultNumber is the last cut whose whole result is committed.
	ResultNumber uint64 `json:"result_number"`
	// PartialResult holds the committed parts of the next result.
	PartialResult EncodedResult `json:"partial_result"`
	// ConfigPending and MoveCommands are input for the next cut.
	ConfigPending    bool     `json:"config_pending"`
	MoveCommands     [][]byte `json:"evaluator_commands"`
	RecentCommandIDs []uint64 `json:"recent_command_ids"`
}

// Routing holds the number of action logs.
type Routing struct {
	ShardCount int `json:"shard_count"`
}

// Effects is what ControlState accepted of an entry.
type Effects struct {
	Time    time.Time
	Cut     *AcceptedCut
	Results []EncodedResult
	Command *Command
	// Config is the configuration after the entry.
	Config *config.Config
}

// AcceptedCut is a cut with the rest of its input.
type AcceptedCut struct {
	Cut
	Time time.Time
	// Config is nil unless the configuration has changed since the preceding cut.
	Config       *config.Config
	MoveCommands [][]byte
}

// Apply applies the next committed entry. It ignores the parts that fail their compare-and-set.
func (s *ControlState) Apply(entry *Entry) (Effects, error) {
	effects := Effects{Time: entry.Time}
	if entry.Cut != nil && s.Routing != nil && entry.Cut.Number == s.LastCut.Number+1 {
		if len(entry.Cut.Indexes) != s.Routing.ShardCount {
			return effects, fmt.Errorf("cut %d has %d indexes, expected %d", entry.Cut.Number, len(entry.Cut.Indexes), s.Routing.ShardCount)
		}
		effects.Cut = s.acceptCut(*entry.Cut, entry.Time)
	}
	for _, part := range entry.ResultParts {
		if result, isComplete := s.acceptResultPart(part); isComplete {
			effects.Results = append(effects.Results, result)
		}
	}
	if command := entry.Command; command != nil && !slices.Contains(s.RecentCommandIDs, command.ID) {
		if err := s.applyCommand(command); err != nil {
			return effects, fmt.Errorf("command of kind %d: %w", command.Kind, err)
		}
		s.RecentCommandIDs = append(s.RecentCommandIDs[max(0, len(s.RecentCommandIDs)+1-recentCommandCount):], command.ID)
		effects.Command = command
	}
	effects.Config = s.Config
	return effects, nil
}

func (s *ControlState) acceptCut(cut Cut, at time.Time) *AcceptedCut {
	for offset, index := range s.LastCut.Indexes {
		cut.Indexes[offset] = max(cut.Indexes[offset], index)
	}
	accepted := &AcceptedCut{Cut: cut, Time: at, MoveCommands: s.MoveCommands}
	if s.ConfigPending {
		accepted.Config = s.Config
	}
	s.LastCut = cut
	s.ConfigPending = false
	s.MoveCommands = nil
	return accepted
}

// acceptResultPart is a compare-and-set on (cut number, offset). A first part always starts the result again.
func (s *ControlState) acceptResultPart(part ResultPart) (result EncodedResult, isComplete bool) {
	partial := &s.PartialResult
	switch {
	case part.CutNumber != s.ResultNumber+1 || part.CutNumber > s.LastCut.Number:
		return EncodedResult{}, false
	case part.Offset == 0:
		*partial = part.EncodedResult
		partial.Data = slices.Clip(partial.Data)
	case part.Offset == len(partial.Data) && part.Digest == partial.Digest:
		partial.Data = append(partial.Data, part.Data...)
	default:
		return EncodedResult{}, false
	}
	if len(partial.Data) < part.TotalBytes {
		return EncodedResult{}, false
	}
	result = *partial
	*partial = EncodedResult{}
	s.ResultNumber++
	return result, true
}

func (s *ControlState) applyCommand(command *Command) error {
	switch command.Kind {
	case CommandForm:
		if s.Routing == nil {
			return json.Unmarshal(command.Payload, &s.Routing)
		}
	case CommandConfigure:
		s.Config = &config.Config{}
		s.ConfigPending = true
		return json.Unmarshal(command.Payload, s.Config)
	case CommandMove:
		s.MoveCommands = append(s.MoveCommands, command.Payload)
	case CommandActivate, CommandExtension, CommandMigrated:
	default:
		return codec.ErrUnsupportedFormat
	}
	return nil
}

// HasPendingInput reports whether a command waits for the next cut.
func (s *ControlState) HasPendingInput() bool { return s.ConfigPending || len(s.MoveCommands) > 0 }
