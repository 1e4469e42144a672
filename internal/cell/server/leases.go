package server

import (
	"context"
	"errors"
	"net/http"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
)

func (s *Server) postLease(w http.ResponseWriter, r *http.Request) error {
	if err := action.ValidateCluster(r.PathValue("cluster")); err != nil {
		return newHTTPError(http.StatusBadRequest, "cluster: %w", err)
	}
	// All epochs of a cluster share one lease.
	cluster, _ := action.SplitEpoch(r.PathValue("cluster"))
	if err := checkClusterAccess(r, cluster); err != nil {
		return err
	}
	var request api.Lease
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	if max(len(request.Holder), len(request.Note)) > api.MaxLeaseFieldBytes || len(request.Cursor) > api.MaxLeaseCursorBytes {
		return newHTTPError(http.StatusRequestEntityTooLarge, "holder and note are limited to %d bytes each, and cursor to %d", api.MaxLeaseFieldBytes, api.MaxLeaseCursorBytes)
	}
	clusters := []string{cluster}
	admittedBy, err := s.admitClusters(r.Context(), clusters)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	stored, err := s.swapLease(ctx, cluster, request)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return newHTTPError(http.StatusServiceUnavailable, "no majority confirmed the lease within %s", commitTimeout)
	case errors.Is(err, lease.ErrFull):
		return newHTTPError(http.StatusConflict, "%w", err)
	case err != nil:
		return err
	}
	// A move exports only the swaps that precede its record in the control log, which this node has applied.
	if ownership := s.options.Ownership; !ownership.OwnsAllClusters() {
		if err := ownership.RecheckClusters(clusters, admittedBy); err != nil {
			return err
		}
	}
	return writeJSON(w, stored)
}

// swapLease commits nothing for a request of generation 0, with which a standby polls, unless the lease was never held.
func (s *Server) swapLease(ctx context.Context, cluster string, request api.Lease) (api.Lease, error) {
	if request.Generation == 0 {
		if err := s.controlBarrier.wait(ctx, s.node.ConfirmRead); err != nil {
			return api.Lease{}, err
		}
		if stored := s.options.Leases.GetLease(cluster); stored.Generation > 0 {
			return stored, nil
		}
	}
	return s.options.Leases.SwapLease(ctx, s.node, cluster, request)
}

// checkLeaseHolder implements api.HeaderLeaseHolder. The read is linearizable, so an accepted request was complete before
// any takeover, and a successor can bound its versions. The error is retryable, as in release 0.2.0: a sender learns of
// a takeover from its renewal.
func (s *Server) checkLeaseHolder(ctx context.Context, sender string, clusters []string) error {
	if sender == "" {
		return nil
	}
	if err := s.controlBarrier.wait(ctx, s.node.ConfirmRead); err != nil {
		return err
	}
	for _, cluster := range clusters {
		if name, _ := action.SplitEpoch(cluster); s.options.Leases.GetHolder(name) != sender {
			return newHTTPError(http.StatusServiceUnavailable, "%.100q does not hold the lease of cluster %s", sender, name)
		}
	}
	return nil
}
