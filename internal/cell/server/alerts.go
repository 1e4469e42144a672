package server

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	maxNewestAlerts = 10000
	// maxFeedWritesPerSecond bounds the CPU that all followers together take from evaluation. Above it, each
	// write carries more alerts.
	maxFeedWritesPerSecond = 40_000
	// feedWriteBytes bounds one write of several alerts. In a storm, a system call for each would cost more than storing it.
	feedWriteBytes = 64 << 10
)

// feedRequest holds the parameters that the feeds of a cell and of the fleet share.
type feedRequest struct {
	query             api.AlertQuery
	follow            bool
	keepAliveInterval time.Duration
}

func (p *parameters) getAlertFilter() api.AlertFilter {
	return api.AlertFilter{
		Cluster: p.getCluster(),
		Tenant:  p.getString("tenant"),
		Rule:    p.getRule(rules.ListNames()),
		Node:    p.getString("node"),
		Actor:   p.getString("actor"),
		Since:   p.getTime("since"),
		Until:   p.getTime("until"),
	}
}

func (p *parameters) getFeedRequest(r *http.Request) feedRequest {
	request := feedRequest{
		query: api.AlertQuery{
			AlertFilter: p.getAlertFilter(),
			Limit:       int(p.getInteger("limit", 0, 1, math.MaxInt32)),
			Newest:      int(p.getInteger("newest", 0, 1, maxNewestAlerts)),
			SkipExpired: r.Header.Get(api.HeaderFeedSkipExpired) == "true",
		},
		follow:            p.getBool("follow"),
		keepAliveInterval: max(p.getDuration("keepalive", defaultKeepAliveInterval), minKeepAliveInterval),
	}
	if request.query.Limit > 0 && request.query.Newest > 0 {
		p.reject("parameters limit and newest cannot be combined")
	}
	return request
}

func (s *Server) getAlerts(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	request := p.getFeedRequest(r)
	request.query.After = uint64(p.getInteger("after", 0, 0, math.MaxInt64))
	request.query.Before = uint64(p.getInteger("before", 0, 1, math.MaxInt64))
	request.query.AllowAnyOwner = r.Header.Get(api.HeaderFeedAnyOwner) == "true"
	// A reader that may continue from its last line must ask for the older copies, since expired alerts lie between them.
	if query := &request.query; query.After == 0 && query.Limit+query.Newest == 0 && !request.follow {
		query.SkipExpired = true
	}
	if request.follow && request.query.Before != 0 {
		p.reject("parameters before and follow cannot be combined")
	}
	// A followed feed never claims to be complete, and its keep-alives say whether the node is up to date.
	allowStale := p.getBool("allow_stale") || request.follow
	if err := p.check(); err != nil {
		return err
	}
	store, err := s.beginRead(r.Context(), allowStale)
	if err != nil {
		return err
	}
	if err := s.checkAlertCursor(r.Context(), store, request.query.After); err != nil {
		return err
	}
	if err := s.checkAlertGeneration(r, store, request); err != nil {
		return err
	}
	if err := s.checkAlertOwner(r.Context(), store, request.query); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		if request.follow {
			return s.runWithKeepAlives(r.Context(), stream, request.keepAliveInterval, func(ctx context.Context) error {
				ctx, cancel := s.cancelAfterMove(ctx, request.query)
				defer cancel()
				return s.followAlerts(ctx, stream, store, request.query, hasFeedPositions(r))
			})
		}
		_, err := writeAlerts(r.Context(), streamWriter{stream}, store, request.query, func(uint64) {})
		return err
	})
}

var feedBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, feedWriteBytes) }}

// writeAlerts writes the matches of query, many in one call, and passes each seq to observe. It returns the cursor of the scan.
func writeAlerts(ctx context.Context, output io.Writer, store *verdict.Store, query api.AlertQuery, observe func(seq uint64)) (uint64, error) {
	var buffer *bufio.Writer
	cursor, err := scanAlerts(ctx, store, query, func(seq uint64, line []byte) error {
		if buffer == nil {
			buffer = feedBuffers.Get().(*bufio.Writer)
			buffer.Reset(output)
		}
		// A keep-alive must not split a line.
		if len(line) > buffer.Available() {
			if err := buffer.Flush(); err != nil {
				return err
			}
		}
		observe(seq)
		_, err := buffer.Write(line)
		return err
	})
	if buffer != nil {
		err = cmp.Or(err, buffer.Flush())
		buffer.Reset(nil)
		feedBuffers.Put(buffer)
	}
	return cursor, err
}

// checkAlertCursor refuses a cursor that no node has issued, whose reader would miss the alerts up to it. One that is
// only ahead of this node is valid once the node has caught up.
func (s *Server) checkAlertCursor(ctx context.Context, store *verdict.Store, after uint64) error {
	if lastSeq, _ := store.WatchAlerts(); after <= lastSeq {
		return nil
	}
	store, err := s.confirmRead(ctx)
	if err != nil {
		return err
	}
	if lastSeq, _ := store.WatchAlerts(); after > lastSeq {
		return newHTTPError(http.StatusConflict, "parameter after is %d, but the feed ends at seq %d: the cursor is from another cell, "+
			"or from before a restore; read the feed again from the start, and deduplicate by id", after, lastSeq)
	}
	return nil
}

