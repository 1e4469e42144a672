package server

import "net/http"

func (s *Server) getIncidents(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	cluster, includeResolved := p.getCluster(), p.getBool("resolved")
	if err := s.checkQuery(p, cluster); err != nil {
		return err
	}
	// The incidents are as far behind as the verdicts.
	if _, err := s.node.Verdicts(); err != nil {
		return err
	}
	return writeDocuments(s, w, r, s.options.Incidents.List(cluster, includeResolved))
}
