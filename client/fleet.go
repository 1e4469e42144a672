package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// moveHedgeDelay is long because a second node repeats the transfer that the first is still making.
const moveHedgeDelay = 30 * time.Second

const routeRefreshInterval = time.Second

// CellMap returns the cell map, which is empty in a deployment of one cell. The client routes by it from then on.
func (c *Client) CellMap(ctx context.Context) (api.CellMap, error) {
	var cellMap api.CellMap
	if err := c.fetchDocument(ctx, "", newQuery("/v1/cells", nil), &cellMap); err != nil {
		return cellMap, err
	}
	return cellMap, c.updateRoutes(&cellMap)
}

// FleetStatus returns the status of every cell and cluster.
func (c *Client) FleetStatus(ctx context.Context) (api.FleetStatus, error) {
	var status api.FleetStatus
	err := c.fetchDocument(ctx, "", newQuery("/v1/fleet/status", nil), &status)
	return status, err
}

// ScanFleetAlerts passes the matching alerts of all cells after cursor ("" for the start) to visit, with a
// notice for each cell that cannot be read. query.After must be 0.
func (c *Client) ScanFleetAlerts(ctx context.Context, cursor string, query api.AlertQuery, visit func(api.FleetAlert) error) error {
	return scanLines(ctx, c, "", newAlertQuery("/v1/fleet/alerts", encodeFleetQuery(cursor, query)), visit)
}

// FollowFleetAlerts is to ScanFleetAlerts what FollowAlerts is to ScanAlerts. A notice can repeat.
func (c *Client) FollowFleetAlerts(ctx context.Context, cursor string, query api.AlertQuery, visit func(api.FleetAlert) error) error {
	return followFeed(ctx, &feedSource{client: c, isFleet: true}, "/v1/fleet/alerts", encodeFleetQuery(cursor, query), query.Limit,
		func(line api.FleetAlert, parameters url.Values) (bool, error) {
			parameters.Set("cursor", line.Cursor)
			if line.Cell == "" {
				return false, nil
			}
			return line.Alert != nil, visit(line)
		}, func([]byte) bool { return false }, followOneNode)
}

func encodeFleetQuery(cursor string, query api.AlertQuery) url.Values {
	parameters := encodeAlertQuery(query)
	parameters.Set("cursor", cursor)
	return parameters
}

// MoveCluster moves cluster to the cell named to, or resumes that move, and retries until it is done.
func (c *Client) MoveCluster(ctx context.Context, cluster, to string) (api.Move, error) {
	r := &request{method: http.MethodPost, path: "/v1/moves", hedgeDelay: moveHedgeDelay, isLong: true, retry: true}
	var move api.Move
	err := c.writeAtCurrentRevision(ctx, cluster, r, api.MoveRequest{Cluster: cluster, To: to}, &move)
	return move, err
}

// CancelMove cancels the move of cluster, which stays in its cell. GetStatusCode is 409 if the move is decided already.
func (c *Client) CancelMove(ctx context.Context, cluster string) (api.Move, error) {
	r := &request{method: http.MethodDelete, path: "/v1/moves/" + url.PathEscape(cluster), timeout: queryTimeout, hedgeDelay: queryHedgeDelay}
	var move api.Move
	err := c.writeAtCurrentRevision(ctx, cluster, r, nil, &move)
	return move, err
}

// ChangeCell adds a cell to the fleet, replaces its servers, or takes it one step through a drain.
func (c *Client) ChangeCell(ctx context.Context, name string, change api.CellChange) error {
	return c.writeAtCurrentRevision(ctx, "", newWrite(http.MethodPut, "/v1/cells/"+url.PathEscape(name)), change, nil)
}

// SetPin adds, replaces or removes a pin. A cluster that exists moves only when the plan is carried out.
func (c *Client) SetPin(ctx context.Context, pin api.Pin) error {
	return c.writeAtCurrentRevision(ctx, "", newWrite(http.MethodPost, "/v1/pins"), pin, nil)
}

// SetBalancing switches the automatic moves off overloaded cells on or off. A move that has begun goes on.
func (c *Client) SetBalancing(ctx context.Context, balancing api.Balancing) error {
	return c.writeAtCurrentRevision(ctx, "", newWrite(http.MethodPut, "/v1/fleet/balancing"), balancing, nil)
}

// GetPlan returns the moves that would rebalance the fleet.
func (c *Client) GetPlan(ctx context.Context) (api.Plan, error) {
	var plan api.Plan
	err := c.fetchDocument(ctx, "", newQuery("/v1/fleet/plan", nil), &plan)
	return plan, err
}

// ScanArchivedAlerts passes visit the matching alerts of a removed cell above the seq after. Options.Servers must be
// those of the directory's cell. ScanFleetAlerts includes them from any cell.
func (c *Client) ScanArchivedAlerts(ctx context.Context, cell string, after uint64, filter api.AlertFilter, visit func(api.Alert) error) error {
	parameters := encodeAlertQuery(api.AlertQuery{After: after, AlertFilter: filter})
	return scanLines(ctx, c, "", newQuery("/v1/cells/"+url.PathEscape(cell)+"/alerts", parameters), visit)
}

