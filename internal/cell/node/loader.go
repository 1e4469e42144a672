package node

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/migrate"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	// reloadDelay separates attempts after a failure, which a full disk repeats.
	reloadDelay = time.Second
	// maxCorruptionCount is how often pipelines from one checkpoint may fail on corrupt data before it counts as damaged.
	maxCorruptionCount = 3
)

// loader keeps a pipeline running: from the newest local checkpoint that is intact, or else from a peer's.
//
// Invariant: at most one of pipeline and migration is set, and storage is set with either.
type loader struct {
	*environment
	peers           *peers
	checkpointer    *checkpointer
	reconciliation  *reconciliation
	transfer        *checkpoint.Transfer
	pipelineOptions pipeline.Options
	onChange        func()
	getCellTime     func() time.Time
	startedAt       time.Duration
	// startPosition is that of the newest checkpoint at startedAt.
	startPosition logPosition

	storage   *storage
	migration *migrate.Migration
	probe     migrate.Probe
	// isSwitching is set while a pipeline is being opened or closed.
	isSwitching bool
	// needsOtherRelease keeps the checkpoints as they are until the process has exited.
	needsOtherRelease bool
	// rebuildReason is set while no local checkpoint can be continued.
	rebuildReason error
	// lastFailure is set from a failure until a pipeline runs again.
	lastFailure error
	retryAt     time.Duration
	// rereadAt is the earliest time of the next retryUnreadable.
	rereadAt time.Duration
	// corruptionCount counts the failures on corrupt data of pipelines whose base was suspect.
	suspect         *checkpoint.Checkpoint
	corruptionCount int

	catchUp
	preloader
	historyFetch
	repair
}

func (n *Node) assembleStorage() {
	n.loader = loader{
		environment: n.environment, peers: &n.peers, checkpointer: &n.checkpointer, probe: migrate.Probe{Log: n.log},
		pipelineOptions: n.buildPipelineOptions(), onChange: n.handlePipelineChange, getCellTime: n.clock.getTime,
		reconciliation: &n.reconciliation, startPosition: n.readLogPosition(n.checkpoints.Newest()),
		// Three cores decode as fast as the default rate copies.
		preloader: preloader{preloadWorker: n.Loop.NewWorker("preload", max(n.options.CoreCount/2, 1))},
		repair:    repair{checkWorker: n.Loop.NewWorker("store-check", 1)},
	}
	n.checkpointer = checkpointer{environment: n.environment, loader: &n.loader, disk: &n.disk, confirmations: &n.confirmations}
}

func (n *Node) startStorage() {
	n.loader.loggedActionCount = n.loader.estimateLoggedActions(n.loader.startPosition)
	n.loader.startedAt = n.Clock.Elapsed()
	n.loader.transfer = checkpoint.NewTransfer(n.Platform, n.checkpoints, checkpoint.TransferOptions{
		BytesPerSecond:    n.options.CatchUpBytesPerSecond,
		RequestCheckpoint: n.checkpointer.requestCheckpoint,
		OnDamage:          n.checkpointer.handleDamage,
		FindStore:         n.loader.findStore,
	})
}

// closeStorage releases the live stores. The loop and its workers must have stopped.
func (l *loader) closeStorage() error {
	switch {
	case l.pipeline != nil:
		return l.pipeline.CloseStorage()
	case l.migration != nil:
		return l.migration.CloseStorage()
	default:
		return nil
	}
}

// isStable reports whether a pipeline runs and no peer's checkpoint is about to replace it.
func (l *loader) isStable() bool {
	return l.pipeline != nil && !l.isDownloading && l.downloaded == nil
}

// isMigrating reports whether the node replays the data of release 0.1.0. It then has no pipeline, but may lead.
func (l *loader) isMigrating() bool { return l.migration != nil }

func (l *loader) runTick(memberCount int) {
	if l.needsOtherRelease {
		return
	}
	if l.rebuildReason != nil && !l.isSwitching || l.isFetchStuck() {
		l.requestDownload("")
	} else if l.isDownloadFaster() && l.isHistoryReplicated() {
		l.requestOptionalDownload()
	}
	switch {
	case l.isSwitching || l.preloadingCount > 0 || l.Clock.Elapsed() < l.retryAt:
	case l.downloaded != nil && l.hasOvertaken(l.downloaded):
		l.discardDownloaded("replay has overtaken it")
	case l.downloaded != nil && l.isDownloadOptional && !l.isHistoryReplicated():
		l.discardDownloaded("too few peers have the history that it omits")
	case l.downloaded != nil:
		l.installDownloaded()
	case errors.Is(l.rebuildReason, replica.ErrCompacted) && l.checkpoints.HasUnreadable():
		l.retryUnreadable()
	case l.rebuildReason != nil && memberCount == 1:
		l.options.OnFailure(fmt.Errorf("no intact checkpoint continues into the log, and the cell has no other node; restore a backup: %w", l.rebuildReason))
	case l.pipeline != nil:
		l.repairPipeline()
	case l.rebuildReason == nil && l.migration == nil && !l.expectsDownload(memberCount):
		l.openNewest()
	}
}

// runSwitch runs task on the checkpoint worker, and then next unless it has failed.
func (l *loader) runSwitch(task func() error, next func()) {
	l.isSwitching = true
	var err error
	l.workers.Checkpoint.Submit(func() { err = task() }, func() {
		l.isSwitching = false
		if err != nil {
			l.handleFailure(err)
			return
		}
		next()
	})
}

