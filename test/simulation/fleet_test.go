package simulation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

var (
	cellNames = []string{"a", "b"}
	// In testCellMap, cell a keeps the directory, and each cell is the home of some clusters.
	testCellMap = api.CellMap{Cells: []api.Cell{{Name: "a", Default: true}, {Name: "b", Default: true}}}

	errRequestLost = errors.New("the request or its reply was lost")
)

// testFleet is two cells in one world. It implements fleet.Cells without HTTP, except for changes of the cell map.
type testFleet struct {
	fleet.Cells
	t      *testing.T
	world  *simulated.World
	random *rand.Rand
	cells  map[string]*replicatest.Cell
	// members holds the latest process of each machine.
	members map[string]*fleetMember
	// lossRate is the probability that a call between cells is lost, and also that its reply is.
	lossRate float64
	// isEnded makes the coroutines that are left return.
	isEnded bool
}

// fleetMember is a process with what serve adds to a node. It implements fleet.Node for coroutines.
type fleetMember struct {
	*process
	*node.Node
	ownership *fleet.Ownership
	incidents *incident.Tracker
	mover     *fleet.Mover
	// isAssigning is set during a call of AssignClusters.
	isAssigning bool
}

func startFleet(t *testing.T, world *simulated.World) *testFleet {
	f := &testFleet{t: t, world: world, random: world.NewRandom(), cells: map[string]*replicatest.Cell{}, members: map[string]*fleetMember{}}
	for _, cellName := range cellNames {
		options := drawOptions(f.random)
		options.DataDirectory, options.InMemoryStores, options.CoreCount = "/data", true, 2
		options.Logger = replicatest.NewLogger(t, world)
		f.cells[cellName] = replicatest.NewNamedCell(world, cellName, 3, options.Logger,
			func(name string, environment platform.Platform, peers map[string]string) replicatest.Node {
				options.Name, options.Peers = name, peers
				return f.startMember(cellName, environment, options).process
			})
		f.cells[cellName].StartAll()
	}
	// The operator repeats 'cells init' until it succeeds.
	isInitialized := false
	var initialize func()
	initialize = func() {
		if isInitialized || f.isEnded {
			return
		}
		startCoroutine(t, world, func(ctx context.Context) {
			if f.callCell(ctx, cellNames[0], func(mover *fleet.Mover) error { return mover.InitializeFleet(ctx) }) == nil {
				isInitialized = true
			}
		})
		world.Schedule(fleet.ReconcileInterval, initialize)
	}
	world.Schedule(fleet.ReconcileInterval, initialize)
	return f
}

func (f *testFleet) startMember(cellName string, environment platform.Platform, options node.Options) *fleetMember {
	member := &fleetMember{ownership: fleet.NewOwnership(cellName, testCellMap), incidents: incident.NewTracker()}
	options.Logger = options.Logger.With("node", options.Name)
	leases := lease.NewTable()
	options.StateMachines = map[string]node.StateMachine{fleet.MachineName: member.ownership, incident.MachineName: member.incidents, lease.MachineName: leases}
	options.OnFailure = func(err error) { f.t.Fatalf("%s failed at %v: %v", options.Name, f.world.GetElapsed(), err) }
	var err error
	member.Node, err = node.Open(environment, options)
	require.NoError(f.t, err)
	member.process = &process{Set: member.GetLog(), name: options.Name, node: member.Node, checkedVersions: map[string]int64{}}
	member.mover = fleet.NewMover(fleet.MoverOptions{
		Node: member, Ownership: member.ownership, Incidents: member.incidents, Leases: leases, Cells: f, DrawAttemptID: f.random.Uint64, CoreCount: options.CoreCount,
		Execute: func(ctx context.Context, _ string, steps func(context.Context) error) error { return steps(ctx) },
	})
	f.members[options.Name] = member
	f.repeatOnLeader(member, fleet.ReconcileInterval, member.mover.Reconcile)
	f.repeatOnLeader(member, fleet.ResumeInterval>>f.random.IntN(5), member.mover.ResumeMoves)
	return member
}

// repeatOnLeader stands for Mover.Run, until another process replaces member.
func (f *testFleet) repeatOnLeader(member *fleetMember, interval time.Duration, task func(context.Context) error) {
	startCoroutine(f.t, f.world, func(ctx context.Context) {
		for f.members[member.name] == member && f.sleep(ctx, interval/2) == nil && f.sleep(ctx, interval/2) == nil {
			if member.IsControlLeader() {
				_ = task(ctx)
			}
		}
	})
}

func (f *testFleet) sleep(ctx context.Context, duration time.Duration) error {
	return waitForCallback(ctx, func(done func(error)) { f.world.Schedule(duration, func() { done(nil) }) })
}

func (f *testFleet) pickMember(cell string) *fleetMember {
	return f.members[simulated.Pick(f.random, f.cells[cell].GetMembers())]
}

// callCell runs call on a random member of cell, which may have died.
func (f *testFleet) callCell(ctx context.Context, cell string, call func(*fleet.Mover) error) error {
	err := f.sleep(ctx, simulated.DrawDuration(f.random, 0, time.Second>>f.random.IntN(20)))
	if err != nil || f.random.Float64() < f.lossRate {
		return errRequestLost
	}
	member := f.pickMember(cell)
	if !f.cells[cell].GetMachine(member.name).IsRunning() {
		return errRequestLost
	}
	if err := call(member.mover); err != nil || f.random.Float64() >= f.lossRate {
		return err
	}
	return errRequestLost
}

