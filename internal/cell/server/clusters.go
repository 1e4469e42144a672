package server

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func (s *Server) getCluster(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	var described api.Cluster
	err := s.reader.ReadCluster(r.Context(), name, nil, func() (err error) {
		described, err = s.node.DescribeCluster(r.Context(), name)
		if lost, isLost := s.options.Ownership.FindLostCluster(name); isLost && errors.Is(err, node.ErrUnknownCluster) {
			described, err = lost, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return writeJSON(w, described)
}

func (s *Server) getClusterState(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if err := action.ValidateClusterName(name); err != nil {
		return newHTTPError(http.StatusBadRequest, "cluster name: %w", err)
	}
	if err := s.readCluster(r, readParameters(r), name, nil, nil); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return s.reader.ReadCluster(r.Context(), name, nil, func() error { return s.node.WriteState(r.Context(), name, streamWriter{stream}) })
	})
}

func (s *Server) deleteCluster(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("generation")
	generation := p.getInteger("generation", 0, 0, math.MaxInt64)
	if err := p.check(); err != nil {
		return err
	}
	name := r.PathValue("name")
	if _, err := s.options.Ownership.CheckClusters([]string{name}); err != nil && !errors.Is(err, fleet.ErrUnassigned) {
		if redirect, isRedirect := errors.AsType[*fleet.MisdirectedError](err); isRedirect {
			status := s.reader.GetClusterStatus(name)
			return cmp.Or(fleet.CheckDeletionRedirect(status, name, redirect.Route.Cell), err)
		}
		return err
	}
	if lost, isLost := s.options.Ownership.FindLostCluster(name); isLost && lost.Generation == uint64(generation) {
		_, err := s.node.DescribeCluster(r.Context(), name)
		if errors.Is(err, node.ErrUnknownCluster) || err == nil && !slices.ContainsFunc(s.node.GetClusterStatus(name).Clusters, api.ClusterStatus.HasReported) {
			err = s.mover.DeleteLostCluster(r.Context(), lost) // The call below checks the result, and waits as any deletion does.
		}
		if err != nil {
			return err
		}
	}
	return writeEmptyReply(w, s.node.DeleteCluster(r.Context(), name, uint64(generation)))
}

// deleteStaleHistory never redirects. It reads the generation before the owner, so that it cannot delete a cluster that has
// arrived in between.
func (s *Server) deleteStaleHistory(w http.ResponseWriter, r *http.Request) error {
	if err := readParameters(r).check(); err != nil {
		return err
	}
	name := r.PathValue("name")
	described, err := s.node.DescribeCluster(r.Context(), name)
	if err != nil {
		return err
	}
	if err := s.node.ConfirmRead(r.Context()); err != nil {
		return err
	}
	_, err = s.options.Ownership.CheckClusters([]string{name})
	redirect, isRedirect := errors.AsType[*fleet.MisdirectedError](err)
	if err != nil && !isRedirect {
		return err
	}
	if !isRedirect || !fleet.HasStaleHistory(s.reader.GetClusterStatus(name), name, redirect.Route.Cell) {
		return newHTTPError(http.StatusConflict, "this cell has no stale history of cluster %s: it owns the cluster, or has none of its actions", name)
	}
	open := s.options.Incidents.List(api.IncidentFilter{Cluster: name}, false)
	if err := s.fleetView.CheckStaleIncidents(r.Context(), redirect.Route.Cell, open); err != nil {
		return err
	}
	return writeEmptyReply(w, s.node.DeleteCluster(r.Context(), name, described.Generation))
}
