package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// reviewUnchecked reports that the cluster has been unchecked for long enough, and returns whether that was news.
func (c *pagedCell) reviewUnchecked(reason api.Reason) bool {
	review := incident.Review{CheckedAt: c.GetCellTime(), Unchecked: []incident.UncheckedCluster{{Cluster: "eu.1", Reason: reason}}}
	payload := c.nodes[0].tracker.NewReviewCommand(review)
	if payload != nil {
		require.NoError(c.t, c.Propose(c.t.Context(), "", payload))
	}
	c.world.RunFor(time.Minute)
	return payload != nil
}

// newResolvedUncheckedCell returns a cell, and its backup with a cluster-unchecked that it has resolved since.
func newResolvedUncheckedCell(t *testing.T) (c *pagedCell, backup []byte) {
	c = newPagedCell(t)
	c.reviewUnchecked(api.ReasonSourceSilent)
	backup = c.takeBackup()
	c.runReviews(6 * time.Minute)
	require.Zero(t, c.requirePagesMatch())
	return c, backup
}

func TestClusterThatIsUncheckedAgainAfterARestorePages(t *testing.T) {
	c, backup := newResolvedUncheckedCell(t)
	c.restoreBackup(backup)
	c.reviewUnchecked(api.ReasonSourceSilent)
	require.Equal(t, 1, c.requirePagesMatch())
	require.False(t, c.reviewUnchecked(api.ReasonSourceSilent))
}

func TestWaitForTheDirectoryPagesOnlyUntilTheClusterHasLeft(t *testing.T) {
	c, backup := newResolvedUncheckedCell(t)
	for _, node := range c.nodes {
		node.tracker.SetDepartureCheck(func(string) bool { return true })
	}
	c.restoreBackup(backup)
	c.reviewUnchecked(api.ReasonAwaitingDirectory)
	require.Len(t, c.webhookPages, 1)
	require.Len(t, c.firingAlerts, 1)
	c.applyLifecycle(cluster.Drop)
	c.world.RunFor(5 * time.Second)
	require.Zero(t, c.requirePagesMatch())
}
