package server

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/display"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

const (
	maxNewestAlerts = 10000
	// maxFeedWritesPerSecond bounds the CPU that all followers together take from evaluation. Above it, each
	// write carries more alerts.
	maxFeedWritesPerSecond = 40_000
)

// feedRequest holds the parameters that the feeds of a cell and of the fleet share.
type feedRequest struct {
	query             api.AlertQuery
	follow            bool
	keepAliveInterval time.Duration
}

func (p *parameters) getFeedRequest() feedRequest {
	request := feedRequest{
		query: api.AlertQuery{
			AlertFilter: api.AlertFilter{
				Cluster: p.getCluster(),
				Tenant:  p.getString("tenant"),
				Rule:    api.Rule(p.getString("rule")),
				Node:    p.getString("node"),
				Actor:   p.getString("actor"),
				Since:   p.getTime("since"),
				Until:   p.getTime("until"),
			},
			Limit:  int(p.getInteger("limit", 0, 1, math.MaxInt32)),
			Newest: int(p.getInteger("newest", 0, 1, maxNewestAlerts)),
		},
		follow:            p.getBool("follow"),
		keepAliveInterval: max(p.getDuration("keepalive", defaultKeepAliveInterval), minKeepAliveInterval),
	}
	if rule := request.query.Rule; rule != "" && !slices.Contains(api.Rules, rule) {
		p.reject("parameter rule is %.100q: expected one of %s", rule, display.JoinRules(api.Rules))
	}
	if request.query.Limit > 0 && request.query.Newest > 0 {
		p.reject("parameters limit and newest cannot be combined")
	}
	return request
}

func (s *Server) getAlerts(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	request := p.getFeedRequest()
	request.query.After = uint64(p.getInteger("after", 0, 0, math.MaxInt64))
	if err := p.check(); err != nil {
		return err
	}
	store, err := s.node.Verdicts()
	if err != nil {
		return err
	}
	if err := s.checkAlertOwner(store, request.query.Cluster); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		if request.follow {
			return s.runWithKeepAlives(r.Context(), stream, request.keepAliveInterval, func(ctx context.Context) error {
				return s.followAlerts(ctx, stream, store, request.query)
			})
		}
		_, err := store.ScanAlerts(request.query, func(_ uint64, line []byte) error { return stream.writeLines(line) })
		return err
	})
}

// checkAlertOwner redirects a filter for another cell's cluster, because an empty list would read as all-clear.
// A former owner answers, since it keeps the alerts that it raised.
func (s *Server) checkAlertOwner(store *verdict.Store, cluster string) error {
	isSelected := func(state verdict.ClusterState) bool { return action.SelectsCluster(cluster, state.Cluster) }
	if cluster == "" || slices.ContainsFunc(store.Clusters(), isSelected) {
		return nil
	}
	return s.options.Ownership.CheckRead(cluster)
}

// followAlerts keeps no queue: a slow follower only falls behind in the store.
func (s *Server) followAlerts(ctx context.Context, stream *lineStream, store *verdict.Store, query api.AlertQuery) error {
	hasLimit := query.Limit > 0
	for isFirstScan := true; ; isFirstScan = false {
		_, nextAlert := store.WatchAlerts()
		cursor, err := store.ScanAlerts(query, func(_ uint64, line []byte) error {
			query.Limit = max(query.Limit-1, 0)
			return stream.writeLines(line)
		})
		if err != nil || hasLimit && query.Limit == 0 {
			return err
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
	line, err := s.findAlert(r)
	if err != nil {
		return err
	}
	return writeJSON(w, line)
}

// findAlert returns the alert that the path parameter "id" names.
func (s *Server) findAlert(r *http.Request) (json.RawMessage, error) {
	cluster, version, err := readActionID(r)
	if err != nil {
		return nil, err
	}
	store, err := s.node.Verdicts()
	if err != nil {
		return nil, err
	}
	line, err := store.FindAlert(cluster, version)
	if err != nil {
		return nil, err
	}
	return line, nil
}

// readActionID parses the path parameter "id".
func readActionID(r *http.Request) (cluster string, version int64, err error) {
	if cluster, version, err = action.ParseID(r.PathValue("id")); err != nil {
		err = newHTTPError(http.StatusBadRequest, "%w", err)
	}
	return cluster, version, err
}
