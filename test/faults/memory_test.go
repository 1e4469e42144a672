//go:build faults

package faults_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/inject"
	"github.com/to-harbor/plimsoll/test/harness"
)

const (
	largeCluster     = "large"
	bystanderCluster = "bystander"
	// memoryPollInterval is short enough that a node cannot get far beyond maxResidentBytes.
	memoryPollInterval = 20 * time.Millisecond
)

// TestLargeInput sends one cluster input that is legal but extreme. No node may exceed maxResidentBytes, also when the
// cell replays that input after a crash, and another cluster must keep the promised latency.
func TestLargeInput(t *testing.T) {
	for name, sendInput := range map[string]func(*cappedCell){
		"RepublishesBehindAGap":    sendRepublishesBehindGap,
		"HugeSnapshot":             sendHugeSnapshot,
		"MillionConditions":        func(c *cappedCell) { require.True(c.t, sendConditions(c, 1_000_000, 1), "the snapshot was refused") },
		"ConditionsNearTheLimit":   func(c *cappedCell) { sendConditions(c, 50_000, 50) },
		"ConditionsBeyondTheLimit": func(c *cappedCell) { sendConditions(c, 400_000, 50) },
		"AlertsWithLongNames":      func(c *cappedCell) { sendAlertStorm(c, 20_000, 512) },
		"AlertStorm":               func(c *cappedCell) { sendAlertStorm(c, 300_000, 16) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCappedCell(t)
			stopBystander := c.startBystander()
			sendInput(c)
			c.waitUntilChecked()
			latencies := stopBystander()
			p99 := latencies[len(latencies)*99/100]
			t.Logf("other cluster: p99 %v of %d actions", p99.Round(time.Millisecond), len(latencies))
			if !testing.Short() {
				assert.LessOrEqual(t, p99, promisedP99)
			}
			c.cell.Kill()
			require.NoError(t, c.cell.Start(t.Context()))
			c.waitUntilChecked()
			t.Logf("peak memory %d MiB", c.peakBytes.Load()>>20)
		})
	}
}

// cappedCell is a cell whose nodes are killed at maxResidentBytes, as the kernel would do in a container.
type cappedCell struct {
	t         *testing.T
	cell      *localcell.Cell
	client    *client.Client
	peakBytes atomic.Int64
	// lastVersion is the newest action of largeCluster that must get a verdict, and alertCount counts its violations.
	lastVersion int64
	alertCount  uint64
}

func startCappedCell(t *testing.T) *cappedCell {
	c := &cappedCell{t: t}
	faultPath := harness.WriteFile(t, "faults.json", "{}")
	c.cell, c.client = harness.StartCell(t, localcell.Options{
		Arguments: []string{"--memory-limit", strconv.Itoa(maxResidentBytes)}, Environment: []string{inject.FileVariable + "=" + faultPath},
	})
	var watcher sync.WaitGroup
	t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(memoryPollInterval) {
			for _, node := range c.cell.Nodes {
				residentBytes := measureResidentBytes(node.PID())
				c.peakBytes.Store(max(c.peakBytes.Load(), residentBytes))
				if !assert.LessOrEqual(t, residentBytes, int64(maxResidentBytes), "memory of %s", node.Name) {
					node.Kill()
				}
			}
		}
	})
	return c
}

// startBystander sends one action at a time to bystanderCluster. stop returns the sorted times to their verdicts.
func (c *cappedCell) startBystander() (stop func() []time.Duration) {
	var latencies []time.Duration
	var isStopped atomic.Bool
	var sender sync.WaitGroup
	sender.Go(func() {
		for version := int64(1); !isStopped.Load() && !c.t.Failed(); version++ {
			start := time.Now()
			assert.NoError(c.t, c.send(progressTimeout, newAction(bystanderCluster, version, &action.PutQuota{Tenant: "acme"})))
			assert.Eventually(c.t, func() bool {
				window, _ := c.client.Window(c.t.Context(), bystanderCluster, version, version)
				return window == api.WindowClear
			}, progressTimeout, pollInterval)
			latencies = append(latencies, time.Since(start))
		}
	})
	stop = func() []time.Duration {
		isStopped.Store(true)
		sender.Wait()
		return slices.Sorted(slices.Values(latencies))
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

func newAction(cluster string, version int64, body action.Body) action.Action {
	return action.Action{Cluster: cluster, Version: version, PrevVersion: version - 1, Body: body}
}

func (c *cappedCell) send(timeout time.Duration, actions ...action.Action) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.t.Context()), timeout)
	defer cancel()
	return c.client.Send(ctx, actions)
}

// sendLines sends actions of largeCluster, one for each of bodies, from version firstVersion on.
func (c *cappedCell) sendLines(timeout time.Duration, firstVersion int64, bodies ...string) error {
	var lines []byte
	for offset, body := range bodies {
		lines = fmt.Appendf(lines, `{"cluster":%q,"version":%d,%s}`+"\n", largeCluster, firstVersion+int64(offset), body)
	}
	actions, err := action.ParseJSONLines(lines)
	require.NoError(c.t, err)
	return c.send(timeout, actions...)
}

func (c *cappedCell) waitUntilChecked() {
	for _, node := range c.cell.Nodes {
		require.EventuallyWithT(c.t, func(t *assert.CollectT) {
			verdicts, err := node.Client.Verdicts(c.t.Context(), largeCluster, c.lastVersion, c.lastVersion)
			require.NoError(t, err)
			require.Len(t, verdicts, 1)
			require.NotEqual(t, api.OutcomeUnchecked, verdicts[0].Verdict)
		}, 5*progressTimeout, 10*pollInterval, "on %s", node.Name)
		newest, err := node.Client.Alerts(c.t.Context(), api.AlertQuery{Newest: 1})
		require.NoError(c.t, err)
		require.Equal(c.t, c.alertCount, append([]api.Alert{{}}, newest...)[len(newest)].Seq, "alerts on %s", node.Name)
	}
}

