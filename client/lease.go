package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/to-harbor/plimsoll/api"
)

// SwapLease offers lease to the cell that owns cluster, a name without an epoch, and returns the stored lease.
// After an error the swap may still take effect.
func (c *Client) SwapLease(ctx context.Context, cluster string, lease api.Lease) (api.Lease, error) {
	body, err := json.Marshal(lease)
	if err != nil {
		return api.Lease{}, err
	}
	var stored api.Lease
	err = c.fetchDocument(ctx, cluster, &request{
		method:     http.MethodPost,
		path:       "/v1/leases/" + url.PathEscape(cluster),
		header:     http.Header{"Content-Type": {"application/json"}},
		body:       body,
		timeout:    sendTimeout,
		hedgeDelay: c.options.HedgeDelay,
	}, &stored)
	return stored, err
}
