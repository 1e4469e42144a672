package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	leasetable "github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/source/kube"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/bubble"
)

const (
	testCluster = "eu-1"
	// convergenceTime covers a takeover, a retry and a change of scope.
	convergenceTime = 30 * time.Second
)

var errDisconnected = errors.New("disconnected")

type clusterRecord struct {
	api.ClusterStatus
	evaluated       []int64
	alerts          []api.Alert
	replayedWindows []api.VersionRange
	snapshotCount   int
	snapshotVersion int64
	heartbeatAt     time.Time
}

// fixture is a store and a cell in one synctest bubble. The cell has the real state machines and lease table.
type fixture struct {
	t     *testing.T
	store *kubetest.Store
	// options and source are those of the agents that start from now on.
	options Options
	source  kube.Source
	leases  *leasetable.Table
	// committed holds the revision of each commitNodes write.
	committed      []int64
	featureVersion atomic.Uint64
	hasArchive     atomic.Bool
	// restoreTime is that of the cell's last restore, in Unix nanoseconds.
	restoreTime atomic.Int64
	// leaseCommandCount counts the requests that can change the lease.
	leaseCommandCount atomic.Int64
	// electionEnd is the time, in Unix nanoseconds, until which requests for the lease wait.
	electionEnd atomic.Int64

	mutex    sync.Mutex
	cell     *clustertest.Cell
	clusters map[string]clusterRecord
	// batches has the arguments of applyActions.
	batches [][]action.Action
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	// Two collections empty every sync.Pool. A pooled block encoder has a channel of the preceding bubble.
	runtime.GC()
	runtime.GC()
	bubble.RunTest(t, func(t *testing.T) {
		f := &fixture{t: t, store: kubetest.NewStore(), leases: leasetable.NewTable(), clusters: map[string]clusterRecord{}}
		f.featureVersion.Store(feature.Release030)
		f.options = Options{
			Cluster: testCluster, Monitor: NewMonitor(),
			BufferBytes: DefaultBufferBytes, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}
		f.cell = clustertest.NewCell(cluster.Options{})
		f.source = kube.Source{Store: f.store, Options: adapters.NewDefaultOptions()}
		test(t, f)
	})
}

func (f *fixture) Propose(_ context.Context, _ string, payload []byte) error {
	return f.leases.ApplyCommand(payload, time.Now())
}

func (f *fixture) applyActions(actions ...action.Action) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.batches = append(f.batches, actions)
	results, err := f.cell.Append(clustertest.NewInput(time.Now(), actions...))
	if err != nil {
		return err
	}
	var outcomes []cluster.EpochOutcome
	for _, result := range results {
		outcomes = append(outcomes, result.Outcome.Epochs...)
	}
	for _, changed := range outcomes {
		record := f.clusters[changed.Cluster]
		record.Cluster, record.CheckedVersion, record.UncheckedUpToVersion = changed.Cluster, changed.State.End, &changed.State.Highest
		record.NeedsSnapshot = changed.State.NeedsSnapshot
		record.Reason = ""
		if changed.State.Gap {
			record.Reason = api.ReasonGap
		}
		record.LostWindows = append(record.LostWindows, changed.LostWindows...)
		record.replayedWindows = append(record.replayedWindows, changed.ReplayedWindows...)
		record.SourceFaults = append(record.SourceFaults, changed.Faults...)
		record.evaluated = append(record.evaluated, changed.Evaluated...)
		record.alerts = append(record.alerts, changed.Alerts...)
		if changed.SnapshotApplied {
			record.snapshotCount++
			record.snapshotVersion = changed.Evaluated[0]
		}
		if changed.HasCoverage {
			record.Coverage = changed.Coverage
		}
		if changed.Heartbeat {
			record.heartbeatAt = time.Now()
		}
		f.clusters[changed.Cluster] = record
	}
	return nil
}

func (f *fixture) getRecord(cluster string) clusterRecord {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.clusters[cluster]
}

// commitNodes creates count nodes, interval apart.
func (f *fixture) commitNodes(count int, interval time.Duration) {
	for range count {
		node := kubetest.NewNode(fmt.Sprintf("node-%d-%d", len(f.committed), time.Now().Unix()), "8")
		f.committed = append(f.committed, f.store.CommitChange(watch.Modified, node).Revision)
		time.Sleep(interval)
	}
}

// requireCurrent checks, once the agents have converged, that every revision of f.committed has a verdict.
func (f *fixture) requireCurrent(cluster string, expectedSnapshotCount, expectedFaultCount int) clusterRecord {
	f.t.Helper()
	time.Sleep(convergenceTime)
	f.commitNodes(1, convergenceTime)
	record := f.getRecord(cluster)
	require.Len(f.t, record.SourceFaults, expectedFaultCount)
	require.False(f.t, record.NeedsSnapshot)
	require.Equal(f.t, expectedSnapshotCount, record.snapshotCount)
	require.Subset(f.t, record.evaluated, f.committed)
	require.LessOrEqual(f.t, time.Since(record.heartbeatAt), heartbeatInterval)
	return record
}

