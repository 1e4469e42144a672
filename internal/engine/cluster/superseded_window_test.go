package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestWindowAboveCheckedVersionOfSupersededEpochIsUnchecked(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSafeAction("a@2", 0, 1))
	c.sendActions(newSafeAction("a", 2, 100))
	c.requireWindow(1, 2, api.WindowClear)
	c.requireWindow(3, 99, api.WindowUnchecked)
	isIncomplete, err := c.verdicts.IsIncomplete("a", 3, 99)
	require.NoError(t, err)
	require.True(t, isIncomplete)
}
