package owner

import (
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// pendingRenameBytes is the size of an element of pool.pendingRenames besides its names.
const pendingRenameBytes = 48

// pendingRename is the new name of a charged counter that devices have replaced while it was still listed.
type pendingRename struct {
	newName string
	// isStepwise reports that other listed devices still consumed the former counter at that time.
	isStepwise bool
}

// updatePendingRenames precedes the publication of body. It records the charged counters that listed devices replace by
// unused ones, whether or not it still lists them, and forgets those that are no longer charged.
func (w *Worker) updatePendingRenames(target *pool, body *action.PutPool) {
	for oldName := range target.pendingRenames.GetMap() {
		if target.counters.GetUsed(oldName).IsZero() {
			w.setPendingRename(target, oldName, pendingRename{})
		}
	}
	renamesByDevice := target.findReplacements(body, func(name string) bool { return !target.counters.GetUsed(name).IsZero() })
	if len(renamesByDevice) > 0 {
		isConsumed := target.collectConsumedNames(body)
		for oldName, newName := range mergeRenames(renamesByDevice, target.collectUsedNames()) {
			if isConsumed[oldName] && !w.context.Settings.Has(feature.UncertainVerdicts) {
				newName = ""
			}
			w.setPendingRename(target, oldName, pendingRename{newName, isConsumed[oldName]})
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
	direct, stepwise := counterRenames{}, counterRenames{}
	for oldName, pending := range target.pendingRenames.GetMap() {
		switch {
		case isListed(oldName) || !isListed(pending.newName):
			continue
		case !pending.isStepwise:
			direct[oldName] = pending.newName
		case target.collectConsumedNames(body)[oldName]:
			continue
		default:
			stepwise[oldName] = pending.newName
		}
		w.setPendingRename(target, oldName, pendingRename{})
	}
	w.moveRemainingCharges(poolIndex, body, direct, rules.DirectRename)
	w.moveRemainingCharges(poolIndex, body, stepwise, rules.StepwiseRename)
}

// moveRemainingCharges applies finished to the frozen charges that lack the new counter.
func (w *Worker) moveRemainingCharges(poolIndex uint32, body *action.PutPool, finished counterRenames, inference rules.RenameInference) {
	if len(finished) == 0 {
		return
	}
	w.renameCosts(poolIndex, body, inference, func(index uint32) counterRenames {
		renames, frozen := counterRenames{}, w.pools[poolIndex].devices.Get(index).frozen.get().Unpack()
		for _, cost := range frozen {
			// A held device that was listed with the new counter has been charged for it.
			if _, isCharged := frozen.Get(finished[cost.Name]); !isCharged {
				renames[cost.Name] = finished[cost.Name]
			}
		}
		return renames
	})
}

// setPendingRename sets an element of pool.pendingRenames, or removes it if pending has no name.
func (w *Worker) setPendingRename(target *pool, oldName string, pending pendingRename) {
	if before, found := target.pendingRenames.GetMap()[oldName]; found {
		w.counterUpdater.ByteDelta -= int64(pendingRenameBytes + len(oldName) + len(before.newName))
		target.pendingRenames.Delete(w.context.Heap, oldName)
	}
	if pending.newName != "" {
		w.counterUpdater.ByteDelta += int64(pendingRenameBytes + len(oldName) + len(pending.newName))
		pending.newName = strings.Clone(pending.newName)
		target.pendingRenames.Put(w.context.Heap, strings.Clone(oldName), pending)
	}
}
