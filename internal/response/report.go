package response

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Report is the history of one incident.
type Report struct {
	Incident string       `json:"incident"`
	Rule     api.Rule     `json:"rule"`
	Severity api.Severity `json:"severity"`
	// Tenant is set in a report that SelectTenant has reduced.
	Tenant    string     `json:"tenant,omitempty"`
	Summary   string     `json:"summary,omitempty"`
	Timeline  []Event    `json:"timeline"`
	Exposures []Exposure `json:"exposures,omitempty"`
	// Limitations says in sentences what the report may lack. They quote nothing of the cluster.
	Limitations []string `json:"limitations,omitempty"`
}

// EventType classifies an Event.
type EventType string

// The event types. The first three are actions, and the others concern the incident.
const (
	EventBegan        EventType = "began"
	EventAlerted      EventType = "alerted"
	EventEnded        EventType = "ended"
	EventOpened       EventType = "opened"
	EventAcknowledged EventType = "acknowledged"
	EventResolved     EventType = "resolved"
)

// KindNoAction is the Event.Kind of a condition that began or ended with the configuration or the clock, or that stood
// before the first action of the replay.
const KindNoAction = "no action"

// Event is one line of a timeline.
type Event struct {
	// Time is the commit time of an action, or the time of its evaluation if it states none.
	Time time.Time `json:"time"`
	Type EventType `json:"type"`
	// Action is the ID of the action, and Kind its body key.
	Action  string `json:"action,omitempty"`
	Kind    string `json:"kind,omitempty"`
	Actor   string `json:"actor,omitempty"`
	Details string `json:"details,omitempty"`
}

// Exposure is an interval in which a tenant, or one of its objects, was part of a condition.
type Exposure struct {
	Tenant string `json:"tenant,omitempty"`
	// Object is text such as "pod acme-prod/train-4". It is empty if the evidence names only the tenant.
	Object string `json:"object,omitempty"`
	// Subject is the summary of the condition when the interval began.
	Subject string `json:"subject,omitempty"`
	Charge  string `json:"charge,omitempty"`
	// IsOffender reports that an alert of the incident is for the action that added the object.
	IsOffender bool `json:"offender"`
	// IsRoleUnknown reports that the action which added the object may have raised an alert that the report lacks.
	IsRoleUnknown bool      `json:"role_unknown,omitempty"`
	From          time.Time `json:"from"`
	// Until is absent if the exact end is not known. EndedBy is then an upper bound of the end, if one is known.
	Until   time.Time `json:"until,omitzero"`
	EndedBy time.Time `json:"ended_by,omitzero"`
}

// maxRepeatedAlerts bounds the events of the type EventAlerted.
const maxRepeatedAlerts = 100

var (
	errBreachEnded     = errors.New("every condition of the incident has ended")
	errAfterResolution = errors.New("the replay has passed the resolution of the incident")
)

// ReportBuilder builds a Report from replays of the incident's actions, and from its alerts for the versions that those lack.
type ReportBuilder struct {
	report   Report
	incident *api.Incident
	scopes   scopeSet
	// epoch is that of all versions here. earlierAlertCount counts the alerts of the incident's earlier epochs.
	epoch             string
	earlierAlertCount int
	// firstVersion is that of the action that opened the incident, and lastVersion that of its last alert, or math.MaxInt64
	// if that is in a later epoch.
	firstVersion, lastVersion int64
	// conditions has the incident's conditions that have been named so far, and is nil for one that does not stand.
	conditions    map[api.ConditionKey]*standingCondition
	alertVersions map[int64]bool
	repeatedCount int

	// nextVersion follows the last replayed action. isReplaying says that an export has passed its starting ledger.
	nextVersion int64
	isReplaying bool
	isComplete  bool
	// pendingAlerts has those of AddAlert that the replays have not reached.
	pendingAlerts []api.Alert
	// missingVersions has the ranges that no replay had.
	missingVersions []api.VersionRange
	// holderVersions has Holder.Version by the index in Report.Exposures.
	holderVersions map[int]int64
	// undatedAt is the time of evaluation that stands for that of the events since the last action, or zero.
	undatedAt time.Time
}

type standingCondition struct {
	summary string
	// exposures has the indexes of its open exposures in Report.Exposures.
	exposures map[exposureKey]int
}

type exposureKey struct{ tenant, holder, pod, claim, device string }

