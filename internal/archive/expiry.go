package archive

import (
	"context"
	"slices"
	"time"
)

// expiryMarginDays keeps the day before the oldest retained one, whose checkpoint the first minutes of that day need.
const expiryMarginDays = 2

// DeleteExpired deletes, in every timeline of t's cell up to t and in those of removedCells, each day that no time within
// retention before now needs.
//
// A wrong clock cannot erase the archive. A day expires only once the cell has archived on as many later days as retention
// has, so a jump of any length counts as one day. And a day stays if it has objects that follow those of a retained day.
func (t Timeline) DeleteExpired(ctx context.Context, store Store, now time.Time, retention time.Duration, removedCells ...string) error {
	lineage, err := t.ListLineage(ctx, store)
	if err != nil {
		return err
	}
	lineage = lineage[:slices.Index(lineage, t)+1]
	for _, name := range removedCells {
		removed, err := t.ListMemberLineage(ctx, store, name)
		if err == nil && len(removed) > 0 {
			err = removed[len(removed)-1].ensureEndMarker(ctx, store)
		}
		if err != nil {
			return err
		}
		lineage = append(lineage, removed...)
	}
	dayLists := make([][]time.Time, len(lineage))
	for index, timeline := range lineage {
		if dayLists[index], err = timeline.listDays(ctx, store); err != nil {
			return err
		}
	}
	allDays := slices.CompactFunc(slices.SortedFunc(slices.Values(slices.Concat(dayLists...)), time.Time.Compare), time.Time.Equal)
	expiredCount := len(allDays) - int(retention/day) - expiryMarginDays
	for index, timeline := range lineage {
		days := dayLists[index]
		count := 0
		for expiredCount > 0 && count < len(days) && days[count].Before(allDays[expiredCount]) && days[count].Add(expiryMarginDays*day).Before(now.Add(-retention)) {
			count++
		}
		if timeline == t {
			// The newest checkpoint can need the segments of the day before its own, whatever date that has.
			count = max(min(count, len(days)-expiryMarginDays-1), 0)
		}
		if err := timeline.deleteDays(ctx, store, days[:count], days[count:]); err != nil {
			return err
		}
		if err := timeline.deleteOldEndMarkers(ctx, store); err != nil {
			return err
		}
	}
	return nil
}

// deleteDays deletes each of expiredDays whose segments all precede those of the first of retainedDays.
func (t Timeline) deleteDays(ctx context.Context, store Store, expiredDays, retainedDays []time.Time) (err error) {
	var retained []Object
	for ; len(expiredDays) > 0 && len(retainedDays) > 0 && len(retained) == 0; retainedDays = retainedDays[1:] {
		if retained, err = t.listObjects(ctx, store, retainedDays[0], segmentDirectory); err != nil {
			return err
		}
	}
	for _, expired := range expiredDays {
		segments, err := t.listObjects(ctx, store, expired, segmentDirectory)
		if err != nil {
			return err
		}
		if len(segments) > 0 && len(retained) > 0 && segments[len(segments)-1].Sequence > retained[0].Sequence {
			continue
		}
		// An interrupted deletion then leaves no checkpoint without its parts.
		if err := store.DeleteAll(ctx, t.getDayPath(expired)+checkpointDirectory); err != nil {
			return err
		}
		if err := store.DeleteAll(ctx, t.getDayPath(expired)); err != nil {
			return err
		}
	}
	return nil
}
