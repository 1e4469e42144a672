package response

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const (
	// maxConditionCount bounds the omitted subjects of a report, which inspects each condition after each action.
	maxConditionCount   = 1000
	omittedSubjectsText = "An alert has further subjects, whose exposures are missing."
)

// listOmittedRules returns what alert omits of the rules in selected.
func listOmittedRules(alert *api.Alert, selected []api.Evidence) []api.OmittedEvidence {
	return slices.DeleteFunc(slices.Clone(alert.OmittedEvidence), func(omitted api.OmittedEvidence) bool {
		return !slices.ContainsFunc(selected, func(evidence api.Evidence) bool { return evidence.Rule == omitted.Rule })
	})
}

// findOmittedEvidence returns the evidence of the subjects that alert only counts, from the ledger after its action.
func (b *ReportBuilder) findOmittedEvidence(after *ledger.Ledger, alert *api.Alert, selected []api.Evidence) (found []api.Evidence) {
	for _, omitted := range listOmittedRules(alert, selected) {
		expectedCount := len(found) + omitted.Count
		query := ledger.FindingQuery{Rule: omitted.Rule, Limit: maxConditionCount}
		for isLastPage := false; !isLastPage && len(found) < expectedCount; isLastPage = query.After == "" {
			var findings []api.Finding
			findings, query.After = after.ListFindings(query)
			for index := range findings {
				finding := &findings[index]
				isCaused := slices.ContainsFunc(finding.Holders, func(holder api.Holder) bool { return holder.Version == alert.Version })
				if isCaused && !finding.Excepted && findEvidenceIndex(alert, finding) < 0 && len(b.conditions)+len(found) < maxConditionCount {
					key, _ := newScope(finding.Rule, finding.Subject)
					b.scopes[key], found = true, append(found, finding.Evidence)
				}
			}
		}
		if len(found) < expectedCount {
			b.addLimitation(omittedSubjectsText)
		}
	}
	return found
}
