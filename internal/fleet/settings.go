package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/config"
)

// ClusterSettings summarizes the part of a cell's configuration that applies to one cluster.
type ClusterSettings struct {
	// Digests is keyed by the configuration's fields that affect verdicts.
	Digests map[string]uint64 `json:"digests"`
	// DeliveredRules lists the rules whose violations pass the filter of some receiver other than a watchdog.
	DeliveredRules   []api.Rule `json:"delivered_rules,omitempty"`
	LedgerLimitBytes int64      `json:"ledger_limit_bytes"`
	IsExpected       bool       `json:"is_expected,omitempty"`
	// IncidentRules lists the rules whose incidents some receiver gets. It is nil in the reply of an earlier version.
	IncidentRules []api.Rule `json:"incident_rules"`
	// VerdictAge and VerdictLimitBytes are 0 in the reply of an earlier version.
	VerdictAge        time.Duration `json:"verdict_age_ns,omitempty"`
	VerdictLimitBytes int64         `json:"verdict_limit_bytes,omitempty"`
	// RetainedVerdictBytes covers all clusters of the cell.
	RetainedVerdictBytes int64 `json:"retained_verdict_bytes,omitempty"`
}

func (m *Mover) summarizeSettings(name string) ClusterSettings {
	settings, _ := m.node.GetRevisedConfig()
	now := m.node.GetCellTime()
	ruleSettings := map[api.Rule]config.RuleSetting{}
	for rule, setting := range settings.Rules {
		if mode := settings.GetMode(name, rule); mode != config.ModePage || setting.Severity != "" {
			ruleSettings[rule] = config.RuleSetting{Mode: mode, Severity: setting.Severity}
		}
	}
	// takePattern clears the pattern, since cells can select one cluster by different ones.
	takePattern := func(pattern *string) bool {
		isMatch := config.MatchGlob(*pattern, name)
		*pattern = ""
		return isMatch
	}
	summary := ClusterSettings{
		Digests: map[string]uint64{
			"rules":            xxh3.Hash(encodeJSON(ruleSettings)),
			"own_rules":        hashSet(encodeSelected(settings.OwnRules, func(*config.OwnRule) bool { return true })),
			"own_counters":     hashSet(encodeSelected(settings.OwnCounters, func(c *config.OwnCounter) bool { return takePattern(&c.Cluster) })),
			"pinned_limits":    hashSet(encodeSelected(settings.PinnedLimits, func(p *config.PinnedLimit) bool { return takePattern(&p.Cluster) })),
			"retired_clusters": hashSet(encodeSelected(settings.RetiredClusters, func(retired *string) bool { return *retired == name })),
			// The first match applies, so the order counts.
			"oversubscription": hashList(encodeSelected(settings.Oversubscription, func(o *config.Oversubscription) bool { return takePattern(&o.Cluster) })),
			"exceptions": hashSet(encodeSelected(settings.Exceptions, func(e *config.Exception) bool {
				e.Reason, e.Expires = "", e.Expires.UTC()
				return takePattern(&e.Cluster) && now.Before(e.Expires)
			})),
		},
		LedgerLimitBytes: settings.Limits.GetLedgerBytes(),
		IsExpected:       slices.Contains(settings.ExpectedClusters, name),
	}
	summary.DeliveredRules, summary.IncidentRules = listDeliveredRules(settings, summarizeReceivers(settings), name)
	summary.VerdictAge, summary.VerdictLimitBytes = verdict.GetVerdictLimits(settings.Retention)
	// Without a store, the move fails at its copy of the verdicts.
	if store, err := m.node.Verdicts(); err == nil {
		summary.RetainedVerdictBytes = store.Usage().Verdicts.RetainedBytes
	}
	return summary
}

// listLowerRetention names the limits by which remote may delete verdicts that local retains. A store has no size by
// cluster, so that of all local verdicts is the bound.
func listLowerRetention(local, remote ClusterSettings) (fields []string) {
	if remote.VerdictAge > 0 && remote.VerdictAge < local.VerdictAge {
		fields = append(fields, fmt.Sprintf("retention.verdict_age (%s is below %s)", config.Duration(remote.VerdictAge), config.Duration(local.VerdictAge)))
	}
	if totalBytes := local.RetainedVerdictBytes + remote.RetainedVerdictBytes; remote.VerdictLimitBytes > 0 && remote.VerdictLimitBytes < min(local.VerdictLimitBytes, totalBytes) {
		fields = append(fields, fmt.Sprintf("retention.verdict_bytes (the verdicts of both cells take %d bytes)", totalBytes))
	}
	return fields
}

// encodeSelected passes isSelected a copy of each item, which it may modify.
func encodeSelected[T any](items []T, isSelected func(*T) bool) (encoded []string) {
	for _, item := range items {
		if isSelected(&item) {
			encoded = append(encoded, string(encodeJSON(&item)))
		}
	}
	return encoded
}

func hashList(items []string) uint64 { return xxh3.HashString(strings.Join(items, "\n")) }

func hashSet(items []string) uint64 {
	return hashList(slices.Compact(slices.Sorted(slices.Values(items))))
}

// checkTargetSettings fails if the cluster name would get other verdicts in the cell target, would page nobody for
// some rule, would not fit its limit, or would lose verdicts.
func (m *Mover) checkTargetSettings(ctx context.Context, name, target string, remote ClusterSettings) error {
	if m.ownership.HasSharedConfig() {
		return nil
	}
	local := m.summarizeSettings(name)
	fields := slices.DeleteFunc(slices.Sorted(maps.Keys(local.Digests)), func(field string) bool { return local.Digests[field] == remote.Digests[field] })
	if rule := findMissingRule(local.DeliveredRules, remote.DeliveredRules); rule != "" {
		fields = append(fields, fmt.Sprintf("receivers (none gets %s)", rule))
	} else if rule := findMissingRule(local.IncidentRules, remote.IncidentRules); rule != "" && remote.IncidentRules != nil {
		fields = append(fields, fmt.Sprintf("receivers (none gets the incidents of %s)", rule))
	}
	clusters, err := m.node.ListLocalClusters(ctx)
	if err != nil {
		return err
	}
	if ledgerBytes := clusters[name].LedgerBytes; remote.LedgerLimitBytes < min(local.LedgerLimitBytes, ledgerBytes*100/maxTargetMemoryPercent) {
		fields = append(fields, fmt.Sprintf("limits.ledger_bytes (the ledger takes %d bytes)", ledgerBytes))
	}
	if !remote.IsExpected && !m.listLocalClusters()[name] && (local.IsExpected || len(m.indexExpectingCells(m.cells.ListLoads(ctx))[name]) > 0) {
		fields = append(fields, "expected_clusters (the cluster has never reported)")
	}
	fields = append(fields, listLowerRetention(local, remote)...)
	if len(fields) == 0 {
		return nil
	}
	return fmt.Errorf("%w: for cluster %s, the configuration of cell %s differs from that of cell %s in %s; apply the same settings to both first",
		ErrConflict, name, target, m.ownership.cell, strings.Join(fields, ", "))
}
