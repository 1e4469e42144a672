package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// splitPools replaces each put_pool by one piece for each device.
func splitPools(changes []action.Body) (split []action.Body) {
	for _, change := range changes {
		pool, isPool := change.(*action.PutPool)
		if !isPool {
			split = append(split, change)
			continue
		}
		first := *pool
		first.Devices = nil
		split = append(split, &first)
		for _, device := range pool.Devices {
			split = append(split, &action.PutPool{Name: pool.Name, Devices: []action.Device{device}, Continued: true})
		}
	}
	return split
}

// applyInParts applies a snapshot or transaction in parts of random lengths, empty ones too.
func applyInParts(t *testing.T, l *Ledger, whole *action.Action, random *rand.Rand) Output {
	var parts []*action.Action
	for changes := splitPools(listChanges(whole)); len(changes) > 0 || parts == nil; {
		count, part := min(len(changes), random.IntN(1<<random.IntN(9))), *whole
		part.Body = &action.Transaction{Changes: changes[:count]}
		if whole.IsSnapshot() {
			part.Body = &action.Snapshot{Objects: changes[:count]}
		}
		parts = append(parts, &part)
		changes = changes[count:]
	}
	output, err := l.ApplyParts(len(parts), func(index int) (*action.Action, error) { return parts[index], nil }, time.Time{})
	require.NoError(t, err)
	return output
}

func TestOutputDoesNotDependOnParts(t *testing.T) {
	trace, _ := generateTrace(t, 20_000)
	random := rand.New(rand.NewPCG(5, 6))
	whole, split := New(trace[0].Cluster, Options{Shards: 1}), New(trace[0].Cluster, Options{ParallelBatchSize: 20})
	alertCount, snapshotCount := 0, 0
	for len(trace) > 0 {
		next := *trace[0]
		count := 1
		if next.IsSnapshot() {
			snapshotCount++
			objects := slices.Clone(listChanges(&next))
			random.Shuffle(len(objects), func(a, b int) { objects[a], objects[b] = objects[b], objects[a] })
			// Half of the objects are lost for a while, and some are listed twice.
			next.Body = &action.Snapshot{Parts: 1, Objects: slices.Concat(objects[:len(objects)/2], objects[:len(objects)/8])}
		} else {
			transaction := &action.Transaction{Parts: 1}
			for count = 0; count < min(len(trace), 300) && !trace[count].IsSnapshot(); count++ {
				transaction.Changes = append(transaction.Changes, listChanges(trace[count])...)
			}
			next.Body = transaction
		}
		trace = trace[count:]
		expected := whole.Apply([]*action.Action{&next}, time.Time{})
		require.Equal(t, expected, applyInParts(t, split, &next, random))
		require.Equal(t, whole.CountBytes(), split.CountBytes())
		alertCount += len(expected.Alerts)
	}
	require.Equal(t, whole.Findings(), split.Findings())
	require.Greater(t, alertCount, 20)
	require.Greater(t, snapshotCount, 2)
}

func TestApplyPartsReturnsTheReadError(t *testing.T) {
	failure := errors.New("the block is missing")
	part := &action.Action{Version: 1, Body: &action.Snapshot{Objects: []action.Body{&action.PutNode{Name: "node1"}}}}
	for failingRead := range 4 {
		readCount := 0
		_, err := New(scriptCluster, Options{}).ApplyParts(2, func(int) (*action.Action, error) {
			readCount++
			if readCount > failingRead {
				return nil, failure
			}
			return part, nil
		}, time.Time{})
		require.ErrorIs(t, err, failure)
	}
}

