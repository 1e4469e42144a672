package archiver

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/cell/archiveindex"
)

const (
	// removedCellInterval is how often the archive of a removed cell is read until it is indexed. One that has been silent
	// for as long has stopped, and no longer writes its own index.
	removedCellInterval = 10 * time.Second
	// ledgerBytesPerFileByte is a generous estimate for the ledger of another cell, whose size in memory is unknown.
	ledgerBytesPerFileByte = 4
)

// listRemovedCells returns the cells whose archives this one maintains. Only the directory's cell has any.
func (a *Archiver) listRemovedCells() (names []string) {
	index := a.Ownership.Index()
	if index == nil || index.CellMap().Directory != a.Ownership.Cell() {
		return nil
	}
	for _, member := range index.CellMap().Cells {
		if member.State == api.CellRemoved && member.Name != a.Ownership.Cell() {
			names = append(names, member.Name)
		}
	}
	return names
}

// removedCellIndexer writes the last periods of the cells that were drained or failed over. It belongs to the index task.
type removedCellIndexer struct {
	*Archiver
	period time.Duration
	logger *slog.Logger
	// finishedNames has the cells that need nothing more.
	finishedNames map[string]bool
	nextAttemptAt time.Duration
}

// indexRemovedCells only logs a failure, so that the cell's own index continues. shouldYield is as in RebuildOutdatedPeriods.
func (r *removedCellIndexer) indexRemovedCells(ctx context.Context, target destination, shouldYield func() bool) {
	if r.Clock.Elapsed() < r.nextAttemptAt {
		return
	}
	for _, name := range r.listRemovedCells() {
		if r.finishedNames[name] {
			continue
		}
		delay := removedCellInterval
		if err := r.indexRemovedCell(ctx, target, name, shouldYield); err != nil && !errors.Is(err, errIndexTurnEnded) {
			r.logger.Warn("cannot write the index of a removed cell", "cell", name, "error", err)
			delay = max(delay, r.period)
		}
		r.nextAttemptAt = max(r.nextAttemptAt, r.Clock.Elapsed()+delay)
	}
}

func (r *removedCellIndexer) indexRemovedCell(ctx context.Context, target destination, name string, shouldYield func() bool) error {
	lineage, err := target.timeline.ListMemberLineage(ctx, target.store, name)
	if err != nil || len(lineage) == 0 {
		r.finishedNames[name] = err == nil
		return err
	}
	end, err := findLineageEnd(ctx, target.store, lineage)
	if err != nil || r.getSettledTime().Sub(end) < removedCellInterval {
		return err
	}
	return r.runIndexWriter(ctx, target, r.logger, func(writer *archiveindex.Writer) (err error) {
		// That cell's ledgers may have filled a node like this one.
		memory := r.Node.GetHealth().Memory
		freeBytes := max(getFreeBytes(memory), 1)
		writer.Period, writer.PassCount = r.period, int(2*replayBytesPerLedgerByte*memory.LimitBytes/freeBytes)+1
		writer.Source.Timelines, writer.Source.MaxClusterFileBytes = lineage, freeBytes/(replayBytesPerLedgerByte*ledgerBytesPerFileByte)+1
		if err = writer.WriteLastPeriods(ctx, end); err == nil {
			r.finishedNames[name], err = writer.RebuildOutdatedPeriods(ctx, shouldYield)
		}
		return err
	})
}

// findLineageEnd returns the time of the last segment of the last timeline that has one, or the zero time.
func findLineageEnd(ctx context.Context, store archive.Store, lineage []archive.Timeline) (end time.Time, err error) {
	for index := len(lineage) - 1; index >= 0 && err == nil && end.IsZero(); index-- {
		end, err = lineage[index].FindLastSegmentTime(ctx, store)
	}
	return end, err
}
