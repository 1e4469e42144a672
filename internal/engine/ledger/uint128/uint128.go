// Package uint128 has the sums of amounts.
package uint128

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/to-harbor/plimsoll/action"
)

// Value holds a sum of amounts. It would take 2^65 of the largest amounts to wrap it.
type Value struct{ high, low uint64 }

// Max is a limit that no sum exceeds.
var Max = Value{math.MaxUint64, math.MaxUint64}

// New converts an amount, which is not negative.
func New(amount int64) Value { return Value{low: uint64(amount)} }

// Add returns v + other, modulo 2^128.
func (v Value) Add(other Value) Value {
	low, carry := bits.Add64(v.low, other.low, 0)
	return Value{v.high + other.high + carry, low}
}

// Subtract returns v - other, modulo 2^128. Adding the result undoes it, so it also serves as a signed difference.
func (v Value) Subtract(other Value) Value {
	low, borrow := bits.Sub64(v.low, other.low, 0)
	return Value{v.high - other.high - borrow, low}
}

// Exceeds reports whether v > other.
func (v Value) Exceeds(other Value) bool {
	return v.high > other.high || v.high == other.high && v.low > other.low
}

// IsZero reports whether v is 0.
func (v Value) IsZero() bool { return v == Value{} }

// Min returns the smaller of a and b.
func Min(a, b Value) Value {
	if a.Exceeds(b) {
		return b
	}
	return a
}

// ClampToInt64 returns the smaller of v and the largest int64.
func (v Value) ClampToInt64() int64 { return int64(Min(v, New(math.MaxInt64)).low) }

// ToBigInt converts v.
func (v Value) ToBigInt() *big.Int {
	value := new(big.Int).SetUint64(v.low)
	if v.high == 0 {
		return value
	}
	high := new(big.Int).SetUint64(v.high)
	return value.Or(value, high.Lsh(high, 64))
}

// Format returns v as alerts show it in a display unit.
func (v Value) Format(unit string) string {
	if small := v.ClampToInt64(); v == New(small) {
		return action.FormatAmount(big.NewInt(small), unit) // which stays on the stack
	}
	return action.FormatAmount(v.ToBigInt(), unit)
}

// Scale returns amount * numerator / denominator, rounded down.
func Scale(amount int64, numerator, denominator uint64) Value {
	high, low := bits.Mul64(uint64(amount), numerator)
	lowQuotient, _ := bits.Div64(high%denominator, low, denominator)
	return Value{high / denominator, lowQuotient}
}
