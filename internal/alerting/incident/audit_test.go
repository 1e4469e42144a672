package incident_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

var requesterGap = action.CoverageGap{Reason: "no requester", Rules: []string{string(api.RuleCrossTenantWrite)}}

func newAuditedCell(t *testing.T) *cell {
	c := newCell(t)
	c.applyAction(cluster.Documents{HasCoverage: true, Coverage: []action.CoverageGap{requesterGap}})
	return c
}

func (c *cell) newWrite(id, namespace string) api.ForeignWrite {
	return api.ForeignWrite{ID: id, Time: c.now, User: "alice\x1b", Tenant: "acme", Namespace: namespace, Owner: "globex", Request: "create pods web"}
}

func (c *cell) applyAudit(update incident.AuditUpdate) {
	update.Cluster = "eu-1"
	require.NoError(c.t, incident.ProposeAuditUpdate(c.t.Context(), c, &update))
}

func (c *cell) reportWrites(writes ...api.ForeignWrite) {
	c.applyAudit(incident.AuditUpdate{Writes: writes})
}

func (c *cell) hasAuditOutage() bool {
	status := api.Status{Clusters: []api.ClusterStatus{{Cluster: "eu-1"}}}
	c.tracker.AnnotateStatus(&status, c.now)
	return status.Clusters[0].HasAuditOutage
}

func (c *cell) formatCoverage() string {
	status := api.Status{Clusters: []api.ClusterStatus{{Cluster: "eu-1", Coverage: []action.CoverageGap{requesterGap}}}}
	c.tracker.AnnotateStatus(&status, c.now)
	return fmt.Sprint(status.Clusters[0].Coverage)
}

func TestForeignWritePagesOnceHoweverOftenItIsReported(t *testing.T) {
	c := newAuditedCell(t)
	first := c.newWrite("1", "web")
	c.reportWrites(first, c.newWrite("2", "web"), c.newWrite("3", "database"))
	open := c.listOpen()
	require.Len(t, open, 2)
	require.Equal(t, []string{"acme", "globex"}, open[0].Tenants)
	require.Contains(t, open[0].Summary, `alice\x1b of tenant acme wrote into namespace`)
	require.Contains(t, open[0].Description, "requested create pods web")
	require.Len(t, c.deliver("pager"), 2)

	require.Empty(t, c.reviewAfter(6*time.Minute))
	require.NoError(t, c.tracker.Restore(c.tracker.Freeze()()))
	c.reportWrites(first)
	require.Empty(t, c.listOpen())
	c.reportWrites(c.newWrite("4", "web"))
	require.Len(t, c.listOpen(), 1)
}

func TestStormOfForeignWritesIsBoundedAndNotRepeated(t *testing.T) {
	c := newAuditedCell(t)
	var writes []api.ForeignWrite
	for index := range 1500 {
		c.now = c.now.Add(time.Millisecond)
		writes = append(writes, c.newWrite(fmt.Sprint(index), fmt.Sprint("namespace-", index)))
	}
	c.reportWrites(writes...)
	require.Len(t, c.listOpen(), 11)
	require.Empty(t, c.reviewAfter(6*time.Minute))
	c.reportWrites(writes...)
	require.Empty(t, c.listOpen())
}

func TestStormHidesNoLateWriteThatHasNotPaged(t *testing.T) {
	for name, change := range map[string]func(c *cell, late *api.ForeignWrite){
		"another tenant": func(_ *cell, late *api.ForeignWrite) { late.Tenant = "initech" },
		"the storm is permitted": func(c *cell, _ *api.ForeignWrite) {
			c.settings.Exceptions = []config.Exception{{Rule: api.RuleCrossTenantWrite, Subject: api.Subject{Namespace: "shared"}, Expires: c.now.Add(time.Hour)}}
			c.applyConfig()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newAuditedCell(t)
			late := c.newWrite("late", "web")
			change(c, &late)
			var storm []api.ForeignWrite
			for index := range 1500 {
				c.now = c.now.Add(time.Millisecond)
				storm = append(storm, c.newWrite(fmt.Sprint(index), "shared"))
			}
			c.reportWrites(storm...)
			openCount := len(c.listOpen())
			c.reportWrites(late)
			require.Len(t, c.listOpen(), openCount+1)

			require.Empty(t, c.reviewAfter(6*time.Minute))
			require.NoError(t, c.tracker.Restore(c.tracker.Freeze()()))
			c.reportWrites(append(storm, late)...)
			require.Empty(t, c.listOpen())
		})
	}
}

func TestForeignWriteFollowsExceptionsAndModes(t *testing.T) {
	c := newAuditedCell(t)
	c.settings.Exceptions = []config.Exception{{Rule: api.RuleCrossTenantWrite, Actor: "alice*", Subject: api.Subject{Namespace: "shared"}, Expires: c.now.Add(time.Hour)}}
	c.applyConfig()
	c.reportWrites(c.newWrite("1", "shared"), c.newWrite("2", "web"))
	require.Len(t, c.listOpen(), 1)
	c.settings.Rules = map[api.Rule]config.RuleSetting{api.RuleCrossTenantWrite: {Mode: config.ModeOff}}
	c.applyConfig()
	c.reportWrites(c.newWrite("3", "database"))
	require.Len(t, c.listOpen(), 1)
}

