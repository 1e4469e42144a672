package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

const (
	callTimeout       = 2 * time.Second
	callRetryInterval = 100 * time.Millisecond
	// outageTimeout is the time without an answer of the cell that counts as an outage.
	outageTimeout        = 10 * time.Second
	refusalRetryInterval = time.Second
	// maxPacedBytes is the backlog from which the next batch is sent without delay.
	maxPacedBytes = 32 << 10
)

// Cell is the part of *client.Client that the agent uses.
type Cell interface {
	SendBatch(ctx context.Context, batch client.Batch) error
	GetBatchInterval(cluster string) time.Duration
	ClusterStatus(ctx context.Context, cluster string) (api.Status, error)
	SwapLease(ctx context.Context, cluster string, lease api.Lease) (api.Lease, error)
}

// cellCaller adds timeouts and retries to the calls of one cluster's agent.
type cellCaller struct {
	cell         Cell
	cluster      string
	logger       *slog.Logger
	monitor      *Monitor
	retryWarning rate.Sometimes
	// reconnectionTime is when the last outage of the cell ended, in Unix nanoseconds.
	reconnectionTime atomic.Int64
	// hasFailedCall reports that the cell has been unavailable to this agent.
	hasFailedCall atomic.Bool
	// delayedContactTime is that of the cell's first answer, or nil if no call had failed before it.
	delayedContactTime atomic.Pointer[time.Time]
	// hasArchive and isRecentlyRestored are those of the newest status.
	hasArchive, isRecentlyRestored atomic.Bool
	// storedRecord is the api.Lease.Cursor of the cell's last answer, or nil.
	storedRecord atomic.Pointer[string]
}

func (c *cellCaller) swapLease(ctx context.Context, lease api.Lease) (api.Lease, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	current, err := c.cell.SwapLease(ctx, c.cluster, lease)
	if err == nil {
		c.storedRecord.Store(&current.Cursor)
		now := time.Now().UnixNano()
		if previous := c.monitor.cellContactTime.Swap(now); previous != 0 && time.Duration(now-previous) >= outageTimeout {
			c.reconnectionTime.Store(now)
		} else if previous == 0 && c.hasFailedCall.Load() {
			c.delayedContactTime.Store(new(time.Now()))
		}
	}
	return current, err
}

// getStoredCursor returns the cursor of the cell's last answer, or the zero cursor before the first.
func (c *cellCaller) getStoredCursor() cursor {
	return decodeLeaseRecord(*cmp.Or(c.storedRecord.Load(), new(""))).cursor
}

// resender is a Cell that keeps actions until they are archived.
type resender interface {
	CanResend(cluster string) bool
	CanResendSince(ctx context.Context, cluster string, acknowledgedAt time.Time) (bool, error)
	WaitForResend(ctx context.Context, cluster string) error
}

var _ resender = (*client.Client)(nil)

func (c *cellCaller) canResend() bool {
	cell, isResender := c.cell.(resender)
	return isResender && cell.CanResend(c.cluster)
}

func (c *cellCaller) canResendSince(ctx context.Context, acknowledgedAt time.Time) (bool, error) {
	if cell, isResender := c.cell.(resender); isResender {
		return cell.CanResendSince(ctx, c.cluster, acknowledgedAt)
	}
	return false, nil
}

func (c *cellCaller) waitForResend(ctx context.Context) error {
	if cell, isResender := c.cell.(resender); isResender {
		return cell.WaitForResend(ctx, c.cluster)
	}
	return nil
}

// epochStatus is the status of a cluster's newest epoch. For an unknown cluster only its name is set.
type epochStatus struct {
	api.ClusterStatus
	// evaluated is the newest epoch that has an evaluated action, or zero.
	evaluated api.ClusterStatus
}

// readNewestEpoch also returns the cell's feature version.
func (c *cellCaller) readNewestEpoch(ctx context.Context) (epochStatus, feature.Version, error) {
	status, err := c.cell.ClusterStatus(ctx, c.cluster)
	if err == nil && !status.Ready {
		err = errors.New("no node of the cell is ready")
	}
	if err == nil {
		c.hasArchive.Store(status.Archive != nil)
		c.isRecentlyRestored.Store(status.RecentlyRestored)
	}
	newest := epochStatus{ClusterStatus: status.IndexNewestEpochs()[c.cluster]}
	status.Clusters = slices.DeleteFunc(status.Clusters, func(epoch api.ClusterStatus) bool { return epoch.CheckedVersion == 0 })
	newest.evaluated = status.IndexNewestEpochs()[c.cluster]
	newest.Cluster = cmp.Or(newest.Cluster, c.cluster)
	// A node of release 0.2.0 omits the version.
	return newest, max(feature.Version(status.FeatureVersion), feature.Release020), err
}

// sendBatch repeats a batch that exceeds a limit of the cell, which its operator can raise. The cluster reads unchecked meanwhile.
func (c *cellCaller) sendBatch(ctx context.Context, batch client.Batch) error {
	defer c.monitor.refusal.Store(nil)
	return pollUntil(ctx, refusalRetryInterval, func(ctx context.Context) (bool, error) {
		err := c.cell.SendBatch(ctx, batch)
		if c.isTokenRefusedAfterContact(err) {
			return false, c.filterRetryable(ctx, err)
		}
		if client.GetStatusCode(err) != http.StatusRequestEntityTooLarge {
			return true, err
		}
		c.monitor.refusal.Store(new(err.Error()))
		c.retryWarning.Do(func() { c.logger.Error("the cell refuses a batch; retrying", "error", err) })
		return false, nil
	})
}

// isTokenRefusedAfterContact reports a refusal that must not end an agent with a buffer. Each node has its own token file and
// clock, and the agent's token file can be replaced.
func (c *cellCaller) isTokenRefusedAfterContact(err error) bool {
	code := client.GetStatusCode(err)
	return (code == http.StatusUnauthorized || code == http.StatusForbidden) && c.monitor.cellContactTime.Load() != 0
}

// filterRetryable logs an error that a retry can resolve and returns nil for it. It returns any other error.
func (c *cellCaller) filterRetryable(ctx context.Context, err error) error {
	isRetryable := client.IsRetryable(err) || client.IsRedirect(err) || c.isTokenRefusedAfterContact(err)
	if err == nil || ctx.Err() != nil || errors.Is(err, errLeaseLost) || errors.Is(err, errActionsLost) || !isRetryable {
		return err
	}
	c.hasFailedCall.Store(true)
	c.retryWarning.Do(func() { c.logger.Warn("the cell is unavailable; retrying", "error", err) })
	return nil
}

// retryCall repeats call until it succeeds or fails permanently.
func (c *cellCaller) retryCall(ctx context.Context, call func(context.Context) error) error {
	return pollUntil(ctx, callRetryInterval, func(ctx context.Context) (bool, error) {
		err := call(ctx)
		return err == nil, c.filterRetryable(ctx, err)
	})
}

// newPeriodicTask returns a task that makes call once per interval, until it fails permanently.
func (c *cellCaller) newPeriodicTask(interval time.Duration, call func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		return runPeriodically(ctx, interval, func(ctx context.Context) error { return c.filterRetryable(ctx, call(ctx)) })
	}
}