// checkAlertGeneration refuses a cursor whose seq the feed has used again.
func (s *Server) checkAlertGeneration(r *http.Request, store *verdict.Store, request feedRequest) error {
	text, after := r.Header.Get(api.HeaderFeedGeneration), request.query.After
	if text == "" {
		return checkCursorWithoutGeneration(store, request)
	}
	generation, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return newHTTPError(http.StatusBadRequest, "header %s is %.100q, expected the generation of an alert or 0", api.HeaderFeedGeneration, text)
	}
	if !store.IsCursorLost(after, uint32(generation)) {
		return nil
	}
	// This node may not have published the start of generation yet.
	store, err = s.confirmRead(r.Context())
	if err == nil && store.IsCursorLost(after, uint32(generation)) {
		return newHTTPError(http.StatusConflict, "the alert with seq %d and generation %d was lost in a restore or a forced recovery, or is from another cell, "+
			"and that seq is used again; read the feed again from the start, and deduplicate by id", after, generation)
	}
	return err
}

// checkCursorWithoutGeneration refuses a seq that can be from before or after a restore. One of the former would skip alerts.
func checkCursorWithoutGeneration(store *verdict.Store, request feedRequest) error {
	query := request.query
	if !store.IsCursorAmbiguous(query.After) {
		return nil
	}
	// 'plimsoll alerts --cluster' of release 0.2.0 ends with such a query, to learn whether the cluster has moved. An
	// empty reply advances no cursor, so a reader that polls in this way is still refused at the next alert.
	if query.Cluster != "" && query.Limit == 1 && !request.follow {
		if later, err := store.ListAlerts(query); err != nil || len(later) == 0 {
			return err
		}
	}
	return newHTTPError(http.StatusConflict, "the cell has been restored or has lost data, so seq %d can name two alerts; send the generation of the alert that you read "+
		"in the header %s (--generation), or read the feed again from the start and deduplicate by id; this feed's seq %[1]d has generation %[3]d",
		query.After, api.HeaderFeedGeneration, store.FindGeneration(query.After))
}

func hasFeedPositions(r *http.Request) bool { return r.Header.Get(api.HeaderFeedPositions) == "true" }

// followAlerts keeps no queue: a slow follower only falls behind in the store.
func (s *Server) followAlerts(ctx context.Context, stream *lineStream, store *verdict.Store, query api.AlertQuery, hasPositions bool) error {
	hasLimit := query.Limit > 0
	for isFirstScan := true; ; isFirstScan = false {
		lastSeq, nextAlert := store.WatchAlerts()
		sentSeq := query.After
		var cursor uint64
		err := s.backlogScans.runScan(ctx, stream, lastSeq > query.After+maxUnlimitedBacklog, func(output io.Writer) (err error) {
			cursor, err = writeAlerts(ctx, output, store, query, func(seq uint64) { query.Limit, sentSeq = max(query.Limit-1, 0), seq })
			return err
		})
		if err != nil || hasLimit && query.Limit == 0 {
			return err
		}
		if hasPositions && cursor > sentSeq {
			position := map[string]uint64{"passed_seq": cursor}
			if generation := store.FindGeneration(cursor); generation != 0 {
				position["generation"] = uint64(generation)
			}
			if err := stream.writeDocument(position); err != nil {
				return err
			}
		}
		query.After, query.Newest = max(query.After, cursor), 0
		if isFirstScan {
			err = s.sendKeepAlive(stream)
		} else {
			err = stream.flush()
		}
		if err != nil {
			return err
		}
		time.Sleep(time.Duration(s.followerCount.Load()) * time.Second / maxFeedWritesPerSecond)
		select {
		case <-nextAlert:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Server) getAlert(w http.ResponseWriter, r *http.Request) error {
	alert, err := s.findAlert(r)
	if err != nil {
		return err
	}
	return writeJSON(w, alert)
}

// findAlert returns the alert that the path parameter "id" names, with what an audit stream has added.
func (s *Server) findAlert(r *http.Request) (alert api.Alert, err error) {
	line, err := s.readAlertLine(r)
	if err != nil {
		return alert, err
	}
	if err := json.Unmarshal(line, &alert); err != nil {
		return alert, err
	}
	alert.DeletedBy = s.options.Incidents.FindDeleter(&alert)
	return selectAlert(r.Context(), alert)
}

// selectAlert applies the scope of ctx. An alert outside it reads as absent.
func selectAlert(ctx context.Context, alert api.Alert) (api.Alert, error) {
	if selected, isVisible := getScope(ctx).SelectAlert(alert); isVisible {
		return selected, nil
	}
	return api.Alert{}, fmt.Errorf("alert %s: %w", alert.ID, verdict.ErrNotFound)
}

func (s *Server) readAlertLine(r *http.Request) (json.RawMessage, error) {
	cluster, version, err := readActionID(r)
	if err != nil {
		return nil, err
	}
	store, err := s.node.Verdicts()
	if err != nil {
		return nil, err
	}
	// An alert never changes, so only its absence needs proof.
	if line, err := store.FindAlert(cluster, version); !errors.Is(err, verdict.ErrNotFound) {
		return line, err
	}
	if store, err = s.confirmRead(r.Context()); err != nil {
		return nil, err
	}
	return store.FindAlert(cluster, version)
}

// readActionID parses the path parameter "id".
func readActionID(r *http.Request) (cluster string, version int64, err error) {
	if cluster, version, err = action.ParseID(r.PathValue("id")); err != nil {
		err = newHTTPError(http.StatusBadRequest, "%w", err)
	}
	return cluster, version, err
}
