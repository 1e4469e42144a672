package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
)

// closedLossCell has a cluster that never covered host-access, and has lost volume-conflict at version 2. That incident is closed.
type closedLossCell struct {
	t            *testing.T
	cell         *testCell
	tracker      *incident.Tracker
	closureCount int
}

func startClosedLossCell(t *testing.T) *closedLossCell {
	c := &closedLossCell{t: t, tracker: incident.NewTracker()}
	c.cell = startCell(t, 1, func(options *Options) {
		options.StateMachines = map[string]StateMachine{incident.MachineName: c.tracker}
	})
	require.Empty(t, c.submitGaps(1))
	c.closeOnlyIncident(c.submitGaps(2, "volume-conflict"))
	return c
}

// submitGaps returns the open incidents after a coverage that lacks host-access and names.
func (c *closedLossCell) submitGaps(version int64, names ...string) []api.Incident {
	body := new(action.PutCoverage)
	for _, name := range append([]string{"host-access"}, names...) {
		body.Gaps = append(body.Gaps, action.CoverageGap{Reason: name, Rules: []string{name}})
	}
	require.NoError(c.t, c.cell.submitActions("n1", action.Action{Cluster: testCluster, Version: version, PrevVersion: version - 1, Body: body}))
	c.cell.RunFor(time.Second)
	return c.tracker.List(api.IncidentFilter{}, false)
}

// setOffRules returns the open incidents after a configuration in which only names are off.
func (c *closedLossCell) setOffRules(names ...api.Rule) []api.Incident {
	settings := &config.Config{}
	settings.Rules = map[api.Rule]config.RuleSetting{}
	for _, name := range names {
		settings.Rules[name] = config.RuleSetting{Mode: config.ModeOff}
	}
	_, revision := c.cell.nodes["n1"].GetRevisedConfig()
	require.NoError(c.t, c.cell.applyConfig("n1", settings, revision))
	c.cell.RunFor(time.Second)
	return c.tracker.List(api.IncidentFilter{}, false)
}

func (c *closedLossCell) closeOnlyIncident(opened []api.Incident) {
	require.Len(c.t, opened, 1)
	c.closureCount++
	now := c.cell.nodes["n1"].GetCellTime()
	closure := fmt.Appendf(nil, `{"operation":{"number":%d,"note":{"at":%q},"close":%q}}`, c.closureCount, now.Format(time.RFC3339), opened[0].ID)
	require.NoError(c.t, c.tracker.ApplyCommand(closure, now))
	require.Empty(c.t, c.tracker.List(api.IncidentFilter{}, false))
}

func TestBriefFurtherLossOfCoveragePagesAfterAClosure(t *testing.T) {
	c := startClosedLossCell(t)
	// Version 4 waits for version 3, so one step evaluates both.
	require.Empty(t, c.submitGaps(4, "volume-conflict"))
	c.closeOnlyIncident(c.submitGaps(3, "network-exposed", "volume-conflict"))
	require.Len(t, c.submitGaps(5, "network-exposed", "volume-conflict"), 1, "a loss that outlasts its step must page")
}

func TestUncoveredRuleThatIsEnabledAfterAClosurePagesOnce(t *testing.T) {
	c := startClosedLossCell(t)
	require.Empty(t, c.setOffRules("host-access", "network-exposed"))
	require.Empty(t, c.submitGaps(3, "network-exposed", "volume-conflict"))
	require.Empty(t, c.setOffRules("network-exposed"), "host-access was never covered")
	c.closeOnlyIncident(c.setOffRules())
	require.Empty(t, c.submitGaps(4, "network-exposed", "volume-conflict"))
	require.Empty(t, c.setOffRules("host-access"))
}
