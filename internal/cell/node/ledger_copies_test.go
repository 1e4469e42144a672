package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiesBeyondTheirQuarterCountAgainstAdmission(t *testing.T) {
	c := startSmallCell(t, FeatureVersion)
	first, second := c.nodes["n1"].newCopyReservation(), c.nodes["n1"].newCopyReservation()
	require.NoError(t, first.reserveBytes("a", smallMemoryLimitBytes/4))
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster, 1, 10)...))
	require.NoError(t, first.reserveBytes("a", smallMemoryLimitBytes/4*3))
	require.ErrorIs(t, c.submitActions("n1", buildBinds(testCluster, 11, 20)...), ErrOverloaded)
	require.ErrorIs(t, second.reserveBytes("a", 1), ErrOverloaded)
	first.release()
	require.NoError(t, second.reserveBytes("a", 1))
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster, 11, 20)...))
}
