package fleet

import (
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// CheckDeletionRedirect fails if the cell of status has its own history of the cluster name, which another cell, owner,
// checks. The operator may mean that history, and a redirected deletion would destroy the owner's.
func CheckDeletionRedirect(status api.Status, name, owner string) error {
	if status.Cell == owner {
		return nil
	}
	refusal := ErrConflict
	if !status.Ready { // The node may have yet to apply the cluster's assignment or move.
		refusal = ErrUnavailable
	}
	for _, listed := range status.Clusters {
		if base, _ := action.SplitEpoch(listed.Cluster); base == name && listed.HasReported() && listed.Reason != api.ReasonMoving {
			return fmt.Errorf("%w: cell %s has only a stale history of cluster %s, which cannot be deleted; to delete the live cluster, "+
				"use the servers of its owner, cell %s", refusal, status.Cell, name, owner)
		}
	}
	return nil
}
