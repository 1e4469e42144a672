package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// A backup freezes the control state before it reads the ends of the action logs, which can have later revisions by then.
func TestRestoredCellEvaluatesUnderTheConfigurationThatItShows(t *testing.T) {
	for _, count := range []uint64{1, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) { restoreWithLostRevisions(t, count) })
	}
}

func restoreWithLostRevisions(t *testing.T, lostRevisionCount uint64) {
	exception := buildException(simulated.Epoch.Add(time.Hour))
	c := startCell(t, 3, useDefaults)
	c.appendActions("n1", time.Second)
	lost := c.nodes["n1"].pipeline.GetState().BuildConfigure()
	lost.Revision += lostRevisionCount
	lost.Evaluation = &exception.Evaluation
	input := cluster.Input{Time: c.nodes["n1"].GetCellTime(), Configure: lost}
	for group := 1; group < c.nodes["n1"].countGroups(); group++ {
		c.nodes["n1"].log.Propose(group, input.Encode(), func(_ uint64, err error) { require.NoError(t, err) })
	}
	c.RunFor(time.Second)
	c.restoreNodes(c.writeArchive("n1"), c.names...)
	for step := 0; step < 30_000 && !c.nodes["n1"].Ready(); step++ {
		c.RunFor(time.Millisecond)
	}

	countNewAlerts := func() int {
		countBefore := len(c.listAlertIDs("n1"))
		c.appendBatch(violationPeriod)
		c.RunFor(time.Second)
		return len(c.listAlertIDs("n1")) - countBefore
	}
	shown, revision := c.nodes["n1"].GetRevisedConfig()
	require.Empty(t, shown.Exceptions)
	require.Equal(t, 1, countNewAlerts())
	require.NoError(t, c.applyConfig("n1", exception, revision))
	require.Zero(t, countNewAlerts())
	require.NoError(t, c.applyConfig("n1", &config.Config{}, revision+1))
	require.Equal(t, 1, countNewAlerts())
}
