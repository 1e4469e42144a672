package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

// StandaloneCellName stands for a cell without a name.
const StandaloneCellName = "standalone"

// The directories of a day.
const (
	segmentDirectory    = "log/"
	checkpointDirectory = "checkpoints/"
	partDirectory       = "parts/"
)

const (
	day             = 24 * time.Hour
	timeOfDayLayout = "150405.000000"
	checksumPattern = `[0-9a-f]{64}`
)

var (
	fleetPattern    = regexp.MustCompile(`^[0-9a-f]{16}$`)
	timelinePattern = regexp.MustCompile(`^([0-9]{16,19})-([0-9a-f]{16})-([0-9a-f]{32})$`)
	objectPattern   = regexp.MustCompile(`^([0-9]{12,19})-([0-9]{6}\.[0-9]{6})-` + checksumPattern + `$`)
	partPattern     = regexp.MustCompile(`^` + checksumPattern + `$`)
)

// Timeline is the history of one instance of a cell under one grant. A restore starts a new one, which overlaps its
// predecessor. The one with the higher term wins.
type Timeline struct {
	Grant membership.Token
	// InstanceID separates two instances that have taken the same term.
	InstanceID uint64
}

func (t Timeline) getLineagePath() string {
	return cmp.Or(t.Grant.Cell, StandaloneCellName) + "/" + t.Grant.FleetID + "/"
}

// String returns CELL/FLEET/TIMELINE, the directory of the timeline.
func (t Timeline) String() string {
	return fmt.Sprintf("%s%016d-%016x-%s", t.getLineagePath(), t.Grant.Term, t.InstanceID, t.Grant.Signature)
}

func (t Timeline) getDayPath(at time.Time) string {
	return t.String() + "/" + at.UTC().Format(time.DateOnly) + "/"
}

// Announce makes the timeline visible to the instances of its cell with a lower term, which then stop.
func (t Timeline) Announce(ctx context.Context, store Store) error {
	data := []byte(t.String() + "\n")
	return store.Put(ctx, t.String()+"/timeline-"+computeChecksum(data), data)
}

func (t Timeline) buildStartMarker(startIndexes []uint64) (key string, data []byte) {
	data = fmt.Appendln(nil, t, startIndexes)
	return t.String() + "/start-" + computeChecksum(data), data
}

// MarkStart records that store has the standalone checkpoint with startIndexes, from which the logs continue.
func (t Timeline) MarkStart(ctx context.Context, store Store, startIndexes []uint64) error {
	key, data := t.buildStartMarker(startIndexes)
	return store.Put(ctx, key, data)
}

// CheckStart returns ErrMissing unless store is the one that got MarkStart. In any other, a segment continues nothing.
func (t Timeline) CheckStart(ctx context.Context, store Store, startIndexes []uint64) error {
	key, _ := t.buildStartMarker(startIndexes)
	_, err := store.Get(ctx, key)
	if errors.Is(err, ErrMissing) {
		return fmt.Errorf("object %s is %w, as if the store were not mounted or had been emptied", key, ErrMissing)
	}
	return err
}

func (t Timeline) buildFence() (key string, data []byte) {
	data = fmt.Appendln(nil, t, "is being replaced")
	return t.String() + "/fence-" + computeChecksum(data), data
}

// Fence keeps the instance of t from reporting anything as archived that it uploads after the call. So a restore that
// starts then has every action that a source has dropped.
func (t Timeline) Fence(ctx context.Context, store Store) error {
	key, data := t.buildFence()
	return store.Put(ctx, key, data)
}

// CheckFence fails after Fence.
func (t Timeline) CheckFence(ctx context.Context, store Store) error {
	key, _ := t.buildFence()
	switch _, err := store.Get(ctx, key); {
	case err == nil:
		return fmt.Errorf("this instance is being replaced by 'plimsoll restore --replace'; if that was abandoned, delete the object %s", key)
	case errors.Is(err, ErrMissing):
		return nil
	default:
		return err
	}
}

