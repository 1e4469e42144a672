package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/archivetest"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/archiver"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/cell/service"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const (
	// restoreDuration makes the archived heartbeats stale, as a real restore does.
	restoreDuration = 15 * time.Second
	// lateReplyPeriod outlasts every acknowledgement of a lost instance.
	lateReplyPeriod = 12 * time.Second
)

var errStoreFault = errors.New("the store has failed")

// archivedCell is a single cell whose instances replace each other from one archive.
type archivedCell struct {
	*cell
	// helpers runs the tasks of the services.
	helpers  *testFleet
	objects  archivetest.Store
	services map[string]*service.Service
	// The store refuses every request while isStoreDown. Otherwise it delays, refuses or fails to answer some, at storeFaultRate.
	isStoreDown    bool
	storeFaultRate float64
	instanceCount  int
	// droppedCount is the number of acknowledged batches that a source may have dropped, and archivedAlertCount that of
	// the alerts which must survive. Both follow watermarks only.
	droppedCount, archivedAlertCount int
	marks                            []watermarkRequest
	// beforeRestore, unless it is nil, precedes the restore of each node of a replacement.
	beforeRestore func(nodeIndex int)
}

// watermarkRequest has the counts from before a request, and its api.Watermark.Pending.
type watermarkRequest struct {
	batchCount, alertCount int
	pending                uint64
}

// faultyStore is the connection of one process to the archive.
type faultyStore struct {
	*archivetest.Store
	cell      *archivedCell
	isRunning func() bool
}

// runRequest can finish long after its process has lost the leadership, or has died.
func (s faultyStore) runRequest(ctx context.Context, request func()) error {
	c, delay := s.cell, 5*time.Millisecond
	hasFault := func() bool { return c.random.Float64() < c.storeFaultRate }
	if hasFault() {
		delay = 4 * time.Second
	}
	if !s.isRunning() || c.helpers.sleep(ctx, simulated.DrawDuration(c.random, 0, delay)) != nil || c.isStoreDown || hasFault() {
		return errStoreFault
	}
	if request(); !s.isRunning() || hasFault() {
		return errStoreFault
	}
	return nil
}

func (s faultyStore) Put(ctx context.Context, key string, data []byte) error {
	return s.runRequest(ctx, func() { _ = s.Store.Put(ctx, key, data) })
}

func (s faultyStore) Get(ctx context.Context, key string) (data []byte, err error) {
	if failure := s.runRequest(ctx, func() { data, err = s.Store.Get(ctx, key) }); failure != nil {
		return nil, failure
	}
	return data, err
}

func (s faultyStore) List(ctx context.Context, directory string) (names []string, err error) {
	if failure := s.runRequest(ctx, func() { names, err = s.Store.List(ctx, directory) }); failure != nil {
		return nil, failure
	}
	return names, err
}

func startArchivedCell(t *testing.T, world *simulated.World, edits ...func(*simulator.Config)) *archivedCell {
	options := drawOptions(world.NewRandom())
	options.DataDirectory, options.InMemoryStores, options.CoreCount, options.Logger = dataDirectory, true, 2, replicatest.NewLogger(t, world)
	c := &archivedCell{
		cell:    &cell{t: t, world: world, random: world.NewRandom(), options: options, processes: map[string]*process{}},
		helpers: newFleet(t, world), services: map[string]*service.Service{},
	}
	// A snapshot that overtakes the resent actions would skip them.
	c.source = newSourceWith(c.cell, func(fleet *simulator.Config) {
		fleet.SnapshotRate, fleet.LossRate = 0, 0
		for _, edit := range edits {
			edit(fleet)
		}
	})
	c.checker = &checker{t: t, world: world, source: c.source, random: world.NewRandom()}
	c.createInstance()
	c.StartAll()
	world.BeforeCallback = func(name string) {
		if slices.Contains(c.GetMembers(), name) {
			c.checker.checkProcess(c.processes[name])
		}
	}
	settings := &config.Config{Archive: config.Archive{URL: "/archive", CheckpointInterval: config.Duration(3 * time.Second)}}
	c.sendUntilDone(func(receiver *node.Node, done func(error)) { receiver.ApplyConfigAsync(settings, 1, done) }, isSuccess, func(error) {})
	c.source.start()
	c.pollWatermark()
	return c
}

