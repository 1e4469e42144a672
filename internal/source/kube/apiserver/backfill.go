package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/internal/source/kube/backfill"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	// stallTimeout is how long the watermark of a custom kind may stay behind. A bookmark is due within 2.4 s.
	stallTimeout      = 2500 * time.Millisecond
	stallPollInterval = 100 * time.Millisecond
	// minBackfillMargin is the kindWatch.backfillMargin after one backfill, in revisions.
	minBackfillMargin = 1000
)

var (
	errBackfillRunning    = errors.New("a backfill of the kind is running")
	errContactInterrupted = errors.New("etcd can have been restored since the last watch of the kind")
)

// expiryPattern matches the watch cache's message for status 410. It names the oldest revision at which a watch can start.
var expiryPattern = regexp.MustCompile(`too old resource version: \d+ \((\d+)\)`)

func parseOldestRevision(watchError error) (revision int64, found bool) {
	match := expiryPattern.FindStringSubmatch(fmt.Sprint(watchError))
	if match == nil {
		return 0, false
	}
	revision, err := strconv.ParseInt(match[1], 10, 64)
	return revision, err == nil
}

// backfillKind passes receiver the events of kind from its watermark until a watch can start. cause is the error of a watch, or nil.
func (s *Source) backfillKind(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch, cause error) error {
	if !shared.backfillMutex.TryLock() {
		return errBackfillRunning
	}
	defer shared.backfillMutex.Unlock()
	shared.backfillStartTime.Store(new(time.Now()))
	defer shared.backfillStartTime.Store(nil)
	err := cause
	if !errors.Is(err, commit.ErrNotServed) {
		err = s.backfillServedKind(ctx, kind, receiver, shared, cause)
	}
	if errors.Is(err, commit.ErrNotServed) {
		err = cmp.Or(s.backfillUnservedKind(ctx, kind, receiver), err)
	}
	if errors.Is(err, commit.ErrKindFailed) {
		receiver.AddFailure(kind, err)
	}
	return err
}

// isHistoryUnverified reports a failed connection or a pause of the agent since the last watch that was known to continue the history.
func (s *Source) isHistoryUnverified(shared *kindWatch) bool {
	contactTime := shared.contactTime.Load()
	return contactTime != nil && time.Since(*contactTime) > commit.ContactTimeout || shared.verifiedFailureCount.Load() != s.transport.failureCount.Load()
}

// verifyHistory passes receiver the digest of kind before another watch may deliver. After a quick restore, or one during a pause of the
// agent, the probes go on, and a new cache can have the watermark's revision in another history.
func (s *Source) verifyHistory(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch) error {
	if !shared.backfillMutex.TryLock() {
		return errBackfillRunning
	}
	defer shared.backfillMutex.Unlock()
	revision, failureCount := receiver.GetWatermark(kind), s.transport.failureCount.Load()
	switch err := s.backfiller.DeliverDigest(ctx, kind, revision, receiver); {
	case isExpired(err):
		// A watch cache outlasts a compaction, so that loses nothing yet. The comparison is repeated at the next watermark.
		shared.compactedRevision.Store(revision)
		return nil
	case err != nil:
		return err
	}
	// A watch from before the pause can still raise the watermark, which voids the digest.
	if receiver.GetWatermark(kind) == revision {
		shared.recordVerification(failureCount)
	}
	return nil
}

// backfillStalls backfills kind whenever its watches deliver nothing although commits wait for it, until ctx ends. A cache stops
// without an error at an object that its conversion webhook fails to convert.
func (s *Source) backfillStalls(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch) error {
	for {
		if err := receiver.WaitForDemand(ctx, kind); err != nil {
			return err
		}
		watermark := receiver.GetWatermark(kind)
		isStalled := true
		for deadline := time.Now().Add(stallTimeout); isStalled && time.Now().Before(deadline); isStalled = receiver.GetWatermark(kind) == watermark {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(stallPollInterval):
			}
		}
		if isStalled {
			// Only a watch can show that history is lost: its cache outlasts a compaction.
			_ = s.backfillKind(ctx, kind, receiver, shared, nil)
		}
	}
}

func (s *Source) backfillServedKind(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch, cause error) error {
	// Pods have the same revision, and need no conversion.
	endRevision, err := s.readKindRevision(ctx, commit.Pods)
	if err != nil {
		return err
	}
	// Any end is correct. The earliest is the cheapest, because a watch delivers the rest.
	if oldestRevision, found := parseOldestRevision(cause); found {
		endRevision = min(endRevision, oldestRevision+shared.backfillMargin.Load())
	}
	ahead := newAheadWatch(kind, endRevision)
	defer ahead.stop()
	if bounded, isBounded := receiver.(commit.BoundedReceiver); isBounded && bounded.EndRevision <= endRevision {
		endRevision = bounded.EndRevision
	} else {
		ahead.start(ctx, s)
	}
	if err := s.backfiller.DeliverEvents(ctx, backfill.Request{Kind: kind, ListedKind: kind, EndRevision: endRevision, Receiver: receiver}); err != nil {
		return err
	}
	// A busy cache drops history before the watch ahead opens. Without a growing margin, each backfill would end just before the cache's start.
	shared.backfillMargin.Store(min(math.MaxInt32, 2*shared.backfillMargin.Load()+minBackfillMargin))
	// The next watch must not read the watermark's revision again, which may be before the cache's start.
	shared.eventRevision.Store(0)
	return ahead.deliverEvents(ctx, receiver, shared)
}

// backfillUnservedKind is backfillServedKind for a kind whose version is not served. It lists another version, because events
// that precede the definition's commit may be undelivered. If there is none, it reports the kind's removal.
func (s *Source) backfillUnservedKind(ctx context.Context, kind *commit.Kind, receiver commit.Receiver) error {
	evidence := s.watchHistory.recordRemoval(kind)
	definition, found, err := s.readDefinition(ctx, kind)
	if err != nil {
		return err
	}
	request := backfill.Request{Kind: kind, Receiver: receiver}
	if found {
		request.ListedKind = commit.ParseDefinition(definition).ResolveKind(kind)
	}
	if request.ListedKind == nil {
		if evidence != evidencePending && receiver.AddRemoval(kind, evidence == evidenceComplete) {
			return s.failedKinds.recordFailure(kind, receiver.GetWatermark(kind), commit.FormatEndedKind(kind), errors.New("no watch has delivered every commit before its removal"))
		}
		return nil
	}
	if request.EndRevision, err = s.readKindRevision(ctx, commit.Pods); err != nil {
		return err
	}
	// This gives commit.ErrNotServed if the server has not loaded that definition yet, or it has changed again. The next watch repeats it.
	return s.backfiller.DeliverEvents(ctx, request)
}
