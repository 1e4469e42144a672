package server

import (
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
)

// rangeQuery is a version range of a cluster that this cell owns.
type rangeQuery struct {
	store    *verdict.Store
	cluster  string
	from, to int64
}

func (s *Server) readRangeQuery(p *parameters, requiredNames ...string) (query rangeQuery, err error) {
	p.require(requiredNames...)
	query.cluster = p.getCluster()
	query.from, query.to = p.getVersionRange()
	if err := s.checkQuery(p, query.cluster); err != nil {
		return query, err
	}
	query.store, err = s.node.Verdicts()
	return query, err
}

func (s *Server) getVerdicts(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	allowStale := p.getBool("allow_stale")
	query, err := s.readRangeQuery(p, "cluster")
	if err != nil {
		return err
	}
	if query.store, err = s.beginRead(r.Context(), allowStale || query.isFinal()); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return query.store.ScanVerdicts(query.cluster, query.from, query.to, stream.writeLines)
	})
}

// isFinal reports whether no verdict can be added to the range, as one can to a lost window.
func (q *rangeQuery) isFinal() bool {
	result, err := q.store.Window(q.cluster, max(q.from, 1), q.to)
	return err == nil && result != api.WindowUnchecked
}

// getWindow needs no proof: what this node has not checked reads as unchecked.
func (s *Server) getWindow(w http.ResponseWriter, r *http.Request) error {
	query, err := s.readRangeQuery(readParameters(r), "cluster", "from", "to")
	if err != nil {
		return err
	}
	result, err := query.store.Window(query.cluster, query.from, query.to)
	if err != nil {
		return err
	}
	return writeJSON(w, api.Window{Result: result})
}