func (c *archivedCell) createInstance() {
	c.instanceCount++
	c.Cell = replicatest.NewNamedCell(c.world, fmt.Sprintf("i%d-", c.instanceCount), 3, c.options.Logger, c.startService)
}

func (c *archivedCell) startService(name string, environment platform.Platform, peers map[string]string) replicatest.Node {
	options, member := c.options, &fleetMember{getRecoveryCount: func() uint64 { return 0 }}
	options.Name, options.Peers, options.Logger = name, peers, options.Logger.With("node", name)
	options.OnFailure = func(err error) { c.t.Fatalf("%s failed at %v: %v", name, c.world.GetElapsed(), err) }
	isClosed := new(bool)
	served, err := service.Open(environment, service.Options{
		Node: options, Ownership: fleet.NewOwnership("", api.CellMap{}), PagingLoop: environment.Loop,
		Mover: fleet.MoverOptions{DrawAttemptID: c.random.Uint64, GetTime: func() time.Time { return simulated.Epoch.Add(c.world.GetElapsed()) }},
		AdaptNode: func(opened *node.Node) fleet.Node {
			member.Node = opened
			return member
		},
		Archive: archiver.Environment{
			OpenStore: func(context.Context, string) (archive.Store, error) {
				return faultyStore{&c.objects, c, func() bool { return !*isClosed }}, nil
			},
			WaitForCallback: waitForCallback, Sleep: c.helpers.sleep, SegmentBytes: simulated.Pick(c.random, []int64{0, 16 << 10}),
		},
	})
	require.NoError(c.t, err)
	member.process = &process{Set: member.GetLog(), name: name, node: member.Node, checkedVersions: map[string]int64{}}
	c.processes[name], c.services[name] = member.process, served
	for _, task := range append(served.Mover.ListTasks(), served.Archiver.ListTasks()...) {
		startCoroutine(c.t, c.world, func(ctx context.Context) {
			for cmp.Or(c.helpers.sleep(ctx, task.Interval/2), c.helpers.sleep(ctx, task.Interval/2)) == nil && !*isClosed {
				if err := task.Run(ctx); err != nil {
					options.Logger.Warn(task.FailureMessage, "error", err)
				}
			}
		})
	}
	return closableProcess{member.process, isClosed}
}

type closableProcess struct {
	*process
	isClosed *bool
}

func (p closableProcess) Close() error {
	*p.isClosed = true
	return p.process.Close()
}

// pollWatermark does what a source does, and what the server does for it.
func (c *archivedCell) pollWatermark() {
	c.world.Schedule(simulated.DrawDuration(c.random, 0, time.Second), c.pollWatermark)
	served, instance := c.services[simulated.Pick(c.random, c.GetMembers())], c.instanceCount
	if served == nil || c.droppedCount < 0 {
		return
	}
	request := watermarkRequest{batchCount: len(c.source.acknowledged), alertCount: len(c.checker.alerts)}
	served.Node.ConfirmReadAsync(func(err error) {
		watermark := served.Archiver.GetWatermark()
		if request.pending = watermark.Pending; err != nil || instance != c.instanceCount || watermark.Pending == 0 || watermark.Grant == "" {
			return
		}
		c.marks = slices.DeleteFunc(append(c.marks, request), func(earlier watermarkRequest) bool {
			if earlier.pending <= watermark.Archived {
				c.droppedCount, c.archivedAlertCount = max(c.droppedCount, earlier.batchCount), max(c.archivedAlertCount, earlier.alertCount)
			}
			return earlier.pending <= watermark.Archived
		})
	})
}

func (c *archivedCell) scheduleStoreFaults(period time.Duration) {
	c.storeFaultRate = simulated.Pick(c.random, []float64{0, 0.02, 0.1})
	for at := time.Duration(0); at < period; at += simulated.DrawDuration(c.random, 0, period/2) {
		c.world.Schedule(at, func() { c.isStoreDown = c.random.IntN(3) == 0 })
	}
}

