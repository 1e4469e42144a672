package pipeline

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/checkpoint"
	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/replica"
)

// History is a past state with the cuts that followed it. Its methods block, and must not be called on the loop.
type History struct {
	Disk vfs.FS
	// Start is nil for the empty state before the first entry.
	Start *checkpoint.Checkpoint
	// ReadEntries returns at least one committed entry of group from first on, or io.EOF.
	ReadEntries func(group int, first uint64) ([]replica.Entry, error)
}

// GetEvaluatorPath returns the argument with which evaluator.Open restores the state.
func (h History) GetEvaluatorPath() string {
	return joinCheckpointPath(h.Disk, h.Start, evaluatorDirectoryName)
}

// ScanCuts passes visit each later cut, until the committed logs end or visit returns an error.
func (h History) ScanCuts(visit func(evaluator.Cut) error) error {
	saved, err := readControl(h.Disk, h.Start, nil)
	if err != nil {
		return err
	}
	scanner := cutScanner{History: h, state: saved.State, cursors: map[int]*logCursor{}}
	for {
		cut, err := scanner.readCut()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(cut)
		}
		if err != nil {
			return err
		}
	}
}

type logCursor struct {
	takenIndex uint64
	entries    []replica.Entry
}

type cutScanner struct {
	History
	state   control.State
	cursors map[int]*logCursor
}

func (s *cutScanner) getCursor(group int) *logCursor {
	if s.cursors[group] == nil {
		s.cursors[group] = &logCursor{}
		if s.Start != nil {
			s.cursors[group].takenIndex = s.Start.Positions.Groups[group].Index
		}
	}
	return s.cursors[group]
}

func (s *cutScanner) takeEntry(group int) (data []byte, err error) {
	cursor := s.getCursor(group)
	if len(cursor.entries) == 0 {
		if cursor.entries, err = s.ReadEntries(group, cursor.takenIndex+1); err != nil {
			return nil, err
		}
	}
	data, cursor.entries = cursor.entries[0].Data, cursor.entries[1:]
	cursor.takenIndex++
	return data, nil
}

func (s *cutScanner) readCut() (evaluator.Cut, error) {
	var effects control.Effects
	for effects.Cut == nil {
		data, err := s.takeEntry(replica.ControlGroup)
		if err == nil {
			effects, err = s.state.ApplyEncoded(data)
		}
		if err != nil {
			return evaluator.Cut{}, err
		}
	}
	batches, err := s.readBatches(effects.Cut.Indexes)
	return buildEvaluatorCut(effects.Cut, batches), err
}

func (s *cutScanner) readBatches(indexes []uint64) (batches [][]action.Action, err error) {
	for offset, index := range indexes {
		for shard := offset + 1; s.getCursor(shard).takenIndex < index; {
			var batch []action.Action
			data, err := s.takeEntry(shard)
			if len(data) > 0 {
				batch, err = action.DecodeBlock(data)
			}
			if err != nil {
				return nil, err
			}
			batches = append(batches, batch)
		}
	}
	return batches, nil
}
