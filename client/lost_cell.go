package client

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// fleetCopyInterval is the time between two reads of the cell map by a client that has never been redirected.
const fleetCopyInterval = 30 * time.Second

// fleetCopy lets a client that has never been redirected find the other cells once its own is lost. The client does not route
// by it, because Options.Servers can be a proxy in front of listed servers that it cannot reach.
type fleetCopy struct {
	// dueTime is in nanoseconds since the Unix epoch.
	dueTime atomic.Int64
	current atomic.Pointer[copiedCellMap]
}

type copiedCellMap struct {
	cells []api.Cell
	// homeCell is the cell at Options.Servers.
	homeCell string
}

// mayBeLostCell reports whether err can last for good. A replaced instance, and the last node of a lost cell, answer 503.
func mayBeLostCell(err error) bool {
	code := GetStatusCode(err)
	return code == 0 || code == http.StatusServiceUnavailable
}

// refreshFleetCopy takes the cell that has replied at Options.Servers to a request for cluster. Only the first call
// waits for the cell map, so that the first acknowledged batch can be sent again too.
func (c *Client) refreshFleetCopy(cluster, homeCell string) {
	now, dueTime := time.Now(), c.fleetCopy.dueTime.Load()
	if now.UnixNano() < dueTime || !c.fleetCopy.dueTime.CompareAndSwap(dueTime, now.Add(fleetCopyInterval).UnixNano()) {
		return
	}
	refresh := func() {
		if cellMap, err := fetchCellMap(context.Background(), cluster, c.homePool); err == nil && cellMap.Revision > 0 {
			c.fleetCopy.current.Store(&copiedCellMap{cellMap.Cells, homeCell})
		} else {
			c.fleetCopy.dueTime.Store(time.Now().Add(routeRefreshInterval).UnixNano())
		}
	}
	if dueTime == 0 {
		refresh()
	} else {
		go refresh()
	}
}

// findReplacedHome starts to route by the cell map if another cell says that cluster has left the servers of the failed home cell.
func (c *Client) findReplacedHome(ctx context.Context, cluster string, copied *copiedCellMap) {
	home, _ := cellmap.NewIndex(api.CellMap{Cells: copied.cells}).FindCell(copied.homeCell)
	for _, cell := range copied.cells {
		pool, err := c.newNodePool(cell.Servers)
		if err != nil || cell.Name == home.Name || cell.State == api.CellRemoved || c.homePool.isEncrypted() && !pool.isEncrypted() {
			continue
		}
		cellMap, err := fetchCellMap(ctx, cluster, pool)
		index := cellmap.NewIndex(cellMap)
		if listed, isListed := index.FindCell(home.Name); err != nil || !isListed {
			continue
		} else if !slices.Equal(listed.Servers, home.Servers) || index.FindRoute(cluster).Cell != home.Name {
			_ = c.updateRoutes(&cellMap) // The next failure of the home cell repeats this.
		}
		return
	}
}

// listFormerQueues returns the queues of the servers that the cell map does not list. The cell that has replaced those may lack their batches.
func (c *Client) listFormerQueues() map[*nodePool]*keptQueue {
	c.retention.mutex.Lock()
	queues := maps.Clone(c.retention.queues)
	c.retention.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.cellPools) == 0 {
		return nil
	}
	for _, pool := range c.cellPools {
		delete(queues, pool)
	}
	return queues
}

// resendFormerQueues reports whether the listed servers have every batch of listFormerQueues.
func (c *Client) resendFormerQueues(ctx context.Context) (isComplete bool) {
	if ctx.Value(movedKey{}) != nil {
		return true
	}
	for pool, queue := range c.listFormerQueues() {
		if !c.resendMovedBatches(ctx, pool, queue) {
			return false
		}
	}
	return true
}