// replaceInstance restores a new instance in the midst of the faults, and has the source resend what it has kept. The old
// instance goes on running, as behind a partition.
func (c *archivedCell) replaceInstance() {
	// Acknowledgements that are still on their way come from the old instance, so no watermark counts until they are resent.
	keptFrom := c.droppedCount
	c.droppedCount, c.marks = -1, nil
	c.createInstance()
	c.checker.alerts, c.checker.alertLines = c.checker.alerts[:c.archivedAlertCount], c.checker.alertLines[:c.archivedAlertCount]
	timelines, err := archive.SelectLineage(c.t.Context(), &c.objects, archive.StandaloneCellName)
	require.NoError(c.t, err)
	source := node.ArchiveSource{Store: &c.objects, Timelines: timelines, Until: archive.EndOfTime, Warn: func(err error) { c.options.Logger.Warn(err.Error()) }}
	for index, name := range c.GetMembers() {
		if c.beforeRestore != nil {
			c.beforeRestore(index)
		}
		_, err := node.RestoreFromArchive(c.t.Context(), c.GetMachine(name).Start().Disk, dataDirectory, source, node.RestoreMode{})
		require.NoError(c.t, err)
		c.GetMachine(name).Kill()
	}
	// The source's attempts go to processes that have stopped, until the new ones start.
	c.StartAll()
	for _, name := range c.GetMembers() {
		c.StopNode(name)
	}
	c.world.RunFor(restoreDuration)
	c.StartAll()
	c.world.RunFor(lateReplyPeriod)
	kept, remainingCount := c.source.acknowledged[keptFrom:], len(c.source.acknowledged)-keptFrom
	for _, batch := range kept {
		c.source.sendBatch(batch, func() { remainingCount-- })
	}
	c.waitForStatus(time.Minute, "resent to", func(api.Status) bool { return remainingCount == 0 })
	c.droppedCount = keptFrom
}

// The source resends only what the watermark has not passed, so an action that the archive lacks stays without a verdict.
func TestCellIsRestoredFromArchiveThroughFaults(t *testing.T) {
	replicatest.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startArchivedCell(t, world)
		c.waitForStatus(time.Minute, "archived", func(api.Status) bool { return c.droppedCount > 0 })
		var replacedNames []string
		for range 1 + seed%2 {
			c.ScheduleFaults(faultPeriod, false)
			c.scheduleStoreFaults(faultPeriod)
			world.RunFor(simulated.DrawDuration(c.random, 0, faultPeriod+simulated.MaxFaultDuration))
			replacedNames = append(replacedNames, c.GetMembers()...)
			c.replaceInstance()
		}
		c.requireCurrentAndArchived(replacedNames)
	})
}

// requireCurrentAndArchived ends the load and the store's faults, and checks every node against the ground truth.
func (c *archivedCell) requireCurrentAndArchived(replacedNames []string) {
	c.source.isStopping, c.isStoreDown, c.storeFaultRate = true, false, 0
	c.waitForStatus(time.Minute, "current and archived", func(status api.Status) bool {
		c.services[status.Node].Archiver.AnnotateStatus(&status)
		isIncomplete := func(cluster api.ClusterStatus) bool {
			return cluster.State != api.StateCurrent || cluster.ArchivedVersion != c.source.histories[cluster.Cluster].LastVersion() || len(cluster.DisputedWindows) > 0
		}
		isRunning := func(name string) bool { return !c.services[name].Ownership.IsSilenced() }
		return c.source.isDrained() && status.Phase == api.PhaseServing && len(status.Clusters) == len(c.source.histories) &&
			!slices.ContainsFunc(status.Clusters, isIncomplete) && !slices.ContainsFunc(replacedNames, isRunning)
	})
	for _, name := range c.GetMembers() {
		c.checker.checkFinalState(c.processes[name])
	}
}

// flushPeriodically does what the targets of moves do, on any node of the first instance. The source keeps nothing that a flush covers.
func (c *archivedCell) flushPeriodically(flushCount *int) {
	if c.instanceCount > 1 {
		return
	}
	c.world.Schedule(simulated.DrawDuration(c.random, 0, time.Second/2), func() { c.flushPeriodically(flushCount) })
	served, batchCount := c.services[simulated.Pick(c.random, c.GetMembers())], len(c.source.acknowledged)
	startCoroutine(c.t, c.world, func(ctx context.Context) {
		if served.Archiver.Flush(ctx, 8*time.Second) == nil && c.instanceCount == 1 {
			c.droppedCount = max(c.droppedCount, batchCount)
			*flushCount++
		}
	})
}

