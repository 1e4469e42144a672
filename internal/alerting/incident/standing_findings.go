package incident

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// A configuration can make findings page that the ledger has announced already: it changes the mode record to page, raises
// a severity, or undoes a retirement. The ledger knows of none of these, so the tracker pages from its counts.

// configurationDelay lets the ledger apply the same configuration, which may remove or excuse those findings.
const configurationDelay = 5 * time.Second

// pagesStandingFindings reports whether a condition of rule pages in the cluster name even if no action is blamed for it.
func pagesStandingFindings(settings *config.Config, name string, rule api.Rule) bool {
	severity := cmp.Or(settings.GetSeverity(rule), cmp.Or(rules.Find(rule), &rules.Rule{}).Severity)
	return severity == api.SeverityCritical && settings.IsPaged(name, rule) && !slices.Contains(settings.RetiredClusters, name)
}

// recordEnabledRules follows the change from previous to s.Settings. The ledger itself announces a rule that was off.
func (s *State) recordEnabledRules(previous *config.Config) {
	for name, tracked := range s.Clusters {
		ruleNames := rules.ListNames()
		for _, counted := range tracked.FindingCounts {
			ruleNames = append(ruleNames, counted.Rule)
		}
		for _, rule := range ruleNames {
			isAnnouncedByLedger := previous.GetMode(name, rule) == config.ModeOff && !slices.Contains(previous.RetiredClusters, name)
			isEnabled := !isAnnouncedByLedger && !pagesStandingFindings(previous, name, rule) || s.isSharingRuleEnabled(previous, name, rule)
			if isEnabled && (tracked.HasFinding(rule) || tracked.awaitsCoverage(rule)) && pagesStandingFindings(s.Settings, name, rule) {
				tracked.EnabledAt = s.Time
				if !slices.Contains(tracked.EnabledRules, rule) {
					tracked.EnabledRules = append(slices.Clip(tracked.EnabledRules), rule)
				}
			}
		}
	}
}

// isSharingRuleEnabled reports whether a rule that leaves findings of findingRule went from the mode record to page.
func (s *State) isSharingRuleEnabled(previous *config.Config, name string, findingRule api.Rule) bool {
	return slices.ContainsFunc(rules.List(), func(rule *rules.Rule) bool {
		return rule.ConditionRule != nil && slices.Contains(rule.FindingRules, findingRule) &&
			previous.GetMode(name, rule.Name) == config.ModeRecord && s.Settings.IsPaged(name, rule.Name)
	})
}

// areFindingsHidden reports whether FindingCounts says nothing about the conditions of rule.
func (c *Cluster) areFindingsHidden(rule api.Rule) bool {
	return !slices.ContainsFunc(listFindingRules(rule), func(name api.Rule) bool { return !c.isHidden(name) })
}

// awaitsCoverage reports whether a coverage gap can be why the rule name has no finding.
func (c *Cluster) awaitsCoverage(name api.Rule) bool {
	return !c.HasFinding(name) && slices.ContainsFunc(listFindingRules(name), func(findingRule api.Rule) bool {
		rule := rules.Find(findingRule)
		return rule != nil && slices.ContainsFunc(c.UncoveredRules, func(uncovered api.Rule) bool { return uncovered == rule.Name || uncovered == rule.Parent })
	})
}

func (c *Cluster) areEnabledRulesDue(checkedAt time.Time) bool {
	isVisible := func(rule api.Rule) bool { return !c.awaitsCoverage(rule) }
	return slices.ContainsFunc(c.EnabledRules, isVisible) && checkedAt.Sub(c.EnabledAt).Abs() >= configurationDelay
}

