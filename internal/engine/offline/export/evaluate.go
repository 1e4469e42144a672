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
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/migrate/ledgerv2"
)

// Options configures Evaluate.
type Options struct {
	Ledger ledger.Options
	// Config, unless it is nil, replaces every configuration in the export.
	Config *config.Evaluation
	// ReadLedger, unless it is nil, is called at the end of an export that has a ledger, with the configuration in force.
	// The ledger is closed afterwards.
	ReadLedger func(final *ledger.Ledger, evaluation *config.Evaluation)
	// ReportUncheckedWindow, unless it is nil, is called if the cell read the requested versions as unchecked.
	ReportUncheckedWindow func(Window)
	// ObserveAction, unless it is nil, is called after each action, which is then applied by itself. applied is the first
	// part of an action that has several, and nil after a change of the clock or the configuration. An error ends the evaluation.
	ObserveAction func(after *ledger.Ledger, applied *action.Action, alerts []api.Alert, evaluatedAt time.Time) error
}

// Evaluate evaluates the export in input and passes each outcome to handle. The checksum comes last, so the outcomes
// are valid only if Evaluate returns nil.
//
// The actions go straight to the ledger. A chain would order them again without the timeouts and the unchecked actions
// that the cell had, and could skip one that the cell evaluated.
func Evaluate(input io.Reader, options Options, handle func(*cluster.EpochOutcome) error) (err error) {
	// The ledger trusts the order of its input and its own stream, but only the checksum shows that they are intact.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the export is corrupt, or its evaluation panicked: %v", cause)
		}
	}()
	r := reader{options: options, handle: handle, isEvaluated: map[int64]bool{}}
	defer func() {
		if r.ledger != nil {
			r.ledger.Close()
		}
	}()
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
	options Options
	handle  func(*cluster.EpochOutcome) error

	checksum   uint32
	isComplete bool
	header     header
	// encodedLedger collects the chunks of the starting ledger until the first action loads it.
	encodedLedger []byte
	ledger        *ledger.Ledger
	configure     *cluster.Configure
	// isConfigured reports that the ledger has configure.
	isConfigured bool
	// unchecked has the versions to which the cell gave that verdict, sorted. isEvaluated has those that the export
	// lists as actions too, because a rule failed on them. They get their verdict anew.
	unchecked   []int64
	isEvaluated map[int64]bool

	// Either actions or parts has the input up to the next EvaluatedAt record. Each part is an action block, which
	// is much smaller than the decoded part.
	actions     []*action.Action
	parts       [][]byte
	partCount   int
	lastVersion int64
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
	r.isComplete = next.Checksum != nil
	if r.isComplete && *next.Checksum != precedingChecksum {
		return fmt.Errorf("the export is corrupt or was edited: its lines have checksum %d, expected %d", precedingChecksum, *next.Checksum)
	}
	return r.applyRecord(&next)
}

func (r *reader) applyRecord(next *record) error {
	switch {
	case next.Export != nil && r.header.Format == 0:
		return r.readHeader(next.Export)
	case r.header.Format == 0:
		return errors.New("the export does not start with its header")
	case next.Ledger != nil && r.ledger == nil:
		r.encodedLedger = append(r.encodedLedger, next.Ledger...)
	case next.Config != nil:
		return r.setConfig(next.Config, next.FeatureVersion)
	case next.Block != nil:
		return r.addActions(action.DecodeBlock(next.Block))
	case next.EvaluatedAt != nil:
		return r.evaluateActions(*next.EvaluatedAt, next.ReplacesAction)
	case next.Unchecked != nil:
		r.unchecked = append(r.unchecked, next.Unchecked...)
	case next.UncheckedWindow != nil:
		if report := r.options.ReportUncheckedWindow; report != nil {
			report(Window{r.header.Cluster, next.UncheckedWindow.From, next.UncheckedWindow.To})
		}
	case next.Checksum == nil || len(r.actions)+len(r.parts) > 0:
		return errors.New("unexpected record in the export")
	default:
		return r.finish()
	}
	return nil
}

func (r *reader) finish() error {
	if r.ledger != nil && r.options.ReadLedger != nil {
		r.options.ReadLedger(r.ledger, cmp.Or(r.configure.Evaluation, &config.Evaluation{}))
	}
	unchecked := slices.DeleteFunc(r.unchecked, func(version int64) bool { return r.isEvaluated[version] })
	if len(unchecked) == 0 {
		return nil
	}
	return r.handleOutcome(cluster.EpochOutcome{Unchecked: unchecked})
}

func (r *reader) readHeader(read *header) error {
	if read.Format < 1 || read.Format > formatVersion {
		return fmt.Errorf("unsupported export format %d, expected at most %d", read.Format, formatVersion)
	}
	r.header = *read
	return cmp.Or(action.ValidateCluster(read.Cluster), r.setConfig(nil, 0))
}

func (r *reader) setConfig(evaluation *config.Evaluation, featureVersion uint64) error {
	if featureVersion > cluster.MaxFeatureVersion {
		return fmt.Errorf("unsupported feature version %d, expected at most %d", featureVersion, cluster.MaxFeatureVersion)
	}
	if r.header.Format == 1 {
		featureVersion = 1
	}
	r.configure = &cluster.Configure{Evaluation: cmp.Or(r.options.Config, evaluation), FeatureVersion: featureVersion}
	r.isConfigured = false
	return nil
}

