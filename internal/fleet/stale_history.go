package fleet

import (
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// CheckDeletionRedirect fails if the cell of status has its own history of the cluster name, which another cell, owner,
// checks. The operator may mean that history, and a redirected deletion would destroy the owner's.
func CheckDeletionRedirect(status api.Status, name, owner string) error {
	if !HasStaleHistory(status, name, owner) {
		return nil
	}
	refusal := ErrConflict
	if !status.Ready { // The node may have yet to apply the cluster's assignment or move.
		refusal = ErrUnavailable
	}
	return fmt.Errorf("%w: cell %s has only a stale history of cluster %s; delete that with 'plimsoll clusters delete --stale', or "+
		"delete the live cluster with the servers of its owner, cell %s", refusal, status.Cell, name, owner)
}

// HasStaleHistory reports whether the cell of status has its own history of the cluster name, although owner is another cell.
func HasStaleHistory(status api.Status, name, owner string) bool {
	return status.Cell != owner && slices.ContainsFunc(status.Clusters, func(listed api.ClusterStatus) bool {
		base, _ := action.SplitEpoch(listed.Cluster)
		return base == name && listed.HasReported() && listed.Reason != api.ReasonMoving
	})
}
