package audit

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/metadata/fake"
	clienttesting "k8s.io/client-go/testing"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// takeState returns the last state that the next round of reports has, or nil.
func (f *fixture) takeState() (state *api.AuditReceiverState) {
	f.reports = nil
	_ = f.sendPending(f.t.Context())
	for _, report := range f.reports {
		if report.Receiver != nil {
			state = report.Receiver
		}
	}
	return state
}

// The cell's coverage therefore always says that events can be lost.
func TestOpenBugStreamWithADroppedWriteEqualsOneWithoutThatWrite(t *testing.T) {
	runStream := func(namespaces []string, droppedIndex int) []api.AuditReport {
		f := newFixture(t)
		for index, namespace := range namespaces {
			if index != droppedIndex {
				require.Equal(t, http.StatusOK, f.postEvent(newEvent("create", namespace)))
			}
		}
		require.NoError(t, f.sendPending(t.Context()))
		return f.reports
	}
	withForeignWrite := []string{"acme", "globex", "acme"}
	require.Len(t, runStream(withForeignWrite, -1)[0].Writes, 1, "the write is reported if its event arrives")
	require.Equal(t, runStream([]string{"acme", "acme"}, -1), runStream(withForeignWrite, 1))
	t.Skip("expected failure: nothing reports the write whose event was dropped")
}

func TestCellLearnsOfAHeldWrite(t *testing.T) {
	f := newFixture(t)
	f.acceptsReceiver = true
	f.options.Client.(*fake.FakeMetadataClient).PrependReactor("list", "namespaces", func(clienttesting.Action) (bool, runtime.Object, error) {
		return true, nil, errors.New("connection refused")
	})
	require.Equal(t, http.StatusServiceUnavailable, f.postEvent(newEvent("create", "globex")))
	require.Equal(t, http.StatusOK, f.postEvent(newEvent("create", "acme")))
	state := f.takeState()
	require.NotNil(t, state)
	require.Equal(t, 1, state.PendingCount)
	require.NotNil(t, state.Reception)
	require.Nil(t, f.takeState(), "nothing has changed")
	f.stateReportedAt = f.stateReportedAt.Add(-livenessInterval)
	require.NotNil(t, f.takeState())
	f.Stop(t.Context())
	last := f.reports[len(f.reports)-1].Receiver
	require.True(t, last.IsStopping && last.PendingCount == 1)
}

func TestReceptionSpansAnOutageOfTheCellButNoneOfTheStream(t *testing.T) {
	for interval, expectedAge := range map[time.Duration]time.Duration{time.Minute: 10 * time.Minute, 2 * time.Minute: 0} {
		f := newFixture(t)
		f.acceptsReceiver = true
		f.isStateAccepted.Store(true)
		for age := 10 * time.Minute; age >= 0; age -= interval {
			f.reception.recordBatch(time.Now().Add(-age))
		}
		require.InDelta(t, expectedAge.Milliseconds(), f.takeState().Reception.StartAgeMilliseconds, 30_000)
	}
}

func TestOlderCellGetsNoState(t *testing.T) {
	f := newFixture(t)
	f.isStateAccepted.Store(true) // The cluster has moved here from a newer cell.
	require.Equal(t, http.StatusOK, f.postEvent(newEvent("create", "acme")))
	f.cellError = &client.StatusError{StatusCode: http.StatusBadRequest}
	require.NotNil(t, f.takeState())
	f.cellError = nil
	require.Nil(t, f.takeState())
	require.Equal(t, []api.AuditReport{{IsReceiving: true}}, f.reports)
}
