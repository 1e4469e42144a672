package client

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"github.com/to-harbor/plimsoll/api"
)

// AddMember adds a node, whose peers reach it at address, to the cell. It votes once it has caught up.
func (c *Client) AddMember(ctx context.Context, name, address string) error {
	return c.Call(ctx, http.MethodPut, "/v1/members/"+url.PathEscape(name), api.AddMemberRequest{Address: address}, nil)
}

// RemoveMember removes a node from the cell.
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, "/v1/members/"+url.PathEscape(name), nil, nil)
}

// ForceRecovery makes a starting node stop waiting for its awaited peers, which can lose acknowledged actions.
// Options.Servers should name only that node.
func (c *Client) ForceRecovery(ctx context.Context) error {
	return c.Call(ctx, http.MethodPost, "/v1/recovery/force", struct{}{}, nil)
}

// DownloadBackup returns an archive of the cell that includes every action acknowledged before the call.
// The caller must close it.
func (c *Client) DownloadBackup(ctx context.Context) (io.ReadCloser, error) {
	return c.Download(ctx, "", "/v1/backup")
}

// DownloadExport returns the actions of cluster with from <= version <= to and their starting ledger, as a file for
// "plimsoll check". A from of 0 selects the oldest version in the node's history. The caller must close the result.
func (c *Client) DownloadExport(ctx context.Context, cluster string, from, to int64) (io.ReadCloser, error) {
	return c.Download(ctx, cluster, "/v1/export?"+encodeRange(cluster, from, to).Encode())
}
