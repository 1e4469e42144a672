package intervals

import (
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// The rows of this file are stored in the archive, and docs/reference/intervals.md describes them. Times are Unix microseconds.

// Interval is one constant charge of one holder, within the time of one Query.
type Interval struct {
	Tenant    string `parquet:"tenant,dict"`
	Cluster   string `parquet:"cluster,dict"`
	Namespace string `parquet:"namespace,dict"`
	Name      string `parquet:"name"`
	Pod       string `parquet:"pod"`
	Claim     string `parquet:"claim"`
	Node      string `parquet:"node,dict"`
	Pool      string `parquet:"pool,dict"`
	Device    string `parquet:"device,dict"`
	Kind      string `parquet:"kind,dict"`
	Resource  string `parquet:"resource,dict"`
	Unit      string `parquet:"unit,dict"`
	// Amount is in whole units.
	Amount    float64 `parquet:"amount"`
	StartTime int64   `parquet:"start_time,timestamp(microsecond)"`
	EndTime   int64   `parquet:"end_time,timestamp(microsecond)"`
}

// UsageKey identifies a UsageTotal.
type UsageKey struct {
	Tenant  string `parquet:"tenant,dict"`
	Cluster string `parquet:"cluster,dict"`
	Kind    string `parquet:"kind,dict"`
	// Driver is the getDriver of the pools.
	Driver   string `parquet:"driver,dict"`
	Resource string `parquet:"resource,dict"`
	Unit     string `parquet:"unit,dict"`
}

// UsageTotal is the integral of some intervals.
type UsageTotal struct {
	UsageKey
	UnitMicroseconds float64 `parquet:"unit_microseconds"`
}

// Violation is one rule that one action has broken.
type Violation struct {
	// Tenant is the one that the action states, and Tenants are the affected ones.
	Tenant   string   `parquet:"tenant,dict"`
	Tenants  []string `parquet:"tenants,list"`
	Cluster  string   `parquet:"cluster,dict"`
	ID       string   `parquet:"id"`
	Time     int64    `parquet:"time,timestamp(microsecond)"`
	Rule     string   `parquet:"rule,dict"`
	Severity string   `parquet:"severity,dict"`
	Actor    string   `parquet:"actor,dict"`
	Summary  string   `parquet:"summary"`
	// MayOmitTenants is api.Alert.MayOmitTenants.
	MayOmitTenants bool `parquet:"may_omit_tenants"`
}

// newViolation describes one of the rules of alert.
func newViolation(clusterName string, alert *api.Alert, rule api.Rule, at time.Time) Violation {
	violation := Violation{
		Tenant: alert.Tenant, Cluster: clusterName, ID: alert.ID, Time: at.UnixMicro(), Rule: string(rule), Severity: string(alert.Severity), Actor: alert.Actor,
	}
	violation.Tenants, violation.MayOmitTenants = rules.ListRuleTenants(alert, rule), alert.MayOmitTenants()
	if index := slices.IndexFunc(alert.Evidence, func(evidence api.Evidence) bool { return evidence.Rule == rule }); index >= 0 {
		violation.Summary = alert.Evidence[index].Summary
	}
	return violation
}

// getDriver returns the start of a pool's name through the first slash, if that is a domain name as those of Kubernetes'
// drivers are, and otherwise "". So totals stay small if the names of pools start with their node.
func getDriver(pool string) string {
	if driver := pool[:strings.IndexByte(pool, '/')+1]; strings.Contains(driver, ".") {
		return driver
	}
	return ""
}

type chargeLocation struct{ node, pool, device string }

type chargeResource struct {
	kind       api.UsageKind
	name, unit string
}

// charge is the part of an Interval that differs within a holder.
type charge struct {
	location chargeLocation
	resource chargeResource
	amount   float64
}

// appendCharges appends at least one charge, in no order.
func appendCharges(charges []charge, holding *api.Holding) []charge {
	var location chargeLocation
	add := func(kind api.UsageKind, name string, value int64, statedUnit string) {
		resource := chargeResource{kind, name, action.UnitCount}
		if holding.UnitsUnknown {
			resource.unit = api.UnitUnknown
		} else if statedUnit == action.UnitBytes || statedUnit == action.UnitMilliBytes {
			resource.unit = action.UnitBytes
		}
		charges = append(charges, charge{location, resource, float64(value) / float64(amount.GetDivisor(statedUnit))})
	}
	addAll := func(kind api.UsageKind, amounts map[string]int64, units map[string]string) {
		for name, value := range amounts {
			add(kind, name, value, units[name])
		}
	}
	if holding.Claim == "" {
		location = chargeLocation{node: holding.Node}
		if addAll(api.UsageRequest, holding.Requests, holding.Units); len(holding.Requests) == 0 {
			add(api.UsageRequest, "", 0, "")
		}
	}
	for _, held := range holding.Devices {
		location = chargeLocation{held.Node, held.Pool, held.Device}
		switch held.Hold {
		case api.HoldExclusive:
			add(api.UsageDevice, string(held.Hold), 1, "")
			addAll(api.UsageCounter, held.Consumes, held.Units)
		case api.HoldShare:
			add(api.UsageDevice, string(held.Hold), 1, "")
			addAll(api.UsageShare, held.Amounts, held.Units)
		default:
			add(api.UsageDevice, string(held.Hold), 0, "")
		}
	}
	return charges
}
