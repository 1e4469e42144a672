package audit

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/metadata/fake"
	clienttesting "k8s.io/client-go/testing"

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

// newFixtureWithSuspect returns a receiver that holds a write whose namespaces it cannot read, and has accepted another batch.
func newFixtureWithSuspect(t *testing.T) *fixture {
	f := newFixture(t)
	f.options.Client.(*fake.FakeMetadataClient).PrependReactor("list", "namespaces", func(clienttesting.Action) (bool, runtime.Object, error) {
		return true, nil, errors.New("connection refused")
	})
	require.Equal(t, http.StatusServiceUnavailable, f.postEvent(newEvent("create", "globex")))
	require.Equal(t, http.StatusOK, f.postEvent(newEvent("create", "acme")))
	return f
}

// TestOpenBugCellLearnsNothingWhileAWriteIsHeld is an expected failure. The cell should learn that the stream delivers, and that a write is undecided.
func TestOpenBugCellLearnsNothingWhileAWriteIsHeld(t *testing.T) {
	f := newFixtureWithSuspect(t)
	require.Error(t, f.sendPending(t.Context()))
	require.Empty(t, f.reports, "the bug is fixed")
	t.Skip("expected failure: the stream reads as stopped, and a quick restart loses the write without a note")
}
