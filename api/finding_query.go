package api

import "slices"

// FindingQuery is the query of GET /v1/findings.
type FindingQuery struct {
	IncidentFilter
	// Condition, which needs Cluster, selects the finding of one condition.
	Condition ConditionKey
	// After is empty, or the Next of the previous page's last line.
	After string
	// Limit bounds the length of the page. 0 means no limit.
	Limit int
}

// FindingLine is one line of GET /v1/findings.
type FindingLine struct {
	Finding
	// Next is set in the last line of a page after which more findings may follow.
	Next string `json:"next,omitempty"`
}

// Matches reports whether finding has the query's rule, tenant and node.
func (q *FindingQuery) Matches(finding *Finding) bool {
	return (q.Rule == "" || q.Rule == finding.Rule) &&
		(q.Tenant == "" || q.Tenant == finding.Subject.Tenant || slices.Contains(finding.Tenants, q.Tenant)) &&
		(q.Node == "" || finding.involvesNode(q.Node, true))
}
