package archive

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	endDirectory = "ends/"
	// endGroupSize is the number of sequences whose markers share a directory, which one request lists.
	endGroupSize  = 1000
	endTimeLayout = "20060102T" + timeOfDayLayout
)

var endPattern = regexp.MustCompile(`^([0-9]{12,19})-([0-9]{8}T[0-9]{6}\.[0-9]{6})-` + checksumPattern + `$`)

// MarkEnd records that the timeline has the segment or the standalone checkpoint with sequence and the time at. The marker
// is in no day, so a restore finds the end of the logs whatever the clock was, and notices if that end was deleted.
func (t Timeline) MarkEnd(ctx context.Context, store Store, sequence uint64, at time.Time) error {
	name := fmt.Sprintf("%012d-%s", sequence, at.UTC().Format(endTimeLayout))
	data := fmt.Appendln(nil, t, name)
	return store.Put(ctx, fmt.Sprintf("%s/%s%012d/%s-%s", t, endDirectory, sequence/endGroupSize, name, computeChecksum(data)), data)
}

// findEndMarker returns the arguments of the MarkEnd with the highest sequence, or the zero Object.
func (t Timeline) findEndMarker(ctx context.Context, store Store) (Object, error) {
	directory := t.String() + "/" + endDirectory
	groups, err := store.List(ctx, directory)
	for index := len(groups) - 1; err == nil && index >= 0; index-- {
		var names []string
		names, err = store.List(ctx, directory+groups[index]+"/")
		for _, name := range slices.Backward(names) {
			if fields := endPattern.FindStringSubmatch(name); fields != nil {
				sequence, _ := strconv.ParseUint(fields[1], 10, 64)
				if at, parseErr := time.Parse(endTimeLayout, fields[2]); parseErr == nil {
					return Object{Sequence: sequence, Time: at}, err
				}
			}
		}
	}
	return Object{}, err
}

// ensureEndMarker lets the end of a timeline that release 0.3.0 has finished outlast its segments.
func (t Timeline) ensureEndMarker(ctx context.Context, store Store) error {
	if end, err := t.findEndMarker(ctx, store); err != nil || end.Sequence > 0 {
		return err
	}
	last, err := t.findLastDatedSegment(ctx, store)
	if err != nil || last.Key == "" {
		return err
	}
	return t.MarkEnd(ctx, store, last.Sequence, last.Time)
}

// deleteOldEndMarkers keeps two groups, because the last can be empty.
func (t Timeline) deleteOldEndMarkers(ctx context.Context, store Store) error {
	directory := t.String() + "/" + endDirectory
	groups, err := store.List(ctx, directory)
	for ; err == nil && len(groups) > 2; groups = groups[1:] {
		err = store.DeleteAll(ctx, directory+groups[0]+"/")
	}
	return err
}

// FindLastSequence returns that of the last end marker, or 0.
func (t Timeline) FindLastSequence(ctx context.Context, store Store) (uint64, error) {
	end, err := t.findEndMarker(ctx, store)
	return end.Sequence, err
}
