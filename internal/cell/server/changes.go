package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/cell/changes"
)

// outcomeTimeout bounds the delay of a reply for the record of its outcome.
const outcomeTimeout = time.Second

// isRecorded reports whether recordRequest applies to a route. The cells call the excluded ones themselves, except for
// the configuration, whose handler records its difference, and a forced recovery, which has no quorum to record with.
func isRecorded(listed route) bool {
	method, path, _ := strings.Cut(listed.pattern, " ")
	isBetweenCells := strings.HasPrefix(path, "/v1/directory") || strings.HasPrefix(path, "/v1/moves/") && method != http.MethodDelete
	return listed.access == accessAdmin && method != http.MethodGet && !isBetweenCells && path != "/v1/config" && path != "/v1/recovery/force"
}

// recordRequest wraps handle in recordChange, with the request's body as its details.
func (s *Server) recordRequest(handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		body, err := io.ReadAll(io.LimitReader(newPacedReader(w, r), maxDocumentBytes+1))
		if err != nil {
			return describeReadError(err)
		}
		buffered := r.WithContext(r.Context())
		buffered.Body = io.NopCloser(bytes.NewReader(body))
		return s.recordChange(r, string(body), func() error { return handle(w, buffered) })
	}
}

// recordChange calls write only once the history has an entry for it, and then adds the outcome.
func (s *Server) recordChange(r *http.Request, details string, write func() error) error {
	change := api.Change{ID: rand.Text(), By: getAuthor(r), Request: r.Method + " " + r.URL.RequestURI(), Details: details, Outcome: api.ChangeUnknown}
	if s.options.Changes == nil {
		return write()
	}
	// A node that is catching up may not know the cell's feature version yet.
	if err := s.node.ConfirmRead(r.Context()); err != nil {
		return err
	}
	if !s.node.GetFeatureVersion().Has(feature.ChangeHistory) {
		s.logChange(r)
		return write()
	}
	if err := s.node.Propose(r.Context(), changes.MachineName, changes.EncodeCommand(change)); err != nil {
		return fmt.Errorf("the request was not started, because it could not be recorded: %w", err)
	}
	err := write()
	switch {
	case err == nil:
		change.Outcome = api.ChangeApplied
	case isMisdirected(err) || findStatusCode(err) < http.StatusInternalServerError:
		change.Outcome = api.ChangeRefused
	default:
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), outcomeTimeout)
	defer cancel()
	_ = s.node.Propose(ctx, changes.MachineName, changes.EncodeCommand(change)) // After an error the outcome stays unknown.
	return err
}

// logChange is the only record of a write that the history cannot take.
func (s *Server) logChange(r *http.Request) {
	s.options.Logger.Info("administrator's request", "by", getAuthor(r), "method", r.Method, "target", r.URL.RequestURI())
}

// getAuthor returns the name of the request's token, or "" if it needed none.
func getAuthor(r *http.Request) string {
	if token := getToken(r); token != nil {
		return token.Name
	}
	return ""
}

func (s *Server) getChanges(w http.ResponseWriter, r *http.Request) error {
	if err := s.node.ConfirmRead(r.Context()); err != nil {
		return err
	}
	list := api.ChangeList{Changes: []api.Change{}}
	if s.options.Changes != nil {
		list.Changes = append(list.Changes, s.options.Changes.List()...)
	}
	return writeJSON(w, list)
}
