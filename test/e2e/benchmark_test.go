package e2e_test

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// Each benchmark runs for a fixed time. Run them with -benchtime 1x.
const (
	benchmarkDuration = 6 * time.Second
	alertInterval     = 10 * time.Millisecond
	alertCount        = int(benchmarkDuration / alertInterval)
)

// sumMetric adds up a metric without labels over all nodes.
func sumMetric(b *testing.B, cell *localcell.Cell, name string) (sum float64) {
	for _, node := range cell.Nodes {
		body, err := node.Client.Download(b.Context(), "", "/metrics")
		require.NoError(b, err)
		metrics, err := io.ReadAll(body)
		require.NoError(b, err)
		require.NoError(b, body.Close())
		value, err := strconv.ParseFloat(string(regexp.MustCompile(`\n` + name + ` (\S+)`).FindSubmatch(metrics)[1]), 64)
		require.NoError(b, err)
		sum += value
	}
	return sum
}

// measureAlertLatency sends violations in an open loop, and reports the time from when each was due until each
// follower had its alert. It calls onConnected before the first is due.
func measureAlertLatency(b *testing.B, cell *localcell.Cell, options client.Options, followerCount int, onConnected func()) {
	cellClient, err := client.New(options)
	require.NoError(b, err)
	defer cellClient.Close()
	latencies := make([][]time.Duration, followerCount)
	var followers errgroup.Group
	for i := range followerCount {
		follower, err := client.New(options)
		require.NoError(b, err)
		followers.Go(func() error {
			return follower.FollowAlerts(b.Context(), api.AlertQuery{Limit: alertCount}, func(alert api.Alert) error {
				latencies[i] = append(latencies[i], time.Since(alert.Time))
				if int(alert.Version) != len(latencies[i]) {
					return fmt.Errorf("alert %d of a follower is %s", len(latencies[i]), alert.ID)
				}
				return nil
			})
		})
	}
	for sumMetric(b, cell, "plimsoll_feed_followers") < float64(followerCount) {
		time.Sleep(harness.PollInterval)
	}
	onConnected()
	sender := cellClient.NewSender(client.SenderOptions{})
	defer sender.Close()
	startTime := time.Now()
	for i := range int64(alertCount) {
		dueTime := startTime.Add(time.Duration(i) * alertInterval)
		time.Sleep(time.Until(dueTime))
		require.NoError(b, sender.Add(b.Context(), action.Action{
			Cluster: "eu-1", Version: i + 1, PrevVersion: i, Time: dueTime.UnixNano(),
			Tenant: fmt.Sprint("tenant-", i), Body: &action.PutQuota{Tenant: "other"},
		}))
	}
	require.NoError(b, followers.Wait())
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	for unit, index := range map[string]int{"p50-ms": len(sorted) / 2, "p99-ms": len(sorted) * 99 / 100, "max-ms": len(sorted) - 1} {
		b.ReportMetric(sorted[index].Seconds()*1000, unit)
	}
}

// BenchmarkFeedFollowers puts all followers on one node.
func BenchmarkFeedFollowers(b *testing.B) {
	for _, followerCount := range []int{1, 1000} {
		b.Run(strconv.Itoa(followerCount), func(b *testing.B) {
			cell, _ := harness.StartCell(b, localcell.Options{})
			var startSeconds float64
			measureAlertLatency(b, cell, cell.ClientOptions(), followerCount, func() {
				startSeconds = sumMetric(b, cell, "process_cpu_seconds_total")
			})
			b.ReportMetric((sumMetric(b, cell, "process_cpu_seconds_total")-startSeconds)/benchmarkDuration.Seconds(), "cell-cores")
		})
	}
}

// BenchmarkFailover fails the node that the follower reads from, with each of the client's defenses off in turn.
func BenchmarkFailover(b *testing.B) {
	pause := func(node *localcell.Node) { _ = node.Pause() }
	for _, test := range []struct {
		name    string
		fault   func(*localcell.Node)
		options client.Options
	}{
		{"kill", (*localcell.Node).Kill, client.Options{}},
		{"pause", pause, client.Options{}},
		{"pause-without-hedging", pause, client.Options{HedgeDelay: time.Hour}},
		{"pause-with-3s-feed-timeout", pause, client.Options{FeedTimeout: 3 * time.Second}},
	} {
		b.Run(test.name, func(b *testing.B) {
			cell, _ := harness.StartCell(b, localcell.Options{})
			test.options.Servers = cell.URLs()
			measureAlertLatency(b, cell, test.options, 1, func() {
				time.AfterFunc(benchmarkDuration/2, func() { test.fault(cell.Nodes[0]) })
			})
		})
	}
}

// BenchmarkOneActionPerRequest is a closed loop, so it measures throughput.
func BenchmarkOneActionPerRequest(b *testing.B) {
	for _, concurrency := range []int{1, 64, 768} {
		b.Run(fmt.Sprint("plain/", concurrency), func(b *testing.B) {
			cell, _ := harness.StartCell(b, localcell.Options{})
			measureRequestRate(b, cell, concurrency)
		})
		b.Run(fmt.Sprint("tls/", concurrency), func(b *testing.B) {
			cell, _ := harness.StartCell(b, localcell.Options{Secure: true})
			measureRequestRate(b, cell, concurrency)
		})
		b.Run(fmt.Sprint("cell-map/", concurrency), func(b *testing.B) {
			fleet, err := localcell.StartFleet(b.Context(), localcell.NewDefaultCells(1), localcell.Options{Binary: harness.Binary})
			require.NoError(b, err)
			defer fleet.Close()
			measureRequestRate(b, fleet.Cells[0], concurrency)
		})
	}
}

func measureRequestRate(b *testing.B, cell *localcell.Cell, concurrency int) {
	cellClient, err := cell.NewClient()
	require.NoError(b, err)
	defer cellClient.Close()
	startSeconds, startTime := sumMetric(b, cell, "process_cpu_seconds_total"), time.Now()
	var lastVersion atomic.Int64
	var senders errgroup.Group
	for range concurrency {
		senders.Go(func() (err error) {
			for err == nil && time.Since(startTime) < benchmarkDuration {
				version := lastVersion.Add(1)
				err = cellClient.Send(b.Context(), []action.Action{{
					Cluster: "eu-1", Version: version, PrevVersion: version - 1,
					Body: &action.Bind{Pod: fmt.Sprint("pod-", version), Namespace: "system", Node: fmt.Sprint("node-", version%1000)},
				}})
			}
			return err
		})
	}
	require.NoError(b, senders.Wait())
	requestCount := float64(lastVersion.Load())
	b.ReportMetric(requestCount/time.Since(startTime).Seconds(), "requests/s")
	b.ReportMetric((sumMetric(b, cell, "process_cpu_seconds_total")-startSeconds)/requestCount*1e6, "cell-cpu-µs/request")
	require.Eventually(b, func() bool {
		result, _ := cellClient.Window(b.Context(), "eu-1", 1, lastVersion.Load())
		return result == api.WindowClear
	}, harness.WaitTimeout, harness.PollInterval)
}
