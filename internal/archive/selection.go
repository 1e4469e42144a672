package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// SelectLineage returns the timelines that prefix selects, oldest first. prefix is empty, CELL, CELL/FLEET or
// CELL/FLEET/TIMELINE. It fails unless they belong to one cell of one fleet, since only their terms are comparable.
func SelectLineage(ctx context.Context, store Store, prefix string) ([]Timeline, error) {
	all, err := ListTimelines(ctx, store)
	if err != nil {
		return nil, err
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("every timeline is %w: expected the value of archive.url, below which each cell has a directory", ErrMissing)
	}
	prefix = strings.TrimSuffix(prefix, "/")
	selected := slices.DeleteFunc(slices.Clone(all), func(timeline Timeline) bool {
		return prefix != "" && !strings.HasPrefix(timeline.String()+"/", prefix+"/")
	})
	switch {
	case len(selected) == 0:
		return nil, fmt.Errorf("%q is %w, which has %s", prefix, ErrMissing, describeLineages(ctx, store, all))
	case selected[0].getLineagePath() != selected[len(selected)-1].getLineagePath():
		return nil, fmt.Errorf("the archive has unrelated cells; select one with --timeline: %s", describeLineages(ctx, store, selected))
	}
	return selected, nil
}

func describeLineages(ctx context.Context, store Store, timelines []Timeline) string {
	var descriptions []string
	for index, timeline := range timelines {
		if index+1 < len(timelines) && timelines[index+1].getLineagePath() == timeline.getLineagePath() {
			continue
		}
		description := strings.TrimSuffix(timeline.getLineagePath(), "/")
		for newest, err := range timeline.ListCheckpoints(ctx, store, EndOfTime) {
			if err == nil {
				description += " (last checkpoint " + FormatTime(newest.Time) + ")"
			}
			break
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, ", ")
}

// FindLastSegmentTime returns the time of the timeline's last segment, also if that has expired, or the zero time.
func (t Timeline) FindLastSegmentTime(ctx context.Context, store Store) (time.Time, error) {
	last, err := t.findLastDatedSegment(ctx, store)
	if err == nil && last.Key == "" {
		last, err = t.findEndMarker(ctx, store)
	}
	return last.Time, err
}

// findLastDatedSegment returns the segment with the latest time, or the zero Object.
func (t Timeline) findLastDatedSegment(ctx context.Context, store Store) (Object, error) {
	days, err := t.listDays(ctx, store)
	for index := len(days) - 1; err == nil && index >= 0; index-- {
		var objects []Object
		if objects, err = t.listObjects(ctx, store, days[index], segmentDirectory); len(objects) > 0 {
			return slices.MaxFunc(objects, func(a, b Object) int { return a.Time.Compare(b.Time) }), err
		}
	}
	return Object{}, err
}

// HasSegment reports whether the timeline has a segment up to until.
func (t Timeline) HasSegment(ctx context.Context, store Store, until time.Time) (bool, error) {
	days, err := t.listDays(ctx, store)
	for index := 0; err == nil && index < len(days) && !days[index].After(until); index++ {
		var objects []Object
		if objects, err = t.listObjects(ctx, store, days[index], segmentDirectory); len(objects) > 0 && !objects[0].Time.After(until) {
			return true, nil
		}
	}
	return false, err
}

// NewRetentionError returns the ErrMissing for a time before every checkpoint of timelines. It names the oldest time.
func NewRetentionError(ctx context.Context, store Store, timelines []Timeline) error {
	for _, timeline := range timelines {
		days, err := timeline.listDays(ctx, store)
		for index := 0; err == nil && index < len(days); index++ {
			var objects []Object
			if objects, err = timeline.listObjects(ctx, store, days[index], checkpointDirectory); len(objects) > 0 {
				return fmt.Errorf("%w, whose oldest time is %s", ErrExpired, FormatTime(objects[0].Time))
			}
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("every checkpoint of the cell is %w", ErrMissing)
}

// HasLogThrough reports whether the newest checkpoint is that of checkpointSequence or later, and can be restored through sequence.
// It reads all that a restore would.
func (t Timeline) HasLogThrough(ctx context.Context, store Store, checkpointSequence, sequence uint64) (bool, error) {
	for object, err := range t.ListCheckpoints(ctx, store, EndOfTime) {
		var newest *Checkpoint
		if err == nil {
			newest, err = t.GetCheckpoint(ctx, store, object)
		}
		for index := 0; err == nil && index < len(newest.Parts); index++ {
			_, err = getVerified(ctx, store, newest.getPartKey(newest.Parts[index].Name))
		}
		reached := object.Sequence
		if err == nil {
			err = newest.ScanLog(ctx, store, EndOfTime, func(segment *Segment) error {
				reached = max(reached, segment.Sequence)
				return nil
			})
		}
		if IsContentError(err) {
			return false, nil
		}
		return err == nil && object.Sequence >= checkpointSequence && reached >= sequence, err
	}
	return false, nil
}
