package incident_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// TestAbandonedOperationCannotApplyLate is the control: there, a later entry commits first.
func TestOpenBugOperationCommitsAfterALossOfQuorum(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	proposedAt := c.now
	var appended lostProposal
	err := c.tracker.Close(t.Context(), &appended, firstID, c.buildWrite(api.OperatorNote{At: proposedAt}))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	c.now = c.now.Add(time.Minute)
	require.NoError(t, c.tracker.ApplyCommand(appended.payload, proposedAt), "the bug is fixed")
	require.Empty(t, c.listOpen())
	t.Skip("expected failure: the closure applies a minute after its request timed out")
}
