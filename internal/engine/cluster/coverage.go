package cluster

import (
	"math"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Beyond maxUncoveredWindows, the two oldest are merged.
const maxUncoveredWindows = 100

// coverageHistory finds the versions of an epoch at which a coverage gap named a rule that was covered before.
type coverageHistory struct {
	IsStarted bool `json:"is_started,omitempty"`
	// IsCurrent says that Windows reflects the present configuration.
	IsCurrent bool `json:"is_current,omitempty"`
	// IsImported says that no coverage was stated since the upgrade from release 0.1.0.
	IsImported bool `json:"is_imported,omitempty"`
	// NeverCovered has the rules that every coverage so far has named, in earlier epochs too, sorted.
	NeverCovered []string `json:"never_covered,omitempty"`
	// LostRules has the rules whose loss the open window stands for, sorted. It is replaced, never modified.
	LostRules []string `json:"lost_rules,omitempty"`
	// Windows is replaced, never modified. The last one ends at math.MaxInt64 while the loss lasts.
	Windows []api.VersionRange `json:"windows,omitempty"`
}

func (h *coverageHistory) isLost() bool {
	return len(h.Windows) > 0 && h.Windows[len(h.Windows)-1].To == math.MaxInt64
}

// startFromImport takes the gaps of release 0.1.0, which covered none of the later rules.
func (h *coverageHistory) startFromImport(gaps []action.CoverageGap) {
	var laterRules action.CoverageGap
	for _, name := range rules.ListNames() {
		// The result is stored, so it must not change with the rules of later releases.
		if rules.Find(name).FeatureVersion == feature.Release020 {
			laterRules.Rules = append(laterRules.Rules, string(name))
		}
	}
	h.recordGaps(0, append(slices.Clip(gaps), laterRules), nil, func(string) bool { return false })
	h.IsImported = true
}

// trackCoverage follows work, which has changed the ledger's coverage from previous to that of LedgerReport.
func (c *Cluster) trackCoverage(work *Work, previous []action.CoverageGap, decided *EpochOutcome) {
	history := &c.findEpoch(work.Cluster).Coverage
	previousWindows, wasCurrent := history.Windows, history.IsCurrent
	if work.Assembled != nil {
		c.recordCoverage(history, work.Assembled.Version, c.LedgerReport.Coverage, decided)
	}
	for index, evaluated := range work.Actions {
		if stated := findCoverage(evaluated.Body); stated != nil {
			c.recordCoverage(history, evaluated.Version, stated.Gaps, decided)
		} else if index == 0 && !history.IsCurrent && !history.IsImported {
			c.recordCoverage(history, evaluated.Version, previous, decided)
		}
	}
	// An earlier release may have published the configuration's step, without the window of trackEnabledRules.
	if !slices.Equal(history.Windows, previousWindows) || !wasCurrent && history.isLost() {
		decided.UncoveredWindows = history.Windows
	}
}

// trackEnabledRules follows a configuration. If that switches on a rule whose coverage is lost, a window begins at the next version.
// Switching it off before that version leaves the window empty.
func (c *Cluster) trackEnabledRules(decided *EpochOutcome) {
	history := &c.findEpoch(c.LedgerEpoch).Coverage
	wasLost := history.isLost()
	hasUncoveredVersion := wasLost && history.Windows[len(history.Windows)-1].From <= c.ledger.Version()
	switch {
	case !history.IsStarted || history.IsImported || c.IsLedgerStale:
	case hasUncoveredVersion: // Only an action ends this window, or the loss of one of its rules.
		if _, lostRules := history.classifyGaps(c.ledger.Coverage(), c.isRuleEnabled, c.isAlwaysLoss); history.hasNewLoss(lostRules) {
			history.LostRules = sortUniqueNames(append(lostRules, history.LostRules...))
			decided.CoverageLossVersion = c.ledger.Version() + 1
		}
	default:
		if c.recordCoverage(history, c.ledger.Version()+1, c.ledger.Coverage(), decided); history.isLost() != wasLost {
			decided.UncoveredWindows = history.Windows
		}
	}
	history.IsCurrent = false
}

// findCoverage returns the last put_coverage in body, or nil.
func findCoverage(body action.Body) (stated *action.PutCoverage) {
	if transaction, isTransaction := body.(*action.Transaction); isTransaction {
		for _, change := range slices.Backward(transaction.Changes) {
			if stated = findCoverage(change); stated != nil {
				return stated
			}
		}
	}
	stated, _ = body.(*action.PutCoverage)
	return stated
}

func (c *Cluster) isRuleEnabled(rule api.Rule) bool {
	evaluation := c.state.Configure.Evaluation
	return evaluation == nil || evaluation.GetMode(c.name, rule) != config.ModeOff
}

// isAlwaysLoss reports whether an element of a gap's rules counts as a loss even if the cluster has had it from its start.
func (c *Cluster) isAlwaysLoss(name string) bool {
	_, isUnevaluated := action.ParseUnevaluatedRule(name)
	return isUnevaluated && c.hasFeature(feature.ObjectLimits)
}

func (c *Cluster) recordCoverage(history *coverageHistory, version int64, gaps []action.CoverageGap, decided *EpochOutcome) {
	previous := *history
	history.recordGaps(version, gaps, c.isRuleEnabled, c.isAlwaysLoss)
	if decided.CoverageLossVersion == 0 && previous.hasNewLoss(history.LostRules) {
		decided.CoverageLossVersion = version
	}
}

// hasNewLoss reports whether lostRules has a rule that h.LostRules does not include.
func (h *coverageHistory) hasNewLoss(lostRules []string) bool {
	return slices.ContainsFunc(lostRules, func(name string) bool { return !includesGapRule(h.LostRules, name) })
}

// includesGapRule reports whether sortedNames has name, or a rule that encloses it.
func includesGapRule(sortedNames []string, name string) bool {
	return slices.ContainsFunc(action.ListEnclosingGapRules(name), func(enclosing string) bool {
		_, found := slices.BinarySearch(sortedNames, enclosing)
		return found
	})
}

func sortUniqueNames(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// classifyGaps returns the rules of gaps that were never covered, and those of the others that are enabled, both sorted.
func (h *coverageHistory) classifyGaps(gaps []action.CoverageGap, isEnabled func(api.Rule) bool, isAlwaysLoss func(string) bool) (neverCovered, lostRules []string) {
	for _, gap := range gaps {
		for _, name := range gap.Rules {
			rule, isPartial := action.ParseGapRule(name)
			if isAlwaysLoss(name) {
				lostRules = append(lostRules, strings.Clone(name))
				continue
			}
			// Release 0.1.0 read none of the kinds whose gap has only partial rules.
			if includesGapRule(h.NeverCovered, name) || !h.IsStarted || isPartial && h.IsImported {
				neverCovered = append(neverCovered, strings.Clone(name))
			} else if isEnabled(api.Rule(rule)) {
				lostRules = append(lostRules, strings.Clone(name))
			}
		}
	}
	return sortUniqueNames(neverCovered), sortUniqueNames(lostRules)
}

// recordGaps takes the gaps that hold from version on. The first call for h does not need isEnabled.
func (h *coverageHistory) recordGaps(version int64, gaps []action.CoverageGap, isEnabled func(api.Rule) bool, isAlwaysLoss func(string) bool) {
	h.NeverCovered, h.LostRules = h.classifyGaps(gaps, isEnabled, isAlwaysLoss)
	h.IsStarted, h.IsCurrent, h.IsImported = true, true, false
	isLost := len(h.LostRules) > 0
	if isLost == h.isLost() {
		return
	}
	windows := slices.Clone(h.Windows)
	if isLost {
		windows = append(windows, api.VersionRange{From: version, To: math.MaxInt64})
	} else {
		windows[len(windows)-1].To = version - 1
	}
	if len(windows) > maxUncoveredWindows {
		windows[1].From = windows[0].From
		windows = windows[1:]
	}
	h.Windows = windows
}
