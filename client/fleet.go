package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// moveHedgeDelay is long because a second node repeats the transfer that the first is still making.
const moveHedgeDelay = 30 * time.Second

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
	return scanLines(ctx, c, "", newQuery("/v1/fleet/alerts", encodeFleetQuery(cursor, query)), visit)
}

// FollowFleetAlerts is to ScanFleetAlerts what FollowAlerts is to ScanAlerts. A notice can repeat.
func (c *Client) FollowFleetAlerts(ctx context.Context, cursor string, query api.AlertQuery, visit func(api.FleetAlert) error) error {
	return followFeed(ctx, c, "/v1/fleet/alerts", encodeFleetQuery(cursor, query), query.Limit,
		func(line api.FleetAlert, parameters url.Values) (bool, error) {
			parameters.Set("cursor", line.Cursor)
			return line.Alert != nil, visit(line)
		})
}

func encodeFleetQuery(cursor string, query api.AlertQuery) url.Values {
	parameters := encodeAlertQuery(query)
	parameters.Set("cursor", cursor)
	return parameters
}

// MoveCluster moves cluster to the cell named to, or resumes that move, and retries until it is done.
func (c *Client) MoveCluster(ctx context.Context, cluster, to string) (api.Move, error) {
	r := &request{method: http.MethodPost, path: "/v1/moves", hedgeDelay: moveHedgeDelay, retry: true}
	if err := r.setJSONBody(api.MoveRequest{Cluster: cluster, To: to}); err != nil {
		return api.Move{}, err
	}
	var move api.Move
	err := c.fetchDocument(ctx, cluster, r, &move)
	return move, err
}
