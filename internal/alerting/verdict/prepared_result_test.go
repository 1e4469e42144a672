package verdict

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestPreparedLinesReflectWhatChangesBeforeTheyAreAppended(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*testStore, []api.Alert)
		// expectedText is in the line of the result's first alert in the feed.
		expectedText string
	}{
		"nothing":        {func(*testStore, []api.Alert) {}, `{"seq":1,"id":"a:1"`},
		"further alerts": {func(s *testStore, _ []api.Alert) { s.appendActions("b", 95, 95) }, `{"seq":96,"id":"a:1"`},
		"the generation": {func(s *testStore, _ []api.Alert) { require.NoError(t, s.StartGeneration(7, false)) }, `"generation":7`},
		"a dispute": {func(s *testStore, _ []api.Alert) {
			s.appendActions("a", 2, 2)
			require.NoError(t, s.Dispute("a", api.VersionRange{From: 1, To: 2}))
		}, `{"seq":3,"id":"a:3"`},
		"a moved alert": {func(s *testStore, alerts []api.Alert) {
			value, err := json.Marshal(map[string]any{"cell": "east", "alert": alerts[0]})
			require.NoError(t, err)
			require.NoError(t, s.store.Write(kv.Entry{Key: getMovedAlertKey("a", 1), Value: value}))
			s.state.HasMovedAlerts = map[string]bool{"a": true}
		}, `"first_raised_in":"east"`},
	} {
		store, random, outcome := newTestStore(t, Options{}), rand.New(rand.NewPCG(1, 2)), cluster.EpochOutcome{Cluster: "a"}
		for version := int64(1); version <= 12; version++ {
			outcome.Evaluated, outcome.Alerts = append(outcome.Evaluated, version), append(outcome.Alerts, newRandomAlert(random, "a", version, 5))
		}
		result := PreparedResult{Result: &cluster.Result{Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{outcome}}}, CommittedAt: store.now}
		require.Positive(t, store.Prepare(&result))
		test.change(store, outcome.Alerts)
		previousSeq, _ := store.WatchAlerts()
		require.NoError(t, store.AppendPrepared(&result))
		var expected, actual []string
		for _, alert := range result.Outcome.Epochs[0].Alerts {
			line, err := json.Marshal(alert)
			require.NoError(t, err)
			expected = append(expected, string(line)+"\n")
		}
		_, err := store.ScanAlerts(api.AlertQuery{After: previousSeq}, func(_ uint64, line []byte) error {
			actual = append(actual, string(line))
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual, name)
		require.Contains(t, actual[0], test.expectedText, name)
	}
}
