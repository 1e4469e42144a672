package owner

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

func (s *State) getUncheckedPods(pod store.Handle) *map[store.Handle][]string {
	return &s.shards[batch.GetShard(s.directory.GetPod(pod).GetNode(), len(s.shards))].uncheckedPods
}

// takeUncheckedNames removes and returns a pod's element of shard.uncheckedPods.
func (s *State) takeUncheckedNames(pod store.Handle) []string {
	pods := *s.getUncheckedPods(pod)
	names := pods[pod]
	delete(pods, pod)
	return names
}

// markUncheckedRequests follows the addition of a pod's record to an unknown node.
func (w *Worker) markUncheckedRequests(pod store.Handle, flags batch.Flags) {
	var names []string
	switch {
	case flags.Has(batch.Unchanged):
		names = w.removedUncheckedNames
	case w.context.Purpose != batch.Actions || w.context.Settings.IsLegacy() || flags.Has(batch.Existing|batch.Admitted):
		// These requests may have been granted by a predecessor, or by the node itself.
	default:
		var before action.Amounts
		var namesBefore []string
		if flags.Has(batch.Restated) {
			before, namesBefore = w.directory.GetPod(w.removedPod).GetRequests().Unpack(), w.removedUncheckedNames
		}
		for name, value := range w.directory.GetPod(pod).GetRequests().All() {
			if valueBefore, _ := before.Get(name); value > valueBefore || value > 0 && slices.Contains(namesBefore, name) {
				names = append(names, strings.Clone(name))
			}
		}
	}
	if len(names) > 0 {
		store.Put(w.getUncheckedPods(pod), pod, names)
	}
}

// recheckRequests follows a node's first limits. It evaluates each resource for its newest unchecked request, with the
// live pods that preceded that one.
func (w *Worker) recheckRequests(index uint32) {
	target, scope := &w.nodes[index], getNodeScope(index)
	var newestByName map[string]counter.Holder
	for _, pod := range target.pods.All() {
		holder := counter.NewHolder(w.directory.GetPod(pod).GetOrigin(), 0)
		for _, name := range w.takeUncheckedNames(pod) {
			if newest, found := newestByName[name]; !found || counter.CompareHolders(holder, newest) < 0 {
				store.Put(&newestByName, name, holder)
			}
		}
	}
	if len(newestByName) == 0 {
		return
	}
	usedByName := map[string]uint128.Value{}
	for holder, requests := range w.IterateHolders(scope) {
		for name, value := range requests.All() {
			if newest, found := newestByName[name]; found && counter.CompareHolders(holder, newest) >= 0 {
				usedByName[name] = usedByName[name].Add(uint128.New(value))
			}
		}
	}
	w.counterUpdater.RecheckCharges(scope, &target.counters, usedByName)
}