func (f *testFleet) CheckReady(context.Context, string) error { return nil }

func (f *testFleet) ProbeInstances(context.Context, []string) []fleet.InstanceDigests { return nil }

func (f *testFleet) CopyHistory(ctx context.Context, name string, request fleet.HistoryRequest) error {
	return f.callCell(ctx, request.Move.To, func(mover *fleet.Mover) error { return mover.CopyHistory(ctx, name, request) })
}

func (f *testFleet) GetReport(ctx context.Context, cell string, known *fleet.Digest) (report fleet.Report, err error) {
	err = f.callCell(ctx, cell, func(mover *fleet.Mover) error {
		report, err = mover.GetReport(ctx, known)
		return err
	})
	return report, err
}

func (f *testFleet) SendUpdate(ctx context.Context, directory string, update fleet.Update) error {
	return f.callCell(ctx, directory, func(mover *fleet.Mover) error { return mover.AcceptUpdate(ctx, update) })
}

func (f *testFleet) RequestSync(ctx context.Context, cells []string) {
	for _, cell := range cells {
		_ = f.callCell(ctx, cell, func(mover *fleet.Mover) error { return mover.SyncDirectory(ctx) })
	}
}

func (f *testFleet) GetLoad(ctx context.Context, cell string) (load fleet.Load, err error) {
	err = f.callCell(ctx, cell, func(mover *fleet.Mover) (err error) {
		load, err = mover.GetLoad(ctx)
		return err
	})
	return load, err
}

func (f *testFleet) ListLoads(ctx context.Context) map[string]fleet.Load {
	loads := map[string]fleet.Load{}
	for _, cell := range cellNames {
		_ = f.callCell(ctx, cell, func(mover *fleet.Mover) error {
			load, err := mover.GetLoad(ctx)
			if err == nil {
				loads[cell] = load
			}
			return err
		})
	}
	return loads
}

func (f *testFleet) DescribeCluster(ctx context.Context, cell, name string) (state fleet.ClusterState, err error) {
	err = f.callCell(ctx, cell, func(mover *fleet.Mover) error {
		state, err = mover.DescribeCluster(ctx, name)
		return err
	})
	return state, err
}

func (f *testFleet) AcceptMove(ctx context.Context, cell, name string, move api.Move) error {
	return f.callCell(ctx, cell, func(mover *fleet.Mover) error { return mover.AcceptMove(ctx, name, move) })
}

func (f *testFleet) Download(ctx context.Context, cell string, request fleet.ExportRequest, consume func(context.Context, io.Reader) error) error {
	var body bytes.Buffer
	err := f.callCell(ctx, cell, func(mover *fleet.Mover) error { return mover.Export(ctx, request, &body) })
	if err != nil {
		return err
	}
	// The target must notice by itself that a transfer has ended early.
	if f.random.Float64() < f.lossRate {
		body.Truncate(f.random.IntN(body.Len()))
	}
	return consume(ctx, &body)
}

func (f *testFleet) HandOverIncidents(ctx context.Context, cell string, request incident.HandoverRequest) (handover incident.Handover, err error) {
	err = f.callCell(ctx, cell, func(mover *fleet.Mover) error {
		handover, err = mover.HandOverIncidents(ctx, request)
		return err
	})
	return handover, err
}

func (m *fleetMember) ConfirmRead(ctx context.Context) error {
	return waitForCallback(ctx, m.ConfirmReadAsync)
}

func (m *fleetMember) Propose(ctx context.Context, machineName string, payload []byte) error {
	return waitForCallback(ctx, func(done func(error)) { m.ProposeAsync(machineName, payload, done) })
}

func (m *fleetMember) ProposeTransferPart(ctx context.Context, part cluster.TransferPart) error {
	return waitForCallback(ctx, func(done func(error)) { m.ProposeTransferPartAsync(part, done) })
}

func (m *fleetMember) WithCluster(ctx context.Context, name string, task func(*cluster.Cluster) error) error {
	var taskErr error
	err := waitForCallback(ctx, func(done func(error)) {
		m.WithClusterAsync(name, func(state *cluster.Cluster) { taskErr = task(state) }, done)
	})
	return errors.Join(err, taskErr)
}

func (m *fleetMember) ProposeLifecycle(ctx context.Context, change cluster.Lifecycle) (ownership cluster.Ownership, err error) {
	var result cluster.Ownership
	err = waitForCallback(ctx, func(done func(error)) {
		m.ProposeLifecycleAsync(change, func(current cluster.Ownership, err error) {
			result = current
			done(err)
		})
	})
	return result, err
}

func (m *fleetMember) SyncInput(ctx context.Context) error {
	return waitForCallback(ctx, m.SyncInputAsync)
}

func (m *fleetMember) ListLocalClusters(ctx context.Context) (map[string]pipeline.ClusterInfo, error) {
	clusters := map[string]pipeline.ClusterInfo{}
	return clusters, waitForCallback(ctx, func(done func(error)) { m.ListLocalClustersAsync(clusters, done) })
}
