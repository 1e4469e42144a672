package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/to-harbor/plimsoll/api"
)

// DescribeCluster returns the epochs, the generation and the size of the cluster name, which has no epoch suffix.
func (c *Client) DescribeCluster(ctx context.Context, name string) (api.Cluster, error) {
	var described api.Cluster
	err := c.fetchDocument(ctx, name, newQuery("/v1/clusters/"+url.PathEscape(name), nil), &described)
	return described, err
}

// DeleteCluster deletes the ledger, the verdicts and the lease of the cluster name, with all its epochs. Its alerts stay
// in the feed. It fails with status 409 unless the cluster still has generation, which DescribeCluster returns.
func (c *Client) DeleteCluster(ctx context.Context, name string, generation uint64) error {
	path := fmt.Sprintf("/v1/clusters/%s?generation=%d", url.PathEscape(name), generation)
	return c.fetchDocument(ctx, name, &request{method: http.MethodDelete, path: path, timeout: queryTimeout}, nil)
}

// DeleteStaleHistory deletes what the addressed cell has of the cluster name, which another cell owns. It fails with status 409
// at the owner.
func (c *Client) DeleteStaleHistory(ctx context.Context, name string) error {
	path := "/v1/clusters/" + url.PathEscape(name) + "/stale-history"
	return c.fetchDocument(ctx, "", &request{method: http.MethodDelete, path: path, timeout: queryTimeout}, nil)
}

// DownloadState returns the present ledger of the cluster name as an export without actions. The caller must close it.
func (c *Client) DownloadState(ctx context.Context, name string) (io.ReadCloser, error) {
	return c.Download(ctx, name, "/v1/clusters/"+url.PathEscape(name)+"/state")
}
