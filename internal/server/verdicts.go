package server

import (
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// rangeQuery is a version range of a cluster that this cell owns.
type rangeQuery struct {
	store    *verdict.Store
	cluster  string
	from, to int64
}

func (s *Server) readRangeQuery(r *http.Request, requiredNames ...string) (query rangeQuery, err error) {
	p := readParameters(r)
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
	query, err := s.readRangeQuery(r, "cluster")
	if err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return query.store.ScanVerdicts(query.cluster, query.from, query.to, stream.writeLines)
	})
}

func (s *Server) getWindow(w http.ResponseWriter, r *http.Request) error {
	query, err := s.readRangeQuery(r, "cluster", "from", "to")
	if err != nil {
		return err
	}
	result, err := query.store.Window(query.cluster, query.from, query.to)
	if err != nil {
		return err
	}
	return writeJSON(w, api.Window{Result: result})
}
