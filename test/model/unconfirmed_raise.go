package model

import (
	"math"
	"math/big"

	"github.com/to-harbor/plimsoll/action"
)

// unconfirmedRaise belongs to a device's account whose baseline rose from from with a new UID or with repriced charges.
type unconfirmedRaise struct{ from, repricedAmount int64 }

func clampAmount(amount *big.Int) int64 {
	if amount.IsInt64() {
		return amount.Int64()
	}
	return math.MaxInt64
}

func (r unconfirmedRaise) addRaise(from int64, repricedAmount *big.Int) unconfirmedRaise {
	if r.from > 0 {
		from = min(from, r.from)
	}
	return unconfirmedRaise{from, clampAmount(new(big.Int).Add(repricedAmount, big.NewInt(r.repricedAmount)))}
}

// limitRepricedAmount keeps no more than what all of used would have risen by, plus 1 for its rounding.
func (r unconfirmedRaise) limitRepricedAmount(used *big.Int, limit int64) unconfirmedRaise {
	r.repricedAmount = min(r.repricedAmount, 1+scaleAmount(clampAmount(used), action.Amount{Value: limit}, action.Amount{Value: limit - r.from}))
	return r
}

func (r unconfirmedRaise) isExceeded(used *big.Int) bool {
	return r.from > 0 && used.Cmp(new(big.Int).Add(big.NewInt(r.from), big.NewInt(r.repricedAmount))) > 0
}

// exceedsRaise reports whether the use of an account in m is above the baseline from which a republish has raised its limit.
func (l *Ledger) exceedsRaise(m *measurement, key accountKey) bool {
	return unconfirmedRaise{from: l.deviceBaselines[key].raisedFrom}.isExceeded(m.named.used[key])
}
