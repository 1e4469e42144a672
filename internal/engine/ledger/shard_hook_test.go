//go:build invariants || faults

package ledger

import (
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

// TestPausedTenantShardChangesNoVerdict has 300 tenants take turns on one counter, which stays within its limit only in
// version order. The other shards finish their share while one is paused.
func TestPausedTenantShardChangesNoVerdict(t *testing.T) {
	const tenantCount, pausedShard = 300, 1
	requests := action.Amounts{{Name: "cpu", Value: 1}}
	bodies := append(generateNamespaces(tenantCount), &action.PutNode{Name: "node1", Capacity: requests})
	bodies = append(bodies, generateBodies(tenantCount, func(name string, _ int) action.Body {
		return &action.PutPolicy{Namespace: name, Name: "deny", AllPods: true}
	})...)
	setupCount := len(bodies)
	for index := range 10 * tenantCount {
		name := fmt.Sprintf("n%06d", index%tenantCount)
		bodies = append(bodies, &action.Bind{Pod: name, Namespace: name, Node: "node1", Requests: requests})
		if index%1000 == 999 {
			bodies = append(bodies, &action.Bind{Pod: "extra", Namespace: "n000000", Node: "node1", Requests: requests}, &action.Unbind{Pod: "extra"})
		}
		bodies = append(bodies, &action.Unbind{Pod: name})
	}
	actions := wrapBodies(bodies...)
	prepareLedger := func(cluster string) (applyCharges func() Output) {
		l := New(cluster, Options{ParallelBatchSize: 100})
		l.Apply(actions[:setupCount], time.Time{})
		return func() Output { return l.Apply(actions[setupCount:], time.Time{}) }
	}
	expected, applyPaused, applyOther := prepareLedger(scriptCluster)(), prepareLedger(scriptCluster), prepareLedger("us-1")
	require.Len(t, expected.Alerts, 3)

	isPaused, resume := make(chan struct{}), make(chan struct{})
	var callCount atomic.Int32
	SetShardHook(func(cluster string, shard int) {
		if cluster == scriptCluster && shard == pausedShard && callCount.Add(1) == 1 {
			close(isPaused)
			<-resume
		}
	})
	defer SetShardHook(nil)
	var actual Output
	var applying sync.WaitGroup
	applying.Go(func() { actual = applyPaused() })
	<-isPaused
	require.Len(t, applyOther().Alerts, 3, "another cluster does not wait")
	close(resume)
	applying.Wait()
	require.Equal(t, expected, actual)
}

func TestOnlyLongSegmentsStartGoroutines(t *testing.T) {
	const podCount = 1000
	var allocations, releases []action.Body
	for index := range podCount {
		name := fmt.Sprintf("p%06d", index)
		allocations = append(allocations, &action.Allocate{Claim: name, Namespace: "n000000", Devices: []action.Entry{{Pool: "gpu", Device: name}}},
			&action.Bind{Pod: name, Namespace: "n000000", Node: "node1", Claims: []string{name}})
		releases = append(releases, &action.Release{Claim: name})
	}
	actions := wrapBodies(append(allocations, releases...)...)

	var otherGoroutineCount atomic.Int32
	SetShardHook(func(cluster string, _ int) {
		if cluster == t.Name() && !strings.Contains(string(debug.Stack()), "testing.tRunner") {
			otherGoroutineCount.Add(1)
		}
	})
	defer SetShardHook(nil)
	l := New(t.Name(), Options{ParallelBatchSize: podCount})
	l.Apply(actions[:len(allocations)], time.Time{})
	require.Positive(t, otherGoroutineCount.Swap(0))
	require.Len(t, l.Apply(actions[len(allocations):], time.Time{}).Alerts, podCount)
	require.Zero(t, otherGoroutineCount.Load(), "each release of a claim in use ends a segment of one message")
}
