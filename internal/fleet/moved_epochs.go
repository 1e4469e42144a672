package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/api"
)

// ReadMovedEpochs implements node.Options.ReadMovedEpochs. Its result also has the other epochs of those owners.
// It fails with ErrUnavailable unless all of them answer.
func (v *View) ReadMovedEpochs(ctx context.Context, names []string) (map[string]api.ClusterStatus, error) {
	index, owners := v.ownership.Index(), map[string]bool{}
	for _, name := range names {
		if owner := index.FindRoute(name).Cell; owner != "" && owner != v.ownership.cell && index.FindMove(name).Generation > 0 {
			owners[owner] = true
		}
	}
	epochs := map[string]api.ClusterStatus{}
	for owner := range owners {
		status, err := v.fetchReadyStatus(ctx, owner)
		if err != nil {
			// The caller's token can be limited, so this names no cluster, cell or node.
			return nil, fmt.Errorf("%w: a cluster has moved to a cell that is not ready, and which alone knows whether it has lost actions; see 'plimsoll status --fleet'", ErrUnavailable)
		}
		for _, epoch := range status.Clusters {
			epochs[epoch.Cluster] = epoch
		}
	}
	return epochs, nil
}

func (v *View) fetchReadyStatus(ctx context.Context, owner string) (api.Status, error) {
	cellClient, err := v.getClient(owner)
	if err != nil {
		return api.Status{}, err
	}
	status, err := cellClient.Status(ctx)
	if err == nil && !status.Ready {
		err = errors.New("none of its nodes is ready")
	}
	return status, err
}
