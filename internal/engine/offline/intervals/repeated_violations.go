package intervals

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// A cell that is restored from a backup evaluates the versions after it again, and the archive has both evaluations.

// rollback says that the versions of epoch after fromVersion and through toVersion may have been evaluated twice.
type rollback struct {
	epoch                  string
	fromVersion, toVersion int64
}

// recordRollback takes the start of the replay that follows h.
func (h *ClusterHistory) recordRollback(start ChainEnd) {
	if start.Epoch != "" && start.Epoch == h.End.Epoch && start.Version < h.End.Version {
		h.rollbacks = append(h.rollbacks, rollback{start.Epoch, start.Version, h.End.Version})
	}
}

// removeRepeatedViolations keeps the first violation of each rule by each rolled-back version in report, which is normalized.
func (s *Summary) removeRepeatedViolations(report *api.Report) {
	type violationKey struct {
		id   string
		rule api.Rule
	}
	firstTimes := map[violationKey]int64{}
	report.Violations = slices.DeleteFunc(slices.Clone(report.Violations), func(listed api.Violation) bool {
		epoch, version, err := action.ParseID(listed.ID)
		name, _ := action.SplitEpoch(epoch)
		history := s.Clusters[name]
		if err != nil || history == nil || !slices.ContainsFunc(history.rollbacks, func(undone rollback) bool {
			return undone.epoch == epoch && undone.fromVersion < version && version <= undone.toVersion
		}) {
			return false
		}
		// The own rules of one evaluation have one name in the report of a tenant.
		key := violationKey{listed.ID, listed.Rule}
		if firstTime, isListed := firstTimes[key]; !isListed || firstTime == listed.Time.UnixMicro() {
			firstTimes[key] = listed.Time.UnixMicro()
			return false
		}
		report.Rules = append(report.Rules, api.CheckedTime{Cluster: name, Rule: listed.Rule, ViolationCount: -1}) // Normalize adds up the counts.
		return true
	})
	report.Normalize()
}
