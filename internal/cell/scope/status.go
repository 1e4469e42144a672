package scope

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// withheldCoverageReason replaces the text of a coverage gap, which can name any object.
const withheldCoverageReason = "a part of the cluster is not checked; the operator has the details"

// SelectStatus returns the covered clusters, without the health of the cell. It leaves their counts of findings and
// incidents as they are, so that they are never too low.
func (s *Scope) SelectStatus(status api.Status) api.Status {
	if s == nil {
		return status
	}
	return api.Status{
		Node: status.Node, Quorum: status.Quorum, Ready: status.Ready, BehindShards: status.BehindShards, Cell: status.Cell,
		AwaitsDirectory: status.AwaitsDirectory, LagsDirectory: status.LagsDirectory, Replaced: status.Replaced, RemoteClusterCount: status.RemoteClusterCount,
		RecentlyRestored: status.RecentlyRestored,
		Health:           api.Health{Phase: status.Phase, FeatureVersion: status.FeatureVersion},
		Clusters:         selectItems(status.Clusters, s.selectClusterStatus),
	}
}

func (s *Scope) selectClusterStatus(status api.ClusterStatus) (api.ClusterStatus, bool) {
	if !s.HasTenants() {
		return status, s.CoversCluster(status.Cluster)
	}
	return api.ClusterStatus{
		Cluster: status.Cluster, State: status.State, Reason: status.Reason, Shards: status.Shards, Retired: status.Retired,
		CheckedVersion: status.CheckedVersion, UncheckedUpToVersion: status.UncheckedUpToVersion, Reattached: status.Reattached,
		LostWindows: status.LostWindows, LostWindowCount: status.LostWindowCount, DisputedWindows: status.DisputedWindows,
		UncoveredWindows: status.UncoveredWindows, CoverageLost: status.CoverageLost, HasAuditOutage: status.HasAuditOutage,
		NeedsSnapshot: status.NeedsSnapshot, SourceFaults: status.SourceFaults, EvaluationFailed: status.EvaluationFailed,
		ExpiredUpToVersion: status.ExpiredUpToVersion, WindowsExpiredUpToVersion: status.WindowsExpiredUpToVersion,
		LedgerOverLimit: status.LedgerOverLimit, Findings: status.Findings, OpenIncidentCount: status.OpenIncidentCount,
		Coverage: selectItems(status.Coverage, func(gap action.CoverageGap) (action.CoverageGap, bool) {
			return action.CoverageGap{Reason: withheldCoverageReason, Rules: reduceNames(gap.Rules, reduceGapRule)}, true
		}),
	}, s.CoversCluster(status.Cluster)
}

// WithholdFindingCounts removes counts that can include the findings of other tenants. The cluster then reads unchecked, not clear.
func WithholdFindingCounts(status *api.ClusterStatus) {
	if status.Findings = nil; status.State == api.StateCurrent {
		status.State, status.Reason = api.StateUnchecked, api.ReasonFindingsUncounted
	}
}

func (s *Scope) selectFleetStatus(status api.FleetStatus) api.FleetStatus {
	return api.FleetStatus{
		State: status.State,
		Cells: selectItems(status.Cells, func(cell api.CellStatus) (api.CellStatus, bool) {
			return api.CellStatus{Cell: cell.Cell, State: cell.State, Reason: cell.Reason, Node: cell.Node, Error: cell.Error}, true
		}),
		Clusters: selectItems(status.Clusters, func(listed api.FleetClusterStatus) (api.FleetClusterStatus, bool) {
			selected, isVisible := s.selectClusterStatus(listed.ClusterStatus)
			// The clusters of a cell that does not answer are those of its last reply to another token.
			isCellCurrent := slices.ContainsFunc(status.Cells, func(cell api.CellStatus) bool { return cell.Cell == listed.Cell && cell.State == api.StateCurrent })
			if s.HasTenants() && !isCellCurrent {
				WithholdFindingCounts(&selected)
				selected.OpenIncidentCount = 0
			}
			return api.FleetClusterStatus{Cell: listed.Cell, ClusterStatus: selected}, isVisible
		}),
	}
}

// CountRemoteClusters returns the number of covered clusters that cellMap assigns to another cell than cellName, or lists as moving.
func (s *Scope) CountRemoteClusters(cellMap *api.CellMap, cellName string) (count int) {
	for name, move := range cellMap.Moves {
		if (move.To != cellName || !move.Done) && (!move.Deleted || move.Lost) && s.CoversCluster(name) {
			count++
		}
	}
	return count
}
