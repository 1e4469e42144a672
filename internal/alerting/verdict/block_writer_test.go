package verdict

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec/alerttest"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// generateResult returns a result of the cluster name whose alerts have random values in every field of their evidence.
func generateResult(generator *alerttest.Generator, name string, firstVersion int64) *cluster.Result {
	outcome := cluster.EpochOutcome{Cluster: name, Documents: cluster.Documents{Alerts: make([]api.Alert, generator.IntN(40))}}
	for index := range outcome.Alerts {
		alert, version := &outcome.Alerts[index], firstVersion+int64(index)
		generator.Fill(alert)
		alert.ID, alert.Cluster, alert.Version, alert.Rules, alert.FirstRaisedIn = action.FormatID(name, version), name, version, []api.Rule{"r"}, ""
		outcome.Evaluated = append(outcome.Evaluated, version)
	}
	return &cluster.Result{Name: name, Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{outcome}}}
}

func (s *testStore) listLines(query api.AlertQuery) (lines []string) {
	_, err := s.ScanAlerts(query, func(_ uint64, line []byte) error {
		lines = append(lines, string(line))
		return nil
	})
	require.NoError(s.t, err)
	return lines
}

func (s *testStore) listEntries() (entries []kv.Entry) {
	require.NoError(s.t, s.store.Scan(kv.AllKeys.Start, kv.AllKeys.End, func(entry kv.Entry) error {
		entries = append(entries, entry)
		return nil
	}))
	return entries
}

// One store gets each result as JSON and writes each block at once. The other gets the compact form and writes blocks late.
func TestUnwrittenBlocksAndCompactResultsChangeNoAnswer(t *testing.T) {
	for _, limitBytes := range []config.Quantity{0, 1 << 20, 200 << 10} {
		eager, deferred, generator := newTestStore(t, Options{}), newTestStore(t, Options{TailBytes: 1}), alerttest.NewGenerator(1)
		eager.SetRetention(config.Retention{AlertBytes: limitBytes})
		deferred.SetRetention(config.Retention{AlertBytes: limitBytes})
		var alerts []api.Alert
		highestUnwrittenCount := 0
		for round := range 120 {
			result := generateResult(generator, []string{"a", "a", "a", "b"}[generator.IntN(4)], int64(100*round+1))
			earlier, err := cluster.DecodeResult(result.EncodeForVersion(2))
			require.NoError(t, err)
			compact, err := cluster.DecodeResult(result.Encode())
			require.NoError(t, err)
			eager.now = eager.now.Add(time.Second)
			applied, err := eager.Apply(earlier, eager.now)
			require.NoError(t, err)
			require.NoError(t, deferred.Append(compact, eager.now))
			alerts, highestUnwrittenCount = append(alerts, applied...), max(highestUnwrittenCount, len(deferred.unwrittenBlocks))
			if round == 70 {
				deferred.restoreFromCheckpoint()
			}
			if round%10 != 9 {
				continue
			}
			for _, filter := range []api.AlertFilter{{}, {Cluster: "b"}, {Tenant: "t1"}, {Tenant: "t200"}, {Node: "t2", Since: eager.now.Add(-time.Minute)}} {
				query := api.AlertQuery{AlertFilter: filter, SkipExpired: true}
				lines := deferred.listLines(query)
				require.Equal(t, eager.listLines(query), lines, "round %d, filter %+v", round, filter)
				if limitBytes == 0 {
					require.Equal(t, encodeMatches(t, alerts, filter), lines)
				}
			}
		}
		require.Positive(t, highestUnwrittenCount)
		require.Equal(t, limitBytes > 0, deferred.Usage().Alerts.EvictedBytes > 0)
		require.Equal(t, eager.Usage(), deferred.Usage())
		require.NoError(t, deferred.WriteBlocks())
		require.Equal(t, eager.listEntries(), deferred.listEntries())
	}
}

func encodeMatches(t *testing.T, alerts []api.Alert, filter api.AlertFilter) (lines []string) {
	for index := range alerts {
		if filter.Matches(&alerts[index]) {
			line, err := json.Marshal(alerts[index])
			require.NoError(t, err)
			lines = append(lines, string(line)+"\n")
		}
	}
	return lines
}