// NewReportBuilder returns a builder that knows only the incident's own record.
func NewReportBuilder(incident *api.Incident) *ReportBuilder {
	b := &ReportBuilder{
		report:   Report{Incident: incident.ID, Rule: incident.Rule, Severity: incident.Severity, Summary: incident.Summary},
		incident: incident, epoch: incident.Cluster, scopes: newScopeSet(incident),
		conditions: map[api.ConditionKey]*standingCondition{}, alertVersions: map[int64]bool{}, holderVersions: map[int]int64{},
	}
	if fields := strings.SplitN(incident.ID, ":", 3); len(fields) == 3 && len(b.scopes) > 0 {
		b.firstVersion = cmp.Or(getAlertVersion(incident.FirstAlertID, incident.Cluster), getAlertVersion(fields[0]+":"+fields[1], incident.Cluster))
	}
	b.lastVersion = max(b.firstVersion, b.findLastVersion())
	b.nextVersion, b.isComplete = b.firstVersion, b.firstVersion == 0
	return b
}

// GetNextVersion returns the version from which Replay needs the actions.
func (b *ReportBuilder) GetNextVersion() int64 { return b.nextVersion }

// IsComplete reports whether the incident has no condition in the ledger, or a replay has reached the end of the last one.
func (b *ReportBuilder) IsComplete() bool { return b.isComplete }

// HasReplayed reports whether Replay has had an action of the incident's time.
func (b *ReportBuilder) HasReplayed() bool { return b.nextVersion > b.firstVersion }

// Replay evaluates an export until the incident's conditions have ended. If the export starts after GetNextVersion,
// the alerts of AddAlert replace the versions in between.
func (b *ReportBuilder) Replay(exported io.Reader) error {
	for _, listed := range b.incident.Subjects {
		if rules.Find(listed.Rule) != nil {
			b.addCondition(rules.NewConditionKey(listed.Rule, listed.Subject))
		}
	}
	options := export.Options{ObserveAction: b.observeAction, ReportUncheckedWindow: func(window export.Window) {
		b.addLimitation("Some versions from %d to %d are unchecked, so a condition may have begun earlier or ended at another time.", window.From, window.To)
	}}
	b.isReplaying = false
	err := export.Evaluate(exported, options, func(*cluster.EpochOutcome) error { return nil })
	if errors.Is(err, errBreachEnded) {
		b.isComplete = true
		return nil
	}
	if errors.Is(err, errAfterResolution) {
		return nil
	}
	return err
}

func (b *ReportBuilder) addCondition(key api.ConditionKey) {
	if _, isNamed := b.conditions[key]; !isNamed {
		b.conditions[key] = nil
	}
}

func (b *ReportBuilder) hasStandingCondition() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(b.conditions)), func(condition *standingCondition) bool { return condition != nil })
}

func (b *ReportBuilder) addLimitation(format string, arguments ...any) {
	if limitation := fmt.Sprintf(format, arguments...); !slices.Contains(b.report.Limitations, limitation) {
		b.report.Limitations = append(b.report.Limitations, limitation)
	}
}

func (b *ReportBuilder) observeAction(after *ledger.Ledger, applied *action.Action, alerts []api.Alert, evaluatedAt time.Time) error {
	event := Event{Time: evaluatedAt.UTC(), Kind: KindNoAction}
	skipsVersions := !b.isReplaying && after.Version() >= b.nextVersion
	// The condition may have ended in skipped versions, and stand again as another incident.
	if (skipsVersions || len(b.missingVersions) > 0) && b.incident.Resolution == api.ResolutionCleared && evaluatedAt.After(b.incident.ResolvedAt) {
		return errAfterResolution
	}
	if skipsVersions {
		b.skipVersions(after.Version())
		b.boundEndedExposures(after, event.Time)
	}
	if b.isReplaying = true; b.HasReplayed() && after.Version() < b.nextVersion-1 || applied != nil && applied.Version < b.nextVersion {
		return nil // The export starts before nextVersion.
	}
	if applied == nil && after.Version() == 0 {
		return nil // The epoch has yet to take over the ledger.
	}
	if applied != nil {
		b.nextVersion = applied.Version + 1
		event.Action, event.Kind, event.Actor = applied.ID(), applied.Body.Kind().String(), applied.Actor
		if applied.Time != 0 {
			event.Time = time.Unix(0, applied.Time).UTC()
		}
		b.dateEarlierEvents(event.Time)
	}
	eventCount := len(b.report.Timeline)
	var alerted []api.Evidence
	if len(alerts) > 0 && after.Version() <= b.lastVersion {
		alerted = b.selectEvidence(&alerts[0])
		alerted = append(alerted, b.findOmittedEvidence(after, &alerts[0], alerted)...)
	}
	for index := range alerted {
		b.addCondition(getConditionKey(&alerted[index]))
	}
	for _, key := range slices.Sorted(maps.Keys(b.conditions)) {
		var evidence *api.Evidence
		if index := slices.IndexFunc(alerted, func(item api.Evidence) bool { return getConditionKey(&item) == key }); index >= 0 {
			evidence = &alerted[index]
		}
		finding, isStanding := after.InspectCondition(key)
		switch {
		case isStanding:
			b.updateCondition(key, event, &finding.Evidence, evidence)
		case evidence != nil: // The rule is about an event, which leaves no condition.
			b.updateCondition(key, event, evidence, evidence)
			b.endCondition(key, event)
		case b.conditions[key] != nil:
			b.endCondition(key, event)
		}
	}
	if applied == nil && len(b.report.Timeline) > eventCount {
		b.undatedAt = event.Time
	}
	if after.Version() >= b.lastVersion && len(b.report.Timeline) > 0 && b.incident.ActiveCount == 0 && !b.hasStandingCondition() {
		return errBreachEnded
	}
	return nil
}

