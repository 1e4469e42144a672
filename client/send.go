package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

const (
	// An attempt to send a batch times out after sendTimeout plus sendTimeoutPerMiB for each MiB.
	sendTimeout       = 5 * time.Second
	sendTimeoutPerMiB = 20 * time.Second
	// sendConcurrency bounds the requests of one Send call that are in flight.
	sendConcurrency = 8
	// typicalCompressionRatio estimates the size of a body that the caller has compressed.
	typicalCompressionRatio = 3
	// acknowledgementBytes holds the usual acknowledgement.
	acknowledgementBytes = 64
)

// Send delivers actions, which must be valid and in canonical form (see action.Action.Normalize). It returns
// nil once all of them are durable on a majority of nodes. It retries until ctx ends or a node refuses the
// request for good, with a StatusError. It also stops if no node has ever replied and most have an untrusted
// certificate. After an error some of the actions may be stored.
func (c *Client) Send(ctx context.Context, actions []action.Action) error {
	batches, tickets := c.encodeOrderedBatches(actions)
	if len(batches) == 1 {
		return c.sendOrderedBatch(ctx, batches[0], tickets[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sendConcurrency)
	for index, batch := range batches {
		group.Go(func() error { return c.sendOrderedBatch(ctx, batch, tickets[index]) })
	}
	return group.Wait()
}

// sendOrderedBatch sends the actions of each cluster once their predecessors are durable.
func (c *Client) sendOrderedBatch(ctx context.Context, batch Batch, ticket *orderTicket) error {
	batch.SkipsActions, batch.ticket = ticket.skipsActions, ticket
	err := c.sendAfterPredecessors(ctx, batch, ticket, len(ticket.clusters))
	if err == nil {
		close(ticket.acknowledged)
	}
	return err
}

// sendAfterPredecessors takes a batch with the clusterCount clusters of ticket that are not sent yet.
func (c *Client) sendAfterPredecessors(ctx context.Context, batch Batch, ticket *orderTicket, clusterCount int) error {
	for {
		isWaiting, err := ticket.waitForPredecessors(ctx)
		switch {
		case err != nil:
			return err
		case len(isWaiting) == 0:
			return c.SendBatch(ctx, batch)
		case len(isWaiting) == clusterCount:
			continue
		}
		parts, err := splitBatch(batch, func(name string) bool { return isWaiting[name] })
		if err != nil {
			return err
		}
		return sendParts(ctx, parts, func(ctx context.Context, mustWait bool, part Batch) error {
			if mustWait {
				return c.sendAfterPredecessors(ctx, part, ticket, len(isWaiting))
			}
			return c.SendBatch(ctx, part)
		})
	}
}

// SendBatch is Send for a body that is already encoded.
func (c *Client) SendBatch(ctx context.Context, batch Batch) error {
	startTime := time.Now()
	for redirectCount := 0; ; redirectCount++ {
		err := c.postAfterResend(ctx, batch)
		if refusal, isRefused := errors.AsType[*lastingRefusalError](err); isRefused && ctx.Value(endsAtRefusalKey{}) == nil {
			return c.sendRefusedBatch(ctx, batch, refusal.names)
		}
		redirect := findRedirect(err)
		if redirect == nil {
			return err
		}
		if err := c.updateRoutesFrom(redirect.Server, redirect.Reply.CellMap); err != nil {
			return err
		}
		parts, splitErr := splitBatch(batch, c.routes.Load().FindRoute)
		if splitErr != nil {
			return splitErr
		}
		if len(parts) != 1 {
			return sendParts(ctx, parts, func(ctx context.Context, _ cellmap.Route, part Batch) error { return c.SendBatch(ctx, part) })
		}
		for _, part := range parts {
			batch = part.Batch
		}
		// Two cells redirect to each other only while their cell maps differ.
		if redirectCount >= maxRedirects {
			c.homePool.warningLimiter.Do(func() { c.options.Logger.Warn("cells disagree on an owner", "error", err) })
			if c.routeRefreshLimiter.Allow() {
				go c.reloadRoutes(context.WithoutCancel(ctx))
			}
			if err := waitBeforeRetry(ctx, startTime); err != nil {
				return err
			}
		}
	}
}

// sendRefusedBatch lets the other clusters of batch go on. Their actions are durable, but only an acknowledgement says whether
// the client must keep them for an archive.
func (c *Client) sendRefusedBatch(ctx context.Context, batch Batch, refusedNames map[string]bool) error {
	batch.ticket.reportProgress(nil, slices.Collect(maps.Keys(refusedNames)))
	parts, err := splitBatch(batch, func(name string) bool { return refusedNames[name] })
	if err != nil {
		return err
	}
	return sendParts(ctx, parts, func(ctx context.Context, isRefused bool, part Batch) error {
		part.refusedCount = 0
		if isRefused {
			part.refusedCount = len(parts[true].names)
		}
		return c.SendBatch(ctx, part)
	})
}

// GetBatchInterval returns the least time between two small batches that the cell of cluster asks each source for. It is
// 0 unless that cell has many busy sources. A Sender follows it, and so should a program that streams with SendBatch.
func (c *Client) GetBatchInterval(cluster string) time.Duration {
	return time.Duration(c.findPool(cluster).batchInterval.Load())
}

func (c *Client) postBatch(ctx context.Context, pool *nodePool, batch Batch) error {
	bodyBytes := len(batch.Body)
	if batch.Compressed {
		bodyBytes *= typicalCompressionRatio
	}
	if c.options.Compress {
		batch = batch.Compress()
	}
	if batch.refusedCount > 0 {
		return postToPool(ctx, pool, batch, bodyBytes) // It has had its turn, and newer batches can wait for it in the cell.
	}
	return pool.congestion.runRequest(ctx, len(batch.Body), func() error { return postToPool(ctx, pool, batch, bodyBytes) })
}

// postToPool takes the size of the body before compression as bodyBytes.
func postToPool(ctx context.Context, pool *nodePool, batch Batch, bodyBytes int) error {
	hedgeDelay := pool.computeHedgeDelay(bodyBytes)
	r := &request{
		method:        http.MethodPost,
		path:          "/v1/actions",
		cluster:       batch.Cluster,
		header:        batch.buildHeader(),
		body:          batch.Body,
		timeout:       sendTimeout + time.Duration(bodyBytes)*sendTimeoutPerMiB>>20,
		hedgeDelay:    hedgeDelay,
		isBatch:       true,
		refusedCount:  batch.refusedCount,
		roundRobin:    true,
		prefersLeader: bodyBytes < minBulkBytes,
		retry:         true,
		accept:        readAcknowledgement,
		bufferBytes:   acknowledgementBytes,
	}
	if batch.HasOnlyHeartbeats && pool.findHealthyLeader() != nil {
		r.minFirstHedgeDelay = heartbeatHedgeDelay
	}
	if !r.prefersLeader {
		if pool.bulkBalancer.isIdle() {
			pool.isLinkSlow.Store(false) // Any backlog has ended.
		}
		var release func()
		r.assignedNode, release = pool.bulkBalancer.assignNode(pool.nodes, batch.Cluster, bodyBytes)
		defer release()
	}
	if isStreamable(ctx, &batch) {
		r.streamableBatch = &batch
	}
	body, err := pool.execute(ctx, r)
	if err != nil {
		return err
	}
	pool.recordAcknowledgement(body.node, body.leaderHeader)
	pool.client.keepBatch(ctx, pool, batch, body)
	if !r.prefersLeader {
		body.node.acknowledgedAt.Store(new(time.Now()))
	}
	// The cap keeps the latencies of one failover from delaying the hedges of the next.
	pool.recordLatency(min(body.latency, hedgeDelay))
	return body.Close()
}

// readAcknowledgement rejects a 2xx reply that did not come from a node, such as a proxy's login page.
func readAcknowledgement(body *bufio.Reader) error {
	content, err := io.ReadAll(io.LimitReader(body, 4096))
	if err != nil {
		return err
	}
	var reply struct{ Acknowledged *int }
	if json.Unmarshal(content, &reply) != nil || reply.Acknowledged == nil {
		return fmt.Errorf("reply %.100q is not an acknowledgement", content)
	}
	return nil
}
