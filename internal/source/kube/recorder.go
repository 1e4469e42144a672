package kube

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/recording"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// errRecordingEnded makes the agent load its cursor again, from the next segment or the store. That verifies that they continue this history.
var errRecordingEnded = errors.New("the last recorded commit was read")

// recorder implements stream.Recorder.
type recorder struct {
	source   Source
	maxBytes int

	mutex sync.Mutex
	// segments are in revision order, and do not overlap.
	segments []recordedSegment
}

type recordedSegment struct {
	*recording.Segment
	segmentHeader
	// path is empty if the segment has no file.
	path string
}

// NewRecorder implements stream.Source.
func (s Source) NewRecorder(maxBytes int) stream.Recorder {
	s.Prover = nil // It serves one merger at a time.
	r := &recorder{source: s, maxBytes: maxBytes}
	r.loadFiles()
	return r
}

// connect uses the cell's inputs from the newest segment if the cell has not answered this process.
func (r *recorder) connect(ctx context.Context) (*connection, error) {
	c, err := r.source.connect(ctx)
	segments := r.listSegments()
	if len(segments) == 0 {
		return c, err
	}
	newest := segments[len(segments)-1]
	if errors.Is(err, stream.ErrCellUnavailable) {
		source := r.source
		source.Cell, source.Options.OwnCounters, source.Options.FeatureVersion = nil, newest.OwnCounters, newest.FeatureVersion
		c, err = source.connect(ctx)
	}
	if err == nil && c.scope.Identity != newest.Identity {
		r.Clear()
	}
	return c, err
}

func (r *recorder) RecordCommits(ctx context.Context, startRevision int64) error {
	c, err := r.connect(ctx)
	if err != nil {
		return err
	}
	currentRevision, err := c.ReadRevision(ctx)
	if err != nil {
		return err
	}
	if startRevision = max(startRevision, r.GetEndRevision()); startRevision > currentRevision {
		r.Clear() // The store was restored.
	} else if startRevision > 0 {
		if err := r.recordSegment(ctx, c, startRevision); !errors.Is(err, stream.ErrHistoryLost) {
			return err
		}
		if currentRevision, err = c.ReadRevision(ctx); err != nil {
			return err
		}
	}
	return r.recordSegment(ctx, c, currentRevision)
}

// recordSegment always returns an error.
func (r *recorder) recordSegment(ctx context.Context, c *connection, startRevision int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// One that has no commit would only use memory, and can have the same file.
	r.removeSegments(func(s recordedSegment) bool {
		start, end := s.GetRange()
		return start == end
	})
	added := r.newSegment(c, startRevision)
	defer added.CloseFile()
	writer := &segmentWriter{segment: added.Segment, state: c.newState(startRevision), maxBytes: r.maxBytes - r.CountBytes(), cancel: cancel}
	writer.state.sink = writer
	err := writer.state.loadKinds(ctx)
	if err == nil {
		err = writer.state.verifyLoadedKinds(ctx)
	}
	if err == nil && ctx.Err() == nil {
		r.mutex.Lock()
		r.segments = append(r.segments, added)
		r.mutex.Unlock()
		err = writer.state.FollowCommits(ctx, writer)
	} else {
		added.removeFile()
	}
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return err
}

func (c *connection) listReadableKinds() []*commit.Kind {
	return append(c.listKinds(false), c.listKinds(true)...)
}

func (r *recorder) listSegments() []recordedSegment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.segments)
}

func (r *recorder) Clear() { r.removeSegments(func(recordedSegment) bool { return true }) }

func (r *recorder) removeSegments(isRemoved func(recordedSegment) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, segment := range r.segments {
		if isRemoved(segment) {
			segment.removeFile()
		}
	}
	r.segments = slices.DeleteFunc(r.segments, isRemoved)
}

func (r *recorder) CountBytes() (byteCount int) {
	for _, segment := range r.listSegments() {
		byteCount += segment.CountBytes()
	}
	return byteCount
}

func (r *recorder) GetEndRevision() (endRevision int64) {
	for _, segment := range r.listSegments() {
		_, endRevision = segment.GetRange()
	}
	return endRevision
}

func (r *recorder) FindRevision(minRevision int64) int64 {
	_, revision := r.findSegment(minRevision)
	return revision
}

// findSegment returns the result of FindRevision with its segment.
func (r *recorder) findSegment(minRevision int64) (recordedSegment, int64) {
	for _, segment := range r.listSegments() {
		if start, end := segment.GetRange(); max(start, minRevision) < end {
			return segment, max(start, minRevision)
		}
	}
	return recordedSegment{}, 0
}

func (r *recorder) LoadState(ctx context.Context, mapped stream.Connection, revision int64, history stream.History) (stream.State, error) {
	c := *mapped.(*connection)
	segment, recordedRevision := r.findSegment(revision)
	isUnrecorded := func(kind *commit.Kind) bool { return !slices.Contains(segment.KindNames, kind.String()) }
	if recordedRevision != revision || segment.Identity != c.scope.Identity || slices.ContainsFunc(c.listReadableKinds(), isUnrecorded) {
		return nil, fmt.Errorf("%w: revision %d is not recorded for every kind", stream.ErrHistoryLost, revision)
	}
	_, endRevision := segment.GetRange()
	c.Store, c.Prover = recording.Reader{Source: c.Store, Segment: segment.Segment, EndRevision: endRevision}, nil
	return c.LoadState(ctx, revision, history)
}

// isRecordingEnded reports whether s comes from a recording, and has reached its end.
func (s *state) isRecordingEnded() bool {
	reader, isRecorded := s.connection.Store.(recording.Reader)
	return isRecorded && s.revision >= reader.EndRevision
}

// segmentWriter is the objectSink and the stream.Receiver of a state that maps nothing.
type segmentWriter struct {
	segment  *recording.Segment
	state    *state
	maxBytes int
	isFull   bool
	cancel   context.CancelCauseFunc
}

// hasSpace ends the recording if it returns false.
func (w *segmentWriter) hasSpace() bool {
	if !w.isFull && w.segment.CountBytes() >= w.maxBytes {
		w.isFull = true
		w.cancel(stream.ErrRecordingFull)
	}
	return !w.isFull
}

func (w *segmentWriter) LoadObject(kind *commit.Kind, object commit.Object) {
	trimmed := adapters.TrimObject(object)
	if trimmed != object { // The digest of a state needs these fields.
		trimmed.SetUID(object.GetUID())
		trimmed.SetResourceVersion(object.GetResourceVersion())
	}
	if w.hasSpace() {
		w.segment.AddObject(kind, w.state.revision, trimmed)
	}
}

func (w *segmentWriter) RemoveKind(kind *commit.Kind) { w.segment.RemoveKind(kind, w.state.revision) }

func (*segmentWriter) RestateDependents() {}

// AreEquivalent must hold for every mapping.
func (*segmentWriter) AreEquivalent(_ *commit.Kind, first, second commit.Object) bool {
	return reflect.DeepEqual(first, second)
}

func (w *segmentWriter) MapEvent(event commit.Event) []action.Action {
	w.segment.AddEvent(event)
	return nil
}

func (w *segmentWriter) AddCommit(revision int64, _ []action.Action) error {
	return w.AddProgress(revision, time.Time{})
}

func (w *segmentWriter) AddProgress(revision int64, _ time.Time) error {
	if !w.hasSpace() {
		return stream.ErrRecordingFull
	}
	w.segment.AddProgress(revision)
	return nil
}
