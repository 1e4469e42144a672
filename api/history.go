package api

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// HolderFilter selects the holders that match all its non-empty fields. Pool and Device select only claims. Node selects the
// pods on a node, and the claims in the pools that it hosts.
type HolderFilter struct {
	Node, Pool, Device, Tenant string
}

// HolderQuery asks for the holders of a cluster at Time, after the action Version, or now if both are zero.
type HolderQuery struct {
	// Cluster needs its epoch suffix only with Version.
	Cluster string
	HolderFilter
	Time    time.Time
	Version int64
}

// IsPresent reports whether the query has neither a time nor a version.
func (q *HolderQuery) IsPresent() bool { return q.Time.IsZero() && q.Version == 0 }

// HolderList is the reply of GET /v1/holders. Its times are those at which the cell evaluated an action.
type HolderList struct {
	// Cluster has the epoch suffix, and Version is the last action that the ledger had applied.
	Cluster string `json:"cluster"`
	Version int64  `json:"version"`
	// Time is the time that was asked for, or that of Version.
	Time time.Time `json:"time,omitzero"`
	// FollowedVersion is the version up to which a holder without EndVersion is known to have lasted.
	FollowedVersion int64 `json:"followed_version"`
	// Gaps has the periods that make the list, or the start or the end of a holder, uncertain.
	Gaps    []HistoryGap `json:"gaps,omitempty"`
	Holders []Holding    `json:"holders"`
}

// Holding is a pod or a claim with its frozen charges.
type Holding struct {
	Pod       string `json:"pod,omitempty"`
	Claim     string `json:"claim,omitempty"`
	Namespace string `json:"namespace"`
	Name      string `json:"name,omitempty"`
	Tenant    string `json:"tenant,omitempty"`
	// Node and Requests are those of a pod.
	Node     string           `json:"node,omitempty"`
	Requests map[string]int64 `json:"requests,omitempty"`
	// Units has the unit of each request for which the node states one, or another node if this one is unknown.
	Units map[string]string `json:"units,omitempty"`
	// UnitsUnknown says that the cluster has no known node, so nothing states the units of Requests.
	UnitsUnknown bool `json:"units_unknown,omitempty"`
	// Devices has those entries of a claim that match the filter.
	Devices []HeldDevice `json:"devices,omitempty"`
	// StartVersion is the bind that set Node and Requests, or the lowest StartVersion of Devices. It is 0 for an earlier epoch.
	StartVersion int64 `json:"start_version"`
	// StartTime is zero if the replay began after StartVersion.
	StartTime time.Time `json:"start_time,omitzero"`
	// EndVersion is the action that ended the pod or changed its node or requests, or that removed the last of Devices.
	// It belongs to EndCluster if that is set, which is a later epoch.
	EndVersion int64     `json:"end_version,omitempty"`
	EndCluster string    `json:"end_cluster,omitempty"`
	EndTime    time.Time `json:"end_time,omitzero"`
	// Uncertain says that the holder's interval touches an element of HolderList.Gaps.
	Uncertain bool `json:"uncertain,omitempty"`
}

// HoldKind is the effect of a claim's entry on its device.
type HoldKind string

// The kinds. Pending and admin entries charge nothing.
const (
	HoldExclusive HoldKind = "exclusive"
	HoldShare     HoldKind = "share"
	HoldPending   HoldKind = "pending"
	HoldAdmin     HoldKind = "admin"
)

// HeldDevice is one entry of a claim.
type HeldDevice struct {
	Pool   string `json:"pool"`
	Device string `json:"device"`
	// Node hosts the pool.
	Node string   `json:"node,omitempty"`
	Hold HoldKind `json:"hold"`
	// Consumes is the frozen charge on the pool's counters. All shares of a device have the same one, which is charged once.
	Consumes map[string]int64 `json:"consumes,omitempty"`
	// Amounts is what a share charges to the capacities of its device.
	Amounts map[string]int64 `json:"amounts,omitempty"`
	// Units has the units that the pool states for Consumes and Amounts.
	Units map[string]string `json:"units,omitempty"`
	// StartVersion is the action that added the entry, or 0 for an earlier epoch.
	StartVersion int64 `json:"start_version"`
}

// GapReason says why a ledger may have differed from its cluster.
type GapReason string

// The reasons.
const (
	// GapLostWindow is for actions that the cell never evaluated.
	GapLostWindow GapReason = "lost-window"
	// GapDelayed is for actions that waited for a missing one, or for the size limit of the ledger.
	GapDelayed GapReason = "delayed"
	// GapNeedsSnapshot follows a source fault, a failed evaluation or a gap timeout.
	GapNeedsSnapshot GapReason = "needs-snapshot"
	// GapRetired is for a cluster that the configuration has retired.
	GapRetired GapReason = "retired"
	// GapMoved is for a cluster that was moving to or from another cell.
	GapMoved GapReason = "moved"
	// GapUnobserved is for the time before the first action of a cluster.
	GapUnobserved GapReason = "unobserved"
	// GapSilent is for a source that sent neither an action nor a heartbeat. A HolderList does not have it.
	GapSilent GapReason = "silent"
	// GapUncheckedActions is for actions with the verdict unchecked. Only a Report has it.
	GapUncheckedActions GapReason = "unchecked-actions"
	// GapUnarchived is for a time that the archive lacks, or that a lost window declared in such a time would include.
	GapUnarchived GapReason = "unarchived"
	// GapUncoveredClaims is for a source that could not observe claims or pools. A Report has rule periods instead.
	GapUncoveredClaims GapReason = "uncovered-claims"
	// GapUncoveredPods is GapUncoveredClaims for pods or nodes.
	GapUncoveredPods GapReason = "uncovered-pods"
	// GapRemovedCell is for a drained cell that did not answer. Only the client adds it, with Cell in place of Cluster.
	GapRemovedCell GapReason = "removed-cell"
)

