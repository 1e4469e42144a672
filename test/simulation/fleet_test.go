package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/paging"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/cell/service"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

const (
	directoryCellName = "a"
	dataDirectory     = "/data"
	formationTimeout  = 2 * time.Second
)

var errRequestLost = errors.New("the request or its reply was lost")

// testFleet is several cells in one world. It implements fleet.Cells without HTTP, except for the calls that pass an operator's
// change to the directory.
type testFleet struct {
	fleet.Cells
	t      *testing.T
	world  *simulated.World
	random *rand.Rand
	// cellNames lists the keys of cells, which has the instance at each cell's servers.
	cellNames []string
	cells     map[string]*replicatest.Cell
	// options has the node options of each cell, which its replacement keeps.
	options map[string]node.Options
	// members holds the latest process of each machine.
	members map[string]*fleetMember
	pager   *pager
	// hasNodeFaults gives each new instance a period of faults.
	hasNodeFaults bool
	// lossRate is the probability that a call between cells is lost, and also that its reply is.
	lossRate float64
	// getUtilization may be nil.
	getUtilization func(cell string) float64
	// recoveryCounts has the number of forced recoveries of each cell, which lose no entry.
	recoveryCounts map[string]uint64
	// beforeHandover, unless it is nil, runs in the target of a move from the cell source, once that has the ledger.
	beforeHandover func(ctx context.Context, source string)
	// isEnded makes the coroutines that are left return.
	isEnded bool
}

// fleetMember is a service.Service. It implements fleet.Node for coroutines.
type fleetMember struct {
	*process
	*node.Node
	ownership *fleet.Ownership
	incidents *incident.Tracker
	mover     *fleet.Mover
	paging    *paging.Service
	// isReplaced reports that another instance runs at the servers of the member's cell.
	isReplaced func() bool
	// getRecoveryCount returns the number of forced recoveries with intact disks in the member's cell.
	getRecoveryCount func() uint64
	// isAssigning is set during a call of AssignClusters.
	isAssigning bool
}

func listServers(cell string) []string { return []string{"http://" + cell} }

// buildCellMap returns the file of cell. Cell a keeps the directory, and each of the first two is the home of some clusters.
func buildCellMap(cell string) (file api.CellMap) {
	for _, name := range []string{directoryCellName, "b", cell} {
		if !slices.ContainsFunc(file.Cells, func(listed api.Cell) bool { return listed.Name == name }) {
			file.Cells = append(file.Cells, api.Cell{Name: name, Servers: listServers(name), Default: true})
		}
	}
	return file
}

func newFleet(t *testing.T, world *simulated.World) *testFleet {
	return &testFleet{
		t: t, world: world, random: world.NewRandom(),
		cells: map[string]*replicatest.Cell{}, options: map[string]node.Options{}, members: map[string]*fleetMember{},
		pager: &pager{t: t, world: world, logger: replicatest.NewLogger(t, world),
			seenMessageIDs: map[string]bool{}, openingIDs: map[string]string{}, openPages: map[string]api.NotificationData{}},
	}
}

// startCells starts the cells a and b. The operator repeats 'cells init' until it succeeds.
func (f *testFleet) startCells() {
	f.startInstance(directoryCellName, nil)
	f.startInstance("b", nil)
	isInitialized := false
	var initialize func()
	initialize = func() {
		if isInitialized || f.isEnded {
			return
		}
		startCoroutine(f.t, f.world, func(ctx context.Context) {
			if f.callCell(ctx, directoryCellName, func(mover *fleet.Mover) error { return mover.InitializeFleet(ctx) }) == nil {
				isInitialized = true
			}
		})
		f.world.Schedule(fleet.ReconcileInterval, initialize)
	}
	f.world.Schedule(fleet.ReconcileInterval, initialize)
}

