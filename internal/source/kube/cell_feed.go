package kube

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const cellFetchTimeout = 2 * time.Second

// CellReader is the part of *client.Client that a CellFeed uses.
type CellReader interface {
	GetOwnCounters(ctx context.Context, cluster string, counters any) error
	ClusterStatus(ctx context.Context, cluster string) (api.Status, error)
}

// CellFeed follows the inputs of one cluster's mapping that its cell decides. It is safe for concurrent use.
type CellFeed struct {
	Cell    CellReader
	Cluster string
	// last is nil until the cell has answered.
	last atomic.Pointer[cellInputs]
}

// cellInputs are the fields of adapters.Options that come from the cell.
type cellInputs struct {
	ownCounters    []config.OwnCounter
	featureVersion feature.Version
}

// fetchInputs returns the last answer while the cell is unavailable, so that the agent goes on buffering actions.
// Before the first it fails, because a snapshot without the counters would drop their charges.
func (f *CellFeed) fetchInputs(ctx context.Context) (cellInputs, error) {
	fetched, err := f.requestInputs(ctx)
	switch last := f.last.Load(); {
	case err == nil:
		f.last.Store(&fetched)
		return fetched, nil
	case last != nil:
		return *last, nil
	case client.IsRetryable(err) || client.IsRedirect(err):
		return cellInputs{}, fmt.Errorf("%w: read the own counters and the feature version: %w", stream.ErrCellUnavailable, err)
	case client.GetStatusCode(err) == http.StatusUnauthorized:
		// Another node may accept the token, and would get a snapshot without the counters.
		return cellInputs{}, fmt.Errorf("%w: %w", stream.ErrUnsupported, err)
	default:
		// A cell of release 0.1.0 has no own counters. The request for the lease reports a token without permission.
		return cellInputs{featureVersion: feature.Release020}, nil
	}
}

func (f *CellFeed) requestInputs(ctx context.Context) (inputs cellInputs, err error) {
	ctx, cancel := context.WithTimeout(ctx, cellFetchTimeout)
	defer cancel()
	if err := f.Cell.GetOwnCounters(ctx, f.Cluster, &inputs.ownCounters); err != nil {
		return inputs, err
	}
	status, err := f.Cell.ClusterStatus(ctx, f.Cluster)
	if err == nil && !status.Ready {
		err = errors.New("no node of the cell is ready")
	}
	// A node of release 0.2.0 omits the version for a write token, and no later one can be active while it is a member.
	inputs.featureVersion = max(feature.Version(status.FeatureVersion), feature.Release020)
	return inputs, err
}