// AffectsHolders reports whether a gap of this reason makes the claims of its cluster uncertain, or its pods if isClaim is false.
func (r GapReason) AffectsHolders(isClaim bool) bool {
	return r != GapUnobserved && (r != GapUncoveredClaims || isClaim) && (r != GapUncoveredPods || !isClaim)
}

// HistoryGap is a period in which the ledger of a cluster may have lacked changes.
type HistoryGap struct {
	Cluster string    `json:"cluster,omitempty"`
	Cell    string    `json:"cell,omitempty"`
	Reason  GapReason `json:"reason"`
	// From and To span the versions that the ledger lacked, if the reason has any.
	From int64 `json:"from,omitempty"`
	To   int64 `json:"to,omitempty"`
	// Since is zero if the period began before the replay, and Until if it had not ended.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// UsageQuery asks what Tenant held from Since until Until.
type UsageQuery struct {
	Tenant       string
	Since, Until time.Time
	// Cluster, unless it is empty, is the only one to count. It has no epoch suffix.
	Cluster string
	// PoolPrefix, unless it is empty, counts only the claims in pools whose name starts with it, and no pods.
	PoolPrefix string
}

// UsageReport is the reply of GET /v1/resource-hours.
type UsageReport struct {
	Tenant string    `json:"tenant"`
	Since  time.Time `json:"since"`
	// Until is that of the query, or the cell's time if that is earlier.
	Until time.Time `json:"until"`
	// OldestTime is the start of the node's history. It is after Since only if the cell has no earlier past.
	OldestTime time.Time `json:"oldest_time,omitzero"`
	// Clusters has the sorted names of the clusters that were counted during the time, also those without a row.
	Clusters []string `json:"clusters,omitempty"`
	// Rows is sorted by cluster, kind, resource and unit.
	Rows []ResourceHours `json:"rows"`
	Gaps []HistoryGap    `json:"gaps,omitempty"`
}

// UsageKind says what a row of a UsageReport counts.
type UsageKind string

// The kinds.
const (
	// UsageRequest counts a request of pods.
	UsageRequest UsageKind = "request"
	// UsageDevice counts the holds of claims. Its resource is HoldExclusive or HoldShare.
	UsageDevice UsageKind = "device"
	// UsageCounter counts the frozen charge of exclusive holds on a counter of their pools.
	UsageCounter UsageKind = "counter"
	// UsageShare counts the charge of shares on a capacity of their devices.
	UsageShare UsageKind = "share"
)

// UnitUnknown is the unit of the requests in a cluster without a known node. Their amounts count as they are stated.
const UnitUnknown = "unknown"

// ResourceHours is the integral of a tenant's charges on one resource in one cluster.
type ResourceHours struct {
	// Cluster has no epoch suffix.
	Cluster  string    `json:"cluster"`
	Kind     UsageKind `json:"kind"`
	Resource string    `json:"resource"`
	// Unit is "bytes", "count" or UnitUnknown. Thousandths and millionths are converted to those.
	Unit  string  `json:"unit"`
	Hours float64 `json:"hours"`
	// Uncertain says that UsageReport.Gaps has a period of the cluster that affects the holders of Kind, or a GapRemovedCell,
	// or that Unit is UnitUnknown.
	Uncertain bool `json:"uncertain,omitempty"`
}

// SortResourceHours puts rows in the order of UsageReport.Rows.
func SortResourceHours(rows []ResourceHours) { slices.SortFunc(rows, compareResources) }

func compareResources(a, b ResourceHours) int {
	return cmp.Or(cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Resource, b.Resource), cmp.Compare(a.Unit, b.Unit))
}

// CheckCoverage fails if the whole time of the report precedes OldestTime, so that it would read as no usage.
func (r *UsageReport) CheckCoverage() error { return checkCoverage(r.Until, r.OldestTime) }

func checkCoverage(until, oldestTime time.Time) error {
	if until.After(oldestTime) {
		return nil
	}
	return fmt.Errorf("there is no history until %s: the oldest retained time is %s", until.Format(time.RFC3339Nano), oldestTime.Format(time.RFC3339Nano))
}

// Add adds the report of another cell for the same query. A cluster that has moved is in both.
func (r *UsageReport) Add(other UsageReport) {
	if other.OldestTime.Before(r.OldestTime) {
		r.OldestTime = other.OldestTime
	}
	r.Gaps = append(r.Gaps, other.Gaps...)
	r.Clusters = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Clusters, other.Clusters))))
	rows := slices.Concat(r.Rows, other.Rows)
	SortResourceHours(rows)
	r.Rows = make([]ResourceHours, 0, len(rows))
	for _, row := range rows {
		if last := len(r.Rows) - 1; last >= 0 && compareResources(r.Rows[last], row) == 0 {
			r.Rows[last].Hours += row.Hours
			r.Rows[last].Uncertain = r.Rows[last].Uncertain || row.Uncertain
		} else {
			r.Rows = append(r.Rows, row)
		}
	}
}
