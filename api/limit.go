package api

// CellUsage is the reply of GET /v1/usage: what the tenants hold in the clusters of one cell.
type CellUsage struct {
	Clusters []ClusterUsage `json:"clusters"`
	// IsStandby is set in a cell that pages for the limits if neither the directory's cell nor a standby with a lower name answers.
	IsStandby bool `json:"is_standby,omitempty"`
	// TakenOverBreaches are those for which it has paged, until they end.
	TakenOverBreaches []LimitBreach `json:"taken_over_breaches,omitempty"`
}

// LimitBreach is a tenant that exceeds a limit across clusters.
type LimitBreach struct {
	Limit  string `json:"limit"`
	Tenant string `json:"tenant"`
}

// ClusterUsage is the share of one cluster in the fleet's limits.
type ClusterUsage struct {
	// Cluster has its epoch suffix.
	Cluster string `json:"cluster"`
	Version int64  `json:"version"`
	// Reason is set if the cluster is unchecked. It then has no Amounts.
	Reason Reason `json:"reason,omitempty"`
	// Amounts maps an identifier of what a limit counts, and a tenant, to an amount. It is absent for a cluster that has had no action.
	Amounts map[string]map[string]int64 `json:"amounts,omitzero"`
	// UncoveredRules lists the rules that the cluster's coverage gaps switch off. Amounts may lack their objects.
	UncoveredRules []Rule `json:"uncovered_rules,omitempty"`
}

// LimitState says whether the tenants keep a limit across clusters.
type LimitState string

// The states.
const (
	LimitWithin    LimitState = "within"    // every matching cluster is current and covered, and no tenant is above the limit
	LimitExceeded  LimitState = "exceeded"  // a tenant is above the limit in the current clusters alone
	LimitUnchecked LimitState = "unchecked" // neither
)

// LimitStatus is one line of GET /v1/limits.
type LimitStatus struct {
	Name  string     `json:"name"`
	State LimitState `json:"state"`
	Limit int64      `json:"limit"`
	// Unit is the display unit of all amounts.
	Unit string `json:"unit"`
	// Unchecked describes each cluster and cell whose share is unknown.
	Unchecked []string `json:"unchecked,omitempty"`
	// Tenants has those that hold anything, the largest first.
	Tenants []TenantUsage `json:"tenants,omitempty"`
}

// TenantUsage is what one tenant holds in the current clusters.
type TenantUsage struct {
	Tenant string `json:"tenant"`
	Used   int64  `json:"used"`
	// Shares has the largest first.
	Shares []ClusterShare `json:"shares"`
}

// ClusterShare is what a tenant holds in one cluster, after the action Version.
type ClusterShare struct {
	Cluster string `json:"cluster"`
	Version int64  `json:"version"`
	Amount  int64  `json:"amount"`
}
