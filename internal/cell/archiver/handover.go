package archiver

import (
	"context"
	"errors"
	"slices"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// completeFormerTimeline adds a last segment to the timeline of previous, if this instance has only taken a new term since,
// as a cell of one does when it grows. That timeline then reaches past the checkpoint that starts target. After a restore or
// a forced recovery the logs do not continue it, so it stays as it is.
func (a *Archiver) completeFormerTimeline(ctx context.Context, target destination, previous cursor) error {
	if previous.Destination == "" || previous.DataLossID != a.Node.GetDataLossID() || !a.Node.GetFeatureVersion().Has(feature.ArchiveTimelineHandover) {
		return nil
	}
	lineage, err := target.timeline.ListLineage(ctx, target.store)
	index := slices.IndexFunc(lineage, func(timeline archive.Timeline) bool {
		return timeline != target.timeline && timeline.InstanceID == target.timeline.InstanceID &&
			destination{url: target.url, timeline: timeline}.getDigest() == previous.Destination
	})
	if err != nil || index < 0 {
		return err
	}
	cut, err := waitForValue(ctx, a, a.Node.ReadCutAsync)
	target.timeline = lineage[index]
	for cutCount := previous.CutCount; err == nil && previous.CutCount == cutCount; {
		previous, err = a.putSegment(ctx, target, previous, cut)
	}
	if errors.Is(err, replica.ErrCompacted) {
		return nil // That time is missing, as after any loss of the logs.
	}
	return err
}
