package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const (
	testCluster = "eu-1"
	// Every action whose version is a multiple of violationPeriod breaks a rule.
	violationPeriod = 10
)

var testRouting = ingest.Routing{ShardCount: 4}

// testCell runs real nodes in virtual time.
type testCell struct {
	*simulated.World
	t         *testing.T
	names     []string
	configure func(*Options)
	machines  map[string]*simulated.Machine
	nodes     map[string]*Node // the running ones
	failures  map[string]error
	pauses    map[string]*pause
	// lastVersion is the newest action of testCluster that appendActions has sent.
	lastVersion int64
	// isFetchBlocked keeps every node from fetching history.
	isFetchBlocked bool
}

func startCell(t *testing.T, size int, configure func(*Options)) *testCell {
	t.Parallel()
	return startSerialCell(t, size, configure)
}

func newTestCell(t *testing.T, size int, configure func(*Options)) *testCell {
	c := &testCell{
		World: simulated.NewWorld(1), t: t, configure: configure,
		machines: map[string]*simulated.Machine{}, nodes: map[string]*Node{}, failures: map[string]error{},
		pauses: map[string]*pause{},
	}
	for index := range size {
		name := fmt.Sprintf("n%d", index+1)
		c.names, c.machines[name] = append(c.names, name), c.AddMachine(name)
	}
	return c
}

func startSerialCell(t *testing.T, size int, configure func(*Options)) *testCell {
	c := newTestCell(t, size, configure)
	c.startNodes(c.names...)
	c.waitUntilReady(c.names...)
	c.RunFor(6 * time.Second) // The preferred node takes the lead.
	t.Cleanup(func() { require.Empty(t, c.failures) })
	return c
}

func useDefaults(*Options) {}

// truncateEagerly makes a node that is down for a few seconds depend on a peer's checkpoint.
func truncateEagerly(options *Options) {
	options.CheckpointInterval, options.History = time.Second, &checkpoint.History{}
	options.Replica.SegmentBytes, options.Replica.RetainedBytes = 1<<10, 1
}

func (c *testCell) startNodes(names ...string) {
	for _, name := range names {
		options := Options{
			Name: name, DataDirectory: "data", Peers: map[string]string{}, Routing: testRouting, InMemoryStores: true, CoreCount: 2,
			Logger:    slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
			OnFailure: func(err error) { c.failures[name] = err },
		}
		for _, peer := range c.names {
			options.Peers[peer] = peer + ":7421"
		}
		c.configure(&options)
		host := c.machines[name].Start()
		host.Network = fetchFilter{host.Network, &c.isFetchBlocked}
		c.pauses[name] = &pause{}
		c.pauses[name].install(&host, &options)
		started, err := Open(host, options)
		require.NoError(c.t, err)
		c.nodes[name] = started
	}
}

func (c *testCell) killNode(name string) {
	c.machines[name].Kill()
	delete(c.nodes, name)
}

func (c *testCell) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(30*time.Second, condition), "timeout while waiting until %s", description)
}

func (c *testCell) waitUntilReady(names ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint(names, " are ready"), func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !c.nodes[name].Ready() })
	})
}

func (c *testCell) waitUntilServing(name string) {
	c.t.Helper()
	c.waitUntil(name+" is serving", func() bool { return c.nodes[name].Ready() && c.nodes[name].Status().Phase == api.PhaseServing })
}

// findRoles returns the control leader and the other nodes.
func (c *testCell) findRoles() (leader string, followers []string) {
	c.waitUntil("a node leads", func() bool {
		index := slices.IndexFunc(c.names, func(name string) bool { return c.nodes[name] != nil && c.nodes[name].IsControlLeader() })
		if index >= 0 {
			leader, followers = c.names[index], slices.Delete(slices.Clone(c.names), index, index+1)
		}
		return index >= 0
	})
	return leader, followers
}

func (c *testCell) runRequest(start func(done func(error))) (err error) {
	c.t.Helper()
	isDone := false
	start(func(result error) { err, isDone = result, true })
	c.waitUntil("the request ends", func() bool { return isDone })
	return err
}

func (c *testCell) submitActions(name string, actions ...action.Action) error {
	c.t.Helper()
	return c.runRequest(func(done func(error)) { c.nodes[name].SubmitAsync(ingest.NewRequest(actions), done) })
}

// appendActions continues testCluster through one node, with 7 actions every 100 ms for duration.
func (c *testCell) appendActions(name string, duration time.Duration) {
	c.t.Helper()
	for range duration / (100 * time.Millisecond) {
		require.NoError(c.t, c.submitActions(name, buildActions(c.lastVersion+1, c.lastVersion+7)...))
		c.lastVersion += 7
		c.RunFor(100 * time.Millisecond)
	}
}