// PostHedged is Call for a quick, idempotent POST without a reply. It also tries the next node if one is slow.
func (c *Client) PostHedged(ctx context.Context, path string, input any) error {
	r := &request{method: http.MethodPost, path: path, timeout: queryTimeout, hedgeDelay: queryHedgeDelay}
	if err := r.setJSONBody(input); err != nil {
		return err
	}
	return c.fetchDocument(ctx, "", r, nil)
}

// refreshRoutes asks the other cells for the cell map, because no node of failed answers. That cell may have been drained
// and switched off, and so cannot redirect. It does nothing more than once in routeRefreshInterval.
func (c *Client) refreshRoutes(ctx context.Context, cluster string, failed *nodePool) {
	// A client of one cluster, such as an agent, asks only for its record. A cell that is down can have hundreds of those.
	if previous := c.refreshedCluster.Swap(&cluster); previous != nil && *previous != cluster {
		c.hasSeveralClusters.Store(true)
	}
	// Other goroutines now read cluster through refreshedCluster, so it must not be assigned.
	queriedCluster := cluster
	if c.hasSeveralClusters.Load() {
		queriedCluster = ""
	}
	if !c.routeRefreshLimiter.Allow() {
		return
	}
	if copied := c.fleetCopy.current.Load(); copied != nil && len(c.routes.Load().CellMap().Cells) == 0 {
		c.findReplacedHome(ctx, cluster, copied)
		return
	}
	c.mutex.Lock()
	directory := c.cellPools[c.routes.Load().CellMap().Directory]
	pools := slices.AppendSeq([]*nodePool{directory, c.homePool}, maps.Values(c.cellPools))
	c.mutex.Unlock()
	for index, pool := range pools {
		if pool == nil || pool.hasSameNodes(failed) || slices.ContainsFunc(pools[:index], func(asked *nodePool) bool { return asked != nil && asked.hasSameNodes(pool) }) {
			continue
		}
		cellMap, err := fetchCellMap(ctx, queriedCluster, pool)
		if err != nil || c.updateRoutesFrom(pool.nodes[0].url, &cellMap) != nil {
			continue
		}
		// A cell that has left the fleet keeps its last map, so only the directory's ends the search without another owner.
		known := c.routes.Load().CellMap()
		if !c.findPool(cluster).hasSameNodes(failed) || pool == directory && cellMap.Revision >= known.Revision && cellMap.Term >= known.Term {
			return
		}
	}
}

func fetchCellMap(ctx context.Context, cluster string, pool *nodePool) (cellMap api.CellMap, err error) {
	ctx, cancel := context.WithTimeout(ctx, routeRefreshInterval)
	defer cancel()
	body, err := pool.execute(ctx, newQuery("/v1/cells", url.Values{"cluster": {cluster}}))
	if err != nil {
		return cellMap, err
	}
	defer body.Close()
	err = decodeDocument(body, &cellMap)
	return cellMap, err
}

// reloadRoutes follows maxRedirects redirects of one request. It takes the directory's cell map even if the client knows
// a higher revision or generation, which a restore of all cells has then discarded. If that fails, the routes stay.
func (c *Client) reloadRoutes(ctx context.Context) {
	c.mutex.Lock()
	pool := c.cellPools[c.routes.Load().CellMap().Directory]
	c.mutex.Unlock()
	if pool == nil {
		return
	}
	cellMap, err := fetchCellMap(ctx, "", pool)
	if err != nil {
		return
	}
	c.mutex.Lock()
	known := *c.routes.Load().CellMap()
	known.Revision, known.Moves = min(known.Revision, cellMap.Revision), cellMap.Moves
	c.routes.Store(cellmap.NewIndex(known))
	c.mutex.Unlock()
	_ = c.updateRoutesFrom(pool.nodes[0].url, &cellMap) // The next redirect reports an invalid cell map.
}

// checkRoute returns a redirect if cluster no longer belongs to the cell of pool, which has failed a request for it.
func (c *Client) checkRoute(cluster string, pool *nodePool) error {
	if cluster == "" || len(c.routes.Load().CellMap().Cells) == 0 && c.fleetCopy.current.Load() == nil {
		return nil
	}
	if c.findPool(cluster).hasSameNodes(pool) {
		go c.refreshRoutes(context.Background(), cluster, pool)
		return nil
	}
	return newRedirect(pool, cluster, c.routes.Load().CellMap())
}

// newRedirect returns the reply that the nodes of pool would give for cluster if they knew cellMap.
func newRedirect(pool *nodePool, cluster string, cellMap *api.CellMap) error {
	reply := api.Error{Message: "cluster " + cluster + " is in another cell", CellMap: cellMap}
	return &StatusError{Server: pool.nodes[0].url, StatusCode: http.StatusTemporaryRedirect, Reply: reply}
}
