package amount

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// unitDivisors has the number of each fractional unit that makes one count or byte.
var unitDivisors = map[string]int64{action.UnitMilli: 1e3, action.UnitMilliBytes: 1e3, action.UnitMicro: 1e6}

// GetDivisor returns the number of units that makes one count or byte.
func GetDivisor(unit string) int64 { return cmp.Or(unitDivisors[unit], 1) }

// UnitChange has the divisors of a counter's former and new unit. If they are equal, it converts nothing.
type UnitChange struct{ Before, After int64 }

// minRescaleFactor is about the square root of the smallest factor between two units.
const minRescaleFactor = 32

// Limit is the limit of a counter with its unit. Value is 0 and Unit is empty where they are not stated.
type Limit struct {
	Value int64
	Unit  string
}

// GetLimit returns the limit of the counter name.
func GetLimit(limits action.Amounts, units action.Units, name string) (limit Limit) {
	limit.Value, _ = limits.Get(name)
	limit.Unit, _ = units.Get(name)
	return limit
}

// FindUnitChange returns the conversion for a counter whose limit was before and becomes after.
//
// A source can also start or cease to state a unit, or correct one, only for display. So a limit that keeps its value
// rules a conversion out, and a missing unit stands for whole units only if the limit is rescaled accordingly.
func FindUnitChange(before, after Limit) UnitChange {
	change := UnitChange{GetDivisor(before.Unit), GetDivisor(after.Unit)}
	coarse, fine := before.Value, after.Value
	if change.Before > change.After {
		coarse, fine = fine, coarse
	}
	isKept, isRescaled := coarse > 0 && fine == coarse, coarse > 0 && fine/minRescaleFactor >= coarse
	if isKept || !isRescaled && (before.Unit == "" || after.Unit == "") {
		return UnitChange{1, 1}
	}
	return change
}

// ConvertAmount rounds up, so that no charge disappears.
func (c UnitChange) ConvertAmount(value int64) int64 {
	if c.After == c.Before {
		return value
	}
	if c.After > c.Before {
		return uint128.Scale(value, uint64(c.After), uint64(c.Before)).ClampToInt64()
	}
	divisor := c.Before / c.After
	return value/divisor + min(value%divisor, 1)
}

// IsConvertedClamp reports whether value is what a coarser unit has made of an amount that was clamped to math.MaxInt64.
func IsConvertedClamp(value int64) bool {
	return value == math.MaxInt64/1_000+1 || value == math.MaxInt64/1_000_000+1
}

// ConvertTotal is ConvertAmount for a sum or a limit in force. uint128.Max, which stands for no limit, stays.
func (c UnitChange) ConvertTotal(total uint128.Value) uint128.Value {
	if total == uint128.Max {
		return total
	}
	return uint128.New(c.ConvertAmount(total.ClampToInt64()))
}

// UnitChanges is keyed by the name of a counter.
type UnitChanges map[string]UnitChange

// FindUnitChanges returns the conversions of the counters of one definition that another replaces.
func FindUnitChanges(limitsBefore action.Amounts, unitsBefore action.Units, limits action.Amounts, units action.Units) (changes UnitChanges) {
	if slices.Equal(unitsBefore, units) {
		return nil
	}
	changes = UnitChanges{}
	for _, unit := range slices.Concat(unitsBefore, units) {
		if change := FindUnitChange(GetLimit(limitsBefore, unitsBefore, unit.Key), GetLimit(limits, units, unit.Key)); change.Before != change.After {
			changes[strings.Clone(unit.Key)] = change
		}
	}
	return changes
}

// ConvertPacked returns packed in the new units.
func (c UnitChanges) ConvertPacked(packed Packed) Packed {
	amounts := packed.Unpack()
	for index, current := range amounts {
		amounts[index].Value = c[current.Name].ConvertAmount(current.Value)
	}
	return new(Packer).Pack(amounts)
}
