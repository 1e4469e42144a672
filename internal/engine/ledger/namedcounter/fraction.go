package namedcounter

import (
	"math/bits"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// byteGranularity is the step in which schedulers divide memory. A finer share could exceed a limit that they have fitted.
const byteGranularity = 1 << 20

// addDeviceShares returns normalized charges with the device's share of each action.FractionResource that has none. The source
// may have lost the size of a device that the ledger still has. It does not modify charges.
func (s *Set) addDeviceShares(charges []action.Charge) []action.Charge {
	for _, charge := range charges {
		if charge.Family != action.FamilyFraction || !s.context.Settings.Has(feature.FixedCardCounters) {
			continue
		}
		fraction, _ := charge.Amounts.Get(action.FractionResource)
		share := action.Charge{Family: action.FamilyDevice, Counter: charge.Counter}
		index, isStated := slices.BinarySearchFunc(charges, share, compareCharges)
		device := s.findCounter(share.Family, share.Counter)
		if fraction == 0 || isStated || device == 0 {
			continue
		}
		defined := s.getDefinition(device)
		// The limits may be those of a machine that has been replaced.
		if defined.UID != "" && defined.UID != s.findNamedNodeUID(device) {
			continue
		}
		for _, limit := range defined.Limits {
			high, low := bits.Mul64(uint64(limit.Value), uint64(min(fraction, action.WholeFraction)))
			value, _ := bits.Div64(high, low, action.WholeFraction)
			if unit, _ := defined.Units.Get(limit.Name); unit == action.UnitBytes {
				value -= value % byteGranularity
			}
			if value > 0 {
				share.Amounts = append(share.Amounts, action.Amount{Name: limit.Name, Value: int64(value)})
			}
		}
		if len(share.Amounts) > 0 {
			charges = slices.Insert(slices.Clone(charges), index, share)
		}
	}
	return charges
}
