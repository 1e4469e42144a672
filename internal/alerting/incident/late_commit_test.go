package incident_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// The log is the same whether the leader has committed the entry just before the loss of quorum or not, so it must apply.
// In TestAbandonedOperationCannotApplyLate a later entry commits first.
func TestOperationThatCanCommitAfterALossOfQuorumSaysSo(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	proposedAt := c.now
	var appended lostProposal
	err := c.tracker.Close(t.Context(), &appended, firstID, c.buildWrite(api.OperatorNote{At: proposedAt}))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, err, incident.ErrUncommitted)
	require.ErrorContains(t, err, "the closure of incident "+firstID)
	c.now = c.now.Add(time.Minute)
	require.NoError(t, c.tracker.ApplyCommand(appended.payload, proposedAt))
	require.Empty(t, c.listOpen())
}