// startInstance starts three new machines at the servers of cellName. prepareMachine may be nil.
func (f *testFleet) startInstance(cellName string, prepareMachine func(*simulated.Machine)) {
	options, isReplacement := f.options[cellName]
	prefix := cellName
	if isReplacement {
		prefix = fmt.Sprint(cellName, len(f.members), "-")
	} else {
		options = drawOptions(f.random)
		options.DataDirectory, options.InMemoryStores, options.CoreCount = dataDirectory, true, 2
		options.Logger = replicatest.NewLogger(f.t, f.world)
		f.cellNames, f.options[cellName] = append(f.cellNames, cellName), options
	}
	var instance *replicatest.Cell
	instance = replicatest.NewNamedCell(f.world, prefix, 3, options.Logger, func(name string, environment platform.Platform, peers map[string]string) replicatest.Node {
		options.Name, options.Peers = name, peers
		return f.startMember(cellName, environment, options, func() bool { return f.cells[cellName] != instance }).process
	})
	f.cells[cellName] = instance
	for _, name := range instance.GetMembers() {
		if prepareMachine != nil {
			prepareMachine(instance.GetMachine(name))
		}
	}
	instance.StartAll()
	if f.hasNodeFaults {
		// A cell that lacks a disk before it has formed waits for an operator.
		f.world.Schedule(formationTimeout, func() { instance.ScheduleFaults(faultPeriod-formationTimeout, false) })
	}
}

func (f *testFleet) startMember(cellName string, environment platform.Platform, options node.Options, isReplaced func() bool) *fleetMember {
	member := &fleetMember{isReplaced: isReplaced, getRecoveryCount: func() uint64 { return f.recoveryCounts[cellName] }}
	options.Logger = options.Logger.With("node", options.Name)
	options.OnFailure = func(err error) { f.t.Fatalf("%s failed at %v: %v", options.Name, f.world.GetElapsed(), err) }
	if f.getUtilization != nil {
		options.GetUtilization = func() float64 { return f.getUtilization(cellName) }
	}
	served, err := service.Open(environment, service.Options{
		Node: options, Ownership: fleet.NewOwnership(cellName, buildCellMap(cellName)), PagingLoop: environment.Loop, Transport: pagerLink{f.pager, isReplaced},
		Mover: fleet.MoverOptions{
			Cells: f, DrawAttemptID: f.random.Uint64, CoreCount: options.CoreCount, CallsCellsInOrder: true,
			GetTime: func() time.Time { return simulated.Epoch.Add(f.world.GetElapsed()) },
			Execute: func(ctx context.Context, _ string, steps func(context.Context) error) error { return steps(ctx) },
		},
		AdaptNode: func(opened *node.Node) fleet.Node {
			member.Node = opened
			return member
		},
	})
	require.NoError(f.t, err)
	member.ownership, member.incidents, member.mover, member.paging = served.Ownership, served.Incidents, served.Mover, served.Paging
	member.process = &process{Set: member.GetLog(), name: options.Name, node: member.Node, checkedVersions: map[string]int64{}}
	f.members[options.Name] = member
	for _, task := range member.mover.ListTasks() {
		if task.Interval == fleet.ResumeInterval {
			task.Interval >>= f.random.IntN(5)
		}
		f.repeatTask(member, task)
	}
	return member
}

