package ledger

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestSteadyChurnDoesNotAllocate(t *testing.T) {
	const objectCount = 100
	amounts := action.Amounts{{Name: "cpu", Value: 1}, {Name: "memory", Value: 1}}
	limits := action.Amounts{{Name: "cpu", Value: objectCount}, {Name: "memory", Value: objectCount}}
	inventory := &action.PutPool{Name: "gpu", Counters: limits}
	bodies := []action.Body{
		&action.PutNamespace{Name: "batch", Tenant: "acme"}, &action.PutPolicy{Namespace: "batch", Name: "deny", AllPods: true},
		&action.PutNode{Name: "node1", Capacity: limits}, inventory,
	}
	var removals []action.Body
	for index := range objectCount {
		id := fmt.Sprint("object", index)
		inventory.Devices = append(inventory.Devices, action.Device{Name: id, Consumes: amounts, Capacity: limits, Shareable: index%2 == 0})
		allocate := &action.Allocate{Claim: id, Namespace: "batch", Devices: []action.Entry{{Pool: "gpu", Device: id, Amounts: amounts}}}
		bind := &action.Bind{Pod: id, Namespace: "batch", Node: "node1", Requests: amounts, Claims: []string{id}}
		bodies, removals = append(bodies, allocate, bind, allocate, bind), append(removals, &action.Unbind{Pod: id}, &action.Release{Claim: id})
	}
	actions := wrapBodies(append(bodies, removals...)...)
	churned := New(scriptCluster, Options{})
	require.Empty(t, churned.Apply(actions, time.Time{}).Alerts)
	var output Output
	workers := new(workspace) // the race detector makes a sync.Pool drop its elements
	require.Zero(t, testing.AllocsPerRun(20, func() { churned.applyActions(workers, renumberActions(churned, actions), &output) }))

	_, err := churned.Freeze().WriteTo(io.Discard)
	require.NoError(t, err)
	churned.Apply(nil, time.Time{})
	require.False(t, churned.context.HasViews, "a written view causes no copy")
}

func TestUnwrittenViewIsReleasedByTheGarbageCollector(t *testing.T) {
	live := New(scriptCluster, Options{})
	live.Freeze()
	require.Eventually(t, func() bool {
		runtime.GC()
		return live.context.Heap.CountHolders() == 1
	}, time.Minute, time.Millisecond)
}

func TestUnclosedLedgerIsFreedByTheGarbageCollector(t *testing.T) {
	heap := New(scriptCluster, Options{}).context.Heap
	require.Eventually(t, func() bool {
		runtime.GC()
		return heap.CountHolders() == 0
	}, time.Minute, time.Millisecond)
}

func TestViewOutlastsItsClosedLedgerAndThenFreesItsMemory(t *testing.T) {
	actions, _ := generateTrace(t, 20_000)
	live := New(actions[0].Cluster, Options{})
	live.Apply(actions[:10_000], time.Time{})
	var expected, actual bytes.Buffer
	_, err := live.Freeze().WriteTo(&expected)
	require.NoError(t, err)
	heap, view := live.context.Heap, live.Freeze()
	live.Apply(actions[10_000:], time.Time{})
	live.Apply(renumberActions(live, wrapBodies(&action.Snapshot{Parts: 1})), time.Time{})
	live.Close()
	live.Close()
	// Another ledger would take any memory that has been freed.
	New(actions[0].Cluster, Options{}).Apply(actions, time.Time{})

	_, err = view.WriteTo(&actual)
	require.NoError(t, err)
	require.Equal(t, sortBytes(expected.Bytes()), sortBytes(actual.Bytes()))
	require.Zero(t, heap.CountBytes())
}

// sortBytes makes checkpoints comparable, which list some records in no fixed order.
func sortBytes(data []byte) string { return string(slices.Sorted(slices.Values(data))) }

func wrapBodies(bodies ...action.Body) []*action.Action {
	actions := make([]*action.Action, len(bodies))
	for index, body := range bodies {
		actions[index] = &action.Action{Cluster: scriptCluster, Version: int64(index + 1), Body: body}
	}
	return actions
}

// renumberActions gives actions the versions that follow the ledger's.
func renumberActions(l *Ledger, actions []*action.Action) []*action.Action {
	for index, current := range actions {
		current.Version = l.Version() + 1 + int64(index)
	}
	return actions
}

func TestEveryNameAndRecordIsReclaimed(t *testing.T) {
	actions, _ := generateTrace(t, 20_000)
	s := &script{Ledger: New(actions[0].Cluster, Options{}), t: t}
	s.Apply(actions, time.Time{})
	s.applyAction(`"allocate":{"claim":"c1","namespace":"unknown","devices":[{"pool":"a","device":"d","admin":true},{"pool":"b","device":"d"}]}`)
	s.applyAction(`"bind":{"pod":"p1","namespace":"unknown","node":"unknown","claims":["unknown"]}`)
	s.applyAction(`"tenant":"acme","put_policy":{"namespace":"unknown2","name":"deny"}`)
	s.applyAction(`"tenant":"acme","put_quota":{"tenant":"globex"}`)
	s.requireSafe(`"snapshot":{}`, `"put_quota":{"tenant":"globex"}`, `"delete_node":{"name":"absent"}`, `"delete_pool":{"name":"absent"}`)

	require.Zero(t, s.CountBytes())
	require.Empty(t, s.Findings())
	s.context.Heap.Verify(s.Ledger)
}
