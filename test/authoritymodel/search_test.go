package authoritymodel

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var maxDepth = flag.Int("depth", 9, "number of actions in the longest run")

// searchExhaustively visits each state within maxDepth actions, in breadth-first order, until one has a failure.
func (e experiment) searchExhaustively() (failure string, trace []string, stateCount int) {
	type step struct {
		previous *step
		name     string
	}
	actions, level := e.listActions(), []state{newInitialState()}
	paths := map[state]*step{level[0]: nil}
	for depth := 0; depth < *maxDepth && len(level) > 0; depth++ {
		var nextLevel []state
		for _, parent := range level {
			for _, applied := range actions {
				child := parent
				applied.apply(&child)
				if _, isVisited := paths[child]; isVisited {
					continue
				}
				path := &step{paths[parent], applied.name}
				paths[child], nextLevel = path, append(nextLevel, child)
				if e.checkLatestInstance(&child); child.failure == "" {
					continue
				}
				for ; path != nil; path = path.previous {
					trace = append(trace, path.name)
				}
				slices.Reverse(trace)
				return child.failure, trace, len(paths)
			}
		}
		level = nextLevel
	}
	return "", nil, len(paths)
}

func TestAuthority(t *testing.T) {
	for name, test := range map[string]struct {
		experiment
		expected []string
	}{
		"protocol":                        {experiment{}, []string{""}},
		"stated exception":                {experiment{reportsException: true}, []string{earlierAcknowledges}},
		"without the instance's check":    {experiment{omitsInstanceCheck: true}, []string{acknowledgesAfterNotice}},
		"without the source's check":      {experiment{omitsSourceCheck: true}, []string{sourceReturns}},
		"without a new term after growth": {experiment{omitsGrowthTerm: true}, []string{acknowledgesAfterNotice, sourceReturns, latestIsSuperseded}},
		"without a clock":                 {experiment{hasFrozenClock: true}, []string{acknowledgesAfterNotice, sourceReturns, latestIsSuperseded}},
	} {
		t.Run(name, func(t *testing.T) {
			failure, trace, stateCount := test.searchExhaustively()
			t.Logf("%d states: %q after %q", stateCount, failure, trace)
			require.Contains(t, test.expected, failure)
		})
	}
}
