package export

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const writeBufferBytes = 64 << 10

var errWindowComplete = errors.New("the window is complete")

// History is a checkpoint of a node, with the log entries that followed it. Each name has no epoch suffix.
type History interface {
	// ReadHeader returns the header of the cluster's file, which is zero if the checkpoint has none.
	ReadHeader(name string) (cluster.Header, error)
	// OpenCluster loads the cluster, or creates it if it has no file, on a private block store that release closes.
	OpenCluster(name string, options cluster.Options) (opened *cluster.Cluster, release func(), err error)
	// ScanInputs passes visit each later input of the cluster, and returns the first error of visit.
	ScanInputs(name string, visit func(index uint64, input *cluster.DecodedInput) error) error
}

// Source is what a node has retained.
type Source struct {
	// Histories is sorted oldest first.
	Histories []History
	Verdicts  *verdict.Store
	// Cluster has the options of the node's clusters. Its Blocks is not used.
	Cluster cluster.Options
}

// Write writes the part of window that has verdicts. A window.From of 0 selects the oldest version that source can
// export. The error wraps verdict.ErrExpired if the window starts before that, and verdict.ErrNotFound if it starts
// after the last verdict; nothing is written then.
func Write(output io.Writer, source Source, window Window) error {
	published, _ := source.Verdicts.FindCluster(window.Cluster)
	history, err := source.selectHistory(&window, published)
	if err != nil {
		return err
	}
	lastEvaluated, lastDecided, err := source.Verdicts.GetLastVersions(window.Cluster)
	if err != nil {
		return err
	}
	requested := window
	window.To = min(window.To, lastDecided)
	if window.From > window.To {
		return fmt.Errorf("verdicts of cluster %s from version %d on: %w", window.Cluster, window.From, verdict.ErrNotFound)
	}
	uncheckedWindow, err := source.findUncheckedWindow(requested, published, lastDecided)
	if err != nil {
		return err
	}
	w := &writer{output: bufio.NewWriterSize(output, writeBufferBytes), window: window, generation: published.Generation}
	w.writeRecord(record{Export: &header{formatVersion, window}})
	if uncheckedWindow != nil {
		w.writeRecord(record{UncheckedWindow: uncheckedWindow})
	}
	err = source.Verdicts.ScanUnchecked(window.Cluster, window.From, requested.To, func(versions []int64) error {
		w.writeRecord(record{Unchecked: versions})
		return w.err
	})
	if err == nil && window.From <= lastEvaluated {
		err = w.replayHistory(history, source.Cluster, min(window.To, lastEvaluated))
	}
	if err != nil {
		return err
	}
	return w.finish()
}

// findUncheckedWindow returns the known versions of requested if they are verdict.Store.IsIncomplete, or else nil. As in a
// recording, the versions before a cluster's first snapshot are left out. A window without an end stops at lastDecided.
func (s *Source) findUncheckedWindow(requested Window, published verdict.ClusterState, lastDecided int64) (*api.VersionRange, error) {
	known := &api.VersionRange{From: requested.From, To: min(requested.To, max(published.Highest, lastDecided))}
	if requested.To == math.MaxInt64 {
		known.To = lastDecided
	}
	if lost := published.LostWindows; len(lost) > 0 && lost[0].From == 1 && lost[0].To < known.To {
		known.From = max(known.From, lost[0].To+1)
	}
	isIncomplete, err := s.Verdicts.IsIncomplete(requested.Cluster, known.From, known.To)
	if err != nil || !isIncomplete {
		return nil, err
	}
	return known, nil
}

// WriteState writes an export without actions, whose ledger is that of state.
func WriteState(output io.Writer, state cluster.LedgerState) error {
	w := &writer{output: bufio.NewWriterSize(output, writeBufferBytes)}
	w.writeRecord(record{Export: &header{formatVersion, Window{Cluster: state.Epoch, From: state.Version + 1, To: state.Version}}})
	w.err = cmp.Or(w.writeLedger(state.Ledger), w.err)
	w.writeConfigure(state.Configure)
	w.writeRecord(record{EvaluatedAt: &state.Now})
	return w.finish()
}

func (w *writer) finish() error {
	w.writeRecord(record{Checksum: new(w.checksum)})
	return cmp.Or(w.err, w.output.Flush())
}

