package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/to-harbor/plimsoll/api"
)

// SwapLease offers lease to the cell that owns cluster, a name without an epoch, and returns the stored lease.
// After an error the swap may still take effect.
func (c *Client) SwapLease(ctx context.Context, cluster string, lease api.Lease) (api.Lease, error) {
	r := &request{method: http.MethodPost, path: "/v1/leases/" + url.PathEscape(cluster), timeout: sendTimeout, hedgeDelay: c.options.HedgeDelay}
	if err := r.setJSONBody(lease); err != nil {
		return api.Lease{}, err
	}
	var stored api.Lease
	err := c.fetchDocument(ctx, cluster, r, &stored)
	return stored, err
}
