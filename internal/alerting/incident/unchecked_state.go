package incident

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// AnnotateIncidents adds to open incidents what only status knows: that a cluster is unchecked now. The incident
// cluster-unchecked is then active, and the state of any other is known only up to the checked version.
func AnnotateIncidents(incidents []api.Incident, status *api.Status) {
	annotate := NewAnnotator(status)
	for index := range incidents {
		annotate(&incidents[index])
	}
}

// NewAnnotator returns AnnotateIncidents for one incident. It keeps only the versions of the unchecked clusters of status.
func NewAnnotator(status *api.Status) func(*api.Incident) {
	checkedVersions := map[string]int64{}
	for name, cluster := range status.IndexNewestEpochs() {
		if cluster.IsUnchecked() {
			checkedVersions[name] = cluster.CheckedVersion
		}
	}
	return func(annotated *api.Incident) {
		name, _ := action.SplitEpoch(annotated.Cluster)
		checkedVersion, isUnchecked := checkedVersions[name]
		if annotated.Resolution != "" || !isUnchecked {
			return
		}
		annotated.UncheckedAfterVersion = &checkedVersion
		if annotated.Rule != api.IncidentClusterUnchecked {
			return
		}
		annotated.ActiveCount = 1
		if len(annotated.Subjects) > 0 {
			annotated.Subjects = slices.Clone(annotated.Subjects)
			annotated.Subjects[0].Active = true
		}
	}
}
