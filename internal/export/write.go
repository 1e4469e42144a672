package export

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sort"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/ledger"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

const writeBufferBytes = 64 << 10

var errWindowComplete = errors.New("the window is complete")

// History is a past state of a cell's evaluator, with the cuts that followed it.
type History interface {
	// GetEvaluatorPath returns the argument with which evaluator.Open restores the state.
	GetEvaluatorPath() string
	// ScanCuts passes visit each later cut, and returns the first error of visit.
	ScanCuts(visit func(evaluator.Cut) error) error
}

// Source is what a node has retained.
type Source struct {
	// Histories is sorted oldest first.
	Histories []History
	Verdicts  *verdict.Store
	// Evaluator has the options of the node's evaluator, but a scratch directory of its own.
	Evaluator evaluator.Options
}

// Write writes the part of window that has verdicts. A window.From of 0 selects the oldest version that source can
// export. The error wraps verdict.ErrExpired if the window starts before that, and verdict.ErrNotFound if it starts
// after the last verdict; nothing is written then.
func Write(output io.Writer, source Source, window Window) error {
	history, err := source.selectHistory(&window)
	if err != nil {
		return err
	}
	lastEvaluated, lastDecided, err := source.Verdicts.GetLastVersions(window.Cluster)
	if err != nil {
		return err
	}
	if window.To = min(window.To, lastDecided); window.From > window.To {
		return fmt.Errorf("verdicts of cluster %s from version %d on: %w", window.Cluster, window.From, verdict.ErrNotFound)
	}
	w := &writer{output: bufio.NewWriterSize(output, writeBufferBytes), window: window}
	w.writeRecord(record{Export: &header{formatVersion, window}})
	err = source.Verdicts.ScanUnchecked(window.Cluster, window.From, window.To, func(versions []int64) error {
		w.writeRecord(record{Unchecked: versions})
		return w.err
	})
	if err == nil && window.From <= lastEvaluated {
		err = w.replayHistory(history, source.Evaluator, min(window.To, lastEvaluated))
	}
	if err != nil {
		return err
	}
	w.writeRecord(record{Checksum: new(w.checksum)})
	return cmp.Or(w.err, w.output.Flush())
}

// selectHistory returns the newest history that starts before window, and resolves a window.From of 0.
func (s *Source) selectHistory(window *Window) (History, error) {
	var oldestEnd int64
	for _, history := range slices.Backward(s.Histories) {
		end, err := evaluator.ReadChainEnd(s.Evaluator.Storage.FS, history.GetEvaluatorPath(), window.Cluster)
		if oldestEnd = end; err != nil || end < window.From {
			return history, err
		}
	}
	if window.From > 0 || window.To <= oldestEnd || len(s.Histories) == 0 {
		return nil, fmt.Errorf("this node's history of cluster %s up to version %d has %w: export from version %d on, or raise --history-age and --history-size",
			window.Cluster, oldestEnd, verdict.ErrExpired, uint64(oldestEnd)+1)
	}
	window.From = oldestEnd + 1
	return s.Histories[0], nil
}

// writer writes nothing after its first error.
type writer struct {
	output   *bufio.Writer
	checksum uint32
	err      error
	line     []byte

	window Window
	replay *evaluator.Evaluator
	// ledger is nil until the starting ledger is written.
	ledger *ledger.Ledger
	config *config.Evaluation
}

// replayHistory applies cuts until the chain has reached version.
func (w *writer) replayHistory(history History, options evaluator.Options, version int64) (err error) {
	options.OnlyName, _ = action.SplitEpoch(w.window.Cluster)
	options.ApplyActions = w.applyActions
	if w.replay, err = evaluator.Open(history.GetEvaluatorPath(), options); err != nil {
		return err
	}
	defer w.replay.Close()
	err = history.ScanCuts(func(cut evaluator.Cut) error {
		result, err := w.replay.Apply(cut)
		if err = cmp.Or(err, w.err); err != nil {
			return err
		}
		return w.checkProgress(result, version)
	})
	if errors.Is(err, errWindowComplete) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("this node's log ends before version %d of cluster %s", version, w.window.Cluster))
}

func (w *writer) checkProgress(result *evaluator.Result, version int64) error {
	index := slices.IndexFunc(result.Clusters, func(c evaluator.ClusterResult) bool { return c.Cluster == w.window.Cluster })
	if index < 0 {
		return nil
	}
	state := result.Clusters[index].State
	switch {
	case state.End < w.window.From:
		return nil
	case w.ledger == nil || w.ledger.Version() != state.End || state.Failed:
		return w.newDiscontinuityError()
	case state.End >= version:
		return errWindowComplete
	}
	return nil
}

func (w *writer) newDiscontinuityError() error {
	return fmt.Errorf("continuous history of cluster %s from version %d to %d: %w; the cluster moved between cells or its evaluation failed",
		w.window.Cluster, w.window.From, w.window.To, verdict.ErrNotFound)
}

// applyActions applies actions to target, and writes those in the window. The replay needs no alerts.
func (w *writer) applyActions(target *ledger.Ledger, actions []*action.Action, now time.Time) []api.Alert {
	if actions[0].Cluster != w.window.Cluster {
		return nil
	}
	start := sort.Search(len(actions), func(index int) bool { return actions[index].Version >= w.window.From })
	end := sort.Search(len(actions), func(index int) bool { return actions[index].Version > w.window.To })
	target.Apply(actions[:start], now)
	if start == len(actions) {
		return nil
	}
	if w.ledger == nil && target.Version() < w.window.From {
		w.writeLedger(target)
	}
	if w.ledger != target {
		w.err = cmp.Or(w.err, w.newDiscontinuityError())
	}
	if w.config != w.replay.Config() {
		w.config = w.replay.Config()
		w.writeRecord(record{Config: w.config})
	}
	for _, evaluated := range actions[start:end] {
		w.writeAction(evaluated)
	}
	w.writeRecord(record{EvaluatedAt: &now})
	target.Apply(actions[start:], now)
	return nil
}

func (w *writer) writeLedger(starting *ledger.Ledger) {
	var encoded bytes.Buffer
	_, err := starting.Freeze().WriteTo(&encoded)
	w.ledger, w.err = starting, cmp.Or(w.err, err)
	w.writeRecord(record{Ledger: encoded.Bytes()})
}

func (w *writer) writeAction(evaluated *action.Action) {
	if w.line = action.AppendJSON(w.line[:0], evaluated); len(w.line) > action.MaxLineBytes {
		w.writeRecord(record{Block: action.AppendBlock(nil, []*action.Action{evaluated})})
	} else {
		w.writeLine(w.line)
	}
}

func (w *writer) writeRecord(written record) {
	line, err := json.Marshal(written)
	w.err = cmp.Or(w.err, err)
	w.writeLine(append(line, '\n'))
}

func (w *writer) writeLine(line []byte) {
	if w.err == nil {
		w.checksum = crc32.Update(w.checksum, crc32.IEEETable, line[:len(line)-1])
		_, w.err = w.output.Write(line)
	}
}
