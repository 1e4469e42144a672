package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// FindMove returns the directory's newest record of cluster. Its Generation is 0 if the cluster has never left its first cell.
func (c *Client) FindMove(ctx context.Context, cluster string) (api.Move, error) {
	cellMap, err := c.CellMap(ctx)
	name, _ := action.SplitEpoch(cluster)
	return cellMap.Moves[name], err
}

// FindFormerIncidents returns the incidents of filter.Cluster that were resolved in the cells that it has left. With an
// error it still returns those of the cells that have answered. A removed cell keeps none.
func (c *Client) FindFormerIncidents(ctx context.Context, filter api.IncidentFilter) (incidents []api.Incident, err error) {
	move, err := c.FindMove(ctx, filter.Cluster)
	if err != nil || move.Generation == 0 {
		return nil, err
	}
	cells, err := c.listCellPools(ctx)
	parameters, failures := encodeIncidentFilter(filter), []error{err}
	parameters.Set("resolved", "true")
	parameters.Set("former_owner", "true")
	for _, cell := range cells {
		if cell.isRemoved || cell.name == move.To {
			continue
		}
		r := newQuery("/v1/incidents", parameters)
		r.pool = cell.pool
		if err := scanLines(ctx, c, "", r, appendTo(&incidents)); err != nil {
			failures = append(failures, fmt.Errorf("cell %s: %w", cell.name, err))
		}
	}
	// The cluster's next cell has continued an incident that has moved.
	incidents = slices.DeleteFunc(incidents, func(listed api.Incident) bool {
		return listed.Resolution == "" || listed.Resolution == api.ResolutionMoved
	})
	slices.SortStableFunc(incidents, func(a, b api.Incident) int { return b.ResolvedAt.Compare(a.ResolvedAt) })
	return incidents, errors.Join(failures...)
}
