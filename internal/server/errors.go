package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/node"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// maxDiscardedBytes bounds how much of a refused request's body is read.
const maxDiscardedBytes = 4 * action.MaxRequestBytes

// statusCodes maps the errors of other packages. The first match applies.
var statusCodes = []struct {
	err  error
	code int
}{
	{action.ErrTooLarge, http.StatusRequestEntityTooLarge},
	{evaluator.ErrNoLedger, http.StatusNotFound},
	{node.ErrTooManyClusters, http.StatusRequestEntityTooLarge},
	{node.ErrInvalid, http.StatusBadRequest},
	{node.ErrOverloaded, http.StatusTooManyRequests},
	{node.ErrUnavailable, http.StatusServiceUnavailable},
	{verdict.ErrNotFound, http.StatusNotFound},
	{verdict.ErrExpired, http.StatusGone},
	{verdict.ErrClosed, http.StatusServiceUnavailable},
	{fleet.ErrInvalid, http.StatusBadRequest},
	{fleet.ErrNoOwner, http.StatusBadRequest},
	{fleet.ErrNotFound, http.StatusNotFound},
	{fleet.ErrConflict, http.StatusConflict},
	{fleet.ErrUnavailable, http.StatusServiceUnavailable},
	{context.Canceled, http.StatusServiceUnavailable},
	{context.DeadlineExceeded, http.StatusServiceUnavailable},
}

// httpError is an error with an explicit status code.
type httpError struct {
	code int
	error
}

func (e *httpError) Unwrap() error { return e.error }

func newHTTPError(code int, format string, arguments ...any) error {
	return &httpError{code, fmt.Errorf(format, arguments...)}
}

func findStatusCode(err error) int {
	if explicit, isExplicit := errors.AsType[*httpError](err); isExplicit {
		return explicit.code
	}
	for _, entry := range statusCodes {
		if errors.Is(err, entry.err) {
			return entry.code
		}
	}
	if _, isInvalid := errors.AsType[*action.LineError](err); isInvalid {
		return http.StatusBadRequest
	}
	// Another cell's refusal, such as 401 for a token that it does not know, is passed on.
	if code := client.GetStatusCode(err); code >= http.StatusBadRequest {
		return code
	}
	return http.StatusInternalServerError
}

// writeError replies with err and returns the status code.
func (s *Server) writeError(w http.ResponseWriter, r *http.Request, err error) int {
	code, reply := findStatusCode(err), api.Error{Message: err.Error()}
	if lineError, hasLine := errors.AsType[*action.LineError](err); hasLine {
		reply.Line = lineError.Line
	}
	if misdirected, isMisdirected := errors.AsType[*fleet.MisdirectedError](err); isMisdirected {
		code, reply.CellMap = setRedirect(w, r, misdirected), misdirected.Index.CellMap()
	}
	switch code {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	case http.StatusInternalServerError:
		s.options.Logger.Error("request failed", "route", r.Pattern, "error", err)
	}
	if r.ContentLength == 0 || r.Body == http.NoBody {
		_ = writeJSONWithCode(w, code, reply) // An api.Error always encodes.
	} else {
		refuseUnreadBody(w, r, code, reply)
	}
	return code
}

// refuseUnreadBody replies at once and then discards the body. A client that writes its whole body before it
// reads would otherwise get a connection reset instead of the reply.
func refuseUnreadBody(w http.ResponseWriter, r *http.Request, code int, reply api.Error) {
	controller := http.NewResponseController(w)
	// A client retries a 429 soon, so a body of a known and allowed size leaves the connection open.
	if code != http.StatusTooManyRequests || r.ContentLength < 0 || r.ContentLength > action.MaxRequestBytes {
		w.Header().Set("Connection", "close")
	}
	if errors.Join(controller.EnableFullDuplex(), writeJSONWithCode(w, code, reply), controller.Flush()) == nil {
		_, _ = io.CopyN(io.Discard, newPacedReader(w, r), maxDiscardedBytes) // After an error, net/http closes the connection.
	}
}

// setRedirect returns 307 with a Location if one other cell accepts the whole request, and otherwise 421.
func setRedirect(w http.ResponseWriter, r *http.Request, misdirected *fleet.MisdirectedError) int {
	owner, isKnown := misdirected.Index.FindCell(misdirected.Route.Cell)
	if misdirected.IsMixed || !isKnown {
		return http.StatusMisdirectedRequest
	}
	server := owner.Servers[rand.IntN(len(owner.Servers))]
	w.Header().Set("Location", strings.TrimRight(server, "/")+r.URL.RequestURI())
	return http.StatusTemporaryRedirect
}