// ListLineage returns the timelines of all instances of t's cell, oldest first.
func (t Timeline) ListLineage(ctx context.Context, store Store) (timelines []Timeline, err error) {
	names, err := store.List(ctx, t.getLineagePath())
	for _, name := range names {
		if fields := timelinePattern.FindStringSubmatch(name); fields != nil {
			t.Grant.Term, _ = strconv.ParseUint(fields[1], 10, 64)
			t.InstanceID, _ = strconv.ParseUint(fields[2], 16, 64)
			t.Grant.Signature = fields[3]
			timelines = append(timelines, t)
		}
	}
	return timelines, err
}

// ListMemberLineage is ListLineage for the cell name of t's fleet.
func (t Timeline) ListMemberLineage(ctx context.Context, store Store, name string) ([]Timeline, error) {
	t.Grant.Cell = name
	return t.ListLineage(ctx, store)
}

// ListTimelines returns the timelines of all cells. Those of one lineage are adjacent, oldest first.
func ListTimelines(ctx context.Context, store Store) (timelines []Timeline, err error) {
	cells, err := store.List(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, cell := range cells {
		fleets, err := store.List(ctx, cell+"/")
		if err != nil {
			return nil, err
		}
		if cell == StandaloneCellName {
			cell = ""
		}
		for _, fleet := range slices.DeleteFunc(fleets, func(name string) bool { return !fleetPattern.MatchString(name) }) {
			lineage, err := Timeline{Grant: membership.Token{Cell: cell, FleetID: fleet}}.ListLineage(ctx, store)
			if err != nil {
				return nil, err
			}
			timelines = append(timelines, lineage...)
		}
	}
	return timelines, nil
}

// listDays returns the start of each day that has objects, oldest first.
func (t Timeline) listDays(ctx context.Context, store Store) (days []time.Time, err error) {
	names, err := store.List(ctx, t.String()+"/")
	for _, name := range names {
		if start, err := time.Parse(time.DateOnly, name); err == nil {
			days = append(days, start)
		}
	}
	return days, err
}

// Object is a segment or the index of a checkpoint.
type Object struct {
	Key string
	// Sequence is the number of the segment, or of the last one that the checkpoint needs.
	Sequence uint64
	Time     time.Time
}

func (t Timeline) putObject(ctx context.Context, store Store, directory string, sequence uint64, at time.Time, data []byte) error {
	return store.Put(ctx, fmt.Sprintf("%s%s%012d-%s-%s", t.getDayPath(at), directory, sequence, at.UTC().Format(timeOfDayLayout), computeChecksum(data)), data)
}

// listObjects returns the objects in one directory of a day, by Sequence. It leaves out unfinished uploads.
func (t Timeline) listObjects(ctx context.Context, store Store, dayStart time.Time, directory string) (objects []Object, err error) {
	directory = t.getDayPath(dayStart) + directory
	names, err := store.List(ctx, directory)
	for _, name := range names {
		fields := objectPattern.FindStringSubmatch(name)
		if fields == nil {
			continue
		}
		sequence, _ := strconv.ParseUint(fields[1], 10, 64)
		if at, err := time.Parse(time.DateOnly+timeOfDayLayout, dayStart.Format(time.DateOnly)+fields[2]); err == nil {
			objects = append(objects, Object{Key: directory + name, Sequence: sequence, Time: at})
		}
	}
	return objects, err
}

// header starts the contents of an Object, which is thus of no use under another name.
type header struct {
	Timeline string    `json:"timeline"`
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
}

func (t Timeline) newHeader(sequence uint64, at time.Time) header {
	return header{t.String(), sequence, at.UTC().Truncate(time.Microsecond)}
}

func (h header) checkName(timeline Timeline, object Object) error {
	if h.Timeline != timeline.String() || h.Sequence != object.Sequence || !h.Time.Equal(object.Time) {
		return fmt.Errorf("object %s is %w: it was written as number %d of timeline %s, at %s", object.Key, ErrForeign, h.Sequence, h.Timeline, FormatTime(h.Time))
	}
	return nil
}

// FormatTime returns a time that selects exactly the objects up to at.
func FormatTime(at time.Time) string { return at.UTC().Format(time.RFC3339Nano) }
