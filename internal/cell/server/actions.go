package server

import (
	"cmp"
	"context"
	"errors"
	"mime"
	"net/http"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// commitTimeout bounds the wait for a majority.
const commitTimeout = 10 * time.Second

func (s *Server) postActions(w http.ResponseWriter, r *http.Request) error {
	if err := s.node.CheckOverload(); err != nil {
		return err
	}
	if encoding, isCompressed := getContentEncoding(r); !isCompressed && encoding != "" && encoding != "identity" {
		return newHTTPError(http.StatusUnsupportedMediaType, "Content-Encoding %.100q is not zstd or gzip", encoding)
	}
	reserved := &reservation{budget: &s.bodyBudget}
	defer reserved.release()
	commit := s.commitBody
	if r.ContentLength <= action.MaxRequestBytes && estimateBodyBytes(r, int(r.ContentLength)) >= minBulkBodyBytes {
		commit = s.commitBulkBody
	}
	reply, err := commit(w, r, reserved)
	s.addGrantHeaders(w)
	if err != nil {
		return err
	}
	w.Header().Set(api.HeaderLeader, strconv.FormatBool(s.node.IsControlLeader()))
	if s.hasArchive() {
		w.Header().Set(api.HeaderArchive, "true")
	}
	return writeJSON(w, reply)
}

func (s *Server) commitBody(w http.ResponseWriter, r *http.Request, reserved *reservation) (reply api.Acknowledgement, err error) {
	body, err := reserved.readAll(newPacedReader(w, r), r.ContentLength, 0)
	if err != nil {
		return reply, err
	}
	request, reply, err := s.encodeBody(r, body, reserved, nil)
	if err != nil {
		return reply, err
	}
	return reply, s.commitActions(r, r.Header.Get(api.HeaderLeaseHolder), request)
}

// encodeBody decompresses, parses and encodes the actions of a request, in its turn. It takes open as
// encoderQueue.acquire does, and recycles the memory of body.
func (s *Server) encodeBody(r *http.Request, body []byte, reserved *reservation, open *ingest.OpenBody) (_ *ingest.Request, reply api.Acknowledgement, err error) {
	release, err := s.encoders.acquire(r.Context(), estimateBodyBytes(r, len(body)), open)
	if err != nil {
		reserved.recycleMemory(0)
		return nil, reply, err
	}
	defer release()
	if open != nil {
		open.MarkStarted()
	}
	if body, err = s.decodeContent(r, body, reserved); err != nil {
		return nil, reply, err
	}
	actions, err := parseActions(reserved, r.Header.Get("Content-Type"), body)
	if err != nil {
		return nil, reply, err
	}
	for i := range actions {
		if !actions[i].IsHeartbeat() {
			reply.Acknowledged++
		}
	}
	request := ingest.NewRequest(actions)
	reserved.recycleMemory(int64(request.MeasureEncodedBytes()))
	return request, reply, nil
}

// parseActions reads JSON lines unless contentType names the binary encoding, so curl's default type works.
func parseActions(reserved *reservation, contentType string, body []byte) ([]action.Action, error) {
	mediaType, _, _ := mime.ParseMediaType(contentType)
	if mediaType == action.ContentTypeBinary || mediaType == "application/protobuf" {
		return reserved.newParser(len(body)).ParseBinary(body)
	}
	text, err := reserved.decodeText(body)
	if err != nil {
		return nil, err
	}
	return reserved.newParser(len(text)).ParseJSONLines(text)
}

func (s *Server) commitActions(r *http.Request, leaseHolder string, request *ingest.Request) error {
	err := s.submitActions(r, leaseHolder, request)
	if errors.Is(err, context.DeadlineExceeded) {
		return newHTTPError(http.StatusServiceUnavailable, "no majority confirmed the actions within %s", commitTimeout)
	}
	return err
}

func (s *Server) submitActions(r *http.Request, leaseHolder string, request *ingest.Request) error {
	if request.CountActions() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	ownership := s.options.Ownership
	clusters, admittedBy, err := s.admitRequest(r, leaseHolder, request, func(clusters []string) (*cellmap.Index, error) {
		return s.admitClusters(ctx, clusters)
	})
	if err == nil {
		err = s.checkExpectedGrant(r)
	}
	if err == nil {
		err = s.waitForTimelineStart(ctx)
	}
	if err == nil {
		err = s.checkLeaseHolder(ctx, leaseHolder, clusters)
	}
	if err != nil {
		return err
	}
	needsBarrier := s.needsActionBarrier()
	outcome := s.node.Submit(ctx, request)
	if !acknowledgesAny(outcome) || !needsBarrier && ownership.OwnsAllClusters() {
		return outcome
	}
	// A move exports only what was committed before its fence. If the control log has no fence after the
	// commit, every later export includes these actions.
	barrier, confirm := s.selectActionBarrier()
	if err := barrier.wait(ctx, confirm); err != nil {
		return err
	}
	return cmp.Or(ownership.RecheckClusters(clusters, admittedBy), outcome)
}

// acknowledgesAny reports whether the outcome of a request says that actions are durable.
func acknowledgesAny(outcome error) bool {
	_, isPartial := errors.AsType[*ingest.PartialError](outcome)
	return outcome == nil || isPartial
}

// commitActionsAsync is commitActions with a callback and without a lease. It does not block, and so assigns no new cluster. If it returns
// an error, it does not call done.
func (s *Server) commitActionsAsync(r *http.Request, request *ingest.Request, done func(error)) error {
	ownership := s.options.Ownership
	clusters, admittedBy, err := s.admitRequest(r, "", request, ownership.CheckClusters)
	if err != nil {
		return err
	}
	if s.isStartingTimeline() {
		return errStartingTimeline
	}
	needsBarrier := s.needsActionBarrier()
	s.node.SubmitAsync(request, func(outcome error) {
		if !acknowledgesAny(outcome) || !needsBarrier && ownership.OwnsAllClusters() {
			done(outcome)
			return
		}
		barrier, confirm := s.selectActionBarrier()
		barrier.waitAsync(confirm, func(err error) {
			if err == nil {
				err = ownership.RecheckClusters(clusters, admittedBy)
			}
			done(cmp.Or(err, outcome))
		})
	})
	return nil
}

// admitRequest checks the token and the ownership. clusters is nil if neither they nor a lease depend on it.
func (s *Server) admitRequest(
	r *http.Request, leaseHolder string, request *ingest.Request, checkOwnership func([]string) (*cellmap.Index, error),
) (clusters []string, admittedBy *cellmap.Index, err error) {
	if !s.options.Ownership.OwnsAllClusters() || getWriteToken(r) != nil || leaseHolder != "" {
		clusters = request.ListClusters()
	}
	if err := checkClusterAccess(r, clusters...); err != nil {
		return nil, nil, err
	}
	admittedBy, err = checkOwnership(clusters)
	return clusters, admittedBy, err
}
