package archiveindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/cell/node"
)

// recentPeriodCount is the number of periods that each round checks for the work of a writer that had lost its turn.
const recentPeriodCount = 4

// listFiles returns the keys in the directories of name. The violations of a day are in those of its periods.
func (s *storedIndex) listFiles(name archive.IndexName) []string {
	if name.IsDay {
		return s.Totals
	}
	return slices.Concat(s.Intervals, s.Violations, s.Totals)
}

// deleteFiles deletes those of keys that kept lacks.
func (w *Writer) deleteFiles(ctx context.Context, keys, kept []string) error {
	for _, key := range keys {
		if !slices.Contains(kept, key) {
			if err := w.Source.Store.DeleteAll(ctx, key); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeSurplusFiles leaves in the directories of the period name only the files of its index, because other engines read all
// of them. Any node may call it. isBroken says that the period has an index, but none whose files are all there.
func (w *Writer) removeSurplusFiles(ctx context.Context, name archive.IndexName) (isBroken bool, err error) {
	// The indexes are listed first, and their files were written before them.
	indexes, err := name.ListAttempts(ctx, w.Source.Store)
	if err != nil || len(indexes) == 0 {
		return false, err
	}
	listed, err := name.ListTableFiles(ctx, w.Source.Store)
	if err != nil {
		return false, err
	}
	for _, winner := range indexes {
		var stored storedIndex
		if err := winner.GetIndex(ctx, w.Source.Store, &stored); archive.IsContentError(err) {
			continue
		} else if err != nil {
			return false, err
		}
		if slices.ContainsFunc(stored.listFiles(name), func(key string) bool { return !slices.Contains(listed, key) }) {
			continue
		}
		for _, other := range indexes {
			if !other.IsSameObject(winner) && (other.IsOutdated || !winner.IsOutdated) {
				if err := other.DeleteIndex(ctx, w.Source.Store); err != nil {
					return false, err
				}
			}
		}
		return false, w.deleteFiles(ctx, listed, stored.listFiles(name))
	}
	return true, nil
}

// repairPeriods makes the files of each of names those of its index, and writes it again if it lacks one.
func (w *Writer) repairPeriods(ctx context.Context, reader *Reader, names []archive.IndexName) error {
	for _, name := range names {
		if name.IsDay || name.IsOutdated != w.WritesOutdated {
			continue
		}
		isBroken, err := w.removeSurplusFiles(ctx, name)
		if err == nil && isBroken {
			err = w.rewritePeriod(ctx, reader, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rewritePeriod replaces the index old. It keeps that, with a warning, if the archive no longer has its logs.
func (w *Writer) rewritePeriod(ctx context.Context, reader *Reader, old archive.IndexName) error {
	name := w.newName(old.Since, old.Until)
	name.Timeline = old.Timeline
	err := w.writePeriod(ctx, reader, name, true)
	if _, isMissing := errors.AsType[*node.MissingWindowError](err); isMissing {
		w.Source.Warn(fmt.Errorf("cannot rebuild the index of %s: %w", archive.FormatTime(old.Since), err))
		return nil
	}
	return err
}

// deleteIndexes deletes names with their files, the last one first.
func (w *Writer) deleteIndexes(ctx context.Context, names []archive.IndexName) error {
	for _, name := range slices.Backward(names) {
		if err := w.CheckTurn(ctx); err != nil {
			return err
		}
		// Files without their index would stay for good, if no later period starts at the same time.
		keys, err := name.ListTableFiles(ctx, w.Source.Store)
		if err == nil {
			err = w.deleteFiles(ctx, keys, nil)
		}
		if err == nil {
			err = name.DeleteIndex(ctx, w.Source.Store)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteMisdatedIndexes deletes the indexes that were written while the clock was ahead, if that has been corrected since last was written.
func (w *Writer) deleteMisdatedIndexes(ctx context.Context, reader *Reader, last archive.IndexName, archivedUntil time.Time) (hasDeleted bool, err error) {
	var since time.Time
	var stored storedIndex
	switch err := last.GetIndex(ctx, w.Source.Store, &stored); {
	case err != nil && !archive.IsContentError(err):
		return false, err
	case stored.Sequence > 0 && last.Timeline == w.getTimeline():
		at := slices.MinFunc([]time.Time{last.Until, archivedUntil}, time.Time.Compare)
		if since, err = last.Timeline.FindCorrectedJump(ctx, w.Source.Store, stored.Sequence, at); err != nil {
			return false, err
		}
	case last.IsOutdated && last.Until.After(archivedUntil.Add(archive.MaxClockDifference)):
		since = archivedUntil
	}
	if since.IsZero() {
		return false, nil
	}
	names, err := reader.listIndexes(ctx, since, archive.EndOfTime)
	if err != nil {
		return false, err
	}
	return len(names) > 0, w.deleteIndexes(ctx, names)
}

// RebuildOutdatedPeriods replaces the periods that release 0.3.0 wrote, which can lack violations, newest first. It also
// writes those that are absent between them. It stops early, after at least one period, once shouldYield returns true.
func (w *Writer) RebuildOutdatedPeriods(ctx context.Context, shouldYield func() bool) (isDone bool, err error) {
	reader := NewReader(w.Source)
	names, err := reader.listIndexes(ctx, time.Time{}, archive.EndOfTime)
	if err != nil || len(names) == 0 {
		return err == nil, err
	}
	lastDay := names[len(names)-1].Since.Truncate(dayDuration)
	periods := slices.DeleteFunc(slices.Clone(names), func(name archive.IndexName) bool { return name.IsDay })
	for index, old := range slices.Backward(periods) {
		if !old.IsOutdated {
			continue
		}
		dayStart := old.Since.Truncate(dayDuration)
		isFirstOfDay := index == 0 || periods[index-1].Since.Before(dayStart)
		// The index of the day refers to the files of its periods.
		var outdatedDays []archive.IndexName
		names = slices.DeleteFunc(names, func(name archive.IndexName) bool {
			isOfDay := name.IsDay && name.IsOutdated && name.Since.Truncate(dayDuration).Equal(dayStart)
			if isOfDay {
				outdatedDays = append(outdatedDays, name)
			}
			return isOfDay
		})
		err = w.deleteIndexes(ctx, outdatedDays)
		if err == nil && index+1 < len(periods) {
			_, err = w.writePeriods(ctx, reader, old.Until, nil, periods[index+1].Since, archive.EndOfTime)
		}
		if _, isMissing := errors.AsType[*node.MissingWindowError](err); err == nil || isMissing {
			err = w.rewritePeriod(ctx, reader, old)
		}
		if err == nil && isFirstOfDay && dayStart.Before(lastDay) {
			err = w.writeDay(ctx, reader, dayStart)
		}
		if err != nil || shouldYield() {
			return false, err
		}
	}
	return true, nil
}
