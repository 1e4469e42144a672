package client

import (
	"context"
	"net/url"
	"strconv"

	"github.com/to-harbor/plimsoll/api"
)

// Incidents returns the open incidents of cluster, or of the cell if it is empty, newest first. If
// includeResolved is set, the most recently resolved ones follow.
func (c *Client) Incidents(ctx context.Context, cluster string, includeResolved bool) ([]api.Incident, error) {
	var incidents []api.Incident
	query := newQuery("/v1/incidents", url.Values{"cluster": {cluster}, "resolved": {strconv.FormatBool(includeResolved)}})
	err := scanLines(ctx, c, cluster, query, appendTo(&incidents))
	return incidents, err
}
