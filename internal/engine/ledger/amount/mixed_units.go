package amount

import (
	"hash/maphash"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// divisors has each result of GetDivisor. The last is a multiple of the others.
var divisors = [...]int64{1, 1e3, 1e6}

// UnitSums has the terms of a sum that have a stated unit, at the index of their divisor.
type UnitSums [len(divisors)]uint128.Value

// Add adds value, which may stand for a negative number, unless unit is empty.
func (s *UnitSums) Add(value uint128.Value, unit string) {
	if unit != "" {
		index := slices.Index(divisors[:], GetDivisor(unit))
		s[index] = s[index].Add(value)
	}
}

// listDivisors returns those of the terms, and that of limitUnit unless it is empty.
func (s *UnitSums) listDivisors(limitUnit string) (stated []int64) {
	for index, divisor := range divisors {
		if !s[index].IsZero() || limitUnit != "" && divisor == GetDivisor(limitUnit) {
			stated = append(stated, divisor)
		}
	}
	return stated
}

// IsMixed reports whether the terms and limitUnit have several units.
func (s *UnitSums) IsMixed(limitUnit string) bool { return len(s.listDivisors(limitUnit)) > 1 }

// IsAmbiguous reports whether converting the terms of total changes whether it exceeds limit. Its other terms are in limitUnit.
// If that is empty, it can be the unit of any term.
func (s *UnitSums) IsAmbiguous(total, limit uint128.Value, limitUnit string) bool {
	candidates := s.listDivisors(limitUnit)
	if len(candidates) < 2 || limit == uint128.Max {
		return false
	}
	if limitUnit != "" {
		candidates = []int64{GetDivisor(limitUnit)}
	}
	convertToFinest := func(value *big.Int, divisor int64) *big.Int {
		return value.Mul(value, big.NewInt(divisors[len(divisors)-1]/divisor))
	}
	converted, unstated := new(big.Int), total.ToBigInt()
	for index, sum := range s {
		converted.Add(converted, convertToFinest(sum.ToBigInt(), divisors[index]))
		unstated.Sub(unstated, sum.ToBigInt())
	}
	return slices.ContainsFunc(candidates, func(divisor int64) bool {
		remainder := convertToFinest(new(big.Int).Sub(limit.ToBigInt(), unstated), divisor)
		return converted.Cmp(remainder) > 0 != total.Exceeds(limit)
	})
}

// maxDetectedResources bounds the memory of a MixDetector to about 2 MiB. Kueue has a resource for each pair with a flavor.
const maxDetectedResources = 1 << 16

// A collision of two hashes can only make a MixDetector report a mix.
var resourceSeed = maphash.MakeSeed()

// MixDetector notices that definitions have stated different units for one resource. It never forgets, and is not stored, so it
// may only decide whether to look at the present units.
type MixDetector struct {
	divisorsByResource map[uint64]int64
	isMixed            bool
}

// IsMixed reports whether any call of Observe has returned true.
func (d *MixDetector) IsMixed() bool { return d.isMixed }

// Observe takes the units of a definition, and returns IsMixed.
func (d *MixDetector) Observe(units action.Units) bool {
	for _, unit := range units {
		resource := maphash.String(resourceSeed, unit.Key)
		first, found := d.divisorsByResource[resource]
		if d.isMixed = d.isMixed || found && first != GetDivisor(unit.Value) || len(d.divisorsByResource) == maxDetectedResources; d.isMixed {
			d.divisorsByResource = nil
			break
		}
		if d.divisorsByResource == nil {
			d.divisorsByResource = map[uint64]int64{}
		}
		if !found {
			d.divisorsByResource[resource] = GetDivisor(unit.Value)
		}
	}
	return d.isMixed
}
