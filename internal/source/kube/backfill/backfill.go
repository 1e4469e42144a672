// Package backfill derives the events of one kind from lists at exact revisions.
//
// A watch cannot begin before the start of the API server's watch cache, although etcd has that history until its compaction.
// A cache starts with its API server. That of a custom kind starts at its first request, and again when the definition changes.
//
// The objects that exist at either end of a window are traced by name (trace.go). An object that exists at neither was created
// at a hole, a revision that no known event has, so the objects are counted at each hole (holes.go). See journal/backfill.md.
package backfill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A window has minWindowRevisions, or one revision for every objectsPerWindowRevision objects if that is more. A short window
// releases commits early and stays ahead of the compaction, but each costs one list of the whole kind.
const (
	minWindowRevisions       = 2000
	objectsPerWindowRevision = 10
)

// errOvertaken reports that a watch has raised the kind's watermark, so that the backfill is no longer needed.
var errOvertaken = errors.New("a watch has overtaken the backfill")

// Store is the API server. Its methods are safe for concurrent use, read exactly revision, and return stream.ErrHistoryLost
// if that is compacted.
type Store interface {
	// ListMetadata calls visit for each object of kind in namespace, or in all if that is empty.
	ListMetadata(ctx context.Context, kind *commit.Kind, namespace string, revision int64, visit func(metav1.Object)) error
	CountObjects(ctx context.Context, kind *commit.Kind, revision int64) (int, error)
	// ReadObject returns nil if the object does not exist.
	ReadObject(ctx context.Context, kind *commit.Kind, namespace, name string, revision int64) (commit.Object, error)
}

// Backfiller runs the backfills of one API server under one limit. It is safe for concurrent use, and implements agent.Component.
type Backfiller struct {
	*registry
	store *limitedStore
}

// New returns a Backfiller that reads store.
func New(store Store) *Backfiller {
	jobs := newRegistry()
	return &Backfiller{registry: jobs, store: newLimitedStore(store, jobs.requestCount)}
}

// Request names the events to derive: those of Kind after its watermark in Receiver, up to EndRevision.
type Request struct {
	Kind *commit.Kind
	// ListedKind is Kind in a version that is served.
	ListedKind  *commit.Kind
	EndRevision int64
	Receiver    commit.Receiver
}

// DeliverEvents passes the requested events to the receiver. What it has passed before an error is valid.
func (b *Backfiller) DeliverEvents(ctx context.Context, request Request) error {
	startRevision, startedAt := request.Receiver.GetWatermark(request.Kind), time.Now()
	if startRevision >= request.EndRevision {
		return nil
	}
	j := &job{Request: request, registry: b.registry, store: b.store, startRevision: startRevision, deliveredRevision: startRevision}
	b.addJob(j)
	defer b.removeJob(j)
	// After a watch has overtaken the job, even a compaction has lost nothing.
	if err := j.deliverWindows(ctx); err != nil && !j.isOvertaken() {
		return fmt.Errorf("backfill of revisions %d to %d: %w", j.deliveredRevision+1, request.EndRevision, err)
	}
	slog.Info("backfilled", "kind", request.Kind.String(), "from", startRevision+1, "to", j.deliveredRevision, "duration", time.Since(startedAt))
	return nil
}

// DeliverDigest passes receiver only the digest of kind at revision.
func (b *Backfiller) DeliverDigest(ctx context.Context, kind *commit.Kind, revision int64, receiver commit.Receiver) error {
	j := &job{Request: Request{Kind: kind, ListedKind: kind, Receiver: receiver}, store: b.store, startRevision: revision}
	_, err := j.deliverDigest(ctx)
	return err
}

// job is one call of DeliverEvents.
type job struct {
	Request
	registry      *registry
	store         *limitedStore
	startRevision int64
	// deliveredRevision is the watermark that this job has set.
	deliveredRevision int64
	// tracedWindow is the newest window whose ends have been traced, or nil. registry.mutex guards it.
	tracedWindow *window
	leaseWrites  *leaseWrites
	// transientNamespace is that of the newest object that was found at a hole.
	transientNamespace string
}

func (j *job) isOvertaken() bool { return j.Receiver.GetWatermark(j.Kind) > j.deliveredRevision }

// deliverDigest returns the listing at startRevision.
func (j *job) deliverDigest(ctx context.Context) (listing, error) {
	start, err := j.readListing(ctx, "", j.startRevision)
	if err == nil {
		j.Receiver.AddDigest(commit.Digest{Kind: j.Kind, Revision: start.revision, Sum: start.computeDigest()})
	}
	return start, err
}

func (j *job) deliverWindows(ctx context.Context) error {
	start, err := j.deliverDigest(ctx)
	if err != nil {
		return err
	}
	for start.revision < j.EndRevision {
		revisionCount := max(minWindowRevisions, int64(len(start.revisions)/objectsPerWindowRevision))
		end, err := j.readListing(ctx, "", min(j.EndRevision, start.revision+revisionCount))
		if err != nil {
			return err
		}
		w := &window{job: j, start: start, end: end, events: map[int64]commit.Event{}}
		if err := w.traceEnds(ctx); err != nil {
			return err
		}
		j.registry.setTracedWindow(j, w)
		if err := w.deliverEvents(ctx); err != nil {
			return err
		}
		start = end
	}
	return nil
}
