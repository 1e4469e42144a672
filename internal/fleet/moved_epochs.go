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
	index, namesByOwner := v.ownership.Index(), map[string][]string{}
	for _, name := range names {
		if owner := index.FindRoute(name).Cell; owner != "" && owner != v.ownership.cell && index.FindMove(name).Generation > 0 {
			namesByOwner[owner] = append(namesByOwner[owner], name)
		}
	}
	epochs := map[string]api.ClusterStatus{}
	for owner, moved := range namesByOwner {
		status, err := v.fetchReadyStatus(ctx, owner)
		if err != nil {
			//nolint:errorlint // The status code of the other cell is not that of this request.
			return nil, fmt.Errorf("%w: cluster %s has moved to cell %s, which alone knows whether it has lost actions since: %v", ErrUnavailable, moved[0], owner, err)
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