// sendRepublishesBehindGap fills the gap once all republishes wait, or the cell refuses to let more of them wait.
func sendRepublishesBehindGap(c *cappedCell) {
	const republishCount, deviceCount = 1800, 10_000
	devices := make([]string, deviceCount)
	for index := range devices {
		devices[index] = fmt.Sprintf(`{"name":"%080d","consumes":{"memory":1}}`, index)
	}
	parsed, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":%q,"version":1,"put_pool":{"name":"pool","counters":{"memory":8},"devices":[%s]}}`,
		largeCluster, strings.Join(devices, ",")))
	require.NoError(c.t, err)
	version := int64(2)
	for version <= republishCount+1 && c.send(faultDuration, newAction(largeCluster, version, parsed[0].Body)) == nil {
		version++
	}
	c.t.Logf("%d republishes waited behind the gap", version-2)
	require.NoError(c.t, c.send(progressTimeout, parsed[0]))
	for ; version <= republishCount+1; version++ {
		require.NoError(c.t, c.send(progressTimeout, newAction(largeCluster, version, parsed[0].Body)))
	}
	c.lastVersion = republishCount + 1
}

func sendHugeSnapshot(c *cappedCell) {
	c.sendSnapshot(600, 10_000, func(pod int) string {
		return fmt.Sprintf(`{"bind":{"pod":"%08x-0000-4000-8000-000000000000","name":"worker-%d","namespace":"team-%d","node":"node-%d","requests":{"cpu":1}}}`,
			pod, pod, pod%1000, pod%50_000)
	})
}

// sendConditions sends a snapshot whose pods list claims that are not allocated, and reads a page of the findings.
func sendConditions(c *cappedCell, podCount, claimsPerPod int) (isAccepted bool) {
	podsPerPart := 10_000 / claimsPerPod
	isAccepted = c.sendSnapshot(podCount/podsPerPart, podsPerPart, func(pod int) string {
		claims := make([]string, claimsPerPod)
		for index := range claims {
			claims[index] = fmt.Sprintf(`"%08x-%04x-4000-8000-000000000001"`, pod, index)
		}
		return fmt.Sprintf(`{"bind":{"pod":"%08x-0000-4000-8000-000000000000","name":"worker-%d","namespace":"team-%d","node":"node","claims":[%s]}}`,
			pod, pod, pod%1000, strings.Join(claims, ","))
	})
	if isAccepted {
		c.alertCount = 1 // The snapshot breaks unallocated-claim.
		c.waitUntilChecked()
		stdout, _ := harness.RunCommand(c.t, 0, append(c.cell.ClientArguments(), "findings", "--limit", "1000", "--output", "json")...)
		require.Equal(c.t, 1000, strings.Count(stdout, "\n"))
	}
	return isAccepted
}

// sendSnapshot accepts either outcome: a verdict, or a refusal that names the limit and leaves the cluster usable.
func (c *cappedCell) sendSnapshot(partCount, podsPerPart int, formatPod func(pod int) string) (isAccepted bool) {
	require.NoError(c.t, c.sendLines(progressTimeout, 1, `"put_node":{"name":"node"}`))
	c.lastVersion = 1
	for part := range partCount {
		objects := make([]string, podsPerPart)
		for index := range objects {
			objects[index] = formatPod(part*podsPerPart + index)
		}
		err := c.sendLines(progressTimeout, 2, fmt.Sprintf(`"snapshot":{"part":%d,"parts":%d,"objects":[%s]}`, part, partCount, strings.Join(objects, ",")))
		if err != nil {
			c.t.Logf("part %d of %d was refused: %v", part, partCount, err)
			require.ErrorContains(c.t, err, "limit")
			require.NoError(c.t, c.sendLines(progressTimeout, 3, `"prev_version":1,"snapshot":{}`))
			c.lastVersion = 3
			return false
		}
	}
	c.lastVersion = 2
	return true
}

// sendAlertStorm binds pods to a full node. Every name has nameBytes.
func sendAlertStorm(c *cappedCell, alertCount, nameBytes int) {
	const requestActionCount = 2000
	pad := func(prefix string, number int) string {
		return fmt.Sprintf("%s%0*d", prefix, nameBytes-len(prefix), number)
	}
	capacity := fmt.Sprintf(`{%q:1,%q:1,%q:1,%q:1}`, pad("r", 1), pad("r", 2), pad("r", 3), pad("r", 4))
	require.NoError(c.t, c.sendLines(progressTimeout, 1, fmt.Sprintf(`"put_node":{"name":%q,"capacity":%s}`, pad("node", 0), capacity)))
	requests := strings.ReplaceAll(capacity, ":1", ":2")
	var senders errgroup.Group
	senders.SetLimit(8)
	for first := 0; first < alertCount; first += requestActionCount {
		senders.Go(func() error {
			bodies := make([]string, requestActionCount)
			for offset := range bodies {
				bodies[offset] = fmt.Sprintf(`"actor":%q,"bind":{"pod":%q,"name":%[2]q,"namespace":%q,"node":%q,"requests":%s}`,
					pad("actor", 0), pad("pod", first+offset), pad("team", 0), pad("node", 0), requests)
			}
			return c.sendLines(5*progressTimeout, int64(2+first), bodies...)
		})
	}
	require.NoError(c.t, senders.Wait())
	c.lastVersion = int64(1 + alertCount)
	c.alertCount = uint64(alertCount)
}
