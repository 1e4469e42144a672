package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// feedOutageDelay is the time without a feed after which a follower asks the other cells. It outlasts an election.
const feedOutageDelay = 3 * time.Second

var errFeedOutage = errors.New("no node of the cell has opened the feed")

// feedCells lets followers outlast their cell.
type feedCells struct {
	// known is the last cell map that a follower has read.
	known atomic.Pointer[api.CellMap]
	// fleetPool is nil, or the nodes that serve the fleet's feed instead of Options.Servers.
	fleetPool atomic.Pointer[nodePool]
}

// feedSource says where a followed feed is read.
type feedSource struct {
	client *Client
	// isFleet is set for the fleet's feed, which every cell serves.
	isFleet bool
	// cluster is set if the feed ends with a redirect once another cell owns that cluster.
	cluster string
	// owner is the cell that owned cluster while the feed's cell last answered, or nil.
	owner atomic.Pointer[string]
}

func (s *feedSource) getPool() *nodePool {
	if s.isFleet {
		return cmp.Or(s.client.feedCells.fleetPool.Load(), s.client.homePool)
	}
	return s.client.homePool
}

// watchCellMap keeps the known cells current until ctx ends.
func (s *feedSource) watchCellMap(ctx context.Context) {
	for s.isFleet || s.cluster != "" {
		interval := feedOutageDelay
		if cellMap, err := fetchCellMap(ctx, s.cluster, s.getPool()); err == nil {
			interval = fleetCopyInterval
			s.client.feedCells.known.Store(&cellMap)
			s.owner.Store(new(cellmap.NewIndex(cellMap).FindRoute(s.cluster).Cell))
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

// execute retries r until a cell accepts it.
func (s *feedSource) execute(ctx context.Context, r *request) (*replyBody, error) {
	for {
		pool := s.getPool()
		requestContext, endRequest := context.WithCancelCause(ctx)
		searchContext, endSearch := context.WithCancel(ctx)
		go func() {
			if cause := s.waitForOtherCell(searchContext, pool); searchContext.Err() == nil {
				endRequest(cause)
			}
		}()
		body, err := pool.execute(requestContext, r)
		endSearch()
		if err == nil {
			body.cancel = func() { endRequest(nil) }
			if pool != s.client.homePool {
				go s.returnHome(requestContext, body.cancel)
			}
			return body, nil
		}
		endRequest(nil)
		switch cause := context.Cause(requestContext); {
		case IsRedirect(cause):
			return nil, cause
		case !errors.Is(cause, errFeedOutage):
			return nil, err
		}
	}
}

// returnHome calls endFeed once Options.Servers answer again, and know every cell. Another cell can lose its contact to theirs.
func (s *feedSource) returnHome(ctx context.Context, endFeed func()) {
	for {
		select {
		case <-time.After(feedOutageDelay):
		case <-ctx.Done():
			return
		}
		if cellMap, err := fetchCellMap(ctx, s.cluster, s.client.homePool); err == nil && cellMap.Revision > 0 && !lacksCell(&cellMap, s.client.feedCells.known.Load()) {
			s.client.feedCells.fleetPool.Store(nil)
			endFeed()
		}
	}
}

// lacksCell reports whether known, which may be nil, lists a cell that cellMap does not.
func lacksCell(cellMap, known *api.CellMap) bool {
	return known != nil && slices.ContainsFunc(known.Cells, func(cell api.Cell) bool {
		return !slices.ContainsFunc(cellMap.Cells, func(listed api.Cell) bool { return listed.Name == cell.Name })
	})
}

// waitForOtherCell returns errFeedOutage once getPool has other nodes than failed, or a redirect once the cluster has another owner.
func (s *feedSource) waitForOtherCell(ctx context.Context, failed *nodePool) error {
	for {
		select {
		case <-time.After(feedOutageDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
		known, owner := s.client.feedCells.known.Load(), s.owner.Load()
		if known == nil || !s.isFleet && owner == nil {
			continue
		}
		for _, pool := range s.client.listUsablePools(known.Cells) {
			if pool.hasSameNodes(failed) {
				continue
			}
			switch cellMap, err := fetchCellMap(ctx, s.cluster, pool); {
			case err != nil:
			case s.isFleet:
				if lacksCell(known, &cellMap) {
					s.client.feedCells.known.Store(&cellMap)
				}
				s.client.feedCells.fleetPool.Store(pool)
				return errFeedOutage
			case cellmap.NewIndex(cellMap).FindRoute(s.cluster).Cell != *owner:
				return newRedirect(failed, s.cluster, &cellMap)
			}
		}
	}
}

// listUsablePools returns the nodes of each of cells that is not removed, and has TLS if Options.Servers has.
func (c *Client) listUsablePools(cells []api.Cell) (pools []*nodePool) {
	for _, cell := range cells {
		if pool, err := c.newNodePool(cell.Servers); err == nil && cell.State != api.CellRemoved && (pool.isEncrypted() || !c.homePool.isEncrypted()) {
			pools = append(pools, pool)
		}
	}
	return pools
}
