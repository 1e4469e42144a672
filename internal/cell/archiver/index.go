package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/archiveindex"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

// replayBytesPerLedgerByte is the memory of a replay: a copy of the ledger, its file, and the open intervals.
const replayBytesPerLedgerByte = 4

// freeBytesPerIndexWorker is about five times the rows, the compressor and the file that a worker holds.
const freeBytesPerIndexWorker = 512 << 20

var errIndexTurnEnded = errors.New("another node has taken over the index")

// NewIndexTask returns the task that writes the index of the archive in periods of the length period, or does nothing if
// that is 0. It replays the archive on up to half of the cores and the host's disk, so a simulation does not run it.
func (a *Archiver) NewIndexTask(period time.Duration, logger *slog.Logger) fleet.Task {
	// The store is not asked again before the archive has reached dueTime, unless the clock steps back.
	var dueTime, previousTime time.Time
	var rebuiltDestination string
	removed := removedCellIndexer{Archiver: a, period: period, logger: logger, finishedNames: map[string]bool{}}
	run := func(ctx context.Context, target destination) error {
		current, isRevised := a.Cursor.current.Load(), a.Node.GetFeatureVersion().Has(feature.ArchiveIndexRevision2)
		if current.Time.Before(previousTime) {
			dueTime = time.Time{}
		}
		previousTime = current.Time
		isDue := func() bool { return a.getSettledTime().After(dueTime) }
		if current.Destination != target.getDigest() {
			return nil
		}
		if isRevised {
			removed.indexRemovedCells(ctx, target, isDue)
		}
		if !isDue() {
			return nil
		}
		err := a.runIndexWriter(ctx, target, logger, func(writer *archiveindex.Writer) (err error) {
			writer.Period, writer.WritesOutdated = period, !isRevised
			if dueTime, err = writer.WriteDuePeriods(ctx, a.getSettledTime()); err != nil || !isRevised || rebuiltDestination == current.Destination {
				return err
			}
			isDone, err := writer.RebuildOutdatedPeriods(ctx, isDue)
			if isDone {
				rebuiltDestination = current.Destination
			}
			return err
		})
		if errors.Is(err, errIndexTurnEnded) {
			dueTime, err = time.Time{}, nil
		}
		if err != nil {
			// An attempt can be a whole replay.
			dueTime = a.getSettledTime().Add(period / 5)
		}
		return err
	}
	return fleet.Task{Interval: uploadInterval, FailureMessage: "cannot write the index of the archive", Run: func(ctx context.Context) error {
		if period == 0 || !a.IsEnabled() || !a.hasIndexTurn() {
			return nil
		}
		return a.runWithStore(ctx, run)
	}}
}

// getSettledTime returns the time before which the archive has every entry.
func (a *Archiver) getSettledTime() time.Time {
	return a.Cursor.current.Load().Time.Add(-node.MaxEntryDelay)
}

// hasIndexTurn reports whether this node is the one to write the index.
func (a *Archiver) hasIndexTurn() bool {
	health := a.Node.GetHealth()
	return health != nil && health.ControlLeader != "" && health.Phase.IsCaughtUp() && selectIndexWriter(health) == a.Node.GetName()
}

// selectIndexWriter returns the last follower that is caught up, so that the leader spends nothing on the index, or else the leader.
func selectIndexWriter(health *api.Health) string {
	var followers []string
	for _, member := range health.Members {
		if member.Name != health.ControlLeader && member.Voter && member.IsCaughtUp() {
			followers = append(followers, member.Name)
		}
	}
	if len(followers) == 0 {
		return health.ControlLeader
	}
	return slices.Max(followers)
}

func getFreeBytes(memory api.MemoryStatus) int64 {
	return memory.LimitBytes - memory.LedgerBytes - memory.ReservedBytes
}

// countIndexPasses returns the number of replays that each fit into half of what the ledgers leave of their memory. It
// fails if the largest ledger cannot be replayed in all of that.
func countIndexPasses(memory api.MemoryStatus, largestLedgerBytes int64) (int, error) {
	freeBytes := getFreeBytes(memory)
	if neededBytes := replayBytesPerLedgerByte * largestLedgerBytes; neededBytes >= freeBytes {
		return 0, fmt.Errorf("the replay of the largest ledger needs %d bytes, but the ledgers leave %d; raise --memory-limit", neededBytes, freeBytes)
	}
	return int(2*replayBytesPerLedgerByte*memory.LedgerBytes/freeBytes) + 1, nil
}

// countIndexWorkers returns half of coreCount, or fewer if memory lacks freeBytesPerIndexWorker for each, but at least 1.
func countIndexWorkers(memory api.MemoryStatus, coreCount int) int {
	return max(min(coreCount/2, int(getFreeBytes(memory)/freeBytesPerIndexWorker)), 1)
}

// runIndexWriter passes use a writer without a period.
func (a *Archiver) runIndexWriter(ctx context.Context, target destination, logger *slog.Logger, use func(*archiveindex.Writer) error) (err error) {
	defer node.RecoverReplayPanic(&err)
	lineage, err := target.timeline.ListLineage(ctx, target.store)
	if err != nil || !slices.Contains(lineage, target.timeline) {
		return err
	}
	largestLedgerBytes, err := a.Node.MeasureLargestLedger(ctx)
	if err != nil {
		return err
	}
	memory := a.Node.GetHealth().Memory
	workerCount := countIndexWorkers(memory, runtime.GOMAXPROCS(0))
	passCount, err := countIndexPasses(memory, largestLedgerBytes)
	if err != nil {
		return err
	}
	directory := a.Node.GetScratchDirectory("archive-index")
	// A crash leaves the files of its replay.
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, platform.DirectoryMode)); err != nil {
		return err
	}
	writer := archiveindex.Writer{
		Source: node.ArchiveReplay{WorkerCount: workerCount, ScratchDirectory: directory, ArchiveSource: node.ArchiveSource{
			Store: target.store, Timelines: lineage[:slices.Index(lineage, target.timeline)+1],
			Warn: func(err error) { logger.Warn("the index of the archive has passed over an object", "error", err) },
		}},
		PassCount: passCount,
		CheckTurn: func(ctx context.Context) error {
			if current, isFound := a.findDestination(); !isFound || current.getDigest() != target.getDigest() || !a.hasIndexTurn() {
				return errIndexTurnEnded
			}
			return target.timeline.CheckFence(ctx, target.store)
		},
	}
	return use(&writer)
}
