package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// ClusterSettings summarizes the part of a cell's configuration that applies to one cluster.
type ClusterSettings struct {
	// Digests is keyed by the configuration's fields that affect verdicts.
	Digests map[string]uint64 `json:"digests"`
	// HasReceiver reports that some receiver other than a watchdog selects the cluster.
	HasReceiver bool `json:"has_receiver,omitempty"`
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
	return ClusterSettings{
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
		HasReceiver: slices.ContainsFunc(settings.Receivers, func(receiver config.Receiver) bool {
			filter := config.Filter{Clusters: receiver.Filter.Clusters}
			return filter.Matches(name, "", api.SeverityCritical) && (receiver.Webhook == nil || receiver.Webhook.GetMode() != config.WebhookWatchdog)
		}),
	}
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

// checkTargetSettings fails if the cluster name would get other verdicts in the cell target, or would page nobody any more.
func (m *Mover) checkTargetSettings(name, target string, remote ClusterSettings) error {
	if m.ownership.HasSharedConfig() {
		return nil
	}
	local := m.summarizeSettings(name)
	fields := slices.DeleteFunc(slices.Sorted(maps.Keys(local.Digests)), func(field string) bool { return local.Digests[field] == remote.Digests[field] })
	if local.HasReceiver && !remote.HasReceiver {
		fields = append(fields, "receivers (it has none)")
	}
	if len(fields) == 0 {
		return nil
	}
	return fmt.Errorf("%w: for cluster %s, the configuration of cell %s differs from that of cell %s in %s; apply the same settings to both first",
		ErrConflict, name, target, m.ownership.cell, strings.Join(fields, ", "))
}
