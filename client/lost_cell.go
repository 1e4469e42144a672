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

// fleetCopyInterval is the time between two reads of the cell map by a client that sends actions.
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
// A proxy in front of a lost cell answers 502 or 504.
func mayBeLostCell(err error) bool {
	code := GetStatusCode(err)
	return code == 0 || code == http.StatusBadGateway || code == http.StatusServiceUnavailable || code == http.StatusGatewayTimeout
}

// refreshCellMap takes the cell that has replied at pool to a request for cluster. Once that cell is lost, only the cells that the
// client knows can name its successor. Only the first copy is awaited, so that the first acknowledged batch can be sent again too.
func (c *Client) refreshCellMap(cluster, cell string, pool *nodePool) {
	now, dueTime := time.Now(), c.fleetCopy.dueTime.Load()
	if now.UnixNano() < dueTime || !c.fleetCopy.dueTime.CompareAndSwap(dueTime, now.Add(fleetCopyInterval).UnixNano()) {
		return
	}
	hasRoutes := len(c.routes.Load().CellMap().Cells) > 0
	refresh := func() {
		switch cellMap, err := fetchCellMap(context.Background(), cluster, pool); {
		case err != nil || cellMap.Revision == 0:
			c.fleetCopy.dueTime.Store(time.Now().Add(routeRefreshInterval).UnixNano())
		case hasRoutes:
			_ = c.updateRoutesFrom(pool.nodes[0].url, &cellMap) // The next redirect reports an invalid cell map.
		default:
			c.fleetCopy.current.Store(&copiedCellMap{cellMap.Cells, cell})
		}
	}
	if dueTime == 0 && !hasRoutes {
		refresh()
	} else {
		go refresh()
	}
}

// findReplacedHome starts to route by the cell map if another cell says that cluster has left the servers of the failed home cell.
// It asks each, because one that has left the fleet keeps its last map.
func (c *Client) findReplacedHome(ctx context.Context, cluster string, copied *copiedCellMap) {
	home, _ := cellmap.NewIndex(api.CellMap{Cells: copied.cells}).FindCell(copied.homeCell)
	for _, pool := range c.listUsablePools(slices.DeleteFunc(slices.Clone(copied.cells), func(cell api.Cell) bool { return cell.Name == home.Name })) {
		cellMap, err := fetchCellMap(ctx, cluster, pool)
		index := cellmap.NewIndex(cellMap)
		if listed, isListed := index.FindCell(home.Name); err != nil || !isListed {
			continue
		} else if !slices.Equal(listed.Servers, home.Servers) || index.FindRoute(cluster).Cell != home.Name {
			_ = c.updateRoutes(&cellMap) // The next failure of the home cell repeats this.
			return
		}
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
