package server

import (
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
)

func (s *Server) getVerdicts(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("cluster")
	cluster, allowStale := p.getCluster(), p.getBool("allow_stale")
	from, to := p.getVersionRange()
	var store *verdict.Store
	err := s.readCluster(r, p, cluster, s.selectConfirmation(allowStale), func() (err error) {
		store, err = s.node.Verdicts()
		return err
	})
	if err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return store.ScanVerdicts(cluster, from, to, stream.writeLines)
	})
}

// getWindow needs no proof for unchecked. Any other result does, because a later source fault can end it.
func (s *Server) getWindow(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("cluster", "from", "to")
	cluster := p.getCluster()
	from, to := p.getVersionRange()
	var window api.Window
	readWindow := func(store *verdict.Store, err error) error {
		if err != nil {
			return err
		}
		window.Result, err = store.Window(cluster, from, to)
		state, _ := store.FindCluster(cluster)
		window.DisabledRules, window.DisabledRulesIncomplete = state.DisabledRules.ListRules(from, to), state.DisabledRules.IsIncomplete(from)
		return err
	}
	err := s.readCluster(r, p, cluster, nil, func() error {
		if err := readWindow(s.node.Verdicts()); err != nil || window.Result == api.WindowUnchecked {
			return err
		}
		return readWindow(s.confirmRead(r.Context()))
	})
	if err != nil {
		return err
	}
	return writeJSON(w, window)
}
