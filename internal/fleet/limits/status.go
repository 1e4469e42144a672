// Package limits adds up what each tenant holds in the clusters of a fleet, and decides when that opens or ends an
// incident. It is pure.
//
// Clusters share no commit order, so no action is to blame for a sum. A sum counts only the clusters that are current.
// It is a lower bound, except that a cluster reads current for some seconds after its agent has stopped. A hold time
// that exceeds those keeps work that has moved from being counted twice.
package limits

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/config"
)

// CellReport is the answer of one cell.
type CellReport struct {
	Cell  string
	Usage api.CellUsage
	Err   error
	// IsPreferred is set if that cell begins the breaches, instead of the one that asks, as long as it answers.
	IsPreferred bool
}

// BuildStatus adds up the reports of all cells.
func BuildStatus(limit *config.FleetLimit, reports []CellReport) api.LimitStatus {
	status := api.LimitStatus{Name: limit.Name, State: api.LimitWithin, Unit: limit.GetUnit(), Limit: quantity.TruncateToUnit(*limit.Limit, limit.GetUnit())}
	measureID, tenants, isCounted := limit.GetID(), map[string]*api.TenantUsage{}, map[string]bool{}
	for _, report := range reports {
		if report.Err != nil {
			status.Unchecked = append(status.Unchecked, fmt.Sprintf("cell %s (%s)", report.Cell, api.ReasonCellUnreachable))
		}
		for _, cluster := range report.Usage.Clusters {
			name, _ := action.SplitEpoch(cluster.Cluster)
			amounts, isMeasured := cluster.Amounts[measureID]
			switch {
			case !config.MatchGlob(limit.Cluster, name):
			case cluster.Reason != "":
				status.Unchecked = append(status.Unchecked, fmt.Sprintf("%s after version %d (%s)", cluster.Cluster, cluster.Version, cluster.Reason))
			case cluster.Amounts != nil && !isMeasured:
				status.Unchecked = append(status.Unchecked, cluster.Cluster+" (its configuration lacks the limit)")
			case !isCounted[name]:
				// A cluster that has just moved can be in the reports of both cells.
				isCounted[name] = true
				addShares(tenants, &cluster, amounts)
				if objects := findUncoveredObjects(limit, cluster.UncoveredRules); objects != "" {
					status.Unchecked = append(status.Unchecked, fmt.Sprintf("%s (its source cannot read all %s)", cluster.Cluster, objects))
				}
			}
		}
	}
	status.Tenants = sortTenants(tenants)
	if len(status.Tenants) > 0 && status.Tenants[0].Used > status.Limit {
		status.State = api.LimitExceeded
	} else if len(status.Unchecked) > 0 {
		status.State = api.LimitUnchecked
	}
	return status
}

// ListUncoveredRules returns api.ClusterUsage.UncoveredRules. A rule that is only partly covered still has its pods and claims.
func ListUncoveredRules(gaps []action.CoverageGap) (rules []api.Rule) {
	for _, gap := range gaps {
		for _, name := range gap.Rules {
			if _, isPartial := action.ParseGapRule(name); !isPartial {
				rules = append(rules, api.Rule(name))
			}
		}
	}
	slices.Sort(rules)
	return slices.Compact(rules)
}

// findUncoveredObjects names what limit counts and the source cannot observe, or returns "". A gap names rules, so each
// kind of object is recognized by a rule that needs all of them and nothing optional.
func findUncoveredObjects(limit *config.FleetLimit, uncovered []api.Rule) string {
	switch {
	case limit.Pool != "" && (slices.Contains(uncovered, api.RuleDeviceConflict) || slices.Contains(uncovered, api.RuleCounterOvercommit)):
		return "claims and pools"
	case limit.Resource != "" && slices.Contains(uncovered, api.RuleCounterOvercommit):
		return "pods and nodes"
	}
	return ""
}

func addShares(tenants map[string]*api.TenantUsage, cluster *api.ClusterUsage, amounts map[string]int64) {
	for tenant, amount := range amounts {
		usage := cmp.Or(tenants[tenant], &api.TenantUsage{Tenant: tenant})
		usage.Used += min(amount, math.MaxInt64-usage.Used)
		usage.Shares = append(usage.Shares, api.ClusterShare{Cluster: cluster.Cluster, Version: cluster.Version, Amount: amount})
		tenants[tenant] = usage
	}
}

func sortTenants(tenants map[string]*api.TenantUsage) (sorted []api.TenantUsage) {
	for usage := range maps.Values(tenants) {
		slices.SortFunc(usage.Shares, func(a, b api.ClusterShare) int {
			return cmp.Or(cmp.Compare(b.Amount, a.Amount), cmp.Compare(a.Cluster, b.Cluster))
		})
		sorted = append(sorted, *usage)
	}
	slices.SortFunc(sorted, func(a, b api.TenantUsage) int {
		return cmp.Or(cmp.Compare(b.Used, a.Used), cmp.Compare(a.Tenant, b.Tenant))
	})
	return sorted
}
