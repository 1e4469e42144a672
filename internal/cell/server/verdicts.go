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
	query.store, err = s.beginRead(r.Context(), allowStale)
	if err := s.recheckOwner(query.cluster, err); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return query.store.ScanVerdicts(query.cluster, query.from, query.to, stream.writeLines)
	})
}

// getWindow needs no proof for unchecked. Any other result does, because a later source fault can end it.
func (s *Server) getWindow(w http.ResponseWriter, r *http.Request) error {
	query, err := s.readRangeQuery(readParameters(r), "cluster", "from", "to")
	if err != nil {
		return err
	}
	result, err := query.store.Window(query.cluster, query.from, query.to)
	if err == nil && result != api.WindowUnchecked {
		if query.store, err = s.confirmRead(r.Context()); err == nil {
			result, err = query.store.Window(query.cluster, query.from, query.to)
		}
	}
	window := api.Window{Result: result}
	if err == nil {
		state, _ := query.store.FindCluster(query.cluster)
		window.DisabledRules = state.DisabledRules.ListRules(query.from, query.to)
	}
	if err := s.recheckOwner(query.cluster, err); err != nil {
		return err
	}
	return writeJSON(w, window)
}
