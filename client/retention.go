package client

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

const (
	defaultArchiveBufferBytes = 64 << 20
	// keptBatchOverheadBytes is about the size of a keptBatch.
	keptBatchOverheadBytes = 256
	watermarkInterval      = 2 * time.Second
	// confirmationAge is less than any restore takes.
	confirmationAge = 250 * time.Millisecond
	// maxKeptAge ends the wait for a cell that an unrelated one has replaced for good.
	maxKeptAge = 24 * time.Hour
)

// keptBatch is acknowledged, but may not be in the cell's archive yet.
type keptBatch struct {
	Batch
	keptAt time.Time
	// grant is that of the instance that has the batch. Its term is 0 if an unrelated cell has acknowledged the batch.
	grant membership.Token
	// pending is the first api.Watermark.Pending that was requested after the acknowledgement, or 0.
	pending uint64
	// splitRoutes is the last cell map by which all clusters of the batch have one route, or nil. keptQueue.splitting guards it.
	splitRoutes *cellmap.Index
	// partlyResentAt is when the batch was last sent again without its refused clusters. retention.mutex guards it.
	partlyResentAt time.Time
}

func (b *keptBatch) getWeight() int { return cap(b.Body) + keptBatchOverheadBytes }

// keptQueue holds the kept batches of one cell, oldest first. One goroutine polls for it while it is not empty.
type keptQueue struct {
	batches []*keptBatch
	bytes   int
	// hasEvicted says that the limit has dropped a batch which may not be archived.
	hasEvicted bool
	// polling serializes applyWatermark, and splitting splitKeptBatches.
	polling, splitting sync.Mutex
	// movingTo has each *nodePool to which resendMovedBatches is sending.
	movingTo sync.Map
	wake     chan struct{}
	stop     context.CancelFunc
}

func (q *keptQueue) deleteBatches(isDeleted func(*keptBatch) bool) {
	q.batches = slices.DeleteFunc(q.batches, func(kept *keptBatch) bool {
		if !isDeleted(kept) {
			return false
		}
		q.bytes -= kept.getWeight()
		return true
	})
}

// retention keeps each acknowledged batch until it is archived, and sends it again if the cell is restored before that.
// It makes only a snapshot wait. The zero value is empty.
type retention struct {
	mutex  sync.Mutex
	queues map[*nodePool]*keptQueue
}

// resendKey marks the context of batches that are kept already.
type resendKey struct{}

// CanResend reports whether the cell of cluster has an archive, and the client keeps every action that it has sent there and
// that the archive lacks. After a restore from the archive, the client sends those again by itself.
func (c *Client) CanResend(cluster string) bool {
	// A batch is in its new queue before it leaves the former one.
	queues, pool := slices.Collect(maps.Values(c.listFormerQueues())), c.findPool(cluster)
	c.retention.mutex.Lock()
	defer c.retention.mutex.Unlock()
	if queue := c.retention.queues[pool]; queue != nil {
		queues = append(queues, queue)
	}
	return len(queues) > 0 && !slices.ContainsFunc(queues, func(queue *keptQueue) bool { return queue.hasEvicted })
}

// CanResendSince reports whether the client sends the present instance of the cell of cluster every action that was acknowledged
// since acknowledgedAt, without relying on the archive for any. It is false for an unrelated cell, such as nodes that have started empty.
func (c *Client) CanResendSince(ctx context.Context, cluster string, acknowledgedAt time.Time) (bool, error) {
	pool := c.findPool(cluster)
	oldest, isKept := c.retention.findOldestBatch(append(slices.Collect(maps.Keys(c.listFormerQueues())), pool)...)
	if !isKept || oldest.keptAt.After(acknowledgedAt) {
		return false, nil
	}
	watermark, err := fetchWatermark(ctx, pool)
	if err != nil && IsRetryable(err) {
		return false, err
	}
	return err == nil && watermark.isSuccessorOf(oldest.grant), nil
}

// findOldestBatch returns a copy.
func (r *retention) findOldestBatch(pools ...*nodePool) (oldest keptBatch, isKept bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, pool := range pools {
		if queue := r.queues[pool]; queue != nil && len(queue.batches) > 0 && (!isKept || queue.batches[0].keptAt.Before(oldest.keptAt)) {
			oldest, isKept = *queue.batches[0], true
		}
	}
	return oldest, isKept
}

// WaitForResend returns once the cell of cluster answers, and has every action that the client keeps for its archive. A
// snapshot must wait for that, because it would make a restored cell skip them. The client calls it for each batch with SkipsActions.
func (c *Client) WaitForResend(ctx context.Context, cluster string) error {
	_, err := c.findConfirmedPool(ctx, cluster)
	return err
}

