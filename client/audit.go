package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/to-harbor/plimsoll/api"
)

// SendAuditReport returns once the cell that owns cluster, a name without an epoch, has stored report.
func (c *Client) SendAuditReport(ctx context.Context, cluster string, report api.AuditReport) (api.AuditReply, error) {
	r := &request{method: http.MethodPost, path: "/v1/audit/" + url.PathEscape(cluster), timeout: sendTimeout}
	var reply api.AuditReply
	if err := r.setJSONBody(report); err != nil {
		return reply, err
	}
	err := c.fetchDocument(ctx, cluster, r, &reply)
	return reply, err
}
