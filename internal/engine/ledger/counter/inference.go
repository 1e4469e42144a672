package counter

import (
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// useByInference is indexed by rules.RenameInference.
type useByInference [rules.StepwiseRename + 1]uint128.Value

// addInferredCharge combines the element of inferredUse for holder, if it has one, with its charge.
func (r *ranking) addInferredCharge(source Source, scope Scope, holder Holder, combine func(sum, charge uint128.Value) uint128.Value) {
	if scope.Kind != rules.PoolCounter || !source.MayHaveInference(scope) {
		return
	}
	if inference := source.GetInference(scope, holder); inference != rules.NoRename {
		if r.inferredUse == nil {
			r.inferredUse = new(useByInference)
		}
		r.inferredUse[inference] = combine(r.inferredUse[inference], uint128.New(holder.Charge))
	}
}

// maxVerifiedHolders bounds the scan with which the build tag invariants checks ranking.inferredUse.
const maxVerifiedHolders = 256

func (v *view) scanUseByInference() (used useByInference) {
	for holder, amounts := range v.source.IterateHolders(v.change.scope) {
		value, _ := amounts.CutThrough(v.getName())
		inference := v.source.GetInference(v.change.scope, holder)
		used[inference] = used[inference].Add(uint128.New(value))
	}
	return used
}

func (v *view) FindRequiredInference() rules.RenameInference {
	if !v.source.MayHaveInference(v.change.scope) {
		return rules.NoRename
	}
	var usedByInference useByInference
	if inferred := findRanking(v.context.Heap, v.source, v.change.scope, v.table, v.change.index).inferredUse; inferred != nil {
		usedByInference = *inferred
	}
	usedByInference[rules.NoRename] = v.counter.used.Subtract(usedByInference[rules.DirectRename]).Subtract(usedByInference[rules.StepwiseRename])
	invariants.Assert(!invariants.Enabled || v.counter.holderCount > maxVerifiedHolders || usedByInference == v.scanUseByInference(), "the cached use by inference is stale")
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