// findConfirmedPool is WaitForResend, and returns the nodes that have those actions.
func (c *Client) findConfirmedPool(ctx context.Context, cluster string) (*nodePool, error) {
	for startTime := time.Now(); ; {
		pool := c.findPool(cluster)
		if c.collectMovedBatches(ctx, pool) {
			if queue := c.retention.findUnconfirmedQueue(pool); queue == nil || c.applyWatermark(ctx, pool, queue) {
				return pool, nil
			}
		}
		_ = c.checkRoute(cluster, pool) // The next iteration takes the new route.
		if c.routes.Load().CellMap().Revision > 0 && c.routeRefreshLimiter.Allow() {
			go c.reloadRoutes(context.WithoutCancel(ctx))
		}
		if err := waitBeforeRetry(ctx, startTime); err != nil {
			return nil, err
		}
	}
}

// postAfterResend is postBatch, except that a batch with SkipsActions is accepted only by an instance that has the kept batches.
func (c *Client) postAfterResend(ctx context.Context, batch Batch) error {
	if !batch.SkipsActions || ctx.Value(resendKey{}) != nil {
		return c.postBatch(ctx, c.findPool(batch.Cluster), batch)
	}
	for startTime := time.Now(); ; {
		pool, err := c.findConfirmedPool(ctx, batch.Cluster)
		if err != nil {
			return err
		}
		batch.expectedGrant = c.retention.findExpectedGrant(pool)
		if err := c.postBatch(ctx, pool, batch); GetStatusCode(err) != http.StatusPreconditionFailed || batch.expectedGrant == "" {
			return err
		}
		if err := waitBeforeRetry(ctx, startTime); err != nil {
			return err
		}
	}
}

// findExpectedGrant returns the earliest grant of the kept batches of pool, within the fleet of the oldest one, or "".
func (r *retention) findExpectedGrant(pool *nodePool) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[pool]
	if queue == nil || len(queue.batches) == 0 {
		return ""
	}
	expected := queue.batches[0].grant
	for _, kept := range queue.batches {
		if kept.grant.FleetID == expected.FleetID && kept.grant.Term < expected.Term {
			expected = kept.grant
		}
	}
	return expected.String()
}

// findUnconfirmedQueue returns the queue of pool, unless it is empty or the instance that has all of it has just answered.
func (r *retention) findUnconfirmedQueue(pool *nodePool) *keptQueue {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[pool]
	if queue == nil || len(queue.batches) == 0 {
		return nil
	}
	newest := queue.batches[len(queue.batches)-1]
	if time.Since(newest.keptAt) < confirmationAge && !slices.ContainsFunc(queue.batches, func(kept *keptBatch) bool { return kept.grant != newest.grant }) {
		return nil
	}
	return queue
}

// keepBatch takes a batch that pool has acknowledged with reply.
func (c *Client) keepBatch(ctx context.Context, pool *nodePool, batch Batch, reply *replyBody) {
	if c.options.ArchiveBufferBytes < 0 || ctx.Value(resendKey{}) != nil || ctx.Value(tokenKey{}) != nil {
		return
	}
	c.retention.mutex.Lock()
	defer c.retention.mutex.Unlock()
	queue, grant := c.retention.queues[pool], reply.grant
	switch {
	case reply.hasArchive && grant.Term > 0:
	case queue != nil && len(queue.batches) > 0 && queue.batches[0].grant.FleetID != grant.FleetID:
		// Nodes that have started empty stand in for the cell until it is restored.
		grant = membership.Token{FleetID: queue.batches[0].grant.FleetID}
	default:
		return
	}
	if queue == nil {
		queue = c.startQueue(pool)
	}
	if count := len(queue.batches); count > 0 && queue.batches[count-1].grant != grant {
		select {
		case queue.wake <- struct{}{}:
		default:
		}
	}
	batch.ticket = nil
	kept := &keptBatch{Batch: batch, keptAt: time.Now(), grant: grant, splitRoutes: batch.routes}
	index := len(queue.batches)
	if moved, isMoved := ctx.Value(movedKey{}).(movedBatches); isMoved {
		kept.keptAt, queue.hasEvicted = moved.keptAt, queue.hasEvicted || moved.hasEvicted
		index = sort.Search(index, func(index int) bool { return queue.batches[index].keptAt.After(moved.keptAt) })
	}
	queue.batches, queue.bytes = slices.Insert(queue.batches, index, kept), queue.bytes+kept.getWeight()
	for queue.bytes > c.options.ArchiveBufferBytes {
		queue.bytes, queue.hasEvicted = queue.bytes-queue.batches[0].getWeight(), true
		queue.batches[0], queue.batches = nil, queue.batches[1:]
	}
}

