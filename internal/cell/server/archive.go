package server

import (
	"context"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
)

// Archive is the part of *archiver.Archiver that the handlers use.
type Archive interface {
	AnnotateStatus(*api.Status)
	IsEnabled() bool
	GetWatermark() api.Watermark
}

func (s *Server) hasArchive() bool { return s.options.Archive != nil && s.options.Archive.IsEnabled() }

// getWatermark needs a quorum, because a stale count would make a source drop actions that are not archived.
func (s *Server) getWatermark(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	if err := s.controlBarrier.wait(ctx, s.node.ConfirmRead); err != nil {
		return err
	}
	if s.options.Archive == nil {
		return writeJSON(w, api.Watermark{})
	}
	return writeJSON(w, s.options.Archive.GetWatermark())
}
