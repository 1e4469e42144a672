package fleet

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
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

// CheckStaleIncidents fails if the cell owner has an open incident with the ID of one of stale. The deletion of a stale history
// resolves its incidents, and a receiver identifies a page by that ID.
func (v *View) CheckStaleIncidents(ctx context.Context, owner string, stale []api.Incident) error {
	for _, listed := range stale {
		var owned api.Incident
		callContext, cancel := context.WithTimeout(ctx, directoryTimeout)
		err := v.callCell(callContext, owner, http.MethodGet, "/v1/incidents/"+url.PathEscape(listed.ID), nil, &owned)
		cancel()
		switch {
		case client.GetStatusCode(err) == http.StatusNotFound:
		case err != nil:
			return err
		case owned.ResolvedAt.IsZero():
			return fmt.Errorf("%w: the stale history has the open incident %s, and so has the owner, cell %s; the deletion would resolve "+
				"the owner's page, so repeat it once that has ended", ErrConflict, listed.ID, owner)
		}
	}
	return nil
}
