package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
)

// splitDelay is the time after which a batch is split if only some of its clusters are refused, or wait for earlier batches.
const splitDelay = 500 * time.Millisecond

// batchPart has the actions of some clusters of a batch.
type batchPart struct {
	Batch
	// names has those clusters, without epochs.
	names []string
}

// splitBatch groups the actions of batch by the key of their cluster's name. A single part keeps the body of batch.
func splitBatch[Key comparable](batch Batch, findKey func(name string) Key) (map[Key]*batchPart, error) {
	actions, err := batch.decodeActions()
	if err != nil {
		return nil, fmt.Errorf("decode a batch to split it: %w", err)
	}
	parts, partsByName := map[Key]*batchPart{}, map[string]*batchPart{}
	for index := range actions {
		name, _ := action.SplitEpoch(actions[index].Cluster)
		if partsByName[name] != nil {
			continue
		}
		name = strings.Clone(name)
		key := findKey(name)
		if parts[key] == nil {
			parts[key] = &batchPart{Batch: batch}
			parts[key].Cluster = strings.Clone(actions[index].Cluster)
		}
		partsByName[name], parts[key].names = parts[key], append(parts[key].names, name)
	}
	if len(parts) == 1 {
		return parts, nil
	}
	for _, part := range parts {
		// The JSON of the decoded actions can be longer than the whole batch, and so exceed action.MaxRequestBytes.
		part.Body, part.Encoding, part.Compressed = nil, EncodingBinary, false
		part.refusedCount = min(part.refusedCount, len(part.names))
	}
	for index := range actions {
		name, _ := action.SplitEpoch(actions[index].Cluster)
		partsByName[name].appendAction(&actions[index])
	}
	return parts, nil
}

// sendParts calls send for all parts at once, and reports the clusters of each part as soon as that is durable.
func sendParts[Key comparable](ctx context.Context, parts map[Key]*batchPart, send func(context.Context, Key, Batch) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for key, part := range parts {
		group.Go(func() error {
			err := send(ctx, key, part.Batch)
			if err == nil {
				part.ticket.reportProgress(part.names, nil)
			}
			return err
		})
	}
	return group.Wait()
}

// lastingRefusalError ends the retries of a batch, so that it is split.
type lastingRefusalError struct {
	*StatusError
	// names has the refused clusters, without epochs.
	names map[string]bool
}

// findLastingRefusal returns nil unless err, after retries for elapsed, refuses particular clusters that r is not known to consist of.
func findLastingRefusal(r *request, err error, elapsed time.Duration) *lastingRefusalError {
	refusal, isReply := errors.AsType[*StatusError](err)
	if !isReply || !r.isBatch || len(refusal.Reply.RefusedClusters) == 0 || elapsed < splitDelay {
		return nil
	}
	names := map[string]bool{}
	for _, cluster := range refusal.Reply.RefusedClusters {
		name, _ := action.SplitEpoch(cluster)
		names[name] = true
	}
	if len(names) == r.refusedCount {
		return nil
	}
	return &lastingRefusalError{refusal, names}
}
