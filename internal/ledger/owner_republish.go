package ledger

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// republishHeldDevice handles a new definition of a held device, before the device takes it. It extends the frozen
// charge, and records each way in which the definition disagrees with the holds, with the republish that began it.
func (o *owner) republishHeldDevice(poolIndex, deviceIndex uint32, definition *action.Device) {
	o.extendFrozenCharge(poolIndex, deviceIndex, definition.Consumes)
	target := o.pools.Get(poolIndex)
	held, name := target.devices.Get(deviceIndex), target.devices.Name(deviceIndex)
	var republishes []deviceRepublish
	isSharingChanged := held.isShareable != definition.Shareable
	if isSharingChanged {
		republishes = append(republishes, deviceRepublish{Republish: o.newRepublish(api.EffectSharingChanged, name, 0, 0)})
	}
	earlierPrices := map[string]deviceRepublish{}
	for _, earlier := range target.republishes[deviceIndex] {
		if earlier.Effect == api.EffectRepriced {
			earlierPrices[earlier.counter] = earlier
		} else if earlier.Effect == api.EffectSharingChanged && !isSharingChanged {
			republishes = append(republishes, earlier)
		}
	}
	for counterName, charged := range held.frozen.all() {
		if published, _ := definition.Consumes.Get(counterName); published != charged {
			repriced, found := earlierPrices[counterName]
			if !found || repriced.After != published {
				repriced = deviceRepublish{o.newRepublish(api.EffectRepriced, name, charged, published), counterName}
			}
			republishes = append(republishes, repriced)
		}
	}
	target.setRepublishes(deviceIndex, republishes)
}

// extendFrozenCharge charges a held device for the counters of consumes that its frozen charge lacks.
func (o *owner) extendFrozenCharge(poolIndex, deviceIndex uint32, consumes action.Amounts) {
	held := o.pools.Get(poolIndex).devices.Get(deviceIndex)
	frozen := held.frozen.unpack()
	added := slices.DeleteFunc(slices.Clone(consumes), func(amount action.Amount) bool {
		_, isCharged := frozen.Get(amount.Name)
		return isCharged
	})
	if len(added) == 0 {
		return
	}
	var buffer packer
	o.addCharges(counterScope{kind: poolCounter, target: poolIndex}, buffer.pack(added), held.getHolder(deviceIndex))
	frozen = append(frozen, added...)
	slices.SortFunc(frozen, func(a, b action.Amount) int { return cmp.Compare(a.Name, b.Name) })
	held.frozen = store.Intern(buffer.pack(frozen))
}

func (p *pool) setRepublishes(deviceIndex uint32, republishes []deviceRepublish) {
	if len(republishes) == 0 {
		delete(p.republishes, deviceIndex)
		return
	}
	if p.republishes == nil {
		p.republishes = map[uint32][]deviceRepublish{}
	}
	p.republishes[deviceIndex] = republishes
}
