package intervals

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/settings"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// ChainEnd is the last version of an epoch that a replay has passed. EvaluatedAt is as in progress, and can be zero.
type ChainEnd struct {
	Epoch       string    `json:"epoch,omitempty"`
	Version     int64     `json:"version,omitempty"`
	EvaluatedAt time.Time `json:"evaluated_at,omitzero"`
}

// ClusterHistory is how one cluster was checked during a time. It is stored in the archive.
type ClusterHistory struct {
	// Start and End are those of the replay.
	Start ChainEnd `json:"start,omitzero"`
	End   ChainEnd `json:"end,omitzero"`
	// FirstTime is that of the cluster's first action, if the replay has it.
	FirstTime time.Time `json:"first_time,omitzero"`
	// Observed has the time in which the cell had a ledger that was not fenced.
	Observed periodSet `json:"observed,omitempty"`
	// Contacts spans each run of evaluations and current heartbeats that are at most minReportedDelay apart.
	Contacts periodSet `json:"contacts,omitempty"`
	// Gaps is in the order of time. Only the last one can be open.
	Gaps             []api.HistoryGap `json:"gaps,omitempty"`
	UncheckedActions []api.HistoryGap `json:"unchecked_actions,omitempty"`
	RuleSettings     []RuleSettings   `json:"rule_settings,omitempty"`
	// Skips has the times in which the ledger lacked a skipped version, before the cell knew of that.
	Skips []api.HistoryGap `json:"skips,omitempty"`

	clock versionClock
	// silentUntil is a time after the query's until which the cluster has had no further contact, or zero.
	silentUntil time.Time
	// followedUntil is a time after Observed until which Gaps is known, or zero.
	followedUntil time.Time
	// departedEnd is the chain's end at departedAt, when the cluster last left the cell or was deleted. Both are zero in an index.
	departedEnd ChainEnd
	departedAt  time.Time
	rollbacks   []rollback
}

// RuleSettings is what applied to the rules of a cluster from Since until the next RuleSettings.
type RuleSettings struct {
	Since time.Time `json:"since"`
	// Evaluated has the rules that are neither off nor uncovered.
	Evaluated []api.Rule `json:"evaluated"`
	// Restrictions has no cluster and Since. Its Until is the expiry of an exception.
	Restrictions []api.RulePeriod `json:"restrictions,omitempty"`
}

func newRuleSettings(name string, since time.Time, configure *cluster.Configure, coverage []action.CoverageGap) RuleSettings {
	evaluation, registry := cmp.Or(configure.Evaluation, &config.Evaluation{}), new(rules.Registry)
	applied := settings.New(name, evaluation, int(configure.FeatureVersion), registry)
	applied.SetCoverage(coverage)
	described := RuleSettings{Since: since}
	restrict := func(restriction api.RulePeriod) {
		if !slices.Contains(described.Restrictions, restriction) {
			described.Restrictions = append(described.Restrictions, restriction)
		}
	}
	for _, rule := range registry.List() {
		isOff := applied.IsOff(rule)
		if isOff {
			restrict(api.RulePeriod{Rule: rule.Name, State: api.RuleOff})
		} else if applied.IsEvaluated(rule) {
			described.Evaluated = append(described.Evaluated, rule.Name)
		}
		// listCoverageGaps needs the coverage of a holder rule, even if that is off.
		if isOff && !isHolderRule(rule.Name) {
			continue
		}
		for _, gap := range coverage {
			for _, element := range gap.Rules {
				switch named, isPartial := action.ParseGapRule(element); {
				case isPartial && !isOff && api.Rule(named) == rule.Name:
					restrict(api.RulePeriod{Rule: rule.Name, State: api.RulePartlyCovered, Reason: gap.Reason})
				case !isPartial && named != "" && (api.Rule(named) == rule.Name || api.Rule(named) == rule.Parent):
					restrict(api.RulePeriod{Rule: rule.Name, State: api.RuleUncovered, Reason: gap.Reason})
				}
			}
		}
		for _, exception := range evaluation.Exceptions {
			if !isOff && (exception.Rule == rule.Name || exception.Rule == rule.Parent) && config.MatchGlob(exception.Cluster, name) {
				restrict(api.RulePeriod{
					Rule: rule.Name, State: api.RuleExcepted, Until: clampTime(exception.Expires), Reason: exception.Reason, Actor: exception.Actor, Subject: exception.Subject,
				})
			}
		}
	}
	// The registry has no own rule that is off.
	for _, own := range evaluation.OwnRules {
		if !slices.ContainsFunc(applied.ListOwnRules(), func(active config.OwnRule) bool { return active.Name == own.Name }) {
			restrict(api.RulePeriod{Rule: own.Name, State: api.RuleOff})
		}
	}
	return described
}

