package verdict

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestOnlyAStormOfFeatureVersion4HasRunsAndEitherFormReadsBack(t *testing.T) {
	for _, test := range []struct {
		version        feature.Version
		resultInterval time.Duration
		hasRuns        bool
	}{{feature.Release030, time.Microsecond, false}, {feature.Release031, time.Second, false}, {feature.Release031, time.Microsecond, true}} {
		store, random := newTestStore(t, Options{TailBytes: 1}), rand.New(rand.NewPCG(1, 2))
		store.ApplyFeatureVersion(test.version)
		store.restoreFromCheckpoint()
		var expected []string
		expectedCopies := map[string][]string{}
		for len(expected) < 8*blockAlertCount {
			result := cluster.EpochOutcome{Cluster: []string{"a", "a@2", "ab", "c"}[random.IntN(4)]}
			if len(expected) > 6*blockAlertCount-20 {
				result.Cluster = "c" // The last blocks have one cluster.
			}
			for index := range min(random.IntN(12), 8*blockAlertCount-len(expected)) {
				result.Alerts = append(result.Alerts, newRandomAlert(random, result.Cluster, int64(len(expected)+index+1), 20))
			}
			store.now = store.now.Add(test.resultInterval)
			for _, alert := range store.applyOutcomes(result) {
				line, err := json.Marshal(alert)
				require.NoError(t, err)
				name := map[string]string{"a": "a", "a@2": "a", "ab": "ab", "c": "c"}[alert.Cluster]
				expected, expectedCopies[name] = append(expected, string(line)+"\n"), append(expectedCopies[name], string(line)+"\n")
			}
		}
		for _, prefix := range []kv.Key{blockPrefix, kv.Key(copiesOwner)} {
			require.NoError(t, store.store.Scan(prefix, prefix.PrefixEnd(), func(entry kv.Entry) error {
				require.Equal(t, test.hasRuns, entry.Value[0] == runsMarker, "key %q of %+v", entry.Key, test)
				_, err := decompressLines(entry.Value[:len(entry.Value)-1])
				require.Error(t, err, "the value is truncated")
				return nil
			}))
		}
		var actual []string
		_, err := store.ScanAlerts(api.AlertQuery{}, func(_ uint64, line []byte) error {
			actual = append(actual, string(line))
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		for name, lines := range expectedCopies {
			copies, err := store.readCopies(name, 0, uint64(len(expected)))
			require.NoError(t, err)
			require.Len(t, copies, len(lines))
			for index, copied := range copies {
				require.Equal(t, lines[index], string(copied.line))
			}
		}
	}
}
