package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// AddMember adds a node, whose peers reach it at address, to the cell. It votes once it has caught up.
func (c *Client) AddMember(ctx context.Context, name, address string) error {
	return c.changeMembership(ctx, http.MethodPut, name, api.AddMemberRequest{Address: address})
}

// RemoveMember removes a node from the cell.
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	return c.changeMembership(ctx, http.MethodDelete, name, nil)
}

// changeMembership names the version that it changes, so that a copy of the request which waits at a paused node cannot
// undo a later change. The status can lag, and learners are promoted at any time, so it tries again after a conflict.
func (c *Client) changeMembership(ctx context.Context, method, name string, body any) error {
	const maxAttemptCount, retryDelay = 30, 100 * time.Millisecond
	for attemptCount := 1; ; attemptCount++ {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		// A node that has no cell yet reports 0. The first version is safe, because a wrong one is only refused.
		path := fmt.Sprintf("/v1/members/%s?version=%d", url.PathEscape(name), max(status.MembershipVersion, 1))
		err = c.Call(ctx, method, path, body, nil)
		if GetStatusCode(err) != http.StatusConflict || attemptCount == maxAttemptCount {
			return err
		}
		time.Sleep(retryDelay)
	}
}

// ForceRecovery makes a starting node stop waiting for its awaited peers, which can lose acknowledged actions.
// Options.Servers should name only that node.
func (c *Client) ForceRecovery(ctx context.Context) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	return c.ForceRecoveryFromStatus(ctx, status)
}

// ForceRecoveryFromStatus is ForceRecovery for the wait that status shows. It fails with status 409 if the node's wait
// has changed since, or status is older than 10 s.
func (c *Client) ForceRecoveryFromStatus(ctx context.Context, status api.Status) error {
	const path, maxAttemptCount, retryDelay = "/v1/recovery/force", 80, 100 * time.Millisecond
	if len(status.AwaitedPeers) == 0 {
		return fmt.Errorf("node %q is not waiting for any peer", status.Node)
	}
	if status.RecoveryRevision == 0 { // The node runs an earlier version.
		return c.writeAtCurrentRevision(ctx, "", newWrite(http.MethodPost, path), struct{}{}, nil)
	}
	// The node replies 503 until its peers have had time to answer.
	for attemptCount := 1; ; attemptCount++ {
		err := c.Call(ctx, http.MethodPost, fmt.Sprint(path, "?revision=", status.RecoveryRevision), struct{}{}, nil)
		if GetStatusCode(err) != http.StatusServiceUnavailable || attemptCount == maxAttemptCount {
			return err
		}
		time.Sleep(retryDelay)
	}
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