var latestTime = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// clampTime returns at in UTC, within the years that JSON can encode. 9999-12-31T23:59:59-08:00 is not.
func clampTime(at time.Time) time.Time {
	return findLatest(findEarliest(at.UTC(), latestTime), time.Time{}.Add(time.Second))
}

func (h *ClusterHistory) addRuleSettings(added RuleSettings) {
	if last := len(h.RuleSettings) - 1; last < 0 || !slices.Equal(h.RuleSettings[last].Evaluated, added.Evaluated) ||
		!reflect.DeepEqual(h.RuleSettings[last].Restrictions, added.Restrictions) {
		h.RuleSettings = append(h.RuleSettings, added)
	}
}

// getSettingsPeriod returns the time of h.RuleSettings[index]. That of the last element ends at until.
func (h *ClusterHistory) getSettingsPeriod(index int, until time.Time) Period {
	if index+1 < len(h.RuleSettings) {
		until = h.RuleSettings[index+1].Since
	}
	return Period{h.RuleSettings[index].Since, until}
}

func (h *ClusterHistory) addContact(at time.Time) {
	if !at.IsZero() {
		h.Contacts = h.Contacts.addPeriod(Period{at, at}, minReportedDelay)
	}
}

func (h *ClusterHistory) hasContactAfter(at time.Time) bool {
	return len(h.Contacts) > 0 && h.Contacts[len(h.Contacts)-1].Until.After(at)
}

// addUncheckedActions joins gap with the last one if that is of the same epoch, and recent.
func (h *ClusterHistory) addUncheckedActions(gap api.HistoryGap) {
	last := len(h.UncheckedActions) - 1
	if last < 0 || h.UncheckedActions[last].Cluster != gap.Cluster || gap.Since.Sub(h.UncheckedActions[last].Until) > minReportedDelay {
		h.UncheckedActions = append(h.UncheckedActions, gap)
		return
	}
	joined := &h.UncheckedActions[last]
	joined.From, joined.To, joined.Until = min(joined.From, gap.From), max(joined.To, gap.To), gap.Until
}

// appendLater adds the history of the time from boundary on. The result is that of one replay of both times.
func (h *ClusterHistory) appendLater(later *ClusterHistory, boundary time.Time) {
	if len(h.Observed) == 0 && h.FirstTime.IsZero() {
		h.FirstTime = later.FirstTime
	}
	for _, period := range later.Observed {
		h.Observed = h.Observed.addPeriod(period, 0)
	}
	for _, period := range later.Contacts {
		h.Contacts = h.Contacts.addPeriod(period, minReportedDelay)
	}
	for _, gap := range later.UncheckedActions {
		h.addUncheckedActions(gap)
	}
	for _, described := range later.RuleSettings {
		h.addRuleSettings(described)
	}
	h.recordRollback(later.Start)
	h.appendGaps(later.Gaps, boundary)
	h.appendSkips(later, boundary)
	h.silentUntil = later.silentUntil
	evaluatedAt := findLatest(h.End.EvaluatedAt, later.End.EvaluatedAt)
	h.End, h.End.EvaluatedAt = later.End, evaluatedAt
}

