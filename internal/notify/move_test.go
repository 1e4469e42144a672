package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/incident"
)

func (f *fixture) moveCluster(target *fixture, generation uint64) {
	handover, err := f.tracker.HandOver(f.t.Context(), f, target.tracker.NewHandoverRequest("eu.1", generation))
	require.NoError(f.t, err)
	require.NoError(f.t, incident.Adopt(f.t.Context(), target, handover))
}

func TestIncidentThatMovesBackReopensWithANewWebhookID(t *testing.T) {
	runFixture(t, []config.Receiver{newWebhookReceiver("healthy", config.WebhookIncidents)}, func(t *testing.T, f *fixture) {
		const reopenedID = "eu%2E1:1:foreign-claim:2:opened"
		other := &fixture{t: t, tracker: incident.NewTracker()}
		f.raiseAlerts("scheduler")
		require.Equal(t, []string{"eu%2E1:1:foreign-claim:opened"}, f.takeMessageIDs("healthy", time.Second))
		f.refusedID.Store(reopenedID)
		f.moveCluster(other, 1)
		other.moveCluster(f, 2)

		// Moves between cells that both list the URL keep the ID of the pending opening.
		other.tracker.ApplyConfig(&f.settings)
		f.moveCluster(other, 3)
		other.moveCluster(f, 4)
		require.Empty(t, f.takeMessageIDs("healthy", time.Second))
		f.refusedID.Store("none")
		require.Equal(t, []string{reopenedID}, f.takeMessageIDs("healthy", 2*maxRetryDelay))
	})
}
