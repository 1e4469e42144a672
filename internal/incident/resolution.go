package incident

import (
	"context"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	// findingsInterval is the least time between two scans of a cluster's findings, each of which delays evaluation.
	findingsInterval = 10 * time.Second
	// queryTimeout bounds the ledger queries for one incident, so that a blocked evaluator does not block the Monitor.
	queryTimeout = 5 * time.Second
)

// findingsScan holds the rules that had a finding in one cluster.
type findingsScan struct {
	time  time.Time
	rules map[api.Rule]bool
}

func (s findingsScan) hasCondition(rule api.Rule) bool {
	return slices.ContainsFunc(rule.ListFindingRules(), func(related api.Rule) bool { return s.rules[related] })
}

// decideResolution returns an empty resolution if the incident stays open.
func (m *Monitor) decideResolution(ctx context.Context, open *record, cluster api.ClusterStatus, now time.Time) (api.Resolution, error) {
	name, _ := action.SplitEpoch(open.Cluster)
	switch settings := m.cell.Config(); {
	case m.cell.GetDepartureGeneration(open.Cluster) > open.Generation:
		return api.ResolutionMoved, nil
	// A cluster that has moved back is listed as retired until the result of its import is committed.
	case cluster.Retired && slices.Contains(settings.RetiredClusters, name):
		return api.ResolutionRetired, nil
	case cluster.Retired || cluster.State != api.StateCurrent || now.Sub(open.UpdatedAt) < settings.Incidents.GetResolveAfter():
		return "", nil
	case open.Rule == api.IncidentClusterUnchecked || settings.Rules[open.Rule].Mode == config.ModeOff:
		return api.ResolutionCleared, nil
	case isHiddenByCoverage(open.Rule, cluster.Coverage):
		return "", nil
	}
	if isCleared, err := m.isCleared(ctx, open, cluster.Cluster, now); err != nil || !isCleared {
		return "", err
	}
	return api.ResolutionCleared, nil
}

// isHiddenByCoverage reports whether the ledger may lack the objects that are in the condition of rule, because the
// source cannot read them. A missing policy cannot hide an unprotected namespace.
func isHiddenByCoverage(rule api.Rule, coverage []action.CoverageGap) bool {
	return rule != api.RuleNetworkUnprotected &&
		slices.ContainsFunc(coverage, func(gap action.CoverageGap) bool { return slices.Contains(gap.Rules, string(rule)) })
}

// isCleared reports whether the ledger of cluster proves that no subject of the incident is in its condition.
func (m *Monitor) isCleared(ctx context.Context, open *record, cluster string, now time.Time) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	standing, err := m.cell.IsStanding(ctx, cluster, open.Rule, open.Subjects)
	if err != nil || slices.Contains(standing, true) {
		return false, err
	}
	if !open.HasUnlistedSubjects {
		return true, nil
	}
	scan, err := m.scanFindings(ctx, cluster, now)
	// An earlier scan may predate the incident's last alert.
	return scan.time.Equal(now) && !scan.hasCondition(open.Rule), err
}

func (m *Monitor) scanFindings(ctx context.Context, cluster string, now time.Time) (findingsScan, error) {
	if scan := m.scans[cluster]; now.Sub(scan.time) < findingsInterval {
		return scan, nil
	}
	findings, err := m.cell.Findings(ctx, cluster)
	if err != nil {
		return findingsScan{}, err
	}
	scan := findingsScan{now, map[api.Rule]bool{}}
	for index := range findings {
		scan.rules[findings[index].Rule] = true
	}
	m.scans[cluster] = scan
	return scan, nil
}
