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
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/revision"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

// maxDiscardedBytes bounds how much of a refused request's body is read.
const maxDiscardedBytes = 4 * action.MaxRequestBytes

// statusCodes maps the errors of other packages. The first match applies.
var statusCodes = []struct {
	err  error
	code int
}{
	{action.ErrTooLarge, http.StatusRequestEntityTooLarge},
	{cluster.ErrDropped, http.StatusServiceUnavailable},
	{cluster.ErrNoLedger, http.StatusNotFound},
	{node.ErrUnknownCluster, http.StatusNotFound},
	{incident.ErrNotFound, http.StatusNotFound},
	{node.ErrRejected, http.StatusConflict},
	{node.ErrTooLarge, http.StatusRequestEntityTooLarge},
	{node.ErrTooManyClusters, http.StatusRequestEntityTooLarge},
	{intervals.ErrTooManyHolders, http.StatusBadRequest},
	{node.ErrInvalid, http.StatusBadRequest},
	{node.ErrOverloaded, http.StatusTooManyRequests},
	{node.ErrUnavailable, http.StatusServiceUnavailable},
	{verdict.ErrNotFound, http.StatusNotFound},
	{verdict.ErrExpired, http.StatusGone},
	{verdict.ErrNotFetched, http.StatusServiceUnavailable},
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
	if _, isMismatch := errors.AsType[*revision.MismatchError](err); isMismatch {
		return http.StatusConflict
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

// describeError returns the status code and the body of the reply for err, and logs an internal error.
func (s *Server) describeError(routePattern string, err error) (int, api.Error) {
	code, reply := findStatusCode(err), api.Error{Message: err.Error()}
	if code == http.StatusServiceUnavailable && errors.Is(err, incident.ErrUncommitted) {
		reply.OutcomeUnknown = true
		reply.Message += "; " + api.OutcomeUnknownAdvice
	}
	if lineError, hasLine := errors.AsType[*action.LineError](err); hasLine {
		reply.Line = lineError.Line
	}
	if partial, isPartial := errors.AsType[*ingest.PartialError](err); isPartial {
		reply.RefusedClusters = partial.Clusters
	}
	if mismatch, isMismatch := errors.AsType[*revision.MismatchError](err); isMismatch {
		reply.Revision = mismatch.Current
	}
	if refusal, isFromOtherCell := errors.AsType[*client.StatusError](err); isFromOtherCell {
		reply.Revision = refusal.Reply.Revision
	}
	if misdirected, isMisdirected := errors.AsType[*fleet.MisdirectedError](err); isMisdirected {
		code, reply.CellMap = http.StatusMisdirectedRequest, misdirected.Index.CellMap()
	}
	if code == http.StatusInternalServerError {
		s.options.Logger.Error("request failed", "route", routePattern, "error", err)
	}
	return code, reply
}

// writeError replies with err and returns the status code.
func (s *Server) writeError(w http.ResponseWriter, r *http.Request, err error) int {
	code, reply := s.describeError(r.Pattern, err)
	if misdirected, isMisdirected := errors.AsType[*fleet.MisdirectedError](err); isMisdirected {
		code = setRedirect(w, r, misdirected)
	}
	if code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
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
	err := errors.Join(controller.EnableFullDuplex(), writeJSONWithCode(w, code, reply), controller.Flush())
	if err == nil {
		_, err = io.CopyN(io.Discard, newPacedReader(w, r), maxDiscardedBytes)
	}
	// In full duplex, net/http would reuse the connection after a read error. It would then parse the rest of the
	// body as a request, or panic on reaching its end.
	if !errors.Is(err, io.EOF) && w.Header().Get("Connection") == "" {
		panic(http.ErrAbortHandler)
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
