package response

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// LacksCoverage reports whether the cluster of status has a loss of coverage that can concern incident. Any tenant can write an object
// that is not evaluated, which must not block the remediation of other tenants' incidents.
func LacksCoverage(status *api.ClusterStatus, incident *api.Incident) bool {
	var hasOtherTenant bool
	for _, gap := range status.Coverage {
		for _, name := range gap.Rules {
			tenant, isUnevaluated := action.ParseUnevaluatedRule(name)
			if isUnevaluated && tenant != "" && !slices.Contains(incident.Tenants, tenant) {
				hasOtherTenant = true
			} else if name != string(api.RuleCrossTenantWrite) { // The status does not say which of the other gaps are a loss.
				return status.CoverageLost
			}
		}
	}
	return status.CoverageLost && !hasOtherTenant
}
