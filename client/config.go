package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/to-harbor/plimsoll/api"
)

// GetConfigRevision returns the revision of the cell's configuration.
func (c *Client) GetConfigRevision(ctx context.Context) (uint64, error) {
	var reply api.ConfigRevision
	err := c.Call(ctx, http.MethodGet, "/v1/config/revision", nil, &reply)
	return reply.Revision, err
}

// ConfigChange holds the conditions of ApplyConfig.
type ConfigChange struct {
	// ExpectedRevision keeps an attempt that a node handles late from undoing a later change.
	ExpectedRevision uint64
	// AllowDeletion confirms a retention setting that deletes most verdicts or alerts.
	AllowDeletion bool
	// ForFleet confirms that the configuration replaces those of a fleet's cells, if they still differ.
	ForFleet bool
}

// ApplyConfig replaces the configuration with the JSON encoding of settings. It fails with status 409 if the cell has
// another revision than the expected one.
func (c *Client) ApplyConfig(ctx context.Context, settings any, change ConfigChange) error {
	path := fmt.Sprintf("/v1/config?revision=%d&allow_deletion=%t", change.ExpectedRevision, change.AllowDeletion)
	if change.ForFleet {
		path += "&fleet=true"
	}
	// At most one attempt replaces the revision, and the others then succeed without effect, so the request is hedged.
	r := &request{method: http.MethodPut, path: path, timeout: queryTimeout, hedgeDelay: queryHedgeDelay}
	if err := r.setJSONBody(settings); err != nil {
		return err
	}
	return c.fetchDocument(ctx, "", r, nil)
}

// GetOwnCounters decodes the own_counters of the cluster name into counters. It needs the role write.
func (c *Client) GetOwnCounters(ctx context.Context, name string, counters any) error {
	return c.fetchDocument(ctx, name, newQuery("/v1/clusters/"+url.PathEscape(name)+"/own-counters", nil), counters)
}
