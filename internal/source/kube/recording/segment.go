// Package recording keeps sections of a store's history compressed in memory and in files, for a reader that is later than the store's own history permits.
package recording

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// Segment has the objects at one revision, and the events since. One goroutine writes it, and any may read it.
type Segment struct {
	startRevision int64
	codec         codec
	// file is nil unless additions are copied to one.
	file *segmentFile

	mutex sync.Mutex
	// logs is keyed by commit.Kind.String().
	logs        map[string]recordLog
	endRevision int64
	byteCount   int
}

// NewSegment returns a Segment that has no revision until AddProgress passes startRevision.
func NewSegment(startRevision int64) *Segment {
	return &Segment{startRevision: startRevision, endRevision: startRevision, logs: map[string]recordLog{}}
}

// AddObject adds an object of a list of kind at revision.
func (s *Segment) AddObject(kind *commit.Kind, revision int64, object commit.Object) {
	s.AddEvent(commit.Event{Kind: kind, Type: typeListed, Revision: revision, Object: object})
}

// RemoveKind removes the objects of kind from revision on.
func (s *Segment) RemoveKind(kind *commit.Kind, revision int64) {
	s.appendRecord(kind.String(), record{recordType: typeCleared, revision: revision})
}

// AddEvent adds the next event.
func (s *Segment) AddEvent(event commit.Event) {
	s.appendRecord(event.Kind.String(), encodeEvent(event))
}

func (s *Segment) appendRecord(kindName string, next record) {
	s.copyRecord(kindName, next)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log := s.logs[kindName]
	s.byteCount += log.appendRecord(&s.codec, next)
	s.logs[kindName] = log
}

// AddProgress states that everything up to revision was added.
func (s *Segment) AddProgress(revision int64) {
	s.mutex.Lock()
	s.endRevision = revision
	s.mutex.Unlock()
	if s.file != nil && time.Since(s.file.flushedAt) >= flushInterval {
		s.flushFile(true)
	}
}

// GetRange returns the first and the last revision that s has.
func (s *Segment) GetRange() (startRevision, endRevision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.startRevision, s.endRevision
}

// CountBytes returns the memory of the records.
func (s *Segment) CountBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byteCount
}

// Reader implements commit.Source for the revisions of a Segment up to EndRevision. It proves no freshness.
type Reader struct {
	// Source is the store itself, which supplies the scope and the current revision.
	commit.Source
	Segment     *Segment
	EndRevision int64
}

// getLog returns stream.ErrHistoryLost unless the segment has revision.
func (r Reader) getLog(kind *commit.Kind, revision int64) (recordLog, error) {
	s := r.Segment
	if revision < s.startRevision || revision > r.EndRevision {
		return recordLog{}, fmt.Errorf("%w: the recording of revisions %d to %d lacks %s at revision %d", stream.ErrHistoryLost, s.startRevision, r.EndRevision, kind, revision)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.logs[kind.String()], nil
}

// ListObjects implements commit.Source.
func (r Reader) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	log, err := r.getLog(kind, revision)
	if err != nil {
		return err
	}
	// lastEvents has the index of the last event of each object that has one after firstIndex.
	lastEvents, firstIndex := map[xxh3.Uint128]int{}, 0
	for index, next := range log.iterateRecords(&r.Segment.codec, revision) {
		if next.recordType == typeCleared {
			clear(lastEvents)
			firstIndex = index + 1
		} else if next.recordType != typeListed {
			lastEvents[next.hashKey()] = index
		}
	}
	for index, next := range log.iterateRecords(&r.Segment.codec, revision) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if index >= firstIndex && index >= lastEvents[next.hashKey()] && next.recordType != watch.Deleted {
			visit(commit.DecodeObject(kind, next.object))
		}
	}
	return nil
}

func (r record) hashKey() xxh3.Uint128 { return xxh3.HashString128(r.namespace + "/" + r.name) }

// WatchCommits implements commit.Source. It delivers nothing after EndRevision.
func (r Reader) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, kind := range kinds {
		group.Go(func() error { return r.deliverEvents(ctx, kind, receiver) })
	}
	<-ctx.Done()
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (r Reader) deliverEvents(ctx context.Context, kind *commit.Kind, receiver commit.Receiver) error {
	watermark := receiver.GetWatermark(kind)
	log, err := r.getLog(kind, watermark)
	if err != nil {
		return err
	}
	for _, next := range log.iterateRecords(&r.Segment.codec, r.EndRevision) {
		if next.revision <= watermark || next.recordType == typeListed || next.recordType == typeCleared {
			continue
		}
		if err := receiver.AddEvent(ctx, next.decodeEvent(kind)); err != nil {
			return err
		}
	}
	receiver.AddProgress(kind, r.EndRevision)
	return nil
}
