package owner

import (
	"slices"
	"unique"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// uncheckedPlacement stands among the names of shard.uncheckedPods for the bind that put the pod on its node.
const uncheckedPlacement = ""

// restatedBySnapshot stands among them if a snapshot last changed the pod's requests, so that its ordinal has no meaning.
// No resource has this name.
const restatedBySnapshot = "\x00"

// uncheckedPodBytes is the size of an element of shard.uncheckedPods and of its frozen copy, besides its names.
const uncheckedPodBytes = 96

// nameList is interned, because most pods request the same resources.
type nameList struct{ encoded unique.Handle[string] }

func (l nameList) decode() []string {
	reader := records.NewReader(l.encoded.Value())
	return reader.ReadList()
}

func (l nameList) countBytes() int64 { return int64(uncheckedPodBytes + len(l.encoded.Value())) }

func (s *State) getUncheckedPods(pod store.Handle) *map[store.Handle]nameList {
	return &s.shards[batch.GetShard(s.directory.GetPod(pod).GetNode(), len(s.shards))].uncheckedPods
}

// putUncheckedNames adds an element to shard.uncheckedPods for a pod that has none, unless names is empty.
func (w *Worker) putUncheckedNames(pod store.Handle, names []string) {
	if len(names) == 0 {
		return
	}
	list := nameList{unique.Make(w.writer.Reset().WriteList(names).String())}
	store.Put(w.getUncheckedPods(pod), pod, list)
	w.counterUpdater.ByteDelta += list.countBytes()
	w.nodes[w.directory.GetPod(pod).GetNode()].awaitsLimits = true
}

// takeUncheckedNames removes and returns a pod's element of shard.uncheckedPods.
func (w *Worker) takeUncheckedNames(pod store.Handle) []string {
	pods := w.getUncheckedPods(pod)
	list, found := (*pods)[pod]
	if !found {
		return nil
	}
	if delete(*pods, pod); len(*pods) == 0 {
		*pods = nil // a map never shrinks
	}
	w.counterUpdater.ByteDelta -= list.countBytes()
	return list.decode()
}

// markUncheckedRequests follows the addition of a pod's record. On a known node it only passes on the marks of the former record.
func (w *Worker) markUncheckedRequests(pod store.Handle, flags batch.Flags, isNodeKnown bool) {
	if w.context.Purpose == batch.Restore || !w.context.Settings.Has(feature.UncheckedRequests) {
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
	// Such a raise may have been granted by a predecessor, or by the node itself.
	isGranted := w.context.Purpose != batch.Actions || flags.Has(batch.Existing|batch.Admitted)
	for name, value := range w.directory.GetPod(pod).GetRequests().All() {
		valueBefore, _ := before.Get(name)
		if isRaised := value > valueBefore; value > 0 && (isUnchecked && isRaised || slices.Contains(namesBefore, name)) && (!isRaised || !isGranted) {
			names = append(names, name)
		}
	}
	if len(names) > 0 && w.context.Purpose == batch.Snapshot && w.context.Settings.Has(feature.UnorderedSnapshotRequests) {
		names = append(names, restatedBySnapshot)
	}
	if flags.Has(batch.Unchanged) {
		names = namesBefore
	}
	w.putUncheckedNames(pod, names)
}

// recheckRequests follows a node's definition. It evaluates each resource for its newest unchecked request, with the
// live pods that preceded that one. The requests for unpublishedNames stay unchecked.
func (w *Worker) recheckRequests(index uint32, unpublishedNames []string) {
	target, scope := &w.nodes[index], getNodeScope(index)
	var newestByName map[string]counter.Holder
	// snapshotNames has, by slot, the unchecked requests of the pods with restatedBySnapshot.
	var snapshotNames map[uint32][]string
	for slot, pod := range target.pods.All() {
		holder := counter.NewHolder(w.directory.GetPod(pod).GetOrigin(), slot)
		var keptNames []string
		names := w.takeUncheckedNames(pod)
		for _, name := range names {
			switch newest, found := newestByName[name]; {
			case name == restatedBySnapshot:
				if store.Put(&snapshotNames, slot, names); len(keptNames) > 0 {
					keptNames = append(keptNames, name)
				}
			case name == uncheckedPlacement:
				if key, isExcluded := w.findOccupancy(scope, slot); isExcluded {
					store.Put(&w.uncheckedOccupancies, key, true)
				}
			case slices.Contains(unpublishedNames, name):
				keptNames = append(keptNames, name)
				w.counterUpdater.MarkUnchecked(scope, &target.counters, name)
			case !found || counter.CompareHolders(holder, newest) < 0:
				store.Put(&newestByName, name, holder)
			}
		}
		w.putUncheckedNames(pod, keptNames)
	}
	if len(newestByName) == 0 {
		return
	}
	usedByName := map[string]uint128.Value{}
	for holder, requests := range w.IterateHolders(scope) {
		for name, value := range requests.All() {
			newest, found := newestByName[name]
			isOlder := counter.CompareHolders(holder, newest) >= 0
			if holder.Stamp == newest.Stamp && snapshotNames[newest.Slot] != nil {
				isOlder = slices.Contains(snapshotNames[holder.Slot], name)
			}
			if found && isOlder {
				usedByName[name] = usedByName[name].Add(uint128.New(value))
			}
		}
	}
	w.counterUpdater.RecheckCharges(scope, &target.counters, usedByName)
}
