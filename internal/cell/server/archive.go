package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// Archive is the part of *archiver.Archiver that the handlers use.
type Archive interface {
	AnnotateStatus(*api.Status)
	IsEnabled() bool
	IsStartingTimeline() bool
	GetWatermark() api.Watermark
}

// timelinePollInterval separates the calls of Archive.IsStartingTimeline for one request.
const timelinePollInterval = 50 * time.Millisecond

// errStartingTimeline says that a request must be committed by a caller that can wait.
var errStartingTimeline = errors.New("the archive is starting a timeline")

func (s *Server) isStartingTimeline() bool {
	return s.options.Archive != nil && s.options.Archive.IsStartingTimeline()
}

func (s *Server) waitForTimelineStart(ctx context.Context) error {
	for s.isStartingTimeline() {
		select {
		case <-ctx.Done():
			return newHTTPError(http.StatusServiceUnavailable, "the cell is restored, and takes actions once it has archived its first checkpoint")
		case <-time.After(timelinePollInterval):
		}
	}
	return nil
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
