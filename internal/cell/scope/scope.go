// Package scope reduces the documents of the API to what a token with tenants or clusters may read. It is pure.
//
// A tenant's document is built from the fields that cannot name another tenant, so a new field is withheld until it is
// listed here. Free text is never copied. Every function is idempotent, because a fleet applies a scope in two cells.
package scope

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// Scope is the intersection of some tenants and some clusters. An empty list, and a nil Scope, select all.
type Scope struct {
	Tenants []string
	// Clusters lists names, and prefixes that end in "*".
	Clusters []string
}

// HasTenants reports whether s is limited to some tenants.
func (s *Scope) HasTenants() bool { return s != nil && len(s.Tenants) > 0 }

// CoversTenant reports whether s includes tenant.
func (s *Scope) CoversTenant(tenant string) bool {
	return !s.HasTenants() || slices.Contains(s.Tenants, tenant)
}

// CoversCluster reports whether s includes cluster, which may have an epoch.
func (s *Scope) CoversCluster(cluster string) bool {
	return s == nil || len(s.Clusters) == 0 ||
		cluster != "" && slices.ContainsFunc(s.Clusters, func(pattern string) bool { return cellmap.MatchPattern(pattern, cluster) })
}

// selectTenants returns the distinct names in tenants that s covers, sorted, and whether tenants has any other name.
func (s *Scope) selectTenants(tenants []string) (covered []string, hasOthers bool) {
	for _, tenant := range tenants {
		if s.CoversTenant(tenant) {
			covered = append(covered, tenant)
		} else if tenant != "" {
			hasOthers = true
		}
	}
	slices.Sort(covered)
	return slices.Compact(covered), hasOthers
}

// selectItems returns a new slice, which is nil only if items is, with the result of project for each item that it accepts.
func selectItems[T any](items []T, project func(T) (T, bool)) []T {
	selected := slices.Clone(items[:0])
	for _, item := range items {
		if projected, isVisible := project(item); isVisible {
			selected = append(selected, projected)
		}
	}
	return selected
}

// SelectDocument returns the part of a reply that s covers. It returns false if there is none, or if it has no
// projection for the type of document.
func (s *Scope) SelectDocument(document any) (any, bool) {
	switch typed := document.(type) {
	case api.Status:
		return s.SelectStatus(typed), true
	case api.FleetStatus:
		return s.selectFleetStatus(typed), true
	case api.CellMap:
		return s.selectCellMap(typed), true
	case api.Alert:
		return s.SelectAlert(typed)
	case *api.Alert:
		return s.SelectAlert(*typed)
	case *api.FleetAlert:
		return s.selectFleetAlert(*typed)
	case api.Incident:
		return s.SelectIncident(typed)
	case *api.Incident:
		return s.SelectIncident(*typed)
	case *api.FindingLine:
		finding, isVisible := s.SelectFinding(typed.Finding)
		return api.FindingLine{Finding: finding, Next: typed.Next}, isVisible
	case api.HolderList:
		typed.Holders = selectItems(typed.Holders, func(holding api.Holding) (api.Holding, bool) { return holding, s.CoversTenant(holding.Tenant) })
		return typed, s.CoversCluster(typed.Cluster)
	case api.UsageReport:
		return s.selectUsage(typed), s.CoversTenant(typed.Tenant)
	case api.Report:
		return s.selectReport(typed), s.CoversTenant(typed.Tenant)
	case api.Cluster:
		return typed, !s.HasTenants() && s.CoversCluster(typed.Name)
	case api.Window:
		if s.HasTenants() {
			typed.DisabledRules = reduceNames(typed.DisabledRules, reduceRule)
		}
		return typed, true
	case map[string]uint64: // A position in a feed.
		return typed, true
	}
	return nil, false
}

func (s *Scope) selectUsage(report api.UsageReport) api.UsageReport {
	report.Clusters = selectItems(report.Clusters, func(name string) (string, bool) { return name, s.CoversCluster(name) })
	report.Rows = selectItems(report.Rows, func(row api.ResourceHours) (api.ResourceHours, bool) { return row, s.CoversCluster(row.Cluster) })
	report.Gaps = selectItems(report.Gaps, func(gap api.HistoryGap) (api.HistoryGap, bool) {
		return gap, gap.Cluster == "" || s.CoversCluster(gap.Cluster)
	})
	return report
}

// selectCellMap keeps what a client needs to find the owner of a covered cluster.
func (s *Scope) selectCellMap(cellMap api.CellMap) api.CellMap {
	selected := api.CellMap{Revision: cellMap.Revision, Term: cellMap.Term, Directory: cellMap.Directory, Moves: map[string]api.Move{}}
	selected.Cells = selectItems(cellMap.Cells, func(cell api.Cell) (api.Cell, bool) {
		cell.Clusters = selectItems(cell.Clusters, func(pattern string) (string, bool) {
			return pattern, s.CoversCluster(strings.TrimSuffix(pattern, "*")) ||
				slices.ContainsFunc(s.Clusters, func(own string) bool { return cellmap.MatchPattern(pattern, strings.TrimSuffix(own, "*")) })
		})
		return cell, true
	})
	for name, move := range cellMap.Moves {
		if s.CoversCluster(name) {
			selected.Moves[name] = move
		}
	}
	return selected
}
