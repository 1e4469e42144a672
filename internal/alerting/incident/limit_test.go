package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

func TestBreachOfAFleetLimitPagesOnceAndResolves(t *testing.T) {
	c := newCell(t)
	breach := incident.LimitBreach{Limit: "gpus", Tenant: "acme"}
	begin := &incident.LimitUpdate{Number: 1, Begun: []incident.BegunBreach{{LimitBreach: breach, Severity: api.SeverityCritical, Summary: "over"}}}
	require.NoError(t, incident.ProposeLimitUpdate(t.Context(), c, begin))
	open := c.reviewAfter(time.Hour)
	require.Len(t, open, 1)
	require.Equal(t, api.IncidentFleetLimitExceeded, open[0].Rule)
	require.Equal(t, []string{"acme"}, open[0].Tenants)
	require.Len(t, c.deliver("pager"), 1)

	active, nextNumber := c.tracker.ListLimitBreaches()
	require.Equal(t, []incident.LimitBreach{breach}, active)
	require.NoError(t, incident.ProposeLimitUpdate(t.Context(), c, &incident.LimitUpdate{Number: nextNumber, Ended: active}))
	require.ErrorIs(t, incident.ProposeLimitUpdate(t.Context(), c, begin), incident.ErrConflict, "a delayed update applies")
	c.reviewAfter(time.Second)
	require.Empty(t, c.reviewAfter(time.Hour))
	require.Len(t, c.deliver("pager"), 1)
}

func TestEachTenantOverAFleetLimitHasItsOwnIncident(t *testing.T) {
	c := newCell(t)
	for index, tenant := range []string{"acme", "globex"} {
		begun := incident.BegunBreach{LimitBreach: incident.LimitBreach{Limit: "gpus", Tenant: tenant}, Severity: api.SeverityCritical}
		require.NoError(t, incident.ProposeLimitUpdate(t.Context(), c, &incident.LimitUpdate{Number: uint64(index + 1), Begun: []incident.BegunBreach{begun}}))
	}
	open := c.listOpen()
	require.Len(t, open, 2)
	require.NotEqual(t, open[0].ID, open[1].ID)
}
