package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

func TestBackwardStepOfTheCellTimeDoesNotKeepAnIncidentOpen(t *testing.T) {
	c := newCell(t)
	resolveAfter := c.settings.Incidents.GetResolveAfter()
	c.breach("n1")
	c.clear(criticalRule, "n1")
	require.Len(t, c.reviewAfter(-24*time.Hour), 1)
	require.Len(t, c.reviewAfter(resolveAfter-time.Second), 1)
	require.Empty(t, c.reviewAfter(time.Second))
}

func TestBackwardStepOfTheCellTimeOnlyRestartsADelay(t *testing.T) {
	c := newCell(t)
	c.raise(newAlert("scheduler", newEvidence(warningRule, "acme")))
	require.Empty(t, c.reviewAfter(-24*time.Hour))
	require.Empty(t, c.reviewAfter(59*time.Second))
	opened := c.reviewAfter(time.Second)
	require.Len(t, opened, 1)
	require.Equal(t, c.now, opened[0].OpenedAt)
}

func TestRecurrencePagesAfterABackwardStepOfTheCellTime(t *testing.T) {
	c := newCell(t)
	c.raise(newAlert("scheduler", newEvidence(criticalRule, "n1"), newEvidence(criticalRule, "n2")))
	c.clear(criticalRule, "n1")
	c.reviewAfter(-24 * time.Hour)
	require.Len(t, c.reviewAfter(c.settings.Incidents.GetResolveAfter()), 1)
	c.breach("n1")
	require.Len(t, c.listOpen(), 2)
}

func TestLateReviewDoesNotShortenADelay(t *testing.T) {
	c := newCell(t)
	c.breach("n1")
	c.clear(criticalRule, "n1")
	c.now = c.now.Add(time.Hour)
	late := c.tracker.NewReviewCommand(incident.Review{CheckedAt: c.now, Current: []string{"eu-1"}})
	c.now = c.now.Add(time.Hour)
	c.raise(newAlert("scheduler", newEvidence(warningRule, "acme")))
	require.NoError(t, c.Propose(t.Context(), "", late))
	require.Empty(t, c.reviewAfter(59*time.Second))
	require.Len(t, c.reviewAfter(time.Second), 1)
}
