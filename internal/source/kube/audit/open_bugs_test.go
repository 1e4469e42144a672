package audit

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// TestOpenBugDroppedEventIsNotNoticed is an expected failure. The receiver should report the write, or that its stream is incomplete.
func TestOpenBugDroppedEventIsNotNoticed(t *testing.T) {
	f := newFixture(t)
	for _, namespace := range []string{"acme", "globex", "acme"} {
		if isDropped := namespace == "globex"; !isDropped {
			require.Equal(t, http.StatusOK, f.postEvent(newEvent("create", namespace)))
		}
	}
	require.NoError(t, f.sendPending(t.Context()))
	require.Equal(t, []api.AuditReport{{IsReceiving: true}}, f.reports, "the bug is fixed")
	t.Skip("expected failure: the stream reads as complete")
}