func (c *testCell) getClusterStatus(name, cluster string) api.ClusterStatus {
	for _, status := range c.nodes[name].Status().Clusters {
		if status.Cluster == cluster {
			return status
		}
	}
	return api.ClusterStatus{}
}

func (c *testCell) readAlerts(name string) (alerts []api.Alert) {
	store, err := c.nodes[name].Verdicts()
	require.NoError(c.t, err)
	_, err = store.ScanAlerts(api.AlertQuery{}, func(_ uint64, line []byte) error {
		alerts = append(alerts, api.Alert{})
		return json.Unmarshal(line, &alerts[len(alerts)-1])
	})
	require.NoError(c.t, err)
	return alerts
}

// requireChecked requires that every running node has the right verdicts and equal alerts for versions 1 to last.
func (c *testCell) requireChecked(last int64) {
	c.t.Helper()
	var previousAlerts []api.Alert
	for _, name := range c.names {
		if c.nodes[name] == nil {
			continue
		}
		c.waitUntil(name+" has checked every action", func() bool {
			return c.nodes[name].Ready() && c.nodes[name].CheckHistory() == nil && c.getClusterStatus(name, testCluster).CheckedVersion >= last
		})
		var lines []byte
		require.NoError(c.t, c.nodes[name].store.Load().ScanVerdicts(testCluster, 1, last, func(chunk []byte) error {
			lines = append(lines, chunk...)
			return nil
		}))
		require.EqualValues(c.t, last-last/violationPeriod, bytes.Count(lines, []byte(api.OutcomeSafe)))
		alerts := c.readAlerts(name)
		require.Len(c.t, alerts, int(last/violationPeriod))
		for index, alert := range alerts {
			require.EqualValues(c.t, index+1, alert.Seq)
			require.EqualValues(c.t, (index+1)*violationPeriod, alert.Version)
		}
		if previousAlerts != nil {
			require.Equal(c.t, previousAlerts, alerts)
		}
		previousAlerts = alerts
	}
}

// pauseCluster keeps each task that applies actions of clusterName on the named nodes from ending, until resume is called.
func (c *testCell) pauseCluster(clusterName string, names ...string) (resume func()) {
	for _, name := range names {
		c.pauses[name].cluster = clusterName
	}
	return func() {
		for _, name := range names {
			c.pauses[name].cluster = ""
			for _, completion := range c.pauses[name].completions {
				c.nodes[name].Loop.Post(completion)
			}
			c.pauses[name].completions = nil
		}
	}
}

// pause holds back the completions of one node's tasks. It also counts the tasks.
type pause struct {
	cluster      string
	isTaskPaused bool
	completions  []func()
	stepCount    int
}

func (p *pause) install(host *platform.Platform, options *Options) {
	host.Loop = pausableLoop{host.Loop, p}
	apply := options.Cluster.ApplyWork
	if apply == nil {
		apply = (*cluster.Work).ApplyTo
	}
	options.Cluster.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
		p.isTaskPaused = p.isTaskPaused || work.Cluster == p.cluster
		return apply(work, target)
	}
}

type pausableLoop struct {
	platform.Loop
	pause *pause
}

func (l pausableLoop) NewWorker(name string, concurrency int) platform.Worker {
	if name != "step" && name != "bulk" && name != "pipelined" {
		return l.Loop.NewWorker(name, concurrency)
	}
	return pausableWorker{l.Loop.NewWorker(name, concurrency), l.pause}
}

type pausableWorker struct {
	platform.Worker
	pause *pause
}

func (w pausableWorker) Submit(task, completion func()) {
	var isPaused bool
	w.Worker.Submit(func() {
		w.pause.stepCount++
		w.pause.isTaskPaused = false
		task()
		isPaused = w.pause.isTaskPaused
	}, func() {
		if isPaused && w.pause.cluster != "" {
			w.pause.completions = append(w.pause.completions, completion)
		} else {
			completion()
		}
	})
}

func buildAction(cluster, tenant string, version int64) action.Action {
	quota := &action.PutQuota{Tenant: tenant}
	if version%violationPeriod == 0 {
		quota.Tenant = "another-tenant"
	}
	return action.Action{Cluster: cluster, Version: version, PrevVersion: version - 1, Tenant: tenant, Body: quota}
}

func buildActions(first, last int64) (actions []action.Action) {
	for version := first; version <= last; version++ {
		actions = append(actions, buildAction(testCluster, fmt.Sprint("tenant-", version%13), version))
	}
	return actions
}

func buildHeartbeat(cluster string, version int64) action.Action {
	return action.Action{Cluster: cluster, Version: version, Body: &action.Heartbeat{}}
}

// findName returns the first of prefix0, prefix1, ... that matches.
func findName(prefix string, matches func(string) bool) string {
	for number := range 1000 {
		if name := fmt.Sprint(prefix, number); matches(name) {
			return name
		}
	}
	panic("no name with prefix " + prefix + " matches")
}
