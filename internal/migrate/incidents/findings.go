package incidents

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Release 0.1.0 paged only for alerts, so it has no incident for the findings of a first snapshot, or for those that
// outlasted an exception. Ledger.ResetConditions counts them as reported, so the conversion has to page for them.

const findingPageSize = 1024

// exceptedRelease has two histories that leave equal ledgers in release 0.1.0.
var exceptedRelease = api.Uncertainty{
	Reason: "excepted-release", IfSafe: "the claim was released before the upgrade, under the exception of release-in-use",
	IfViolated: "the claim was never allocated",
}

// hasUnknownSubjects reports whether r stands for as long as its rule has any finding.
func (r *record) hasUnknownSubjects() bool {
	return r.HasUnlistedSubjects || r.Rule == api.RuleReleaseInUse
}

// indexPagedConditions returns the conditions that an open incident of the cluster name follows. The key of an empty
// subject stands for all conditions of its rule.
func (t *Tracker) indexPagedConditions(name string) map[api.ConditionKey]bool {
	isPaged := map[api.ConditionKey]bool{}
	for _, open := range t.Open {
		rule := rules.Find(open.Rule)
		if rule == nil || !action.SelectsCluster(name, open.Cluster) {
			continue
		}
		for _, findingRule := range append(slices.Clip(rule.ListFindingRules()), rule.Name) {
			for _, subject := range open.Subjects {
				isPaged[rules.NewConditionKey(findingRule, subject)] = true
				if findingRule == api.RuleReleaseInUse {
					// A pod that lists the claim can be in another namespace.
					isPaged[rules.NewConditionKey(findingRule, api.Subject{Claim: subject.Claim})] = true
				}
			}
			if open.HasUnlistedSubjects && open.Severity == api.SeverityCritical {
				isPaged[rules.NewConditionKey(findingRule, api.Subject{})] = true
			}
		}
	}
	return isPaged
}

// collectUnpagedFindings returns the critical findings of current that no open incident of the cluster name follows. It
// suppresses those that an exception covers instead, so that current announces them when that ends.
func (t *Tracker) collectUnpagedFindings(name string, current *ledger.Ledger) *ledger.Activation {
	unpaged := &ledger.Activation{Version: current.Version(), Severity: api.SeverityCritical}
	isPaged := t.indexPagedConditions(name)
	for _, counted := range slices.Clone(current.CountFindings()) {
		omitted := api.OmittedEvidence{Rule: counted.Rule, Condition: rules.NewConditionKey(counted.Rule, api.Subject{})}
		listedCount := 0
		query := ledger.FindingQuery{Rule: counted.Rule, Limit: findingPageSize}
		for hasPage := !isPaged[omitted.Condition]; hasPage; hasPage = query.After != "" {
			var findings []api.Finding
			findings, query.After = current.ListFindings(query)
			for _, finding := range findings {
				key := rules.NewConditionKey(finding.Rule, finding.Subject)
				isReleasePaged := finding.Rule == api.RuleUnallocatedClaim && isPaged[rules.NewConditionKey(api.RuleReleaseInUse, api.Subject{Claim: finding.Subject.Claim})]
				switch {
				case isPaged[key] || isReleasePaged || current.SuppressExceptedCondition(key) || finding.Severity != api.SeverityCritical:
				case listedCount < maxSubjects:
					if finding.Rule == api.RuleUnallocatedClaim && current.IsReleaseExcepted(finding.Subject) {
						finding.Uncertainty = &exceptedRelease
					}
					unpaged.Evidence = append(unpaged.Evidence, finding.Evidence)
					listedCount++
				default:
					omitted.Count++
				}
			}
		}
		if omitted.Count > 0 {
			unpaged.OmittedEvidence = append(unpaged.OmittedEvidence, omitted)
		}
	}
	return unpaged
}
