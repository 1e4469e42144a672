package server

import (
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

// A body above maxQueuedBodyBytes would hold one of Server.encodingSlots for too long. The memory budget admits few.
const maxQueuedBodyBytes = 2 << 20

func (s *Server) postActions(w http.ResponseWriter, r *http.Request) error {
	if err := s.node.CheckOverload(); err != nil {
		return err
	}
	reserved := &reservation{budget: &s.bodyBudget}
	defer reserved.release()
	body, err := s.readBody(w, r, reserved)
	if err != nil {
		return err
	}
	request, reply, err := s.encodeBody(r, body, reserved)
	if err != nil {
		return err
	}
	if err := s.commitActions(r, r.Header.Get(api.HeaderLeaseHolder), request, reserved); err != nil {
		return err
	}
	w.Header().Set(api.HeaderLeader, strconv.FormatBool(s.node.IsControlLeader()))
	if s.hasArchive() {
		w.Header().Set(api.HeaderArchive, "true")
	}
	return writeJSON(w, reply)
}

// encodeBody parses and encodes the actions of a request. Large bodies take turns, because a goroutine for each would
// take the cores from the evaluation, and would reorder them (journal/backlog-speed.md).
func (s *Server) encodeBody(r *http.Request, body []byte, reserved *reservation) (_ *ingest.Request, reply api.Acknowledgement, err error) {
	if len(body) >= minReusedBytes && len(body) <= maxQueuedBodyBytes {
		if err := s.encodingSlots.Acquire(r.Context(), 1); err != nil {
			return nil, reply, err
		}
		defer s.encodingSlots.Release(1)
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
	return ingest.NewRequest(actions), reply, nil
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

// commitActions may recycle the memory of actions.
func (s *Server) commitActions(r *http.Request, leaseHolder string, request *ingest.Request, reserved *reservation) error {
	err := s.submitActions(r, leaseHolder, request, reserved)
	if errors.Is(err, context.DeadlineExceeded) {
		return newHTTPError(http.StatusServiceUnavailable, "no majority confirmed the actions within %s", commitTimeout)
	}
	return err
}

func (s *Server) submitActions(r *http.Request, leaseHolder string, request *ingest.Request, reserved *reservation) error {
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
		err = s.checkLeaseHolder(ctx, leaseHolder, clusters)
	}
	if err != nil {
		return err
	}
	if reserved.parser != nil {
		reserved.recycleMemory(int64(request.MeasureEncodedBytes()))
	}
	if err := s.node.Submit(ctx, request); err != nil || ownership.OwnsAllClusters() {
		return err
	}
	// A move exports only what was committed before its fence. If the control log has no fence after the
	// commit, every later export includes these actions.
	if err := s.controlBarrier.wait(ctx, s.node.ConfirmRead); err != nil {
		return err
	}
	return ownership.RecheckClusters(clusters, admittedBy)
}

// commitActionsAsync is commitActions with a callback and without a lease. It does not block, and so assigns no new cluster. If it returns
// an error, it does not call done.
func (s *Server) commitActionsAsync(r *http.Request, request *ingest.Request, done func(error)) error {
	ownership := s.options.Ownership
	clusters, admittedBy, err := s.admitRequest(r, "", request, ownership.CheckClusters)
	if err != nil {
		return err
	}
	s.node.SubmitAsync(request, func(err error) {
		if err != nil || ownership.OwnsAllClusters() {
			done(err)
			return
		}
		s.controlBarrier.waitAsync(s.node.ConfirmRead, func(err error) {
			if err == nil {
				err = ownership.RecheckClusters(clusters, admittedBy)
			}
			done(err)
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
