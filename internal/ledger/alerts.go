package ledger

import (
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// appendAlerts merges what the router and the shards found in the batch into one alert for each violating action.
func (l *Ledger) appendAlerts(alerts []api.Alert) []api.Alert {
	results := l.router.moveResults(nil)
	for shard := range l.router.owners {
		results = l.router.owners[shard].moveResults(l.router.tenantLedgers[shard].moveResults(results))
	}
	slices.SortFunc(results, compareResults)
	for len(results) > 0 {
		count := 1
		for count < len(results) && results[count].actionIndex == results[0].actionIndex {
			count++
		}
		alerts, results = append(alerts, l.buildAlert(results[:count])), results[count:]
	}
	return alerts
}

// buildAlert combines the sorted results of one action. The summary is that of the first of the most severe.
func (l *Ledger) buildAlert(results []*result) api.Alert {
	source := l.batch[results[0].actionIndex]
	alert := api.Alert{
		ID:            action.FormatID(l.cluster, source.Version),
		Cluster:       l.cluster,
		Version:       source.Version,
		Actor:         strings.Clone(source.Actor),
		ActorInferred: source.ActorInferred,
		Tenant:        strings.Clone(source.Tenant),
		Kind:          source.Body.Kind().String(),
		FirstSnapshot: l.version == 0 && l.isSnapshotBatch,
	}
	if source.Time != 0 {
		alert.Time = time.Unix(0, source.Time).UTC()
	}
	for index, current := range results {
		rule := current.evidence.Rule
		if index == 0 || results[index-1].evidence.Rule != rule {
			alert.Rules = append(alert.Rules, rule)
		}
		if index < maxSubjectsPerRule || results[index-maxSubjectsPerRule].evidence.Rule != rule {
			alert.Evidence = append(alert.Evidence, current.evidence)
		}
		if severity := l.settings.getSeverity(rule); index == 0 || severity == api.SeverityCritical && alert.Severity != severity {
			alert.Severity, alert.Summary = severity, current.evidence.Summary
		}
		alert.OmittedEvidenceCount += current.violationCount
	}
	alert.OmittedEvidenceCount -= len(alert.Evidence)
	return alert
}
