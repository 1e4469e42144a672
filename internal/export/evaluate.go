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
	"math"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/ledger"
)

// Options configures Evaluate.
type Options struct {
	Evaluator evaluator.Options
	// Config, unless it is nil, replaces every configuration in the export.
	Config *config.Evaluation
}

// Evaluate evaluates the export in input and passes each result to handle. The checksum comes last, so the results
// are valid only if Evaluate returns nil.
func Evaluate(input io.Reader, options Options, handle func(*evaluator.Result) error) error {
	options.Evaluator.Budget = math.MaxInt32
	state, err := evaluator.Open("", options.Evaluator)
	if err != nil {
		return err
	}
	defer state.Close()
	r := reader{options: options, evaluator: state, handle: handle, cut: evaluator.Cut{Config: options.Config}}
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if err := r.readLine(scanner.Bytes()); err != nil {
			if lineErr, hasLine := errors.AsType[*action.LineError](err); hasLine {
				err = lineErr.Err
			}
			return &action.LineError{Line: lineNumber, Err: err}
		}
	}
	if scanner.Err() == nil && !r.isComplete {
		return errors.New("the export is truncated: its checksum line is missing")
	}
	return scanner.Err()
}

type reader struct {
	options   Options
	evaluator *evaluator.Evaluator
	handle    func(*evaluator.Result) error

	checksum              uint32
	hasLedger, isComplete bool
	cluster               string
	state                 evaluator.ChainState
	// cut collects the input up to the next EvaluatedAt record.
	cut evaluator.Cut
}

func (r *reader) readLine(line []byte) error {
	precedingChecksum := r.checksum
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, line)
	switch {
	case len(line) == 0:
		return nil
	case r.isComplete:
		return errors.New("the export continues after its checksum line")
	case bytes.HasPrefix(line, []byte(actionSignature)):
		return r.addActions(action.ParseJSONLines(bytes.Clone(line)))
	}
	var next record
	if err := json.Unmarshal(line, &next); err != nil {
		return fmt.Errorf("the export is truncated or corrupt: %w", err)
	}
	if r.isComplete = next.Checksum != nil; r.isComplete && *next.Checksum != precedingChecksum {
		return fmt.Errorf("the export is corrupt or was edited: its lines have checksum %d, expected %d", precedingChecksum, *next.Checksum)
	}
	return r.applyRecord(&next)
}

func (r *reader) applyRecord(next *record) error {
	switch {
	case next.Export != nil:
		if r.cluster = next.Export.Cluster; next.Export.Format != formatVersion {
			return fmt.Errorf("unsupported export format %d, expected %d", next.Export.Format, formatVersion)
		}
		return action.ValidateCluster(r.cluster)
	case next.Ledger != nil && !r.hasLedger:
		return r.loadLedger(next.Ledger)
	case next.Config != nil:
		r.cut.Config = cmp.Or(r.options.Config, next.Config)
	case next.Block != nil:
		return r.addActions(action.DecodeBlock(next.Block))
	case next.EvaluatedAt != nil:
		return r.applyCut(*next.EvaluatedAt)
	case next.Unchecked != nil:
		return r.handle(&evaluator.Result{Clusters: []evaluator.ClusterResult{{Cluster: r.cluster, Unchecked: next.Unchecked, State: r.state}}})
	case next.Checksum == nil:
		return errors.New("unexpected record in the export")
	}
	return nil
}

func (r *reader) loadLedger(encoded []byte) error {
	starting, err := ledger.Load(bytes.NewReader(encoded), r.cluster, r.options.Evaluator.Ledger)
	if err != nil {
		return err
	}
	r.evaluator.StartCluster(r.cluster, starting)
	r.hasLedger, r.state = true, evaluator.ChainState{End: starting.Version(), Highest: starting.Version()}
	return nil
}

func (r *reader) addActions(actions []action.Action, decodeErr error) error {
	if decodeErr == nil && !r.hasLedger {
		return errors.New("an action precedes the starting ledger")
	}
	r.cut.Batches = append(r.cut.Batches, actions)
	return decodeErr
}

// applyCut declares any gap lost: the cell evaluated these actions, so a gap before them ended in their snapshot.
func (r *reader) applyCut(evaluatedAt time.Time) error {
	cut := r.cut
	cut.Number, cut.Time, cut.SnapshotBarrier = r.evaluator.CutNumber()+1, evaluatedAt, math.MaxUint64
	cut.DeclareLost, r.cut = []evaluator.Gap{{Cluster: r.cluster, ChainEnd: r.state.End, TimeoutCount: r.state.TimeoutCount}}, evaluator.Cut{}
	result, err := r.evaluator.Apply(cut)
	if err != nil || len(result.Clusters) == 0 {
		return err
	}
	r.state = result.Clusters[0].State
	return r.handle(result)
}