// dateEarlierEvents moves the events without an action, which have a time of evaluation, before the next action's commit time.
func (b *ReportBuilder) dateEarlierEvents(committedAt time.Time) {
	undatedAt := b.undatedAt
	if b.undatedAt = (time.Time{}); !undatedAt.After(committedAt) {
		return
	}
	for index := range b.report.Timeline {
		if event := &b.report.Timeline[index]; event.Kind == KindNoAction && event.Time.Equal(undatedAt) {
			event.Time = committedAt
		}
	}
	for index := range b.report.Exposures {
		for _, at := range []*time.Time{&b.report.Exposures[index].From, &b.report.Exposures[index].Until} {
			if at.Equal(undatedAt) {
				*at = committedAt
			}
		}
	}
}

// selectEvidence returns the evidence of alert that belongs to the incident.
func (b *ReportBuilder) selectEvidence(alert *api.Alert) (selected []api.Evidence) {
	for _, evidence := range alert.Evidence {
		if b.scopes.contains(&evidence) {
			selected = append(selected, evidence)
			// A snapshot gives one version to all the holders that it reveals.
			b.alertVersions[alert.Version] = alert.Kind != action.KindSnapshot.String()
		}
	}
	return selected
}

// recordAlert adds the event of a condition that begins, or that has an alert. alerted may be nil.
func (b *ReportBuilder) recordAlert(key api.ConditionKey, event Event, standing, alerted *api.Evidence) *standingCondition {
	event.Type, event.Details = EventAlerted, standing.Summary
	if alerted != nil && alerted.Change != "" {
		event.Details = alerted.Change + ": " + standing.Summary
	}
	switch {
	case b.conditions[key] == nil:
		b.conditions[key] = &standingCondition{exposures: map[exposureKey]int{}}
		event.Type = EventBegan
		for _, republish := range standing.Republishes {
			event.Details += fmt.Sprintf("; likely cause: the republish %s (%s)", action.FormatID(b.epoch, republish.Version), republish.Effect)
		}
		b.report.Timeline = append(b.report.Timeline, event)
	case alerted != nil:
		if b.repeatedCount++; b.repeatedCount <= maxRepeatedAlerts {
			b.report.Timeline = append(b.report.Timeline, event)
		}
	}
	b.conditions[key].summary = standing.Summary
	return b.conditions[key]
}

func (b *ReportBuilder) updateCondition(key api.ConditionKey, event Event, standing, alerted *api.Evidence) {
	condition := b.recordAlert(key, event, standing, alerted)
	current := b.openExposures(condition, event, standing)
	// Evidence that lists only some holders does not show that another has ended.
	if len(standing.Holders) < standing.HolderCount {
		b.addLimitation("A condition had more holders than its evidence lists, so an exposure may be missing or too long.")
		return
	}
	for key, index := range condition.exposures {
		if !current[key] {
			b.report.Exposures[index].Until = event.Time
			delete(condition.exposures, key)
		}
	}
}