func TestAuditOfClusterThatIsNotHereIsRefused(t *testing.T) {
	c := newCell(t)
	require.ErrorIs(t, incident.ProposeAuditUpdate(t.Context(), c, &incident.AuditUpdate{Cluster: "eu-1"}), incident.ErrConflict)
}

func TestDeletionIsNamedInIncidentThatOpensLater(t *testing.T) {
	c := newAuditedCell(t)
	evidence := newEvidence(warningRule, "node", "acme")
	c.raise(newAlert("", evidence))
	alert := api.Alert{Cluster: "eu-1", ID: action.FormatID("eu-1", c.version)}
	c.applyAudit(incident.AuditUpdate{Deletions: []incident.AlertedDeletion{{AuditedDeletion: api.AuditedDeletion{AlertID: alert.ID, User: "bob"}}}})
	require.Equal(t, "bob", c.tracker.FindDeleter(&alert))
	open := c.reviewAfter(time.Minute)
	require.Len(t, open, 1)
	require.Len(t, open[0].Deletions, 1)
	require.Contains(t, open[0].Description, alert.ID+" is a deletion by bob.")
}

func TestCoverageShowsSilenceOfAuditStream(t *testing.T) {
	c := newAuditedCell(t)
	require.Contains(t, c.formatCoverage(), requesterGap.Reason)
	c.applyAudit(incident.AuditUpdate{ReceivedAt: c.now})
	require.NotContains(t, c.formatCoverage(), api.RuleCrossTenantWrite)
	c.now = c.now.Add(3 * time.Minute)
	require.Equal(t, "[{no audit event has arrived since 2027-01-01T00:00:00Z [cross-tenant-write]}]", c.formatCoverage())
	c.applyAudit(incident.AuditUpdate{ReceivedAt: c.now})
	require.Contains(t, c.formatCoverage(), "unknown from 2027-01-01T00:00:00Z to 2027-01-01T00:03:00Z")
	require.NotContains(t, c.formatCoverage(), api.RuleCrossTenantWrite)
}

func TestEachTimeoutOfAuditStreamPagesOnce(t *testing.T) {
	c := newAuditedCell(t)
	require.Empty(t, c.reviewAfter(time.Hour), "there is no stream")
	for range 2 {
		c.applyAudit(incident.AuditUpdate{ReceivedAt: c.now})
		require.Empty(t, c.reviewAfter(time.Minute))
		open := c.reviewAfter(2 * time.Minute)
		require.Len(t, open, 1)
		require.Equal(t, api.IncidentWindowLost, open[0].Rule)
		require.True(t, c.hasAuditOutage())
		require.NoError(t, c.tracker.Restore(c.tracker.Freeze()()))
		require.Empty(t, c.reviewAfter(time.Hour))
	}
}

func TestOutageOfTheCellIsNoTimeoutOfTheAuditStream(t *testing.T) {
	c := newAuditedCell(t)
	c.applyAudit(incident.AuditUpdate{ReceivedAt: c.now})
	c.now = c.now.Add(time.Hour)
	c.applyReview(incident.Review{Current: []string{"eu-1"}, IsAfterOutage: true})
	require.Empty(t, c.listOpen())
	require.Len(t, c.reviewAfter(2*time.Minute), 1)
}

// newInterruptedCell returns a cell that has received two reports of the stream, interval apart.
func newInterruptedCell(t *testing.T, interval time.Duration) *cell {
	c := newAuditedCell(t)
	c.applyAudit(incident.AuditUpdate{ReceivedAt: c.now})
	c.now = c.now.Add(interval)
	c.applyAudit(incident.AuditUpdate{ReceivedAt: c.now})
	return c
}

func TestInterruptionBeyondTheAPIServersRetriesIsAnAuditOutage(t *testing.T) {
	require.False(t, newInterruptedCell(t, 80*time.Second).hasAuditOutage())
	c := newInterruptedCell(t, 81*time.Second)
	require.True(t, c.hasAuditOutage())
	require.Contains(t, c.formatCoverage(), "unknown from 2027-01-01T00:00:00Z to 2027-01-01T00:01:21Z")
	require.Empty(t, c.reviewAfter(time.Second))
}

func TestAuditCommandWithoutRetryPeriodReplaysUnchanged(t *testing.T) {
	c := newInterruptedCell(t, time.Second)
	for _, interval := range []time.Duration{2 * time.Minute, 3 * time.Minute} {
		c.now = c.now.Add(interval)
		command := fmt.Appendf(nil, `{"audit":{"cluster":"eu-1","received_at":%q}}`, c.now.Format(time.RFC3339))
		require.NoError(t, c.Propose(t.Context(), incident.MachineName, command))
		require.Equal(t, interval > 2*time.Minute, c.hasAuditOutage())
	}
}