func (r *reader) loadLedger() (err error) {
	if r.encodedLedger == nil {
		return errors.New("an action precedes the starting ledger")
	}
	encoded := bytes.NewReader(r.encodedLedger)
	r.encodedLedger = nil
	if r.header.Format == 1 {
		r.ledger, err = ledgerv2.Load(encoded, r.header.Cluster, r.options.Ledger)
		return err
	}
	stream, err := codec.NewStreamReader(encoded, ledgerFormat)
	if err != nil {
		return err
	}
	return stream.ReadChunks(func(chunks io.Reader) (err error) {
		r.ledger, err = ledger.Load(chunks, r.header.Cluster, r.options.Ledger)
		return err
	})
}

func (r *reader) ensureLedger() error {
	if r.ledger != nil {
		return nil
	}
	if err := r.loadLedger(); err != nil {
		return fmt.Errorf("load the starting ledger: %w", err)
	}
	r.lastVersion = r.ledger.Version()
	return nil
}

func (r *reader) addActions(actions []action.Action, decodeErr error) error {
	if err := cmp.Or(decodeErr, r.ensureLedger()); err != nil {
		return err
	}
	for index := range actions {
		if err := r.addAction(&actions[index]); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) addAction(added *action.Action) error {
	part, partCount := added.GetPart()
	isInOrder := added.Version > r.lastVersion && (partCount == 1 || len(r.actions) == 0)
	if part > 0 {
		isInOrder = added.Version == r.lastVersion && partCount == r.partCount
	}
	if !isInOrder || part != len(r.parts) || added.Cluster != r.header.Cluster || added.IsHeartbeat() {
		return fmt.Errorf("the export is corrupt or was edited: %s cannot follow version %d", added.ID(), r.lastVersion)
	}
	r.lastVersion = added.Version
	r.partCount = partCount
	if partCount == 1 {
		r.actions = append(r.actions, added)
	} else {
		r.parts = append(r.parts, action.AppendBlock(nil, []*action.Action{added}))
	}
	return nil
}

func (r *reader) evaluateActions(now time.Time, replacesAction bool) error {
	if err := r.ensureLedger(); err != nil {
		return err
	}
	if !r.isConfigured {
		r.configure.ApplyTo(r.ledger)
		r.isConfigured = true
	}
	if observe := r.options.ObserveAction; observe != nil {
		r.ledger.Apply(nil, now)
		if err := observe(r.ledger, nil, nil, now); err != nil {
			return err
		}
	}
	apply, versions := r.applyActions, (&cluster.Work{Actions: r.actions}).ListVersions()
	if len(r.parts) > 0 {
		apply, versions = r.applyParts, []int64{r.lastVersion}
	}
	output, err := apply(now)
	if err != nil {
		return err
	}
	if replacesAction {
		cluster.MarkReplaced(&output, r.lastVersion)
	}
	for _, version := range versions {
		if _, wasUnchecked := slices.BinarySearch(r.unchecked, version); wasUnchecked {
			r.isEvaluated[version] = true
		}
	}
	var outcome cluster.EpochOutcome
	outcome.SetVersions(versions, output.Unchecked)
	outcome.Alerts = output.Alerts
	r.actions = nil
	r.parts = nil
	outcome.HasCoverage = true
	outcome.Coverage = r.ledger.Coverage()
	return r.handleOutcome(outcome)
}

// applyActions returns at least the alerts and the unchecked versions of r.actions.
func (r *reader) applyActions(now time.Time) (output ledger.Output, err error) {
	if r.options.ObserveAction == nil {
		return r.ledger.Apply(r.actions, now), nil
	}
	for index, applied := range r.actions {
		added := r.ledger.Apply(r.actions[index:index+1], now)
		output.Alerts, output.Unchecked = append(output.Alerts, added.Alerts...), append(output.Unchecked, added.Unchecked...)
		if err := r.options.ObserveAction(r.ledger, applied, added.Alerts, now); err != nil {
			return output, err
		}
	}
	return output, nil
}

func (r *reader) applyParts(now time.Time) (ledger.Output, error) {
	output, err := r.ledger.ApplyParts(r.partCount, r.readPart, now)
	if err != nil || r.options.ObserveAction == nil {
		return output, err
	}
	first, err := r.readPart(0)
	if err != nil {
		return output, err
	}
	return output, r.options.ObserveAction(r.ledger, first, output.Alerts, now)
}

func (r *reader) readPart(index int) (*action.Action, error) {
	if index >= len(r.parts) {
		return nil, fmt.Errorf("the export is corrupt or was edited: part %d of version %d is missing", index, r.lastVersion)
	}
	decoded, err := action.DecodeBlock(r.parts[index])
	if err != nil {
		return nil, err
	}
	return &decoded[0], nil
}

func (r *reader) handleOutcome(outcome cluster.EpochOutcome) error {
	outcome.Cluster = r.header.Cluster
	outcome.State = cluster.ChainState{End: r.lastVersion, Highest: r.lastVersion}
	return r.handle(&outcome)
}
