//go:build faults

package faults_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/faults/history"
	"github.com/to-harbor/plimsoll/test/faults/inject"
	"github.com/to-harbor/plimsoll/test/faults/recorder"
	"github.com/to-harbor/plimsoll/test/harness"
)

const (
	shortRatePerCore      = 1000
	digestMismatchMessage = "differs from the published result"
)

// setup is what a scenario may change before its cell starts.
type setup struct {
	t           *testing.T
	cellOptions localcell.Options
	// nextBinary is the executable to which a scenario upgrades the nodes.
	nextBinary              string
	hasWebhook, hasOperator bool
	fleet                   simulator.Config
	rate                    float64
	// spareCount is the number of nodes that are created but not started. A cell with spares has no proxies.
	spareCount int
}

// run is one scenario on one cell. As a require.TestingT it collects failures instead of failing the test, so
// that the history is still checked, and so that the test of a broken build can expect them.
type run struct {
	setup
	cell            *localcell.Cell
	members, spares []*localcell.Node
	network         *network
	recorder        *recorder.Recorder
	expectations    history.Expectations
	failureMutex    sync.Mutex
	failures        []error
}

func (r *run) Errorf(format string, arguments ...any) {
	r.failureMutex.Lock()
	defer r.failureMutex.Unlock()
	r.failures = append(r.failures, fmt.Errorf("at %v: %s", r.recorder.Now(), fmt.Sprintf(format, arguments...)))
}

func (r *run) FailNow() { runtime.Goexit() }

// runScenario returns every broken promise and every failed step of s.
func runScenario(t *testing.T, binary string, s scenario, nodeCount int) error {
	r := &run{setup: setup{t: t, hasWebhook: *secureFlag, cellOptions: localcell.Options{Binary: binary, NodeCount: nodeCount, Secure: *secureFlag}}}
	r.rate = simulator.ReferenceRate
	if testing.Short() {
		r.rate = min(r.rate, float64(shortRatePerCore*runtime.GOMAXPROCS(0)))
	}
	var err error
	r.fleet, err = recorder.NewFleetConfig(cmp.Or(s.preset, simulator.PresetReference), r.rate/simulator.ReferenceRate)
	require.NoError(t, err)
	if s.configureRun != nil {
		s.configureRun(&r.setup)
	}
	webhookAddress := ""
	if r.hasWebhook {
		webhookAddress = "127.0.0.1:0"
		keyPath := harness.WriteFile(t, recorder.WebhookSecretName, "whsec_"+base64.StdEncoding.EncodeToString([]byte(rand.Text())))
		r.cellOptions.Arguments = append(r.cellOptions.Arguments, "--secrets-dir", filepath.Dir(keyPath))
	}
	r.startCell()
	r.recorder, err = recorder.Start(t.Context(), recorder.Options{Client: r.cell.ClientOptions(), Fleet: r.fleet, WebhookAddress: webhookAddress, HasOperator: r.hasOperator})
	require.NoError(t, err)

	// A finished parallel test keeps its cleanup functions, and through r the simulated fleet, until its parent ends.
	defer func() { r.recorder = nil }()

	var steps sync.WaitGroup
	steps.Go(func() {
		r.waitUntilHealthy()
		prepareMeasurement()
		r.recorder.SetRate(r.rate)
		time.Sleep(3 * time.Second)
		s.injectFaults(r)
		r.waitUntilHealthy()
		require.Zero(r, r.countLogMessages(digestMismatchMessage), "digest mismatches")
	})
	steps.Wait()
	finishTimeout := progressTimeout
	if len(r.failures) > 0 {
		finishTimeout /= 10
	}
	recorded := r.recorder.Finish(r.newContext(finishTimeout), listURLs(r.members))
	t.Logf("started at %s on %v\n%s", recorded.Start.Format(time.StampMilli), r.cell.URLs(), history.Summarize(recorded, r.expectations))
	return errors.Join(append(r.failures, history.Check(recorded, r.expectations))...)
}

