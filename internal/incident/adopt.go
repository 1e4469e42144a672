package incident

import (
	"context"
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Adopt continues, on this cell, those open incidents of another cell that belong to a cluster which has moved here.
// The other cell retires its own, so each gets an ID with the generation of the move. Adopt can be repeated.
func Adopt(ctx context.Context, proposer Proposer, incidents []api.Incident, cluster string, generation uint64) error {
	for _, adopted := range incidents {
		if adopted.Rule == api.IncidentClusterUnchecked || !action.SelectsCluster(cluster, adopted.Cluster) {
			continue
		}
		adopted.ID = fmt.Sprintf("%s:%s:move-%d", adopted.FirstAlertID, adopted.Rule, generation)
		if err := proposeCommand(ctx, proposer, command{Open: []api.Incident{adopted}}); err != nil {
			return err
		}
	}
	return nil
}
