package api

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
)

// AlertFilter selects the alerts that match all of its non-zero fields.
type AlertFilter struct {
	// Cluster without an epoch suffix matches every epoch of that cluster.
	Cluster string
	// Tenant matches the action's tenant and every tenant in the evidence. An alert with Alert.MayOmitTenants matches any tenant.
	Tenant string
	Rule   Rule
	Node   string
	Actor  string
	// Since (inclusive) and Until (exclusive) bound Alert.RaisedAt.
	Since time.Time
	Until time.Time
}

// AlertQuery is the query of GET /v1/alerts. The result is always in ascending order of Alert.Seq.
type AlertQuery struct {
	AlertFilter
	// After excludes the alerts with Seq <= After.
	After uint64
	// Generation, unless it is nil, is that of the alert After. The query fails if the cell has lost that alert.
	Generation *uint32
	// Before, unless it is 0, excludes the alerts with Seq >= Before. With Newest, it pages backwards.
	Before uint64
	// Limit keeps the oldest Limit matches. 0 means no limit.
	Limit int
	// Newest keeps the newest Newest matches. 0 means no limit.
	Newest int
	// AllowAnyOwner makes a cell answer with its own alerts of Cluster, even with none, if another cell owns that.
	// The fleet's feed sets it, so it also leaves out the alerts with FirstRaisedIn.
	AllowAnyOwner bool
	// SkipExpired passes over expired alerts instead of failing. It includes the alerts that have left the feed and that
	// their cluster still retains, so Seq can have gaps.
	SkipExpired bool
}

// Matches reports whether alert passes the filter.
func (f *AlertFilter) Matches(alert *Alert) bool {
	return action.SelectsCluster(f.Cluster, alert.Cluster) &&
		(f.Rule == "" || slices.Contains(alert.Rules, f.Rule)) &&
		(f.Actor == "" || alert.Actor == f.Actor) &&
		(f.Since.IsZero() || !alert.RaisedAt.Before(f.Since)) &&
		(f.Until.IsZero() || alert.RaisedAt.Before(f.Until)) &&
		(f.Tenant == "" || alert.MayOmitTenants() || alert.ListsTenant(f.Tenant)) &&
		(f.Node == "" || alert.involvesNode(f.Node))
}

// ListsTenant reports whether the alert or its evidence names tenant.
func (a *Alert) ListsTenant(tenant string) bool {
	return a.Tenant == tenant || slices.Contains(a.Tenants, tenant) || slices.ContainsFunc(a.Evidence, func(evidence Evidence) bool {
		return evidence.Subject.Tenant == tenant || slices.Contains(evidence.Tenants, tenant)
	})
}
