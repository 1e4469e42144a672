package migrate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/migrate/incidents"
	"github.com/to-harbor/plimsoll/internal/migrate/legacy"
)

// replay is the state of a cell of release 0.1.0. As in that release, the evaluator follows the cuts, while the verdict
// store and the extensions follow the committed results. So a verdict that was published stays, even if today's ledger
// would word it differently.
type replay struct {
	options   Options
	evaluator *legacy.Evaluator
	// uncommitted holds the local result of each evaluated cut that has no committed one, in order.
	uncommitted []legacy.EncodedResult
	volume      pipeline.Volume
	hasWarned   bool

	verdicts  *verdict.Store
	incidents *incidents.Tracker
	leases    *legacy.Leases
	moves     *legacy.Moves
}

// replayStep is one control entry, with the entries of the action logs that its cut adds.
type replayStep struct {
	legacy.Effects
	blocks [][]byte
}

// CheckFormats returns codec.ErrUnsupportedFormat if source, a legacy checkpoint, has a store of an unknown release.
func CheckFormats(disk vfs.FS, source *checkpoint.Checkpoint) error {
	return errors.Join(legacy.CheckEvaluatorFormat(disk, source.Path), verdict.CheckFormat(disk, disk.PathJoin(source.Path, legacy.VerdictsDirectoryName)))
}

func (r *replay) open(source *checkpoint.Checkpoint) (*legacy.SavedControl, error) {
	disk := r.options.Platform.Disk
	var path, verdictsPath string
	if source != nil {
		path = source.Path
		verdictsPath = disk.PathJoin(path, legacy.VerdictsDirectoryName)
		r.volume = pipeline.Volume(source.Volume)
	}
	saved, err := legacy.ReadControl(disk, path)
	if err != nil {
		return nil, err
	}
	r.uncommitted = saved.Uncommitted
	if err := r.restoreExtensions(saved.Extensions); err != nil {
		return nil, fmt.Errorf("restore the extensions of %s: %w", path, err)
	}
	if r.evaluator, err = legacy.OpenEvaluator(path, r.options.Blocks, r.options.Cluster.Ledger, r.options.Logger); err != nil {
		return nil, err
	}
	if r.verdicts, err = verdict.Open(verdictsPath, r.options.Verdicts); err != nil {
		return nil, err
	}
	return saved, r.verdicts.BeginMigration()
}

func (r *replay) restoreExtensions(snapshots map[string][]byte) (err error) {
	if r.leases, err = legacy.DecodeLeases(snapshots[legacy.ExtensionLeases]); err != nil {
		return err
	}
	if r.moves, err = legacy.DecodeMoves(snapshots[legacy.ExtensionMoves]); err != nil {
		return err
	}
	r.incidents = incidents.NewTracker()
	return r.incidents.Restore(snapshots[legacy.ExtensionIncidents])
}

func (r *replay) close() (err error) {
	if r.evaluator != nil {
		err = r.evaluator.Store.Close()
	}
	if r.verdicts != nil {
		err = errors.Join(err, r.verdicts.Close())
	}
	return err
}

func (r *replay) applySteps(steps []replayStep) error {
	for _, step := range steps {
		if step.Cut != nil {
			if err := r.evaluateCut(step.Cut, step.blocks); err != nil {
				return fmt.Errorf("evaluate cut %d: %w", step.Cut.Number, err)
			}
		}
		r.verdicts.SetRetention(step.Config.Retention)
		for _, committed := range step.Results {
			if err := r.publishResult(committed, step.Config, step.Time); err != nil {
				return fmt.Errorf("publish the result of cut %d: %w", committed.CutNumber, err)
			}
		}
		if step.Command != nil {
			r.applyCommand(step.Command, step.Config, step.Time)
		}
	}
	return nil
}

func (r *replay) evaluateCut(cut *legacy.AcceptedCut, blocks [][]byte) error {
	for _, block := range blocks {
		actionCount, _ := action.MeasureBlock(block)
		r.volume.ActionCount += int64(actionCount)
		r.volume.LogBytes += int64(len(block))
	}
	result, err := r.evaluator.Apply(cut, blocks)
	if err != nil {
		return err
	}
	data, err := result.AppendBinary(nil)
	r.uncommitted = append(r.uncommitted, legacy.EncodedResult{CutNumber: cut.Number, Digest: xxh3.Hash(data), Data: data})
	return err
}

func (r *replay) publishResult(committed legacy.EncodedResult, settings *config.Config, at time.Time) error {
	if len(r.uncommitted) == 0 || r.uncommitted[0].CutNumber != committed.CutNumber {
		return errors.New("the checkpoint has neither the result nor the state before the cut")
	}
	result, err := legacy.DecodeResult(committed.Data)
	if err != nil {
		return err
	}
	if local := r.uncommitted[0]; local.Digest != committed.Digest {
		r.compareResults(local, result)
	}
	r.uncommitted = r.uncommitted[1:]
	for _, command := range result.Imports {
		if err := r.importVerdicts(command); err != nil {
			return fmt.Errorf("import cluster %s: %w", command.Name, err)
		}
	}
	alerts, err := r.verdicts.Apply(convertResult(result), at)
	r.incidents.ApplyAlerts(alerts, settings)
	return err
}

// compareResults warns once if the replay has decided otherwise than release 0.1.0. The committed result stands.
func (r *replay) compareResults(local legacy.EncodedResult, committed *legacy.Result) {
	replayed, err := legacy.DecodeResult(local.Data)
	if !r.hasWarned && (err != nil || !slices.EqualFunc(replayed.Clusters, committed.Clusters, legacy.HaveEqualVerdicts)) {
		r.hasWarned = true
		r.options.Logger.Warn("the replayed result differs from the published result", "cut", committed.Cut)
	}
}

// importVerdicts applies a command that the evaluator has accepted, and whose transfer it has verified.
func (r *replay) importVerdicts(command legacy.MoveCommand) error {
	store := r.verdicts.GetKeyValues()
	if command.Kind == legacy.MoveImportChunk {
		return command.StageChunk(store)
	}
	reader, err := command.OpenTransfer(store)
	if err != nil {
		return err
	}
	return errors.Join(r.verdicts.ImportRecords(command.Name, reader), r.verdicts.RebuildFromBlocks(), command.DiscardChunks(store))
}

func (r *replay) applyCommand(command *legacy.Command, settings *config.Config, at time.Time) {
	switch {
	case command.Kind == legacy.CommandConfigure:
		r.incidents.ApplyConfig(settings)
	case command.Kind != legacy.CommandExtension:
	case command.Name == legacy.ExtensionIncidents:
		r.incidents.ApplyCommand(command.Payload, at)
	case command.Name == legacy.ExtensionLeases:
		r.leases.ApplyCommand(command.Payload)
	case command.Name == legacy.ExtensionMoves:
		r.moves.ApplyCommand(command.Payload)
	}
}