// selectHistory returns the newest history that starts before window, and resolves a window.From of 0. The versions of
// an earlier generation are those of a deleted cluster, or precede a move.
func (s *Source) selectHistory(window *Window, published verdict.ClusterState) (History, error) {
	name, _ := action.SplitEpoch(window.Cluster)
	var oldestEnd int64
	from := window.From
	if unavailableEnd := max(published.ExpiredVersion, published.AdoptedVersion); from == 0 && 0 < unavailableEnd && unavailableEnd < window.To {
		from = unavailableEnd + 1
	}
	for _, history := range slices.Backward(s.Histories) {
		header, err := history.ReadHeader(name)
		if err != nil {
			return nil, err
		}
		oldestEnd = 0
		if header.Generation >= published.Generation {
			oldestEnd = header.ChainEnds[window.Cluster]
		}
		if oldestEnd < from {
			window.From = from
			return history, nil
		}
	}
	if window.To <= published.MigratedVersion || 0 < window.From && window.From <= published.MigratedVersion {
		return nil, fmt.Errorf("release 0.1.0 evaluated cluster %s up to version %d, and its history %w with the upgrade: export from version %d on",
			window.Cluster, published.MigratedVersion, verdict.ErrExpired, uint64(oldestEnd)+1)
	}
	if window.From > 0 || window.To <= oldestEnd || len(s.Histories) == 0 {
		return nil, fmt.Errorf("this node's history of cluster %s up to version %d has %w: export from version %d on. "+
			"A node has no history from before a restore, a move or a copy of a peer's checkpoint, and otherwise keeps it within --history-age and --history-size",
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
	// generation is the first one in which the replay evaluates the cluster that the window means.
	generation uint64
	replay     *cluster.Cluster
	hasLedger  bool
	configure  *cluster.Configure
}

// replayHistory runs steps until the chain has reached version.
func (w *writer) replayHistory(history History, options cluster.Options, version int64) error {
	name, _ := action.SplitEpoch(w.window.Cluster)
	options.ApplyWork = w.applyWork
	replay, release, err := history.OpenCluster(name, options)
	if err != nil {
		return err
	}
	defer release()
	w.replay = replay
	// The file can have work of its own.
	if err = w.runSteps(version); err == nil {
		err = history.ScanInputs(name, func(index uint64, input *cluster.DecodedInput) error {
			replay.AddInput(index, input)
			return w.runSteps(version)
		})
	}
	if errors.Is(err, errWindowComplete) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("this node's log ends before version %d of cluster %s", version, w.window.Cluster))
}

func (w *writer) runSteps(version int64) error {
	for w.replay.HasWork() {
		results, err := w.replay.RunSteps(0)
		if err = cmp.Or(err, w.err, w.replay.ReleaseBlocks()); err != nil {
			return err
		}
		for index := range results {
			if err := w.checkProgress(&results[index].Outcome, version); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *writer) checkProgress(outcome *cluster.Outcome, version int64) error {
	index := slices.IndexFunc(outcome.Epochs, func(epoch cluster.EpochOutcome) bool { return epoch.Cluster == w.window.Cluster })
	if index < 0 || outcome.State.Generation < w.generation {
		return nil
	}
	state := outcome.Epochs[index].State
	isAdopted := outcome.Lifecycle != nil && outcome.Lifecycle.Kind == cluster.Adopt
	switch {
	case state.End < w.window.From:
		return nil
	case isAdopted || state.Failed:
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

// applyWork applies work to target, and writes its share of the window. The replay needs no alerts.
func (w *writer) applyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	versions := work.ListVersions()
	start := sort.Search(len(versions), func(index int) bool { return versions[index] >= w.window.From })
	end := sort.Search(len(versions), func(index int) bool { return versions[index] > w.window.To })
	if work.Cluster != w.window.Cluster || w.replay.Ownership().Generation < w.generation || start == end {
		return work.ApplyTo(target)
	}
	remaining := *work
	if start > 0 {
		target.Apply(work.Actions[:start], work.Now)
		remaining.Actions = work.Actions[start:]
	}
	if err := w.writeEvaluation(&remaining, target, end-start); err != nil {
		return ledger.Output{}, err
	}
	return remaining.ApplyTo(target)
}

// writeEvaluation writes up to count actions of work, after what their evaluation on target needs.
func (w *writer) writeEvaluation(work *cluster.Work, target *ledger.Ledger, count int) error {
	if !w.hasLedger {
		w.hasLedger = true
		w.err = cmp.Or(w.err, w.writeLedger(target.Freeze()))
	}
	w.writeConfigure(work.Configure)
	return w.writeWork(work, min(count, len(work.Actions)))
}

func (w *writer) writeConfigure(configure *cluster.Configure) {
	if w.configure != configure {
		w.configure = configure
		w.writeRecord(record{Config: cmp.Or(configure.Evaluation, &config.Evaluation{}), FeatureVersion: configure.FeatureVersion})
	}
}

// writeWork writes the first count actions of work.
func (w *writer) writeWork(work *cluster.Work, count int) error {
	if work.Assembled == nil {
		for _, evaluated := range work.Actions[:count] {
			w.writeAction(evaluated)
		}
	} else {
		for index := range work.Assembled.PartCount {
			part, err := work.Assembled.ReadPart(index)
			if err != nil {
				return err
			}
			w.writeAction(part)
		}
	}
	w.writeRecord(record{EvaluatedAt: &work.Now, ReplacesAction: work.Assembled != nil && work.Assembled.ReplacesAction})
	return nil
}

func (w *writer) writeLedger(starting *ledger.Frozen) error {
	stream, err := codec.NewStreamWriter(ledgerRecordWriter{w}, ledgerFormat)
	if err != nil {
		return err
	}
	return cmp.Or(stream.WriteChunks(starting), stream.Close())
}

// ledgerRecordWriter makes a record of each write.
type ledgerRecordWriter struct{ *writer }

func (w ledgerRecordWriter) Write(chunk []byte) (int, error) {
	if len(chunk) > 0 {
		w.writeRecord(record{Ledger: chunk})
	}
	return len(chunk), w.err
}

func (w *writer) writeAction(evaluated *action.Action) {
	w.line = action.AppendJSON(w.line[:0], evaluated)
	if len(w.line) > action.MaxLineBytes {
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