func TestFlushedActionsSurviveRestoreThroughFaults(t *testing.T) {
	replicatest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startArchivedCell(t, world)
		c.waitForStatus(time.Minute, "archived", func(api.Status) bool { return c.droppedCount > 0 })
		flushCount := 0
		c.flushPeriodically(&flushCount)
		c.waitForStatus(time.Minute, "flushed", func(api.Status) bool { return flushCount > 10 })
		c.ScheduleFaults(faultPeriod, false)
		c.scheduleStoreFaults(faultPeriod)
		world.RunFor(simulated.DrawDuration(c.random, 0, faultPeriod+simulated.MaxFaultDuration))
		replacedNames := c.GetMembers()
		c.replaceInstance()
		c.requireCurrentAndArchived(replacedNames)
	})
}

// A volume that is not mounted looks like an empty store. Segments there would continue no checkpoint.
func TestArchiveDoesNotAdvanceInStoreWithoutItsTimeline(t *testing.T) {
	t.Parallel()
	world := simulated.NewWorld(1)
	c := startArchivedCell(t, world)
	c.waitForStatus(time.Minute, "archived", func(api.Status) bool { return c.droppedCount > 0 })
	c.source.isStopping = true
	c.waitForStatus(time.Minute, "drained", func(api.Status) bool { return c.source.isDrained() })
	emptyStore := func() (objects map[string][]byte) {
		objects = map[string][]byte{}
		for _, key := range c.objects.ListKeys("") {
			objects[key], _ = c.objects.Get(t.Context(), key)
		}
		require.NoError(t, c.objects.DeleteAll(t.Context(), ""))
		emptiedAt := simulated.Epoch.Add(world.GetElapsed())
		world.RunFor(20 * time.Second)
		require.NotZero(t, c.getArchivedTime())
		require.Less(t, c.getArchivedTime().Sub(emptiedAt), 10*time.Second)
		return objects
	}
	requireRestorable := func(timeout time.Duration) {
		stalledAt := c.getArchivedTime()
		require.NotZero(t, stalledAt)
		c.waitForStatus(timeout, "archived again", func(api.Status) bool { return c.getArchivedTime().After(stalledAt) })
		source := c.newArchiveSource()
		source.Warn = func(err error) { t.Error(err) }
		restored, err := node.RestoreFromArchive(t.Context(), vfs.NewMem(), dataDirectory, source, node.RestoreMode{IsTrial: true})
		require.NoError(t, err)
		require.True(t, restored.CompleteUntil.After(stalledAt))
	}

	for key, data := range emptyStore() {
		require.NoError(t, c.objects.Put(t.Context(), key, data))
	}
	requireRestorable(time.Minute)
	// A store that stays empty gets a new checkpoint.
	emptyStore()
	requireRestorable(11 * time.Minute)
}

// A checkpoint has the time of a cut that precedes its upload. So with one --until, a node that is restored later can start from
// a later checkpoint.
func TestNodesRestoredFromDifferentCheckpointsFormOneCell(t *testing.T) {
	replicatest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startArchivedCell(t, world)
		c.waitForStatus(5*time.Minute, "archived in three checkpoints", func(api.Status) bool { return len(c.objects.ListKeys("/checkpoints/")) >= 3 })
		world.RunFor(simulated.DrawDuration(c.random, 0, 5*time.Second))
		keys, indexes := c.objects.ListKeys("/checkpoints/"), map[int][]byte{}
		keys = keys[len(keys)-3:]
		for nodeIndex, key := range keys {
			indexes[nodeIndex], _ = c.objects.Get(t.Context(), key)
			require.NoError(t, c.objects.DeleteAll(t.Context(), key))
		}
		c.beforeRestore = func(nodeIndex int) {
			require.NoError(t, c.objects.Put(t.Context(), keys[nodeIndex], indexes[nodeIndex]))
		}
		replacedNames := c.GetMembers()
		c.replaceInstance()
		c.requireCurrentAndArchived(replacedNames)
	})
}
