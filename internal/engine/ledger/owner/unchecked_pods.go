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

// uncheckedPlacement stands among the names of shard.uncheckedPods for the bind that put the pod on its node.
const uncheckedPlacement = ""

func (s *State) getUncheckedPods(pod store.Handle) *map[store.Handle][]string {
	return &s.shards[batch.GetShard(s.directory.GetPod(pod).GetNode(), len(s.shards))].uncheckedPods
}

func (s *State) addUncheckedName(pod store.Handle, name string) {
	pods := s.getUncheckedPods(pod)
	store.Put(pods, pod, append((*pods)[pod], name))
	s.nodes[s.directory.GetPod(pod).GetNode()].awaitsLimits = true
}

// takeUncheckedNames removes and returns a pod's element of shard.uncheckedPods.
func (s *State) takeUncheckedNames(pod store.Handle) []string {
	pods := *s.getUncheckedPods(pod)
	names := pods[pod]
	delete(pods, pod)
	return names
}

// markUncheckedRequests follows the addition of a pod's record. On a known node it only passes on the marks of the former record.
func (w *Worker) markUncheckedRequests(pod store.Handle, flags batch.Flags, isNodeKnown bool) {
	if w.context.Purpose == batch.Restore || w.context.Settings.IsLegacy() {
		return
	}
	var before action.Amounts
	var names, namesBefore []string
	if flags.Has(batch.Restated | batch.Unchanged) {
		before, namesBefore = w.directory.GetPod(w.removedPod).GetRequests().Unpack(), w.removedUncheckedNames
	}
	isUnchecked := !isNodeKnown && w.context.Purpose == batch.Actions
	if isUnchecked && !flags.Has(batch.Restated) || slices.Contains(namesBefore, uncheckedPlacement) {
		names = []string{uncheckedPlacement}
	}
	switch {
	case flags.Has(batch.Unchanged):
		names = namesBefore
	case w.context.Purpose != batch.Actions || flags.Has(batch.Existing|batch.Admitted):
		// These requests may have been granted by a predecessor, or by the node itself.
	default:
		for name, value := range w.directory.GetPod(pod).GetRequests().All() {
			if valueBefore, _ := before.Get(name); isUnchecked && value > valueBefore || value > 0 && slices.Contains(namesBefore, name) {
				names = append(names, strings.Clone(name))
			}
		}
	}
	if len(names) > 0 {
		store.Put(w.getUncheckedPods(pod), pod, names)
	}
}

// recheckRequests follows a node's definition. It evaluates each resource for its newest unchecked request, with the
// live pods that preceded that one. The requests for unpublishedNames stay unchecked.
func (w *Worker) recheckRequests(index uint32, unpublishedNames []string) {
	target, scope := &w.nodes[index], getNodeScope(index)
	var newestByName map[string]counter.Holder
	for slot, pod := range target.pods.All() {
		holder := counter.NewHolder(w.directory.GetPod(pod).GetOrigin(), 0)
		for _, name := range w.takeUncheckedNames(pod) {
			switch newest, found := newestByName[name]; {
			case name == uncheckedPlacement:
				if key, isExcluded := w.findOccupancy(scope, slot); isExcluded {
					store.Put(&w.uncheckedOccupancies, key, true)
				}
			case slices.Contains(unpublishedNames, name):
				w.addUncheckedName(pod, name)
			case !found || counter.CompareHolders(holder, newest) < 0:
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
