package verdict

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// fillStore adds actions of 60 clusters with Zipf sizes, of which one in 100 violates. Version differences are
// exponential with mean meanStride. It returns the time spent in Apply.
func (s *testStore) fillStore(actionCount int, meanStride float64) (elapsed time.Duration) {
	random := rand.New(rand.NewPCG(1, 2))
	clusters := rand.NewZipf(random, 1.1, 1, 59)
	for range actionCount / 100 {
		result := cluster.EpochOutcome{Cluster: fmt.Sprint("cluster-", clusters.Uint64())}
		version := s.ends[result.Cluster]
		for range 100 {
			version += 1 + int64(random.ExpFloat64()*(meanStride-0.5))
			result.Evaluated = append(result.Evaluated, version)
		}
		s.ends[result.Cluster], result.State = version, cluster.ChainState{End: version, Highest: version}
		result.Alerts = []api.Alert{newRandomAlert(random, result.Cluster, version, 3500)}
		s.now = s.now.Add(3 * time.Millisecond)
		start := time.Now()
		s.applyOutcomes(result)
		elapsed += time.Since(start)
	}
	return elapsed
}

// measureVerdictBytes returns the size of the clusters' keys and values.
func (s *testStore) measureVerdictBytes() (size int) {
	require.NoError(s.t, s.store.Scan(kv.Key("cluster"), kv.Key("cluster").PrefixEnd(), func(entry kv.Entry) error {
		size += len(entry.Key) + len(entry.Value)
		return nil
	}))
	return size
}

func TestSparseVersionsTakeAtMostTwoBytesAnAction(t *testing.T) {
	const actionCount = 1_000_000
	store := newTestStore(t, Options{})
	store.fillStore(actionCount, 200)
	require.InDelta(t, 1.5, float64(store.measureVerdictBytes())/actionCount, 0.4)
}

func BenchmarkQueriesOver100MillionActions(b *testing.B) {
	const actionCount, name = 100_000_000, "cluster-0"
	store := newTestStore(b, Options{Storage: kv.Options{FS: vfs.Default, Directory: b.TempDir()}})
	defer store.Close()
	elapsed := store.fillStore(actionCount, 5)
	checkpoint, err := store.Freeze()
	require.NoError(b, errors.Join(err, checkpoint.WriteTo(b.TempDir())))
	b.Logf("Apply: %.1f ns/action; verdicts: %.2f bytes/action; alerts as JSON: %d MiB; disk: %d MiB", float64(elapsed)/actionCount,
		float64(store.measureVerdictBytes())/actionCount, store.Usage().Alerts.RetainedBytes>>20, store.store.DiskBytes()>>20)

	end := store.ends[name]
	scanVerdicts := func(from, count int64) error {
		return store.ScanVerdicts(name, from, from+count, func([]byte) error { return nil })
	}
	scanAlerts := func(query api.AlertQuery) error {
		_, err := store.ScanAlerts(query, func(uint64, []byte) error { return nil })
		return err
	}
	runQuery := func(queryName string, query func() error) {
		b.Run(queryName, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, query())
			}
		})
	}
	runQuery("window", func() error {
		_, err := store.Window(name, rand.Int64N(end), end)
		return err
	})
	runQuery("1000-verdicts", func() error { return scanVerdicts(rand.Int64N(end), 5000) })
	runQuery("10-million-verdicts", func() error { return scanVerdicts(1, 50_000_000) })
	violations := store.state.Clusters[name].Violations
	runQuery("alert-by-id", func() error {
		_, err := store.FindAlert(name, violations.SeekAfter(rand.Int64N(end)).Version())
		return err
	})
	runQuery("newest-100-alerts", func() error { return scanAlerts(api.AlertQuery{Newest: 100}) })
	runQuery("alerts-of-node", func() error {
		return scanAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Node: fmt.Sprint("node-", rand.IntN(3500))}})
	})
	runQuery("alerts-of-tenant-and-cluster", func() error {
		return scanAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Tenant: fmt.Sprint("tenant-", rand.IntN(3500)), Cluster: "cluster-9"}})
	})
	runQuery("alerts-of-one-second", func() error {
		since := store.now.Add(-rand.N(40 * time.Minute))
		return scanAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Since: since, Until: since.Add(time.Second)}})
	})
	runQuery("1-million-alerts", func() error { return scanAlerts(api.AlertQuery{Limit: math.MaxInt}) })
}

// BenchmarkFollowers delivers results of 10 alerts, as fast as they can be applied, to 1,000 followers.
func BenchmarkFollowers(b *testing.B) {
	const resultCount, alertsPerResult, followerCount = 1000, 10, 1000
	for b.Loop() {
		store := newTestStore(b, Options{})
		var followers errgroup.Group
		for range followerCount {
			followers.Go(func() error { return followAlerts(store.Store, resultCount*alertsPerResult) })
		}
		for range resultCount {
			store.appendActions("a", 100, alertsPerResult)
		}
		require.NoError(b, followers.Wait())
	}
	b.ReportMetric(float64(b.N*resultCount*alertsPerResult*followerCount)/b.Elapsed().Seconds(), "deliveries/s")
}
