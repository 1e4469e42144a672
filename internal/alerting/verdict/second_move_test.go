package verdict

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// moveCluster returns the size of the part that is exported during the fence.
func (s *testStore) moveCluster(name string, generation uint64, target *testStore) int {
	var history, rest bytes.Buffer
	require.NoError(s.t, s.ExportHistory(name, "source", nil, &history))
	require.NoError(s.t, SplitHistory(History{Name: name, Generation: generation, SourceID: 1}, &history, 1<<20, target.ApplyTransferPart))
	require.NoError(s.t, s.ExportCluster(name, "source", target.GetImport(name).Copied, &rest))
	require.NoError(s.t, target.importCluster(name, generation, rest.Bytes()))
	return rest.Len()
}

func TestMoveFromAnEmptyFeedCopiesNoAlertDuringTheFence(t *testing.T) {
	first, second := newTestStore(t, Options{}), newTestStore(t, Options{})
	first.appendActions("a", 2000, 2000)
	firstBytes := first.moveCluster("a", 1, second)
	require.Less(t, second.moveCluster("a", 2, newTestStore(t, Options{})), firstBytes+200)
}

func TestOtherAlertWithTheIDOfACopyIsNoRepetition(t *testing.T) {
	for summary, expectedCell := range map[string]string{"original": "source", "other": ""} {
		store := newTestStore(t, Options{})
		alert := api.Alert{ID: "a:1", Cluster: "a", Version: 1, Summary: "original"}
		writer := NewMovedAlertWriter("a", 1, store.ApplyTransferPart)
		require.NoError(t, writer.Add("source", alert))
		require.NoError(t, writer.Flush())
		alert.Summary, alert.Time = summary, time.Unix(1, 0) // The agent states the time at which it reads a commit.
		raised := store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Evaluated: []int64{1}, Documents: cluster.Documents{Alerts: []api.Alert{alert}}})
		require.Equal(t, expectedCell, raised[0].FirstRaisedIn)
	}
}

func TestAlertIsFoundAfterItsClusterReturnsWithAnotherSeq(t *testing.T) {
	first, restored := newTestStore(t, Options{}), newTestStore(t, Options{})
	first.appendActions("b", 1, 1)
	first.appendActions("a", 1, 1)
	restored.appendActions("a", 1, 1)
	restored.moveCluster("a", 2, first)
	line, err := first.FindAlert("a", 1)
	require.NoError(t, err)
	require.Contains(t, string(line), `"seq":2`)
}
