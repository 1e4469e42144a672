package server

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/console"
)

func (s *Server) getConsoleAsset(w http.ResponseWriter, r *http.Request) error {
	console.ServeAsset(w, r, r.PathValue("name"))
	return nil
}

// getConsoleOverview answers also while the node is catching up, with the status alone.
func (s *Server) getConsoleOverview(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	overview := console.Overview{Cluster: p.getCluster(), Status: s.options.Ownership.AdjustStatus(s.node.Status())}
	if err := p.check(); err != nil {
		return err
	}
	if store, err := s.node.Verdicts(); err == nil {
		overview.Incidents = s.options.Incidents.List("", false)
		query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: overview.Cluster}, Newest: console.MaxRows}
		if overview.Alerts, err = store.ListAlerts(query); err != nil {
			return err
		}
		slices.Reverse(overview.Alerts)
	} else {
		overview.Status.Ready = false
	}
	return console.WriteOverview(w, &overview)
}

func (s *Server) getConsoleAlert(w http.ResponseWriter, r *http.Request) error {
	line, err := s.findAlert(r)
	if err != nil {
		return err
	}
	var alert api.Alert
	if err := json.Unmarshal(line, &alert); err != nil {
		return err
	}
	return console.WriteAlert(w, &alert, s.options.Incidents.List(alert.Cluster, true))
}
