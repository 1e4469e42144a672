package server

import (
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func (s *Server) getConfig(w http.ResponseWriter, r *http.Request) error {
	// A stale configuration that is edited and applied again would undo a change.
	if err := s.node.ConfirmRead(r.Context()); err != nil {
		return err
	}
	return writeJSON(w, s.node.Config())
}

func (s *Server) getConfigRevision(w http.ResponseWriter, r *http.Request) error {
	if err := s.node.ConfirmRead(r.Context()); err != nil {
		return err
	}
	revision, err := s.mover.GetConfigRevision(r.Context())
	if err != nil {
		return err
	}
	return writeJSON(w, api.ConfigRevision{Revision: revision})
}

func (s *Server) getOwnCounters(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("cluster")
	if err := checkClusterAccess(r, name); err != nil {
		return err
	}
	if _, err := s.options.Ownership.CheckClusters([]string{name}); err != nil && !errors.Is(err, fleet.ErrUnassigned) {
		return err
	}
	// An agent would state a stale configuration with a snapshot, and the present one with another.
	if err := s.node.ConfirmRead(r.Context()); err != nil {
		return err
	}
	return writeJSON(w, append([]config.OwnCounter{}, s.node.Config().ListOwnCounters(name)...))
}

func (s *Server) putConfig(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	expectedRevision := p.getRevision("revision")
	allowsDeletion := p.getBool("allow_deletion")
	isForFleet := p.getBool("fleet")
	if err := p.check(); err != nil {
		return err
	}
	settings, err := config.Read(newPacedReader(w, r))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return describeReadError(err)
	}
	if err != nil {
		return newHTTPError(http.StatusBadRequest, "invalid configuration: %w", err)
	}
	if s.options.CheckSecrets != nil {
		if err := s.options.CheckSecrets(settings); err != nil {
			return newHTTPError(http.StatusBadRequest, "invalid configuration: %w", err)
		}
	}
	if err := s.node.ConfirmRead(r.Context()); err != nil {
		return err
	}
	if err := s.options.Ownership.CheckFlags(); err != nil {
		return err
	}
	if err := s.node.CheckConfigGrowth(r.Context(), settings); err != nil {
		return err
	}
	if !allowsDeletion {
		if err := s.mover.CheckRetention(r.Context(), settings.Retention); err != nil {
			return err
		}
	}
	difference, err := config.FormatDifference(s.node.Config(), settings)
	if err != nil {
		return err
	}
	err = s.recordChange(r, difference, func() error { return s.mover.ApplyConfig(r.Context(), settings, expectedRevision, isForFleet) })
	if err != nil {
		return explainDefaultRevision(r, err, "revision", "GET /v1/config/revision")
	}
	return writeJSON(w, settings)
}

// explainDefaultRevision adds to a conflict that r lacks the parameter, whose current value is in source.
func explainDefaultRevision(r *http.Request, err error, parameter, source string) error {
	if findStatusCode(err) != http.StatusConflict || r.URL.Query().Has(parameter) {
		return err
	}
	return fmt.Errorf("%w; pass the parameter %s from %s, or use the plimsoll command of this release", err, parameter, source)
}