// retryUnreadable ends a rebuild if a checkpoint that gave EIO can be read again. Every peer may have had the same outage.
func (l *loader) retryUnreadable() {
	if l.Clock.Elapsed() < l.rereadAt {
		return
	}
	var hasRelisted bool
	l.runSwitch(func() error {
		hasRelisted = l.checkpoints.RelistReadable()
		return nil
	}, func() {
		l.rereadAt = l.Clock.Elapsed() + reloadDelay
		if hasRelisted {
			l.logger.Info("a checkpoint can be read again")
			l.rebuildReason = nil
		}
	})
}

// openNewest starts from the newest checkpoint that is intact, or from the start of the logs.
func (l *loader) openNewest() {
	newest := l.checkpoints.Newest()
	if newest == nil {
		if isLegacy, isDecided := l.probe.Poll(); isDecided {
			l.open(nil, isLegacy, nil)
		}
		return
	}
	var damage error
	l.runSwitch(func() error {
		err := l.checkpoints.VerifyQuickly(newest)
		if errors.Is(err, checkpoint.ErrDamaged) {
			damage = err
			return nil
		}
		return err
	}, func() {
		if damage != nil {
			l.logger.Error("skipping a damaged checkpoint", "path", newest.Path, "error", damage)
			l.openNewest()
			return
		}
		l.open(newest, newest.IsLegacy(), nil)
	})
}

// open starts from source, which is verified or nil.
func (l *loader) open(source *checkpoint.Checkpoint, isLegacy bool, preloaded preloadedClusters) {
	opened := l.newStorage(source)
	l.storage = opened
	if isLegacy {
		l.startMigration(source)
		return
	}
	l.startPipeline(func() (pipeline.Initial, error) { return l.loadState(opened, l.pipelineOptions.Cluster, preloaded) })
}

func (l *loader) startMigration(source *checkpoint.Checkpoint) {
	l.logger.Info("migrating the data of release 0.1.0")
	l.migration = migrate.Start(source, migrate.Options{
		Platform: l.Platform, Worker: l.workers.Checkpoint, Log: l.log, GroupCount: l.countGroups(),
		Blocks: l.buildLiveOptions(l.storage, blocksDirectoryName), Verdicts: l.buildVerdictOptions(l.storage),
		Cluster: l.pipelineOptions.Cluster, Logger: l.logger, GetCellTime: l.getCellTime,
	}, func(initial pipeline.Initial, err error) {
		if err != nil {
			l.handleFailure(err)
			return
		}
		l.logger.Info("migrated the data of release 0.1.0", "clusters", len(initial.Clusters))
		l.migration = nil
		l.storage.isMigrated = true
		l.startPipeline(func() (pipeline.Initial, error) { return initial, nil })
	})
}

// startPipeline runs loadState on the checkpoint worker.
func (l *loader) startPipeline(loadState func() (pipeline.Initial, error)) {
	startedAt, options := l.Clock.Elapsed(), l.pipelineOptions
	options.Log = reconciledLog{l.storage.log, l.reconciliation}
	statePath := cmp.Or(l.getStorePath(l.storage.base, stateFileName), "the start of the logs")
	var opened *pipeline.Pipeline
	l.runSwitch(func() error {
		initial, err := loadState()
		if err != nil {
			return errors.Join(err, closeStores(initial))
		}
		if opened, err = pipeline.Open(initial, options); err != nil {
			return errors.Join(fmt.Errorf("continue from %s: %w", statePath, err), closeStores(initial))
		}
		return nil
	}, func() {
		l.logger.Info("loaded the state", "control_index", opened.GetAppliedIndex(), "duration", l.Clock.Elapsed()-startedAt)
		l.pipeline = opened
		l.lastFailure = nil
		l.startFetch()
		l.onChange()
		opened.Start()
	})
}

// closePipeline closes the pipeline or the migration, if there is one, and then runs task on the checkpoint worker.
func (l *loader) closePipeline(task func() error, done func()) {
	l.isSwitching = true
	l.storage = nil
	l.failedClusters = nil
	l.stopFetch()
	runTask := func(err error) {
		l.workers.Checkpoint.Submit(func() { err = errors.Join(err, task()) }, func() {
			if err != nil {
				l.logger.Warn("cannot release the replaced state", "error", err)
			}
			l.isSwitching = false
			done()
		})
	}
	if l.migration != nil {
		l.migration.Close()
		l.migration = nil
	}
	closed := l.pipeline
	if closed == nil {
		runTask(nil)
		return
	}
	l.pipeline = nil
	l.onChange()
	closed.Close(runTask)
}

// handleFailure discards the state in memory. All of it can be computed again from a checkpoint and the logs.
func (l *loader) handleFailure(err error) {
	switch {
	case errors.Is(err, control.ErrNewerFormat), errors.Is(err, codec.ErrUnsupportedFormat):
		l.needsOtherRelease = true
		l.options.OnFailure(err)
	case errors.Is(err, replica.ErrCompacted):
		l.rebuildReason = err
	default:
		l.lastFailure = err
		l.retryAt = l.Clock.Elapsed() + reloadDelay
		l.countCorruption(err)
	}
	if !l.needsOtherRelease {
		l.logger.Error("evaluation has stopped", "error", err)
	}
	if !l.isSwitching {
		l.closePipeline(func() error { return nil }, func() {})
	}
}

// countCorruption gives up a checkpoint that matches its checksums but cannot be used. Release 0.1.0 could write one.
// An error of a system call is left out, since it may come from a write.
func (l *loader) countCorruption(err error) {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || l.storage == nil || l.storage.base == nil {
		return
	}
	l.checkpoints.SuspectDamage()
	if l.suspect != l.storage.base {
		l.suspect = l.storage.base
		l.corruptionCount = 0
	}
	l.corruptionCount++
	if l.corruptionCount >= maxCorruptionCount {
		l.logger.Error("skipping a checkpoint that cannot be continued", "path", l.suspect.Path, "error", err)
		l.checkpoints.MarkDamaged(l.suspect)
	}
}
