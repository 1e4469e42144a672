package incident

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// AnnotateIncidents adds to open incidents what only status knows: that a cluster is unchecked now. The incident
// cluster-unchecked is then active, and the state of any other is known only up to the checked version.
func AnnotateIncidents(incidents []api.Incident, status *api.Status) {
	newestEpochs := status.IndexNewestEpochs()
	for index := range incidents {
		annotated := &incidents[index]
		name, _ := action.SplitEpoch(annotated.Cluster)
		cluster, isKnown := newestEpochs[name]
		if annotated.Resolution != "" || !isKnown || !cluster.IsUnchecked() {
			continue
		}
		annotated.UncheckedAfterVersion = &cluster.CheckedVersion
		if annotated.Rule == api.IncidentClusterUnchecked && len(annotated.Subjects) > 0 {
			annotated.Subjects = slices.Clone(annotated.Subjects)
			annotated.ActiveCount, annotated.Subjects[0].Active = 1, true
		}
	}
}
