package incident_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

func TestRecoveryPagesAndRestoreDoesNot(t *testing.T) {
	c := newCell(t)
	require.NoError(t, c.Propose(t.Context(), "", c.tracker.NewDataLossCommand(incident.DataLoss{ID: 1, ResumedAt: c.now})))
	require.Empty(t, c.listOpen())
	require.NoError(t, c.Propose(t.Context(), "", c.tracker.NewDataLossCommand(incident.DataLoss{ID: 2, ResumedAt: c.now, IsRecovery: true})))
	require.Len(t, c.deliver("pager"), 1)
	require.Equal(t, api.IncidentDataLoss, c.listOpen()[0].Rule)
}
