package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	// defaultSegmentBytes is the weight at which a segment ends before its cut.
	defaultSegmentBytes = 32 << 20
	readBytes           = 1 << 20
	// entryOverheadBytes is what an entry weighs in memory besides its data.
	entryOverheadBytes = 64
	// emptyStoreTimeout is how long a store may lack the timeline before the archive starts again in it.
	emptyStoreTimeout = 10 * time.Minute
)

func (a *Archiver) runUpload(ctx context.Context) error {
	if !a.isUploading.CompareAndSwap(false, true) {
		return nil
	}
	defer a.isUploading.Store(false)
	var err error
	if a.Node.IsControlLeader() || a.Cursor.current.Load().NeedsFollower {
		err = a.runWithStore(ctx, a.uploadLogs)
	}
	if errors.Is(err, errStaleCommand) || errors.Is(err, errNeedsCheckpoint) {
		err = nil // Another node has advanced the cursor, or has to.
	}
	a.lastFailure.Store(&err)
	return err
}

// uploadLogs archives the logs through a new cut. If they do not continue the archive, it starts again with a checkpoint.
func (a *Archiver) uploadLogs(ctx context.Context, target destination) error {
	// The cursor is read first. Its compare-and-set then proves that the cut is later than the previous one's count.
	current := *a.Cursor.current.Load()
	cut, err := waitForValue(ctx, a, a.Node.ReadCutAsync)
	if err != nil {
		return err
	}
	if err := target.timeline.CheckFence(ctx, target.store); err != nil {
		return err
	}
	if current.Destination != target.getDigest() {
		isSame, err := isSameArchive(ctx, target, current)
		if err != nil {
			return err
		}
		if !isSame {
			return a.startLogs(ctx, target, current, cut)
		}
		current.Destination = target.getDigest()
	}
	// The store can still return with its objects, so the archive does not start again at once.
	err = target.timeline.CheckStart(ctx, target.store, current.StartIndexes)
	if errors.Is(err, archive.ErrMissing) && cut.Time.Sub(current.Time) >= emptyStoreTimeout {
		return a.startLogs(ctx, target, current, cut)
	}
	if err != nil {
		return err
	}
	for cutCount := current.CutCount; current.CutCount == cutCount; {
		next, err := a.putSegment(ctx, target, current, cut)
		if err == nil {
			err = a.advanceCursor(ctx, target, next, cut)
		}
		if errors.Is(err, replica.ErrCompacted) {
			if err := a.waitForFollowers(ctx, current); err != nil {
				return err
			}
			return a.startLogs(ctx, target, current, cut)
		}
		if err != nil {
			return err
		}
		current = next
	}
	return nil
}

// isSameArchive reports whether target has all that current describes, as after a change of only the spelling of archive.url.
func isSameArchive(ctx context.Context, target destination, current cursor) (bool, error) {
	if current.Destination == "" {
		return false, nil
	}
	err := target.timeline.CheckStart(ctx, target.store, current.StartIndexes)
	if errors.Is(err, archive.ErrMissing) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	// A copy of the store that is still in progress can have the markers without the segments.
	return target.timeline.HasLogThrough(ctx, target.store, current.Checkpoint.Sequence, current.Sequence)
}

// putSegment stores the entries after current, towards cut, and returns the cursor that includes them.
func (a *Archiver) putSegment(ctx context.Context, target destination, current cursor, cut node.Cut) (next cursor, err error) {
	next = current
	next.Sequence, next.Indexes = current.Sequence+1, slices.Clone(current.Indexes)
	segment := &archive.Segment{Sequence: next.Sequence, Time: cut.Time, Entries: make([][][]byte, len(cut.Indexes))}
	maxLogBytes := current.LogBytes + cmp.Or(a.SegmentBytes, defaultSegmentBytes)
	// The control log comes last, so that no result is archived without its input.
	for group, lastIndex := range slices.Backward(cut.Indexes) {
		for next.Indexes[group] < lastIndex && next.LogBytes < maxLogBytes {
			entries, err := waitForValue(ctx, a, func(done func([]replica.Entry, error)) {
				a.Node.ReadLogAsync(group, next.Indexes[group]+1, lastIndex, min(readBytes, maxLogBytes-next.LogBytes), done)
			})
			if err != nil {
				return next, err
			}
			for _, entry := range entries {
				segment.Entries[group] = append(segment.Entries[group], entry.Data)
				next.Indexes[group]++
				next.LogBytes += int64(len(entry.Data)) + entryOverheadBytes
			}
		}
		segment.IsPartial = segment.IsPartial || next.Indexes[group] < lastIndex
	}
	segment.Positions, err = waitForValue(ctx, a, func(done func(replica.Positions, error)) { a.Node.GetPositionsAsync(next.Indexes, done) })
	if err == nil {
		err = target.timeline.PutSegment(ctx, target.store, segment)
	}
	if err != nil {
		return next, err
	}
	if !segment.IsPartial {
		next.recordCut(cut)
	}
	return next, nil
}

// advanceCursor commits next, which lets the sources drop actions. During the upload, the store may have been emptied,
// or a restore may have started that does not see it.
func (a *Archiver) advanceCursor(ctx context.Context, target destination, next cursor, cut node.Cut) error {
	if a.Node.GetFeatureVersion().Has(feature.ArchiveEndMarkers) {
		if err := target.timeline.MarkEnd(ctx, target.store, next.Sequence, cut.Time); err != nil {
			return err
		}
	}
	if err := target.timeline.CheckStart(ctx, target.store, next.StartIndexes); err != nil {
		return err
	}
	if err := target.timeline.CheckFence(ctx, target.store); err != nil {
		return err
	}
	if next.NeedsFollower = false; a.Node.GetFeatureVersion().Has(feature.ArchiveTimelineHandover) {
		next.DataLossID = a.Node.GetDataLossID()
	}
	return a.propose(ctx, MachineName, encodeJSON(command{Advance: &next}))
}

func (c *cursor) recordCut(cut node.Cut) {
	c.CutCount, c.CutSequence, c.Time, c.Versions = c.CutCount+1, c.Sequence, cut.Time.UTC(), cut.Versions
}