// applyGeneratedSnapshot applies a snapshot whose parts exist only while they are read. It returns the highest size of
// the live Go heap and of the ledger's own at a sampled read, above that at the start.
func applyGeneratedSnapshot(t testing.TB, l *Ledger, firstPod, podCount int) (peakBytes float64, estimate int64) {
	const partCount, nodeCount = 100, 100
	requests := action.Amounts{{Name: "cpu", Value: 1}, {Name: "memory", Value: 1}}
	measureMemory := func() float64 { return measureLiveHeap() + float64(l.context.Heap.CountBytes()) }
	start, readCount, version := measureMemory(), 0, l.Version()+1
	estimates := make([]int64, partCount)
	output, err := l.ApplyParts(partCount, func(index int) (*action.Action, error) {
		readCount++
		if readCount%20 == 0 {
			peakBytes = max(peakBytes, measureMemory()-start)
		}
		objects := []action.Body{&action.PutNode{Name: fmt.Sprint("node", index), Capacity: action.Amounts{{Name: "cpu", Value: 1e9}, {Name: "memory", Value: 1e9}}}}
		for pod := firstPod + index; pod < firstPod+podCount; pod += partCount {
			objects = append(objects, &action.Bind{Pod: fmt.Sprintf("%036d", pod), Namespace: "batch", Node: fmt.Sprint("node", pod%nodeCount), Requests: slices.Clone(requests)})
		}
		part := &action.Action{Version: version, Body: &action.Snapshot{Objects: objects}}
		estimates[index] = EstimateGrowth(part)
		return part, nil
	}, time.Time{})
	require.NoError(t, err)
	require.Zero(t, output)
	for _, partEstimate := range estimates {
		estimate += partEstimate
	}
	return peakBytes, estimate
}

func TestSnapshotNeedsLittleMoreMemoryThanTheLedger(t *testing.T) {
	const podCount = 200_000
	// Under the race detector, mapping more memory would count as growth of the Go heap.
	reserve := offheap.NewHeap()
	release := reserve.Hold()
	offheap.NewArray[byte](reserve, 48<<20)
	release()
	l := New(scriptCluster, Options{})
	peakBytes, estimate := applyGeneratedSnapshot(t, l, 0, podCount)
	size := float64(l.CountBytes())
	require.InEpsilon(t, size, peakBytes, 0.25, "the first snapshot, and the accuracy of CountBytes")
	require.InDelta(t, 1.2*size, estimate, 0.2*size)

	peakBytes, _ = applyGeneratedSnapshot(t, l, podCount, podCount)
	require.Less(t, peakBytes, 0.35*size, "a snapshot that replaces every pod")
	runtime.KeepAlive(l)
}

func TestTransactionIsEvaluatedAsAWhole(t *testing.T) {
	const (
		bindListing = `"bind":{"pod":"p1","namespace":"batch","node":"node1","claims":["c1"]}`
		release     = `"release":{"claim":"c1"}`
		unbind      = `"unbind":{"pod":"p1"}`
	)
	for name, test := range map[string]struct {
		changes  []string
		expected []api.Rule
	}{
		"pod replaced on a full node":    {[]string{formatBind("p3", "node1", 10), `"unbind":{"pod":"p2"}`}, nil},
		"pod replaced by a larger one":   {[]string{`"unbind":{"pod":"p2"}`, formatBind("p3", "node1", 11)}, []api.Rule{api.RuleNodeOvercommit}},
		"limit raised afterwards":        {[]string{formatBind("p3", "node1", 1), `"put_node":{"name":"node1","capacity":{"cpu":11}}`}, nil},
		"device handed over":             {[]string{formatAllocate("c2", "a"), release, unbind}, nil},
		"device taken from a pod":        {[]string{release, formatAllocate("c1", "c")}, []api.Rule{api.RuleReleaseInUse}},
		"same device allocated again":    {[]string{release, formatAllocate("c1", "a")}, nil},
		"entry dropped with its pod":     {[]string{formatAllocate("c1", "c"), unbind}, nil},
		"claim listed before it is live": {[]string{`"bind":{"pod":"p3","namespace":"batch","node":"node1","claims":["c2"]}`, formatAllocate("c2", "c")}, nil},
		"device published afterwards":    {[]string{formatAllocate("c2", "d"), `"put_pool":{"name":"gpu","devices":[{"name":"d"}]}`}, nil},
		"charge frozen before repricing": {[]string{formatAllocate("c2", "b"), formatPricedPool(10)}, []api.Rule{api.RuleCounterOvercommit}},
		"namespace emptied and given":    {[]string{`"put_namespace":{"name":"batch","tenant":"acme"}`, unbind, `"unbind":{"pod":"p2"}`, release}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(`"put_node":{"name":"node1","capacity":{"cpu":10}}`, formatPricedPool(60), formatAllocate("c1", "a"), bindListing, formatBind("p2", "node1", 10))
			s.requireRules(formatTransaction(test.changes...), test.expected...)
			require.Empty(t, s.output.Activations)
			s.reload(nil)
		})
	}
}
