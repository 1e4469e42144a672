//go:build kubernetes

package kubernetes

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// BenchmarkCommitToAlert measures the time from an over-commit by the real scheduler to its alert on the feed, while
// other pods churn. The commit is timed by a separate etcd watch, which is slightly late. The time at which the pod
// was due for submission precedes the commit, so the "submit" figures are an upper bound.
func BenchmarkCommitToAlert(b *testing.B) {
	const violationCount, submitInterval = 250, 137 * time.Millisecond
	e := startEnvironment(b, controlplane.Options{WithControllers: true})
	e.startBothAgents()
	var bugs []injectedBug
	for index := range violationCount {
		bugs = append(bugs, e.injectBug(driverBugs[index%len(driverBugs)], fmt.Sprint("node-", index)))
		e.CreateObjects(kubetest.NewClaim("acme", bugs[index].node))
	}
	e.waitForCreatedPods(e.startChurn(200*time.Millisecond, 0), 100)

	commitTimes, alertTimes := e.recordCommitTimes("/registry/resourceclaims/"), e.recordAlertTimes(b.Context(), "")
	submitTimes := map[string]time.Time{}

	first, startTime := e.waitUntilCurrent(bothClusters...), time.Now()
	bugsByNode := map[string]injectedBug{}
	for index, bug := range bugs {
		dueTime := startTime.Add(time.Duration(index) * submitInterval)
		time.Sleep(time.Until(dueTime))
		submitTimes[bug.node] = dueTime
		bugsByNode[bug.node] = bug
		e.CreateObjects(restrictToNode(kubetest.NewPod("acme", bug.node, "100m", bug.node), bug.node))
	}
	b.ReportMetric(float64(e.Etcd.ReadRevision()-first)/time.Since(startTime).Seconds(), "writes/s")
	for _, bug := range bugs {
		e.waitForPod(kubetest.NewPod("acme", bug.node, "100m"), isRunning)
	}
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		alerts := e.listAlerts(cluster)
		require.Len(b, alerts, violationCount)
		var fromCommit, fromSubmit []time.Duration
		for _, alert := range alerts {
			bug := bugsByNode[alert.Evidence[0].Node]
			requireOvercommitAlert(b, bug, alert)
			receivedAt := waitForTime(b, alertTimes, alert.ID)
			fromCommit = append(fromCommit, receivedAt.Sub(waitForTime(b, commitTimes, alert.Version)))
			fromSubmit = append(fromSubmit, receivedAt.Sub(submitTimes[bug.node]))
		}
		reportLatencies(b, cluster+"-commit", fromCommit)
		reportLatencies(b, cluster+"-submit", fromSubmit)
	}
}

// recordCommitTimes maps the revision of each later write below keyPrefix to the time at which a direct etcd watch delivers it.
func (e *environment) recordCommitTimes(keyPrefix string) *sync.Map {
	var times sync.Map
	responses := e.Etcd.Client.Watch(e.t.Context(), keyPrefix, clientv3.WithPrefix())
	go func() {
		for response := range responses {
			for _, event := range response.Events {
				times.Store(event.Kv.ModRevision, time.Now())
			}
		}
	}()
	return &times
}

// recordAlertTimes maps the ID of each alert of cluster, or of all if it is empty, to its arrival on the feed.
func (e *environment) recordAlertTimes(ctx context.Context, cluster string) *sync.Map {
	var times sync.Map
	go func() {
		// If the feed fails, waitForTime times out.
		_ = e.cellClient.FollowAlerts(ctx, api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: cluster}}, func(alert api.Alert) error {
			times.Store(alert.ID, time.Now())
			return nil
		})
	}()
	return &times
}

// waitForTime returns the time.Time under key, once there is one.
func waitForTime(t testing.TB, times *sync.Map, key any) time.Time {
	require.Eventually(t, func() bool { _, found := times.Load(key); return found }, controlplane.WaitTimeout, time.Millisecond, "no time for %v", key)
	value, _ := times.Load(key)
	return value.(time.Time)
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for label, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		rank := (len(latencies)*percentile + 99) / 100
		b.ReportMetric(latencies[rank-1].Seconds()*1000, name+"-"+label+"-ms")
	}
}
