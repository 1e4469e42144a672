package counter

import (
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

func (v *view) FindRequiredInference() rules.RenameInference {
	if !v.source.MayHaveInference(v.change.scope) {
		return rules.NoRename
	}
	var usedByInference [rules.StepwiseRename + 1]uint128.Value
	for holder, amounts := range v.source.IterateHolders(v.change.scope) {
		value, _ := amounts.CutThrough(v.getName())
		inference := v.source.GetInference(v.change.scope, holder)
		usedByInference[inference] = usedByInference[inference].Add(uint128.New(value))
	}
	var used uint128.Value
	for inference, added := range usedByInference {
		if used = used.Add(added); used.Exceeds(v.getLimit()) {
			return rules.RenameInference(inference)
		}
	}
	return rules.NoRename
}

func (v *view) IsUnlistedCapacity() bool {
	if v.change.scope.Kind != rules.DeviceCounter || v.counter.isListed || v.counter.limit > 0 {
		return false
	}
	for _, other := range v.table.rows.All() {
		if other.isListed {
			return true
		}
	}
	return false
}
