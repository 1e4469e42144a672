package action

import "math/big"

// FormatAmount renders value exactly, as a Kubernetes quantity of the display unit: "80Gi", "500m" or "7".
func FormatAmount(value *big.Int, unit string) string {
	if value.Sign() == 0 {
		return "0"
	}
	switch unit {
	case UnitBytes:
		suffixes := [...]string{"", "Ki", "Mi", "Gi", "Ti", "Pi", "Ei"}
		exponent := min(value.TrailingZeroBits()/10, uint(len(suffixes)-1))
		return new(big.Int).Rsh(value, 10*exponent).String() + suffixes[exponent]
	case UnitMilli:
		return formatThousandths(value, "m", UnitCount)
	case UnitMilliBytes:
		return formatThousandths(value, "m", UnitBytes)
	case UnitMicro:
		return formatThousandths(value, "u", UnitMilli)
	default:
		return value.String()
	}
}

// formatThousandths renders value in wholeUnit if it is a multiple of 1000, and otherwise with suffix.
func formatThousandths(value *big.Int, suffix, wholeUnit string) string {
	whole, remainder := new(big.Int).QuoRem(value, big.NewInt(1000), new(big.Int))
	if remainder.Sign() == 0 {
		return FormatAmount(whole, wholeUnit)
	}
	return value.String() + suffix
}