// startQueue requires the mutex.
func (c *Client) startQueue(pool *nodePool) *keptQueue {
	ctx, stop := context.WithCancel(context.Background())
	queue := &keptQueue{wake: make(chan struct{}, 1), stop: stop}
	if c.retention.queues == nil {
		c.retention.queues = map[*nodePool]*keptQueue{}
	}
	c.retention.queues[pool] = queue
	go func() {
		for ctx.Err() == nil {
			select {
			case <-time.After(watermarkInterval):
			case <-queue.wake:
			case <-ctx.Done():
				return
			}
			for target := range c.groupMovedBatches(pool, queue) {
				c.resendMovedBatches(ctx, pool, queue, target)
			}
			// A source that sends nothing further must still find the cell that has taken over.
			if oldest, isKept := c.retention.findOldestBatch(pool); isKept && !c.applyWatermark(ctx, pool, queue) {
				_ = c.checkRoute(oldest.Cluster, pool)
			}
			c.retention.expireBatches(pool, queue)
		}
	}()
	return queue
}

// expireBatches also ends a queue that is empty.
func (r *retention) expireBatches(pool *nodePool, queue *keptQueue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldestTime := time.Now().Add(-maxKeptAge)
	queue.deleteBatches(func(kept *keptBatch) bool { return kept.keptAt.Before(oldestTime) })
	if len(queue.batches) == 0 && r.queues[pool] == queue {
		queue.stop()
		delete(r.queues, pool)
	}
}

func (r *retention) discardQueues() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, queue := range r.queues {
		queue.stop()
	}
	r.queues = nil
}

func (r *retention) listBatches(queue *keptQueue) []*keptBatch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(queue.batches)
}

// instanceWatermark is the watermark of the instance that has grant. formerGrant is zero unless its cell has joined a fleet.
type instanceWatermark struct {
	api.Watermark
	grant, formerGrant membership.Token
}

// isSuccessorOf reports whether the instance continues the history of the one that had earlier.
func (w *instanceWatermark) isSuccessorOf(earlier membership.Token) bool {
	return earlier.FleetID == w.grant.FleetID || earlier.FleetID == w.formerGrant.FleetID
}

// fetchWatermark returns a retryable error if the cell has no grant.
func fetchWatermark(ctx context.Context, pool *nodePool) (watermark instanceWatermark, err error) {
	body, err := pool.execute(ctx, &request{method: http.MethodGet, path: "/v1/actions/watermark", timeout: watermarkInterval, roundRobin: true})
	if err != nil {
		return watermark, err
	}
	defer body.Close()
	if err := decodeDocument(&timedReader{body, queryTimeout}, &watermark.Watermark); err != nil {
		return watermark, err
	}
	grant, hasGrant := membership.ParseToken(watermark.Grant)
	if !hasGrant {
		return watermark, fmt.Errorf("the watermark of %s has no grant", body.node.url)
	}
	watermark.grant, watermark.formerGrant = grant, body.formerGrant
	return watermark, nil
}

// applyWatermark drops the batches that are archived, and sends again those that an earlier instance has acknowledged.
// It reports false if a further call may have something to send.
func (c *Client) applyWatermark(ctx context.Context, pool *nodePool, queue *keptQueue) bool {
	if !queue.polling.TryLock() {
		return false
	}
	defer queue.polling.Unlock()
	batches := c.retention.listBatches(queue)
	watermark, err := fetchWatermark(ctx, pool)
	if err != nil {
		return !IsRetryable(err)
	}
	grant := watermark.grant
	c.retention.mutex.Lock()
	for _, kept := range batches {
		if kept.grant == grant && kept.pending == 0 {
			kept.pending = watermark.Pending
		}
	}
	queue.deleteBatches(func(kept *keptBatch) bool {
		isArchived := kept.grant == grant && kept.pending != 0 && kept.pending <= watermark.Archived
		queue.hasEvicted = queue.hasEvicted && !isArchived // Every evicted batch is older.
		return isArchived || kept.grant == grant && watermark.Pending == 0
	})
	lost := slices.DeleteFunc(batches, func(kept *keptBatch) bool { return kept.grant == grant || !watermark.isSuccessorOf(kept.grant) })
	c.retention.mutex.Unlock()
	return c.resendBatches(context.WithValue(ctx, resendKey{}, true), lost, func(kept *keptBatch) {
		c.retention.mutex.Lock()
		defer c.retention.mutex.Unlock()
		kept.grant, kept.pending = grant, 0
	})
}
