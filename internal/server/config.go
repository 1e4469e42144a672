package server

import (
	"context"
	"net/http"

	"github.com/to-harbor/plimsoll/internal/config"
)

// Configuration reads and replaces the configuration of the cell.
type Configuration interface {
	Config() *config.Config
	ApplyConfig(ctx context.Context, settings *config.Config) error
}

func (s *Server) getConfig(w http.ResponseWriter, r *http.Request) error {
	// A stale configuration that is edited and applied again would undo a change.
	if err := s.node.SyncControl(r.Context()); err != nil {
		return err
	}
	return writeJSON(w, s.options.Configuration.Config())
}

func (s *Server) putConfig(w http.ResponseWriter, r *http.Request) error {
	settings, err := config.Read(newPacedReader(w, r))
	if err != nil {
		return newHTTPError(http.StatusBadRequest, "invalid configuration: %w", err)
	}
	if err := s.options.Configuration.ApplyConfig(r.Context(), settings); err != nil {
		return err
	}
	return writeJSON(w, settings)
}
