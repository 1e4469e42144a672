package action

import (
	"math/big"
	"strconv"
)

// FormatAmount renders value exactly, as a Kubernetes quantity of the display unit: "80Gi", "500m" or "7".
func FormatAmount(value *big.Int, unit string) string {
	if value.Sign() == 0 {
		return "0"
	}
	scaled := newInteger(value)
	if unit == UnitMicro && !scaled.divideExactly(1000) {
		return scaled.format("u")
	}
	if (unit == UnitMicro || unit == UnitMilli || unit == UnitMilliBytes) && !scaled.divideExactly(1000) {
		return scaled.format("m")
	}
	suffixes, exponent := [...]string{"", "Ki", "Mi", "Gi", "Ti", "Pi", "Ei"}, 0
	for (unit == UnitBytes || unit == UnitMilliBytes) && exponent < len(suffixes)-1 && scaled.divideExactly(1024) {
		exponent++
	}
	return scaled.format(suffixes[exponent])
}

// integer is large unless that is nil. An alert has up to a dozen amounts, and each operation of big.Int allocates.
type integer struct {
	small int64
	large *big.Int
}

func newInteger(value *big.Int) integer {
	if value.IsInt64() {
		return integer{small: value.Int64()}
	}
	return integer{large: new(big.Int).Set(value)}
}

// divideExactly divides i if it is a multiple of divisor, and reports whether it is.
func (i *integer) divideExactly(divisor int64) bool {
	if i.large != nil {
		quotient, remainder := new(big.Int).QuoRem(i.large, big.NewInt(divisor), new(big.Int))
		if remainder.Sign() == 0 {
			i.large = quotient
		}
		return remainder.Sign() == 0
	}
	isMultiple := i.small%divisor == 0
	if isMultiple {
		i.small /= divisor
	}
	return isMultiple
}

func (i *integer) format(suffix string) string {
	if i.large != nil {
		return i.large.String() + suffix
	}
	return string(append(strconv.AppendInt(make([]byte, 0, 32), i.small, 10), suffix...))
}
