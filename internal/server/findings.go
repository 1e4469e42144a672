package server

import "net/http"

func (s *Server) getFindings(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	cluster := p.getCluster()
	if err := s.checkQuery(p, cluster); err != nil {
		return err
	}
	findings, err := s.node.Findings(r.Context(), cluster)
	if err != nil {
		return err
	}
	return writeDocuments(s, w, r, findings)
}
