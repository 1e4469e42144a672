package incident_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

func TestOpenBugMemberOfAGroupPagesAgainAfterAMove(t *testing.T) {
	source, target, webhook := newGroupingCell(t, "source"), newGroupingCell(t, "target"), newPageBoard()
	source.startGroup("eu-2")
	source.breachIn("eu-1", "node")
	webhook.receiveEvents(source, "pager")
	openingCount := webhook.openingCount
	prepareMove(t, source, target, 1)
	target.finishMove(source, 1)
	webhook.receiveEvents(target, "pager")
	require.Equal(t, openingCount+1, webhook.openingCount, "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}

func TestOpenBugBothSidesOfAPartitionPageForAFleetLimit(t *testing.T) {
	webhook := newPageBoard()
	begun := []incident.BegunBreach{{LimitBreach: incident.LimitBreach{Limit: "gpus", Tenant: "acme"}, Severity: api.SeverityCritical}}
	for _, standby := range []string{"", "second"} {
		c := newGroupingCell(t, "cell")
		require.NoError(t, incident.ProposeLimitUpdate(t.Context(), c, &incident.LimitUpdate{Number: 1, Begun: begun, Standby: standby}))
		webhook.receiveEvents(c, "pager")
	}
	require.Len(t, webhook.open, 2, "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}