// testAgent is a running agent and its connection to the cell.
type testAgent struct {
	batchInterval time.Duration
	batchCount    atomic.Int64
	*fixture
	isDisconnected atomic.Bool
	// disconnectsBeforeSend makes the connection fail at the next batch, which is not stored.
	disconnectsBeforeSend bool
	// disconnectsAfterSnapshot makes the connection fail between the next stored snapshot and its acknowledgement.
	disconnectsAfterSnapshot bool
	// disconnectsAfterBatch does so for the next batch of any kind but a heartbeat.
	disconnectsAfterBatch atomic.Bool
	// losesLeaseReplies makes a swap take effect and return an error.
	losesLeaseReplies atomic.Bool
	// skipsRenewals makes every request for the lease fail.
	skipsRenewals atomic.Bool
	// isUnauthorized makes the cell answer the requests for the lease, and every batch but a heartbeat, with status 401.
	isUnauthorized atomic.Bool
	// exceedsLimit makes the cell answer every batch but a heartbeat with status 413.
	exceedsLimit atomic.Bool
	// blocksBatches makes every batch but a heartbeat wait.
	blocksBatches atomic.Bool
	// discardsBatches makes the cell acknowledge a batch without storing it.
	discardsBatches                 atomic.Bool
	canResend, hasDroppedFirstBatch bool
	beforeFirstSend                 func()
	monitor                         *Monitor
	stop                            func() error
}

func (f *fixture) startAgent(edits ...func(*testAgent)) *testAgent {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	a := &testAgent{fixture: f, monitor: NewMonitor(), beforeFirstSend: func() {}, stop: sync.OnceValue(func() error {
		cancel()
		return <-result
	})}
	for _, edit := range edits {
		edit(a)
	}
	a.beforeFirstSend = sync.OnceFunc(a.beforeFirstSend)
	options := f.options
	options.Source, options.Monitor = f.source, a.monitor
	go func() { result <- SendToCell(ctx, options, a) }()
	f.t.Cleanup(func() { _ = a.stop() })
	synctest.Wait()
	return a
}

func (a *testAgent) GetBatchInterval(string) time.Duration { return a.batchInterval }

func (a *testAgent) SendBatch(ctx context.Context, batch client.Batch) error {
	actions, err := action.ParseBinary(batch.Body)
	if err != nil {
		return err
	}
	if !actions[0].IsHeartbeat() {
		a.batchCount.Add(1)
		if a.isUnauthorized.Load() {
			return &client.StatusError{StatusCode: http.StatusUnauthorized}
		}
		if a.exceedsLimit.Load() {
			return &client.StatusError{StatusCode: http.StatusRequestEntityTooLarge}
		}
		if a.disconnectsBeforeSend {
			a.isDisconnected.Store(true)
		}
	}
	return wait.PollUntilContextCancel(ctx, callRetryInterval, true, func(context.Context) (bool, error) {
		if a.isDisconnected.Load() || batch.LeaseHolder != "" && batch.LeaseHolder != a.leases.GetHolder(testCluster) {
			return false, nil
		}
		if a.blocksBatches.Load() && !actions[0].IsHeartbeat() {
			return false, nil
		}
		if a.discardsBatches.Load() {
			return true, nil
		}
		a.beforeFirstSend()
		losesReply := a.disconnectsAfterSnapshot && actions[0].Body.Kind() == action.KindSnapshot || a.disconnectsAfterBatch.Load() && !actions[0].IsHeartbeat()
		if losesReply {
			a.isDisconnected.Store(true)
		}
		return !losesReply, a.applyActions(actions...)
	})
}

func (a *testAgent) GetOwnCounters(context.Context, string, any) error {
	if a.isDisconnected.Load() {
		return errDisconnected
	}
	return nil
}

func (a *testAgent) ClusterStatus(context.Context, string) (api.Status, error) {
	if a.isDisconnected.Load() {
		return api.Status{}, errDisconnected
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status := api.Status{Ready: true, Health: api.Health{FeatureVersion: a.featureVersion.Load()}}
	if a.hasArchive.Load() {
		status.Archive = &api.ArchiveStatus{}
		status.RecentlyRestored = time.Since(time.Unix(0, a.restoreTime.Load())) < api.RestoreGracePeriod
	}
	for _, record := range a.clusters {
		status.Clusters = append(status.Clusters, record.ClusterStatus)
	}
	return status, nil
}

func (a *testAgent) SwapLease(ctx context.Context, cluster string, request api.Lease) (api.Lease, error) {
	if a.isDisconnected.Load() || a.skipsRenewals.Load() {
		return api.Lease{}, errDisconnected
	}
	if a.isUnauthorized.Load() {
		return api.Lease{}, &client.StatusError{StatusCode: http.StatusUnauthorized}
	}
	if remaining := time.Until(time.Unix(0, a.electionEnd.Load())); remaining > 0 {
		time.Sleep(remaining)
		// A command that was sent to the former leader is lost, unlike a read.
		if request.Generation > 0 {
			return api.Lease{}, errDisconnected
		}
	}
	if request.Generation > 0 {
		a.leaseCommandCount.Add(1)
	}
	stored, err := a.leases.SwapLease(ctx, a.fixture, cluster, request)
	if a.losesLeaseReplies.Load() {
		return api.Lease{}, errDisconnected
	}
	return stored, err
}
