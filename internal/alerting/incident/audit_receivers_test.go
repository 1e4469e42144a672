package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// reportReceiver reports state after delay, with batches for the last receptionAge.
func (c *cell) reportReceiver(delay, receptionAge time.Duration, state api.AuditReceiverState) {
	c.now = c.now.Add(delay)
	state.Reception = &api.AuditReception{StartAgeMilliseconds: receptionAge.Milliseconds()}
	c.applyAudit(incident.AuditUpdate{Receiver: &incident.AuditReceiverUpdate{AuditReceiverState: state, At: c.now}})
}

// keepReporting lets the receiver id report for longer than the cell waits for another.
func (c *cell) keepReporting(id string) {
	for range 8 {
		c.reportReceiver(20*time.Second, time.Hour, api.AuditReceiverState{ID: id})
	}
}

func (c *cell) requireAuditLoss() {
	require.True(c.t, c.hasAuditOutage())
	require.Len(c.t, c.listOpen(), 1)
	require.Contains(c.t, c.listOpen()[0].Summary, "eu-1 may have lost audited writes")
}

func TestOutageOfTheCellIsAnAuditOutageOnlyIfReceptionStopped(t *testing.T) {
	for receptionAge, isOutage := range map[time.Duration]bool{time.Hour: false, 9 * time.Minute: false, 8 * time.Minute: true} {
		c := newAuditedCell(t)
		c.reportReceiver(0, 0, api.AuditReceiverState{ID: "a"})
		c.reportReceiver(10*time.Minute, receptionAge, api.AuditReceiverState{ID: "a"})
		require.Equal(t, isOutage, c.hasAuditOutage(), receptionAge)
		require.Contains(t, c.formatCoverage(), "whose events can be late or lost")
	}
}

func TestHeldWriteShowsUntilItIsDecided(t *testing.T) {
	c := newAuditedCell(t)
	for range 20 {
		c.reportReceiver(20*time.Second, time.Hour, api.AuditReceiverState{ID: "a", PendingCount: 1})
	}
	require.Contains(t, c.formatCoverage(), "the check of 1 suspected write is pending")
	require.Empty(t, c.reviewAfter(time.Second))
	c.reportReceiver(0, time.Hour, api.AuditReceiverState{ID: "a"})
	c.keepReporting("b")
	require.NotContains(t, c.formatCoverage(), "pending")
	require.False(t, c.hasAuditOutage())
	require.Empty(t, c.listOpen())
}

func TestHeldWriteThatEndsWithItsReceiverIsALoss(t *testing.T) {
	for name, lose := range map[string]func(*cell){
		"killed": func(c *cell) { c.keepReporting("successor") },
		"stopped": func(c *cell) {
			c.reportReceiver(time.Second, time.Hour, api.AuditReceiverState{ID: "a", PendingCount: 1, IsStopping: true})
		},
		"overflow": func(c *cell) {
			c.reportReceiver(time.Second, time.Hour, api.AuditReceiverState{ID: "a", DroppedCount: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newAuditedCell(t)
			c.reportReceiver(0, 0, api.AuditReceiverState{ID: "a", PendingCount: 1})
			lose(c)
			c.requireAuditLoss()
		})
	}
}

func TestReceiverThatEndsDuringAnOutageOfTheCellIsALoss(t *testing.T) {
	for _, hasSurvived := range []bool{true, false} {
		c := newAuditedCell(t)
		c.reportReceiver(0, 0, api.AuditReceiverState{ID: "a"})
		c.reportReceiver(0, 0, api.AuditReceiverState{ID: "b"})
		c.reportReceiver(10*time.Minute, time.Hour, api.AuditReceiverState{ID: "a"})
		if hasSurvived {
			c.reportReceiver(time.Second, time.Hour, api.AuditReceiverState{ID: "b"})
		}
		c.keepReporting("a")
		if hasSurvived {
			require.False(t, c.hasAuditOutage())
		} else {
			c.requireAuditLoss()
		}
	}
}
