package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

func TestOpenBugBriefFurtherLossOfCoverageNeverPagesAfterAClosure(t *testing.T) {
	tracker := incident.NewTracker()
	c := startCell(t, 1, func(options *Options) {
		options.StateMachines = map[string]StateMachine{incident.MachineName: tracker}
	})
	submitGaps := func(version int64, names ...string) []api.Incident {
		body := new(action.PutCoverage)
		for _, name := range names {
			body.Gaps = append(body.Gaps, action.CoverageGap{Reason: name, Rules: []string{name}})
		}
		require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: version, PrevVersion: version - 1, Body: body}))
		c.RunFor(time.Second)
		return tracker.List(api.IncidentFilter{}, false)
	}
	submitGaps(1)
	opened := submitGaps(2, "volume-conflict")
	require.Len(t, opened, 1)
	now := c.nodes["n1"].GetCellTime()
	closure := fmt.Appendf(nil, `{"operation":{"number":1,"note":{"at":%q},"close":%q}}`, now.Format(time.RFC3339), opened[0].ID)
	require.NoError(t, tracker.ApplyCommand(closure, now))

	// Version 4 waits for version 3, so one step evaluates both.
	submitGaps(4, "volume-conflict")
	require.Empty(t, submitGaps(3, "network-exposed", "volume-conflict"), "the bug is fixed: remove its known issue")
	require.Len(t, submitGaps(5, "network-exposed", "volume-conflict"), 1, "a loss that outlasts its step must page")
	t.Skip("expected failure")
}
