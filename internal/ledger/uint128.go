package ledger

import (
	"math"
	"math/big"
	"math/bits"
)

// uint128 holds a sum of amounts. It would take 2^65 of the largest amounts to wrap it.
type uint128 struct{ high, low uint64 }

// noLimit is a limit that no sum exceeds.
var noLimit = uint128{math.MaxUint64, math.MaxUint64}

func newUint128(amount int64) uint128 { return uint128{low: uint64(amount)} }

func (u uint128) add(amount int64) uint128 {
	low, carry := bits.Add64(u.low, uint64(amount), 0)
	return uint128{u.high + carry, low}
}

func (u uint128) subtract(amount int64) uint128 {
	low, borrow := bits.Sub64(u.low, uint64(amount), 0)
	return uint128{u.high - borrow, low}
}

func (u uint128) exceeds(other uint128) bool {
	return u.high > other.high || u.high == other.high && u.low > other.low
}

func (u uint128) isZero() bool { return u == uint128{} }

// clampToInt64 returns the smaller of u and the largest int64.
func (u uint128) clampToInt64() int64 {
	if u.exceeds(newUint128(math.MaxInt64)) {
		return math.MaxInt64
	}
	return int64(u.low)
}

func (u uint128) toBigInt() *big.Int {
	value := new(big.Int).SetUint64(u.low)
	if u.high == 0 {
		return value
	}
	high := new(big.Int).SetUint64(u.high)
	return value.Or(value, high.Lsh(high, 64))
}

// scaleAmount returns amount * numerator / denominator, rounded down.
func scaleAmount(amount int64, numerator, denominator uint64) uint128 {
	high, low := bits.Mul64(uint64(amount), numerator)
	lowQuotient, _ := bits.Div64(high%denominator, low, denominator)
	return uint128{high / denominator, lowQuotient}
}
