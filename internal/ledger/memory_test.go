package ledger

import (
	"fmt"
	"io"
	"iter"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func countElements[K, V any](elements iter.Seq2[K, V]) (count int) {
	for range elements {
		count++
	}
	return count
}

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
	require.Empty(t, churned.Apply(actions, time.Time{}))
	workers := new(workspace) // the race detector makes a sync.Pool drop its elements
	require.Zero(t, testing.AllocsPerRun(20, func() { churned.applyInWorkspace(workers, renumberActions(churned, actions), time.Time{}) }))

	_, err := churned.Freeze().WriteTo(io.Discard)
	require.NoError(t, err)
	sharedDevice := churned.pools.Get(0).devices.Get(0)
	churned.Apply(renumberActions(churned, actions), time.Time{})
	require.Same(t, sharedDevice, churned.pools.Get(0).devices.Get(0), "a written view causes no copy")
}

func TestUnwrittenViewIsReleasedByTheGarbageCollector(t *testing.T) {
	live := New(scriptCluster, Options{})
	live.Freeze()
	require.Eventually(t, func() bool {
		runtime.GC()
		return live.viewCount.Load() == 0
	}, time.Minute, time.Millisecond)
}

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
	s.requireSafe(`"snapshot":{}`, `"delete_node":{"name":"absent"}`, `"delete_pool":{"name":"absent"}`)

	require.Zero(t, countElements(s.objects[podKind].All())+countElements(s.objects[claimKind].All())+countElements(s.listings.All()))
	for shard := range s.records {
		require.Zero(t, countElements(s.records[shard].pods.All())+countElements(s.records[shard].entries.All()))
	}
	require.Zero(t, s.namespaces.Len()+s.policies.Len()+s.nodes.Len()+s.pools.Len())
	require.Equal(t, 1, s.tenants.Len(), "only noTenant remains")
	require.Empty(t, s.router.foreignWrites)
}
