package incident_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// formatStates calls update after the first of incidents has been yielded.
func formatStates(incidents iter.Seq[api.Incident], update func()) (states []string) {
	for listed := range incidents {
		states = append(states, fmt.Sprintln(listed.ID, listed.Resolution, listed.ResolvedAt, listed.Group, listed.MemberCount, listed.Clusters))
		if len(states) == 1 {
			update()
		}
	}
	return states
}

func TestListHasTheOpenIncidentsAndGroupsOfOneMoment(t *testing.T) {
	resolveMember := func(c *cell, cluster, node string) {
		c.epoch = cluster
		c.clear(criticalRule, node)
		c.reviewClusters(time.Hour)
	}
	for name, update := range map[string]func(*cell){
		"a member resolves": func(c *cell) { resolveMember(c, "eu-1", "first") },
		"a member joins":    func(c *cell) { c.breachIn("eu-3", "third") },
		"the group resolves": func(c *cell) {
			resolveMember(c, "eu-1", "first")
			resolveMember(c, "eu-2", "second")
		},
	} {
		for _, includeResolved := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", includeResolved), func(t *testing.T) {
				c := newGroupingCell(t, "cell")
				c.startGroup("eu-1")
				c.now = c.now.Add(time.Second)
				c.breachIn("eu-2", "second")
				c.now = c.now.Add(time.Second)
				c.raise(newAlert("another-scheduler", newEvidence(criticalRule, "newest")))
				listStates := func() []string {
					return formatStates(slices.Values(c.tracker.List(api.IncidentFilter{}, includeResolved)), func() {})
				}
				expected := listStates()

				require.Equal(t, expected, formatStates(c.tracker.Iterate(api.IncidentFilter{}, includeResolved), func() { update(c) }))
				require.NotEqual(t, expected, listStates())
			})
		}
	}
}
