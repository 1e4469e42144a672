package client

import (
	"context"

	"github.com/to-harbor/plimsoll/api"
)

// ListLimits returns the state of each limit across clusters, over all cells.
func (c *Client) ListLimits(ctx context.Context) ([]api.LimitStatus, error) {
	var statuses []api.LimitStatus
	err := scanLines(ctx, c, "", newQuery("/v1/limits", nil), appendTo(&statuses))
	return statuses, err
}
