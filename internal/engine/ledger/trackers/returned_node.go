package trackers

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// endSharedExemptions gives the dedication of a live node to each pod that dedicateNode has exempted, if another tenant's pod is
// there. It covers the pods whose bind ended no exemption, because it preceded their tenant or the node's return.
// It returns the pods for which that is only revealed by an adoption.
func (t *hostAccessTracker) endSharedExemptions(reporter *report.Reporter) (revealedPods map[string]bool) {
	var candidates []handle
	switch {
	case !t.Settings.Has(feature.SharedReturnedNodes):
	case t.hasOwnerChange:
		for _, id := range t.pods.ListKeys() {
			candidates = append(candidates, t.pods.Find(id))
		}
	default:
		for node := range t.returnedNodes.All() {
			candidates = slices.AppendSeq(candidates, t.podsByNode.All(node))
		}
	}
	for _, record := range candidates {
		pod := t.getPod(record)
		dedication, isLive := t.inventory.getDedication(pod.node)
		if !isLive || !pod.isOnOwnNode() || dedication == pod.tenant || !t.hasOtherTenant(pod.node, pod.tenant) {
			continue
		}
		if reporter.IsAdoption() && !t.podChanges.Has(pod.id) {
			store.Put(&revealedPods, strings.Clone(pod.id), true)
		}
		pod.dedication = dedication
		t.rewritePod(record, &pod)
	}
	t.hasOwnerChange = false
	t.returnedNodes.Reset()
	return revealedPods
}

func (t *hostAccessTracker) hasOtherTenant(node, tenant string) bool {
	return slices.ContainsFunc(t.host.ListPodNamespaces(node), func(namespace string) bool {
		owner := t.host.GetOwner(namespace)
		return owner != "" && owner != tenant
	})
}