// repeatTask stands for Mover.Run, until another process or another instance replaces member.
func (f *testFleet) repeatTask(member *fleetMember, task fleet.Task) {
	startCoroutine(f.t, f.world, func(ctx context.Context) {
		// An interval can be as long as callTimeout, which would end a single sleep.
		sleep := func() error { return cmp.Or(f.sleep(ctx, task.Interval/2), f.sleep(ctx, task.Interval/2)) }
		for sleep() == nil && f.members[member.name] == member && !member.isReplaced() {
			if err := task.Run(ctx); err != nil && task.FailureMessage != "" {
				f.options[member.ownership.Cell()].Logger.Warn(task.FailureMessage, "node", member.name, "error", err)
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
	return f.callMember(ctx, cell, func(member *fleetMember) error { return call(member.mover) })
}

func (f *testFleet) callMember(ctx context.Context, cell string, call func(*fleetMember) error) error {
	err := f.sleep(ctx, simulated.DrawDuration(f.random, 0, time.Second>>f.random.IntN(20)))
	if err != nil || f.random.Float64() < f.lossRate {
		return errRequestLost
	}
	member := f.pickMember(cell)
	if !f.cells[cell].GetMachine(member.name).IsRunning() {
		return errRequestLost
	}
	if err := call(member); err != nil || f.random.Float64() >= f.lossRate {
		return err
	}
	return errRequestLost
}

func (f *testFleet) CheckReady(context.Context, string) error { return nil }

func (f *testFleet) ProbeInstances(_ context.Context, servers []string) (digests []fleet.InstanceDigests) {
	for _, server := range servers {
		digests = append(digests, f.pickMember(strings.TrimPrefix(server, "http://")).ownership.GetInstanceDigests())
	}
	return digests
}

func (f *testFleet) AnnounceServers(ctx context.Context, cell string, announcement fleet.Announcement) error {
	return f.callCell(ctx, cell, func(mover *fleet.Mover) error { return mover.AcceptAnnouncement(ctx, announcement, true) })
}

func (f *testFleet) ProbeServers(ctx context.Context, _ string, servers []string) (fleet.Report, error) {
	return f.GetReport(ctx, strings.TrimPrefix(servers[0], "http://"), &fleet.Digest{})
}

func (f *testFleet) ScanAlerts(ctx context.Context, cell string, after uint64, visit func(api.Alert) error) error {
	var alerts []api.Alert
	err := f.callMember(ctx, cell, func(member *fleetMember) error {
		if err := member.ConfirmRead(ctx); err != nil {
			return err
		}
		store, err := member.Verdicts()
		if err == nil {
			alerts, err = store.ListAlerts(api.AlertQuery{After: after})
		}
		return err
	})
	for index := 0; err == nil && index < len(alerts); index++ {
		err = visit(alerts[index])
	}
	return err
}

func (f *testFleet) ListSilences(ctx context.Context, cell string) (silences []api.Silence, err error) {
	err = f.callMember(ctx, cell, func(member *fleetMember) error {
		silences = member.incidents.ListSilences()
		return nil
	})
	return silences, err
}

func (f *testFleet) ScanClusterAlerts(ctx context.Context, name string, visit func(cell string, alert api.Alert) error) error {
	var feeds []func() error
	for _, cell := range f.cellNames {
		err := f.callMember(ctx, cell, func(member *fleetMember) error {
			if err := member.ConfirmRead(ctx); err != nil {
				return err
			}
			if member.ownership.AdjustStatus(member.Status()).AwaitsDirectory {
				return fleet.ErrUnavailable
			}
			return f.scanFeed(member, func(raisedIn string, alert api.Alert) error {
				if alert.Cluster == name {
					feeds = append(feeds, func() error { return visit(raisedIn, alert) })
				}
				return nil
			})
		})
		if err != nil {
			return err
		}
	}
	for _, visitAlert := range feeds {
		if err := visitAlert(); err != nil {
			return err
		}
	}
	return nil
}

// scanFeed passes visit the part of the fleet's feed that the cell of member serves: its own alerts and its archives.
func (f *testFleet) scanFeed(member *fleetMember, visit func(cell string, alert api.Alert) error) error {
	store, err := member.Verdicts()
	if err != nil {
		return err
	}
	for _, cell := range member.ownership.Index().CellMap().Cells {
		var alerts []api.Alert
		switch {
		case cell.State != api.CellRemoved && cell.Name == member.ownership.Cell():
			alerts, err = store.ListAlerts(api.AlertQuery{})
		case cell.State == api.CellRemoved && store.GetArchivedSeq(cell.Name) > 0:
			err = store.ScanArchive(cell.Name, 0, api.AlertFilter{}, func(line []byte) error {
				alerts = append(alerts, api.Alert{})
				return json.Unmarshal(line, &alerts[len(alerts)-1])
			})
		}
		for index := 0; err == nil && index < len(alerts); index++ {
			if alerts[index].FirstRaisedIn == "" {
				err = visit(cell.Name, alerts[index])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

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
	for _, cell := range f.cellNames {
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

func (f *testFleet) MoveCluster(ctx context.Context, source string, request api.MoveRequest, expectedRevision uint64) error {
	return f.callCell(ctx, source, func(mover *fleet.Mover) error {
		_, err := mover.MoveCluster(ctx, request, expectedRevision)
		return err
	})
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
	if f.beforeHandover != nil {
		f.beforeHandover(ctx, cell)
	}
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

func (m *fleetMember) ProposeTransferParts(ctx context.Context, parts []cluster.TransferPart) error {
	return waitForCallback(ctx, func(done func(error)) { m.ProposeTransferPartsAsync(parts, done) })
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

func (m *fleetMember) SyncVerdicts(ctx context.Context) error {
	return waitForCallback(ctx, m.SyncVerdictsAsync)
}

func (m *fleetMember) ApplyConfig(ctx context.Context, settings *config.Config, expectedRevision uint64) error {
	return waitForCallback(ctx, func(done func(error)) { m.ApplyConfigAsync(settings, expectedRevision, done) })
}