// openExposures starts those of the exposures in evidence that are new, and returns the keys of all.
func (b *ReportBuilder) openExposures(condition *standingCondition, event Event, evidence *api.Evidence) map[exposureKey]bool {
	current, hasHolder := map[exposureKey]bool{}, map[string]bool{"": true}
	isNew := func(key exposureKey) bool {
		current[key] = true
		_, isOpen := condition.exposures[key]
		if !isOpen {
			condition.exposures[key] = len(b.report.Exposures)
		}
		return !isOpen
	}
	for _, holder := range evidence.Holders {
		hasHolder[holder.Tenant] = true
		key := exposureKey{holder.Tenant, holder.Holder, holder.Pod, holder.Claim, holder.Device}
		added := Exposure{Tenant: holder.Tenant, Object: formatHolder(holder), Subject: evidence.Summary, IsOffender: b.alertVersions[holder.Version], From: event.Time}
		if evidence.Counter != nil {
			added.Charge = action.FormatAmount(big.NewInt(holder.Charge), evidence.Counter.Unit)
		}
		if !isNew(key) {
			// A holder whose charge changes starts another exposure.
			earlier := &b.report.Exposures[condition.exposures[key]]
			if earlier.Charge == added.Charge {
				continue
			}
			if b.isMissing(holder.Version) && !added.IsOffender {
				earlier.EndedBy = event.Time
			} else {
				earlier.Until = event.Time
			}
			added.IsOffender, condition.exposures[key] = added.IsOffender || earlier.IsOffender, len(b.report.Exposures)
		}
		b.holderVersions[len(b.report.Exposures)] = holder.Version
		b.report.Exposures = append(b.report.Exposures, added)
	}
	for _, tenant := range append(slices.Clone(evidence.Tenants), evidence.Subject.Tenant) {
		if !hasHolder[tenant] && isNew(exposureKey{tenant: tenant}) {
			b.report.Exposures = append(b.report.Exposures, Exposure{Tenant: tenant, Subject: evidence.Summary, From: event.Time})
		}
	}
	return current
}

func (b *ReportBuilder) endCondition(key api.ConditionKey, event Event) {
	event.Type, event.Details = EventEnded, "before it: "+b.conditions[key].summary
	for _, index := range b.conditions[key].exposures {
		b.report.Exposures[index].Until = event.Time
	}
	b.conditions[key] = nil
	b.report.Timeline = append(b.report.Timeline, event)
}

// Finish adds the events of the incident itself, and returns the report.
func (b *ReportBuilder) Finish() *Report {
	incident, report := b.incident, &b.report
	b.finishConditions()
	report.Timeline = append(report.Timeline, Event{Time: incident.OpenedAt, Type: EventOpened})
	if note := incident.Acknowledged; note != nil {
		report.Timeline = append(report.Timeline, Event{Time: note.At, Type: EventAcknowledged, Actor: note.By, Details: note.Comment})
	}
	if incident.Resolution != "" {
		resolved := Event{Time: incident.ResolvedAt, Type: EventResolved, Details: string(incident.Resolution)}
		if incident.Closed != nil {
			resolved.Actor, resolved.Details = incident.Closed.By, "closed "+display.DescribeNote(incident.Closed)
		}
		report.Timeline = append(report.Timeline, resolved)
	}
	if b.repeatedCount > maxRepeatedAlerts {
		b.addLimitation("The timeline omits %d further alerts.", b.repeatedCount-maxRepeatedAlerts)
	}
	if incident.AlertCount > b.countAlerts() {
		b.addLimitation("The report covers %d of the incident's %d alerts.", b.countAlerts(), incident.AlertCount)
	}
	slices.SortStableFunc(report.Timeline, func(a, b Event) int { return a.Time.Compare(b.Time) })
	slices.SortStableFunc(report.Exposures, func(a, b Exposure) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), a.From.Compare(b.From), cmp.Compare(a.Object, b.Object))
	})
	return report
}

// SelectTenant returns the report for one tenant. It copies only fields that cannot name another tenant, so it has no
// summary, actor, node or comment.
func (r *Report) SelectTenant(tenant string) (*Report, error) {
	selected := &Report{Incident: r.Incident, Rule: r.Rule, Severity: r.Severity, Tenant: tenant, Limitations: r.Limitations}
	for _, exposure := range r.Exposures {
		if exposure.Tenant == tenant {
			selected.Exposures = append(selected.Exposures, Exposure{
				Tenant: tenant, Object: exposure.Object, Charge: exposure.Charge, IsOffender: exposure.IsOffender, IsRoleUnknown: exposure.IsRoleUnknown,
				From: exposure.From, Until: exposure.Until, EndedBy: exposure.EndedBy,
			})
		}
	}
	if len(selected.Exposures) == 0 {
		return nil, errors.New(strings.Join(append([]string{fmt.Sprintf("the report of %s has no exposure of tenant %q.", r.Incident, tenant)}, r.Limitations...), " "))
	}
	for _, event := range r.Timeline {
		isDuringExposure := slices.ContainsFunc(selected.Exposures, func(exposure Exposure) bool {
			end := cmp.Or(exposure.Until, exposure.EndedBy)
			return !event.Time.Before(exposure.From) && (end.IsZero() || !event.Time.After(end))
		})
		if event.Kind == "" || isDuringExposure {
			selected.Timeline = append(selected.Timeline, Event{Time: event.Time, Type: event.Type, Action: event.Action, Kind: event.Kind})
		}
	}
	return selected, nil
}
