package simulator

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Comparison lists, by action ID, how an alert feed differs from the ground truth.
type Comparison struct {
	// Expected is the number of violations.
	Expected int
	// Missed lists violations without an alert, and False alerts without a violation.
	Missed, False []string
	// Repeated lists each further alert of one action, and WrongRules each alert whose rules differ.
	Repeated, WrongRules []string
}

// CompareAlerts compares alerts with the violations generated so far. It ignores the alerts of other clusters.
func (f *Fleet) CompareAlerts(alerts []api.Alert) Comparison {
	isOwnCluster, expectedRules := map[string]bool{}, map[string][]api.Rule{}
	for _, cluster := range f.Clusters {
		isOwnCluster[cluster.Name] = true
		for _, expected := range cluster.history.notSafe {
			if expected.Outcome == api.OutcomeViolation {
				expectedRules[action.FormatID(cluster.Name, expected.Version)] = expected.Rules
			}
		}
	}
	result := Comparison{Expected: len(expectedRules)}
	isSeen := make(map[string]bool, len(alerts))
	for index := range alerts {
		alert := &alerts[index]
		switch rules := expectedRules[alert.ID]; {
		case !isOwnCluster[alert.Cluster]:
		case isSeen[alert.ID]:
			result.Repeated = append(result.Repeated, alert.ID)
		case rules == nil:
			result.False = append(result.False, alert.ID)
		case !slices.Equal(rules, alert.Rules):
			result.WrongRules = append(result.WrongRules, fmt.Sprintf("%s has %v, expected %v", alert.ID, alert.Rules, rules))
		}
		isSeen[alert.ID] = true
		delete(expectedRules, alert.ID)
	}
	result.Missed = slices.Sorted(maps.Keys(expectedRules))
	return result
}

// String returns the counts on one line.
func (c Comparison) String() string {
	return fmt.Sprintf("%d expected alerts: %d missed, %d false, %d repeated, %d with wrong rules",
		c.Expected, len(c.Missed), len(c.False), len(c.Repeated), len(c.WrongRules))
}

// Err returns nil if the alerts are exactly the expected ones, and otherwise names the first differences.
func (c Comparison) Err() error {
	describe := func(kind string, ids []string) error {
		if len(ids) == 0 {
			return nil
		}
		return fmt.Errorf("%d %s, starting with %q", len(ids), kind, ids[:min(len(ids), 5)])
	}
	return errors.Join(describe("missed alerts", c.Missed), describe("false alerts", c.False),
		describe("repeated alerts", c.Repeated), describe("alerts with wrong rules", c.WrongRules))
}
