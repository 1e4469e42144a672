package incident

import (
	"fmt"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Each tenant with objects that its source cannot evaluate has an incident of its own. A tenant can cause that, so it must neither
// hide another loss of coverage nor keep other tenants' incidents open.

// unevaluatedQualifier is in the incident's ID, which every tenant of the cluster can read.
const unevaluatedQualifier = "objects"

func newUnevaluatedCondition(tenant string) api.ConditionKey {
	return api.ConditionKey(action.FormatUnevaluatedRule(tenant))
}

func isUnevaluatedCondition(condition api.ConditionKey) bool {
	_, isUnevaluated := action.ParseUnevaluatedRule(string(condition))
	return isUnevaluated
}

// listUnevaluatedTenants returns the tenants in tracked.UncoveredRules, sorted. One is empty for objects without a tenant.
func (s *State) listUnevaluatedTenants(tracked *Cluster) (tenants []string) {
	for _, name := range tracked.UncoveredRules {
		if tenant, isUnevaluated := action.ParseUnevaluatedRule(string(name)); isUnevaluated && s.hasFeature(feature.ObjectLimits) {
			tenants = append(tenants, tenant)
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

// reportUnevaluatedObjects follows tracked.SetCoverage. It reports whether epoch.Coverage has a tenant that previousTenants lacks.
func (s *State) reportUnevaluatedObjects(tracked *Cluster, epoch *cluster.EpochOutcome, previousTenants []string) (hasNewTenant bool) {
	tenants := s.listUnevaluatedTenants(tracked)
	for _, tenant := range previousTenants {
		if _, found := slices.BinarySearch(tenants, tenant); !found {
			tracked.setCondition(newUnevaluatedCondition(tenant), false, instant{Cell: s.Time})
		}
	}
	for _, gap := range epoch.Coverage {
		for _, name := range gap.Rules {
			tenant, isUnevaluated := action.ParseUnevaluatedRule(name)
			if _, wasListed := slices.BinarySearch(previousTenants, tenant); !isUnevaluated || wasListed || len(tenants) == 0 || epoch.State.Retired {
				continue
			}
			hasNewTenant = true
			s.reportProblem(problem{
				rule: api.IncidentWindowLost, severity: api.SeverityWarning, cluster: epoch.Cluster, version: epoch.State.End,
				condition: newUnevaluatedCondition(strings.Clone(tenant)), qualifier: unevaluatedQualifier,
				summary: fmt.Sprintf("%s lost coverage: %s", epoch.Cluster, gap.Reason),
				advice:  "The cluster's windows read unchecked until these objects are made smaller or deleted. Run plimsoll status for the present ones.",
			})
		}
	}
	return hasNewTenant
}

// mayHideMember reports whether an object that is not evaluated can be in a condition of open, which the ledger then lacks. Of the
// subjects without a tenant, that affects only named counters, since the source keeps pods and claims.
func (s *State) mayHideMember(tracked *Cluster, open *Record, isChecked func(api.Rule) bool) bool {
	for _, tenant := range s.listUnevaluatedTenants(tracked) {
		if _, isAffected := slices.BinarySearch(open.Tenants, tenant); !isAffected && tenant != "" {
			continue
		}
		for index := range open.members.slots {
			member := open.members.getSubject(index)
			isOwn := member.Subject.Tenant == tenant || member.Subject.Tenant == "" && member.Subject.Family != ""
			if rules.Find(member.Rule) != nil && isChecked(member.Rule) && (isOwn || tenant == "") {
				return true
			}
		}
	}
	return false
}
