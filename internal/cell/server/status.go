package server

import (
	"net/http"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

// probeReply is the body of a successful health or readiness probe.
type probeReply struct {
	Status string `json:"status"`
	fleet.InstanceDigests
}

func (s *Server) getHealth(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, probeReply{Status: "ok"})
}

func (s *Server) getReadiness(w http.ResponseWriter, _ *http.Request) error {
	if !s.node.Ready() {
		return newHTTPError(http.StatusServiceUnavailable, "the node is catching up or has no quorum")
	}
	if s.node.IsHistoryAtRisk() {
		return newHTTPError(http.StatusServiceUnavailable, "the node is still fetching older history, which only a minority of the members has")
	}
	s.options.Ownership.RecordStart()
	return writeJSON(w, probeReply{"ok", s.options.Ownership.GetInstanceDigests()})
}

// getStatus shows a write token only its own clusters.
func (s *Server) getStatus(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	selectedCluster := p.getCluster()
	selectedName, _ := action.SplitEpoch(selectedCluster)
	var status api.Status
	err := s.readCluster(r, p, selectedCluster, nil, func() error {
		if selectedCluster != "" {
			if err := checkClusterAccess(r, selectedCluster); err != nil {
				return err
			}
		}
		s.waitForNewProof(r.Context())
		status = s.selectStatus(r.Context(), s.reader.GetClusterStatus(selectedName))
		return nil
	})
	if err != nil {
		return err
	}
	status.Clusters = slices.DeleteFunc(status.Clusters, func(cluster api.ClusterStatus) bool {
		return !action.SelectsCluster(selectedName, cluster.Cluster) // The annotation adds the clusters that a restore has lost.
	})
	if own := getScope(r.Context()); own != nil && selectedCluster == "" && status.Cell != "" {
		status.RemoteClusterCount = own.CountRemoteClusters(s.options.Ownership.Index().CellMap(), status.Cell)
	}
	if token := getWriteToken(r); token != nil {
		status.Health = api.Health{FeatureVersion: status.FeatureVersion} // A source may send only what that version has.
		status.Clusters = slices.DeleteFunc(status.Clusters, func(cluster api.ClusterStatus) bool {
			return !token.CoversCluster(cluster.Cluster)
		})
	}
	return writeJSON(w, status)
}
