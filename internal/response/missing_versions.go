package response

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// AddAlert takes an alert for the case that no replay has its action. It ignores those of other incidents, and accepts
// any order and duplicates.
func (b *ReportBuilder) AddAlert(alert api.Alert) {
	isInRange := alert.Cluster == b.epoch && b.firstVersion <= alert.Version && alert.Version <= b.lastVersion
	if isInRange && slices.ContainsFunc(alert.Evidence, func(evidence api.Evidence) bool { return b.scopes.contains(&evidence) }) {
		b.pendingAlerts = append(b.pendingAlerts, alert)
	}
}

// skipVersions applies the alerts from nextVersion through lastVersion in place of a replay. It ends no exposure.
func (b *ReportBuilder) skipVersions(lastVersion int64) {
	b.missingVersions = append(b.missingVersions, api.VersionRange{From: b.nextVersion, To: lastVersion})
	slices.SortFunc(b.pendingAlerts, func(a, b api.Alert) int { return cmp.Compare(a.Version, b.Version) })
	for ; len(b.pendingAlerts) > 0 && b.pendingAlerts[0].Version <= lastVersion; b.pendingAlerts = b.pendingAlerts[1:] {
		alert := &b.pendingAlerts[0]
		if _, isApplied := b.alertVersions[alert.Version]; isApplied {
			continue
		}
		event := Event{Time: cmp.Or(alert.Time, alert.RaisedAt).UTC(), Action: alert.ID, Kind: alert.Kind, Actor: alert.Actor}
		selected := b.selectEvidence(alert)
		if len(listOmittedRules(alert, selected)) > 0 {
			b.addLimitation(omittedSubjectsText)
		}
		for _, evidence := range selected {
			// An alert lists only the largest holders, so one that it omits has not ended.
			b.openExposures(b.recordAlert(getConditionKey(&evidence), event, &evidence, &evidence), event, &evidence)
		}
	}
	b.nextVersion = min(lastVersion, math.MaxInt64-1) + 1
}

// boundEndedExposures closes the exposures that the ledger resumed lacks. They have ended in skipped versions, before endedBy.
func (b *ReportBuilder) boundEndedExposures(resumed *ledger.Ledger, endedBy time.Time) {
	for key, condition := range b.conditions {
		if condition == nil {
			continue
		}
		finding, isStanding := resumed.InspectCondition(key)
		var current map[exposureKey]bool
		if !isStanding {
			b.conditions[key] = nil
		} else if current = b.openExposures(condition, Event{Time: endedBy}, &finding.Evidence); len(finding.Holders) < finding.HolderCount {
			continue
		}
		for key, index := range condition.exposures {
			if !current[key] {
				b.report.Exposures[index].EndedBy = endedBy
				delete(condition.exposures, key)
			}
		}
	}
}

// finishConditions handles the versions after the last replay, and states what the missing versions leave unknown.
func (b *ReportBuilder) finishConditions() {
	lastReplayed := action.FormatID(b.epoch, b.nextVersion-1)
	switch {
	case b.isComplete:
	case !b.HasReplayed():
		b.addLimitation("The actions could not be replayed. The report has only the alerts with their largest holders, and no exact end.")
		b.skipVersions(math.MaxInt64)
	case b.nextVersion <= b.lastVersion:
		b.addLimitation("The actions after %s could not be replayed. For those, the report has only the alerts with their largest holders, and no exact end.", lastReplayed)
		b.skipVersions(math.MaxInt64)
	case b.hasStandingCondition():
		b.addLimitation("A condition still stood at %s, the last action that was replayed.", lastReplayed)
	}
	for _, missing := range b.missingVersions {
		if missing.To != math.MaxInt64 {
			b.addLimitation("The versions from %d to %d could not be replayed. For those, the report has only the alerts with their largest holders, and no exact start or end.", missing.From, missing.To)
		}
	}
	for index := range b.report.Exposures {
		exposure, version := &b.report.Exposures[index], b.holderVersions[index]
		if resolvedAt := b.incident.ResolvedAt.UTC(); b.incident.Resolution == api.ResolutionCleared && exposure.Until.IsZero() &&
			(exposure.EndedBy.IsZero() || resolvedAt.Before(exposure.EndedBy)) {
			exposure.EndedBy = resolvedAt
		}
		_, hasAlert := b.alertVersions[version]
		exposure.IsRoleUnknown = !hasAlert && !exposure.IsOffender && b.countAlerts() < b.incident.AlertCount && version <= b.lastVersion && b.isMissing(version)
	}
}

func (b *ReportBuilder) isMissing(version int64) bool {
	return slices.ContainsFunc(b.missingVersions, func(missing api.VersionRange) bool { return missing.From <= version && version <= missing.To })
}

func (b *ReportBuilder) countAlerts() int { return b.earlierAlertCount + len(b.alertVersions) }

// findLastVersion returns the lastVersion of b.epoch, which is 0 if the incident's last alert precedes that epoch.
func (b *ReportBuilder) findLastVersion() int64 {
	if epoch, _, err := action.ParseID(b.incident.LastAlertID); err == nil && cluster.CompareEpochs(epoch, b.epoch) > 0 {
		return math.MaxInt64
	}
	return getAlertVersion(b.incident.LastAlertID, b.epoch)
}

// StartEpoch continues the report in the next epoch, from version 1. It reports false, and changes nothing, unless the replays
// have missed no version, and a condition still stands at their end or a later epoch has an alert.
func (b *ReportBuilder) StartEpoch(epoch string) bool {
	continuesLater := b.lastVersion == math.MaxInt64 || b.nextVersion > b.lastVersion && b.hasStandingCondition()
	if b.isComplete || !b.HasReplayed() || len(b.missingVersions) > 0 || !continuesLater {
		return false
	}
	b.epoch, b.earlierAlertCount, b.pendingAlerts = epoch, b.countAlerts(), nil
	b.firstVersion, b.nextVersion, b.lastVersion = 0, 1, b.findLastVersion()
	clear(b.alertVersions)
	clear(b.holderVersions)
	return true
}
