package adapters_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func TestClaimThatOutlivesItsPodsIsAFindingAfterTheDelay(t *testing.T) {
	s, now := newScenario(t), time.Unix(1_800_000_000, 0)
	commitObject := func(eventType watch.EventType, object commit.Object) {
		mapped := s.MapEvent(s.Store.CommitChange(eventType, object))
		if mapped.Body != nil {
			require.Empty(t, s.Ledger.Apply([]*action.Action{&mapped}, now).Alerts)
		}
	}
	listSummariesAfter := func(delay time.Duration) (summaries []string) {
		now = now.Add(delay)
		s.Ledger = reloadLedger(t, s.Ledger)
		require.Empty(t, s.Ledger.Apply(nil, now).Alerts)
		for _, finding := range s.Ledger.Findings() {
			summaries = append(summaries, finding.Summary)
		}
		return summaries
	}
	newClaim := func(consumers string) commit.Object {
		return s.parseObject(`{apiVersion: resource.k8s.io/v1, kind: ResourceClaim, metadata: {namespace: acme, name: train},
			status: {reservedFor: [%s], allocation: {devices: {results: [{driver: d, pool: p, device: a}, {driver: d, pool: p, device: b},
			{driver: d, pool: p, device: c, shareID: s, consumedCapacity: {memory: 20Gi}}]}}}}`, consumers)
	}
	newPod := func(name string) *corev1.Pod {
		pod := s.newRunningPod("acme", name, "resourceClaims: [{name: gpu, resourceClaimName: train}]")
		pod.UID = types.UID(name)
		return pod
	}
	commitObject(watch.Modified, s.parseObject(`{apiVersion: resource.k8s.io/v1, kind: ResourceSlice, metadata: {name: s}, spec: {driver: d,
		pool: {name: p, resourceSliceCount: 1}, devices: [{name: a}, {name: b}, {name: c, allowMultipleAllocations: true, capacity: {memory: {value: 80Gi}}}]}}`))
	first, second := newPod("first"), newPod("second")
	commitObject(watch.Modified, newClaim("{resource: pods, uid: first}, {resource: pods, uid: second}"))
	commitObject(watch.Modified, first)
	commitObject(watch.Modified, second)
	commitObject(watch.Deleted, first)
	require.Empty(t, listSummariesAfter(time.Hour), "one pod is live")

	second.Status.Phase = corev1.PodSucceeded
	commitObject(watch.Modified, second)
	require.Empty(t, listSummariesAfter(rules.WithdrawalDelay-time.Millisecond))
	commitObject(watch.Deleted, second)
	expected := "allocation acme/train has outlived its pods for over five minutes, and strands 2 devices of d/p, 1 share of d/p (memory 20Gi)"
	require.Equal(t, []string{expected}, listSummariesAfter(time.Millisecond))
	s.RequireSnapshot()
	require.Equal(t, []string{expected}, listSummariesAfter(0))

	commitObject(watch.Modified, newClaim("{apiGroup: scheduling.k8s.io, resource: podgroups, uid: group}"))
	require.Empty(t, listSummariesAfter(time.Hour), "another kind of consumer keeps the claim")
}
