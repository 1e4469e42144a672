package incident_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

func TestDelaysBeyondTheirMemoryPageAsAStormInAnUncheckedCluster(t *testing.T) {
	c := newCell(t)
	c.tracker.ApplyFeatureVersion(feature.Release030, c.now)
	raiseWarnings := func(epoch string, count int) {
		c.epoch = epoch
		for index := range count {
			c.raise(newAlert("controller", newEvidence(warningRule, fmt.Sprint("tenant", index))))
		}
	}
	raiseWarnings("small", 2)
	raiseWarnings("eu-1", 100)
	c.clear(warningRule, "tenant0")
	c.tracker.UpdateByteCount()
	byteCount := c.tracker.GetByteCount()
	c.tracker.SetDelayedByteLimit(byteCount / 2)
	c.applyReview(incident.Review{})
	require.Empty(t, c.listOpen(), "a node of release 0.3.0 would ignore the field")

	c.tracker.ApplyFeatureVersion(feature.Release031, c.now)
	c.applyReview(incident.Review{})
	open := c.listOpen()
	require.Len(t, open, 1, "the small cluster keeps its delays")
	require.True(t, open[0].Storm)
	require.Equal(t, "eu-1", open[0].Cluster)
	require.EqualValues(t, 99, open[0].AlertCount)
	require.Less(t, c.tracker.GetByteCount(), byteCount/2)
}
