package owner

import (
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// pendingRenameBytes is the size of an element of pool.pendingRenames besides its names.
const pendingRenameBytes = 48

// updatePendingRenames precedes the publication of body. It records the charged counters that all listed devices replace by
// unused ones, whether or not it still lists them, and forgets those that are no longer charged.
func (w *Worker) updatePendingRenames(target *pool, body *action.PutPool) {
	for oldName := range target.pendingRenames.GetMap() {
		if target.counters.GetUsed(oldName).IsZero() {
			w.setPendingRename(target, oldName, "")
		}
	}
	renamesByDevice := target.findReplacements(body, func(name string) bool { return !target.counters.GetUsed(name).IsZero() })
	if len(renamesByDevice) > 0 {
		isConsumed := target.collectConsumedNames(body)
		for oldName, newName := range mergeRenames(renamesByDevice, target.collectUsedNames()) {
			if isConsumed[oldName] {
				newName = ""
			}
			w.setPendingRename(target, oldName, newName)
		}
	}
}

// collectConsumedNames returns the counters that a listed device consumes after body.
func (p *pool) collectConsumedNames(body *action.PutPool) map[string]bool {
	isConsumed, isChanged := map[string]bool{}, indexNames(body.DroppedDevices)
	for _, listed := range body.Devices {
		store.Put(&isChanged, listed.Name, true)
		for _, cost := range listed.Consumes {
			isConsumed[cost.Name] = true
		}
	}
	for index, current := range p.devices.All() {
		if body.Partial && current.isListed && !isChanged[p.devices.Name(index)] {
			for name := range current.consumes.get().All() {
				isConsumed[name] = true
			}
		}
	}
	return isConsumed
}

// finishPendingRenames moves the frozen charges of each pending rename of which body leaves only the new counter listed.
func (w *Worker) finishPendingRenames(poolIndex uint32, body *action.PutPool) {
	target := &w.pools[poolIndex]
	if len(target.pendingRenames.GetMap()) == 0 {
		return
	}
	isDropped := indexNames(body.DroppedCounters)
	isListed := func(name string) bool {
		_, found := body.Counters.Get(name)
		return found || body.Partial && target.counters.IsListed(name) && !isDropped[name]
	}
	finished := counterRenames{}
	for oldName, newName := range target.pendingRenames.GetMap() {
		if !isListed(oldName) && isListed(newName) {
			finished[oldName] = newName
			w.setPendingRename(target, oldName, "")
		}
	}
	if len(finished) == 0 {
		return
	}
	w.renameCosts(poolIndex, body, func(index uint32) counterRenames {
		renames, frozen := counterRenames{}, target.devices.Get(index).frozen.get().Unpack()
		for _, cost := range frozen {
			// A held device that was listed with the new counter has been charged for it.
			if _, isCharged := frozen.Get(finished[cost.Name]); !isCharged {
				renames[cost.Name] = finished[cost.Name]
			}
		}
		return renames
	})
}

// setPendingRename sets an element of pool.pendingRenames, or removes it if newName is empty.
func (w *Worker) setPendingRename(target *pool, oldName, newName string) {
	if before, found := target.pendingRenames.GetMap()[oldName]; found {
		w.counterUpdater.ByteDelta -= int64(pendingRenameBytes + len(oldName) + len(before))
		target.pendingRenames.Delete(w.context.Heap, oldName)
	}
	if newName != "" {
		w.counterUpdater.ByteDelta += int64(pendingRenameBytes + len(oldName) + len(newName))
		target.pendingRenames.Put(w.context.Heap, strings.Clone(oldName), strings.Clone(newName))
	}
}