// appendGaps passes the gaps of a later replay through the logic of a single one.
func (h *ClusterHistory) appendGaps(gaps []api.HistoryGap, boundary time.Time) {
	joined := progress{now: boundary, gaps: h.Gaps, hasOpenGap: len(h.Gaps) > 0 && h.Gaps[len(h.Gaps)-1].Until.IsZero()}
	for _, gap := range gaps {
		if gap.Since.IsZero() && gap.Reason == api.GapLostWindow {
			gap.Since = h.End.EvaluatedAt // The later replay has started after the last evaluation.
		}
		if last := len(joined.gaps) - 1; gap.Since.IsZero() && gap.Reason == api.GapDelayed && joined.hasOpenGap && joined.gaps[last].Reason == gap.Reason {
			gap.From = joined.gaps[last].From // The later replay has started during that delay.
		}
		until := gap.Until
		if until.Equal(boundary) && !joined.hasOpenGap {
			continue // Both replays have the input of that time.
		}
		if gap.Since.After(boundary) {
			joined.closeGap()
		}
		joined.epoch, gap.Until = gap.Cluster, time.Time{}
		if joined.extendGap(gap); until.IsZero() {
			h.Gaps = joined.gaps
			return
		}
		joined.now = until
		joined.closeGap()
	}
	joined.closeGap()
	h.Gaps = joined.gaps
}

// addNextLostWindow adds the one of the known lost windows that follows End. The caller has seen no contact since.
func (h *ClusterHistory) addNextLostWindow(listLostWindows func(epoch string) []api.VersionRange) {
	for _, lost := range listLostWindows(h.End.Epoch) {
		if lost.From > 1 && lost.From == h.End.Version+1 {
			h.Gaps = mergeLaterGaps(h.Gaps, []api.HistoryGap{{Cluster: h.End.Epoch, Reason: api.GapLostWindow, From: lost.From, To: lost.To, Since: h.End.EvaluatedAt}})
		}
	}
}

// listGaps returns those that overlap the time of query.
func (h *ClusterHistory) listGaps(query *Query) []api.HistoryGap {
	return slices.DeleteFunc(slices.Concat(h.Gaps, h.Skips), func(gap api.HistoryGap) bool {
		return h.isBrief(gap, query) || !overlapsPeriod(gap, query.Since, query.Until)
	})
}

// isBrief reports whether gap is a delay that has not ended, and is not known to reach minReportedDelay.
func (h *ClusterHistory) isBrief(gap api.HistoryGap, query *Query) bool {
	knownUntil := findLatest(query.Until, findLatest(h.silentUntil, h.followedUntil))
	if last := len(h.Observed) - 1; last >= 0 {
		knownUntil = findLatest(knownUntil, h.Observed[last].Until)
	}
	return gap.Reason == api.GapDelayed && gap.Until.IsZero() && knownUntil.Sub(gap.Since) < minReportedDelay
}

// listSilences returns the observed parts of the time of query that are in a silence of over minReportedDelay, and in no gap.
// The length of a silence includes its parts outside that time.
func (h *ClusterHistory) listSilences(query *Query) periodSet {
	period := periodSet{{query.Since, query.Until}}
	observed := h.Observed.intersect(period)
	if len(observed) == 0 {
		return nil
	}
	extended := slices.Clone(h.Observed)
	if len(h.Contacts) > 0 && observed[0].Since.Equal(query.Since) {
		extended[0].Since = findEarliest(extended[0].Since, h.Contacts[0].Since)
	}
	if last := &extended[len(extended)-1]; !last.Until.Before(query.Until) {
		last.Until = findLatest(last.Until, h.silentUntil)
	}
	var gapPeriods []Period
	for _, gap := range slices.Concat(h.Gaps, h.UncheckedActions) {
		if !h.isBrief(gap, query) {
			gapPeriods = append(gapPeriods, Period{gap.Since, getEndOrLatest(gap)})
		}
	}
	silences := extended.subtract(joinPeriods(gapPeriods, 0)).subtract(h.Contacts)
	return slices.DeleteFunc(silences, func(silence Period) bool { return silence.Until.Sub(silence.Since) <= minReportedDelay }).intersect(period)
}
