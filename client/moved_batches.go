package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// movedKey marks the context of batches that pass to another queue. Its value is a movedBatches.
type movedKey struct{}

// movedBatches is what those batches keep of their former queue.
type movedBatches struct {
	keptAt     time.Time
	hasEvicted bool
}

// collectMovedBatches reports whether target has every batch of its clusters that other servers have acknowledged.
func (c *Client) collectMovedBatches(ctx context.Context, target *nodePool) (isComplete bool) {
	if ctx.Value(movedKey{}) != nil {
		return true
	}
	c.retention.mutex.Lock()
	queues := maps.Clone(c.retention.queues)
	c.retention.mutex.Unlock()
	for pool, queue := range queues {
		if pool != target && !c.resendMovedBatches(ctx, pool, queue, target) {
			return false
		}
	}
	return true
}

// groupMovedBatches returns the batches of queue whose clusters have other servers than pool now, by those servers.
func (c *Client) groupMovedBatches(pool *nodePool, queue *keptQueue) map[*nodePool][]*keptBatch {
	c.splitKeptBatches(queue)
	groups := map[*nodePool][]*keptBatch{}
	for _, kept := range c.retention.listBatches(queue) {
		if owner := c.findPool(kept.Cluster); owner != pool {
			groups[owner] = append(groups[owner], kept)
		}
	}
	return groups
}

// splitKeptBatches leaves only clusters of one route in each batch of queue, so that Batch.Cluster stands for all of them.
func (c *Client) splitKeptBatches(queue *keptQueue) {
	routes := c.routes.Load()
	if len(routes.CellMap().Cells) == 0 {
		return
	}
	queue.splitting.Lock()
	defer queue.splitting.Unlock()
	for _, kept := range c.retention.listBatches(queue) {
		if kept.splitRoutes == routes {
			continue
		}
		parts, _ := splitBatch(kept.Batch, routes.FindRoute) // The cell has parsed the same bytes.
		c.retention.mutex.Lock()
		if kept.splitRoutes = routes; len(parts) > 1 {
			queue.replaceBatch(kept, parts)
		}
		c.retention.mutex.Unlock()
	}
}

// replaceBatch does nothing if q no longer has whole.
func (q *keptQueue) replaceBatch(whole *keptBatch, parts map[cellmap.Route]*batchPart) {
	index := slices.Index(q.batches, whole)
	if index < 0 {
		return
	}
	var replacements []*keptBatch
	for _, part := range parts {
		kept := *whole
		kept.Batch = part.Batch
		replacements, q.bytes = append(replacements, &kept), q.bytes+kept.getWeight()
	}
	q.batches, q.bytes = slices.Replace(q.batches, index, index+1, replacements...), q.bytes-whole.getWeight()
}

// resendMovedBatches passes the batches whose clusters target has now to the queue of target. The archive of a cell
// that has just taken over a cluster does not have it yet. It reports false if a further call may have something to send.
func (c *Client) resendMovedBatches(ctx context.Context, pool *nodePool, queue *keptQueue, target *nodePool) bool {
	if _, isMoving := queue.movingTo.LoadOrStore(target, true); isMoving {
		return false
	}
	defer queue.movingTo.Delete(target)
	moved := c.groupMovedBatches(pool, queue)[target]
	if len(moved) == 0 {
		return true
	}
	c.retention.mutex.Lock()
	ctx = context.WithValue(ctx, movedKey{}, movedBatches{moved[0].keptAt, queue.hasEvicted})
	c.retention.mutex.Unlock()
	isResent := map[*keptBatch]bool{}
	isComplete := c.resendBatches(ctx, moved, func(kept *keptBatch) { isResent[kept] = true })
	c.retention.mutex.Lock()
	defer c.retention.mutex.Unlock()
	queue.deleteBatches(func(kept *keptBatch) bool { return isResent[kept] })
	return isComplete
}
