package client

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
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
	return c.sendBatches(ctx, batches, tickets)
}

func (c *Client) sendBatches(ctx context.Context, batches []Batch, tickets []*orderTicket) error {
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

func (c *Client) sendOrderedBatch(ctx context.Context, batch Batch, ticket *orderTicket) error {
	batch.SkipsActions = ticket.skipsActions
	return ticket.sendInOrder(ctx, func() error { return c.SendBatch(ctx, batch) })
}

// SendBatch is Send for a body that is already encoded.
func (c *Client) SendBatch(ctx context.Context, batch Batch) error {
	startTime := time.Now()
	for redirectCount := 0; ; redirectCount++ {
		err := c.postAfterResend(ctx, batch)
		redirect := findRedirect(err)
		if redirect == nil {
			return err
		}
		if err := c.updateRoutesFrom(redirect.Server, redirect.Reply.CellMap); err != nil {
			return err
		}
		actions, decodeErr := batch.decodeActions()
		if decodeErr != nil {
			return fmt.Errorf("decode a redirected batch: %w", decodeErr)
		}
		batches, tickets := c.encodeOrderedBatches(actions)
		for index := range batches {
			// The start of an epoch is not evident from one batch.
			tickets[index].skipsActions = tickets[index].skipsActions || batch.SkipsActions
			batches[index].LeaseHolder, batches[index].SkipsActions = batch.LeaseHolder, tickets[index].skipsActions
		}
		if len(batches) != 1 {
			return c.sendBatches(ctx, batches, tickets)
		}
		batch = batches[0]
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

// GetBatchInterval returns the least time between two small batches that the cell of cluster asks each source for. It is
// 0 unless that cell has many busy sources. A Sender follows it, and so should a program that streams with SendBatch.
func (c *Client) GetBatchInterval(cluster string) time.Duration {
	return time.Duration(c.findPool(cluster).batchInterval.Load())
}

func (c *Client) postBatch(ctx context.Context, batch Batch) error {
	pool := c.findPool(batch.Cluster)
	bodyBytes := len(batch.Body)
	if batch.Compressed {
		bodyBytes *= typicalCompressionRatio
	}
	if c.options.Compress {
		batch = batch.Compress()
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
		roundRobin:    true,
		prefersLeader: bodyBytes < minBulkBytes,
		retry:         true,
		accept:        readAcknowledgement,
		bufferBytes:   acknowledgementBytes,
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
