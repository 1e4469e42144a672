package apiserver

import (
	"context"
	"errors"
	"regexp"
	"strconv"

	"github.com/to-harbor/plimsoll/internal/source/kube/backfill"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// expiryPattern matches the watch cache's message for status 410. It names the oldest revision at which a watch can start.
var expiryPattern = regexp.MustCompile(`too old resource version: \d+ \((\d+)\)`)

// backfillExpiredEvents passes receiver the events of kind from its watermark until a watch can start. expiry is the error of a watch.
func (s *Source) backfillExpiredEvents(ctx context.Context, kind *commit.Kind, receiver commit.Receiver, shared *kindWatch, expiry error) error {
	endRevision, err := s.readKindRevision(ctx, kind)
	if err != nil {
		return err
	}
	// Any end is correct. The earliest is the cheapest, because a watch delivers the rest.
	if match := expiryPattern.FindStringSubmatch(expiry.Error()); match != nil {
		oldestRevision, _ := strconv.ParseInt(match[1], 10, 64)
		// A busy cache drops history during the backfill. Without a growing margin, each backfill would end just before the cache's start.
		margin := shared.expiryCount.Load() * max(0, oldestRevision-receiver.GetWatermark(kind))
		endRevision = min(endRevision, oldestRevision+margin)
	}
	if err := s.backfiller.DeliverEvents(ctx, backfill.Request{Kind: kind, ListedKind: kind, EndRevision: endRevision, Receiver: receiver}); err != nil {
		return err
	}
	shared.expiryCount.Add(1)
	// The next watch must not read the watermark's revision again, which may be before the cache's start.
	shared.eventRevision.Store(0)
	return nil
}

// backfillUnservedEvents is backfillExpiredEvents for a kind whose version is not served. It lists another version, because events
// that precede the definition's commit may be undelivered. If there is none, it reports the kind's removal.
func (s *Source) backfillUnservedEvents(ctx context.Context, kind *commit.Kind, receiver commit.Receiver) error {
	request := backfill.Request{Kind: kind, Receiver: receiver}
	definition, found, err := s.readDefinition(ctx, kind)
	if err != nil {
		return err
	}
	if found {
		request.ListedKind = commit.ParseDefinition(definition).ResolveKind(kind)
	}
	if request.ListedKind == nil {
		return receiver.AddRemoval(kind, s.watchHistory.wasWatchedAtRemoval(kind))
	}
	if request.EndRevision, err = s.readKindRevision(ctx, request.ListedKind); err == nil {
		err = s.backfiller.DeliverEvents(ctx, request)
	}
	// The server has not loaded that definition yet, or it has changed again. The next watch repeats this.
	if errors.Is(err, commit.ErrNotServed) {
		return nil
	}
	return err
}
