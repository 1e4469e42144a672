package client

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

// restoreWithLimit replaces the instance by one that refuses the cluster "full" in each request with over maxCount of its actions.
func (c *archivingCell) restoreWithLimit(maxCount int) {
	c.startInstance("fleet", 2, true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRefused = func(actions []action.Action) bool {
		return len(slices.DeleteFunc(slices.Clone(actions), func(a action.Action) bool { return a.Cluster != "full" })) > maxCount
	}
}

func TestResendShrinksARequestThatTheCellRefuses(t *testing.T) {
	t.Parallel()
	c := startArchivingCell(t, 0)
	c.send("full", 1)
	c.send("full", 2)
	c.send("eu-1", 3)
	c.restoreWithLimit(1)
	c.requireResent(1, 2, 3)
}

func TestResendContinuesWithoutARefusedCluster(t *testing.T) {
	t.Parallel()
	c := startArchivingCell(t, 0)
	c.send("full", 1)
	require.NoError(t, c.client.Send(t.Context(), []action.Action{
		{Cluster: "full", Version: 2, PrevVersion: 1, Body: &action.DeleteNode{Name: "node"}},
		{Cluster: "eu-1", Version: 11, PrevVersion: 10, Body: &action.DeleteNode{Name: "node"}},
	}))
	c.send("eu-1", 12)
	c.restoreWithLimit(0)
	c.requireResent(11, 12)
	c.restoreWithLimit(2)
	c.poll()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.ElementsMatch(t, []int64{1, 2, 11}, c.versions)
}

// TestOpenBugSnapshotWaitsForTheResendOfAnotherCluster is an expected failure.
func TestOpenBugSnapshotWaitsForTheResendOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c := startArchivingCell(t, 0)
	c.send("full", 1)
	c.restoreWithLimit(0)
	c.poll()
	ctx, cancel := context.WithTimeout(t.Context(), 2*splitDelay)
	defer cancel()
	kept := c.client.retention.queues[c.client.homePool].batches[0]
	kept.keptAt = kept.keptAt.Add(-confirmationAge)
	require.ErrorIs(t, c.client.WaitForResend(ctx, "eu-1"), context.DeadlineExceeded, "the bug is fixed: remove its known issue")
	t.Skip("expected failure: eu-1 has no kept action")
}