// reportStandingFindings pages for the findings of the enabled rules of the cluster name that no critical breach follows.
func (s *State) reportStandingFindings(name string, tracked *Cluster) {
	// A warning whose delay is running has its subjects, and so pages itself.
	for _, delayed := range tracked.Delayed {
		if delayed.Severity != api.SeverityCritical && delayed.Timer.isRunning() && pagesStandingFindings(s.Settings, name, delayed.Rule) {
			delayed.Severity, delayed.Timer.Delay = api.SeverityCritical, 0
		}
	}
	// The rules with findings of their own come first, so that a finding pages under its own rule if it can.
	for _, hasFindings := range []bool{true, false} {
		for _, enabled := range tracked.EnabledRules {
			rule := rules.Find(enabled)
			if rule == nil || rule.HasFindings() != hasFindings || !pagesStandingFindings(s.Settings, name, enabled) {
				continue
			}
			if count := tracked.countUnpagedFindings(listFindingRules(enabled)); count > 0 {
				added := s.newBreach(report{Alert: &api.Alert{Cluster: cmp.Or(tracked.AttachedEpoch, name)}, cause: ledger.CauseConfiguration}, enabled)
				summary := fmt.Sprintf("%s of %s", english.Plural(count, "finding", ""), enabled)
				added.Members = []Member{{IncidentSubject: api.IncidentSubject{Rule: enabled, Summary: summary}, SubjectCount: count}}
				tracked.SetUntracked(&added.Members[0])
				added.scope = new(added.Members[0].getScope()).hash()
				s.pageBreach(tracked, added)
			}
		}
	}
	tracked.EnabledRules = slices.DeleteFunc(slices.Clone(tracked.EnabledRules), func(rule api.Rule) bool { return !tracked.awaitsCoverage(rule) })
	if len(tracked.EnabledRules) == 0 {
		tracked.EnabledRules, tracked.EnabledAt = nil, time.Time{}
	}
}

func (c *Cluster) countUnpagedFindings(findingRules []api.Rule) (count int) {
	isCounted := func(rule api.Rule) bool { return slices.Contains(findingRules, rule) }
	pagedCounts := map[digest]int{}
	for _, record := range slices.Concat(c.Open, c.Delayed) {
		for index, slot := range record.members.slots {
			if !slot.isActive || record.Severity != api.SeverityCritical || !slices.ContainsFunc(listFindingRules(record.members.getRule(index)), isCounted) {
				continue
			}
			if slot.condition == (digest{}) {
				count -= int(slot.subjectCount)
			} else {
				pagedCounts[slot.condition] = max(pagedCounts[slot.condition], int(slot.subjectCount), 1)
			}
		}
	}
	for _, pagedCount := range pagedCounts {
		count -= pagedCount
	}
	return count + c.countUnexceptedFindings(findingRules)
}

// setFindingCounts takes each finding that has ended out of the summaries of its rule, since it may have been one of theirs.
func (c *Cluster) setFindingCounts(counts []api.FindingCount) {
	previous := Cluster{FindingCounts: c.FindingCounts}
	c.FindingCounts = counts
	if !c.HasUntrackedMembers {
		return
	}
	for _, record := range c.Open {
		if record.Cause != string(ledger.CauseConfiguration) {
			continue
		}
		for index := range record.members.slots {
			if slot, rule := &record.members.slots[index], record.members.getRule(index); slot.isUntracked && slot.condition == (digest{}) && !c.areFindingsHidden(rule) {
				findingRules := listFindingRules(rule)
				endedCount := max(previous.countUnexceptedFindings(findingRules)-c.countUnexceptedFindings(findingRules), 0)
				slot.subjectCount = int32(max(int(slot.subjectCount)-endedCount, 0))
			}
		}
	}
}

// countUnexceptedFindings leaves out only the findings that the ledger activates when their exception ends.
func (c *Cluster) countUnexceptedFindings(findingRules []api.Rule) (count int) {
	for _, counted := range c.FindingCounts {
		if isFindingOf(findingRules, counted.Rule) {
			count += counted.Count - counted.ExceptedCount + counted.UnsuppressedCount
		}
	}
	return count
}

// ReportUpgradeFindings pages for the conditions of unpaged, which stand in epoch at the upgrade from release 0.1.0.
func (t *Tracker) ReportUpgradeFindings(epoch string, unpaged *ledger.Activation) {
	t.updateState(func(s *State) {
		tracked := s.EnsureCluster(epoch)
		s.applyReport(tracked, report{Alert: newActivationReport(epoch, unpaged).Alert, cause: causeUpgrade})
		tracked.markUntracked()
	})
}