func (r *run) startCell() {
	r.cell = r.createCell(r.t, r.cellOptions)
	r.members, r.spares = r.cell.Nodes[:r.cellOptions.NodeCount:r.cellOptions.NodeCount], r.cell.Nodes[r.cellOptions.NodeCount:]
	if r.spareCount == 0 {
		r.network = startProxies(r.t, r.members)
	}
	if *logDirectoryFlag != "" {
		r.t.Cleanup(r.saveLogs)
	}
	require.NoError(r.t, (&localcell.Cell{Nodes: r.members}).Start(r.newContext(progressTimeout)))
}

// createCell returns a cell whose nodes have empty fault files and are not started.
func (r *run) createCell(t require.TestingT, options localcell.Options) *localcell.Cell {
	cell, err := localcell.New(options)
	require.NoError(t, err)
	r.t.Cleanup(func() { require.NoError(r.t, cell.Close()) })
	for range r.spareCount {
		_, err := cell.AddNode()
		require.NoError(t, err)
	}
	for _, node := range cell.Nodes {
		node.Environment = append(node.Environment, inject.FileVariable+"="+getFaultPath(node), stallFileVariable+"="+getStallPath(cell))
		require.NoError(t, inject.Faults{}.WriteFile(getFaultPath(node)))
	}
	return cell
}

func (r *run) saveLogs() {
	require.NoError(r.t, os.MkdirAll(*logDirectoryFlag, 0o700))
	for _, node := range r.cell.Nodes {
		if content, err := os.ReadFile(node.LogPath); err == nil {
			name := strings.ReplaceAll(r.t.Name(), "/", "-") + "-" + filepath.Base(node.LogPath)
			require.NoError(r.t, os.WriteFile(filepath.Join(*logDirectoryFlag, name), content, 0o600))
		}
	}
}

func (r *run) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	r.t.Cleanup(cancel)
	return ctx
}

// waitUntilHealthy waits until every member is ready and current, and the sources have no backlog.
func (r *run) waitUntilHealthy() { r.waitUntilCurrent(r.members...) }

func (r *run) waitUntilCurrent(nodes ...*localcell.Node) {
	ctx := r.newContext(progressTimeout)
	for _, node := range nodes {
		require.NoError(r, node.WaitUntilReady(ctx))
	}
	require.NoError(r, r.recorder.WaitUntilSent(ctx))
	require.NoError(r, r.recorder.WaitUntilCurrent(ctx, listURLs(nodes)...))
}

// expectLatency applies limit to the time from the call of injectFault until the cell is healthy again, on all
// but faultyCount nodes. It returns when the measured time has passed, so that faults are measured separately.
func (r *run) expectLatency(limit history.LatencyLimit, faultyCount int, injectFault func()) {
	limit.Start, limit.FeedCount = r.recorder.Now(), len(r.members)-faultyCount
	injectFault()
	r.waitUntilHealthy()
	r.addLatencyLimits(limit)
}

// addLatencyLimits ends limits now, and waits until their measured time has passed.
func (r *run) addLatencyLimits(limits ...history.LatencyLimit) {
	if testing.Short() {
		return
	}
	for _, limit := range limits {
		limit.End = r.recorder.Now()
		r.expectations.LatencyLimits = append(r.expectations.LatencyLimits, limit)
	}
	// The margin keeps the next fault from delaying the last measured alerts.
	time.Sleep(time.Second/2 + max(5*time.Second, limits[0].Start+8*time.Second-r.recorder.Now()))
}

// expectUnchecked sleeps for duration, in which nodes have no quorum.
func (r *run) expectUnchecked(name string, duration time.Duration, nodes ...*localcell.Node) {
	r.expectUncheckedAfter(history.NoQuorumDelay, name, duration, nodes)
}

func (r *run) expectUncheckedAfter(delay time.Duration, name string, duration time.Duration, nodes []*localcell.Node) {
	start := r.recorder.Now()
	time.Sleep(duration)
	r.expectations.UncheckedPeriods = append(r.expectations.UncheckedPeriods, history.UncheckedPeriod{
		Name: name, Interval: history.Interval{Start: start, End: r.recorder.Now()}, Delay: delay, Nodes: listURLs(nodes),
	})
}

// prepareMeasurement trades the recorder's memory for its latency, unless the run is short and measures none.
func prepareMeasurement() {
	if !testing.Short() {
		go recorder.CollectGarbage()
	}
}
