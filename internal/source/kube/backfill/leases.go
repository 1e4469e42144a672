package backfill

import (
	"context"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A hole costs one count for each kind that lacks history. Most holes are writes of Leases, and one read traces such a write.
const (
	// minSharingJobCount is the number of concurrent jobs from which those reads are cheaper.
	minSharingJobCount = 3
	// minTracedRevisions makes a trace worth its two lists of all Leases.
	minTracedRevisions = 100
)

// SharingStore is a Store that can show which further kinds it has.
type SharingStore interface {
	// SharesRevisions reports whether kind can be listed, and is in the revision sequence of the followed kinds.
	SharesRevisions(ctx context.Context, kind *commit.Kind) bool
}

// leaseWrites holds the revisions that are writes of Leases. The concurrent jobs of one receiver share it.
type leaseWrites struct {
	// slot admits one trace at a time, and guards tracedRevision.
	slot chan struct{}
	// tracedRevision is the end of the last trace. One that has failed is not repeated.
	tracedRevision int64
	revisions      sync.Map
}

func (l *leaseWrites) contains(revision int64) bool {
	_, found := l.revisions.Load(revision)
	return found
}

// traceLeases finds the writes of Leases in the rest of w. A write that it misses stays a hole, which is safe.
func (w *window) traceLeases(ctx context.Context) {
	store, isSharing := w.store.store.(SharingStore)
	if !isSharing || w.registry.countJobs(w.Receiver) < minSharingJobCount {
		return
	}
	writes := w.leaseWrites
	select {
	case writes.slot <- struct{}{}:
		defer func() { <-writes.slot }()
	case <-ctx.Done():
		return
	}
	startRevision := max(w.deliveredRevision, writes.tracedRevision)
	if w.end.revision-startRevision < minTracedRevisions {
		return
	}
	if writes.tracedRevision = w.end.revision; !store.SharesRevisions(ctx, commit.Leases) {
		return
	}
	traced := &window{job: &job{Request: Request{Kind: commit.Leases, ListedKind: commit.Leases}, store: w.store}, events: map[int64]commit.Event{}}
	var err error
	if traced.start, err = traced.readListing(ctx, "", startRevision); err != nil {
		return
	}
	if traced.end, err = traced.readListing(ctx, "", w.end.revision); err != nil || traced.traceEnds(ctx) != nil {
		return
	}
	for revision := range traced.events {
		writes.revisions.Store(revision, nil)
	}
}

// findLeaseWrites returns those of a running job of receiver, or new ones. The caller holds r.mutex.
func (r *registry) findLeaseWrites(receiver commit.Receiver) *leaseWrites {
	if index := slices.IndexFunc(r.jobs, func(j *job) bool { return j.Receiver == receiver }); index >= 0 {
		return r.jobs[index].leaseWrites
	}
	return &leaseWrites{slot: make(chan struct{}, 1)}
}

func (r *registry) countJobs(receiver commit.Receiver) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, j := range r.jobs {
		if j.Receiver == receiver {
			count++
		}
	}
	return count
}
