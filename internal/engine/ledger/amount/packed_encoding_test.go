package amount

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestPackedKeepsEveryNameAndValueLength(t *testing.T) {
	names := slices.Concat(commonNames[:], []string{"c", "cpus", strings.Repeat("n", 300)})
	values := []int64{0, -1, math.MaxInt64}
	for shift := range 63 {
		values = append(values, 1<<shift, 1<<shift-1)
	}
	var amounts action.Amounts
	for _, name := range names {
		for _, value := range values {
			amounts = append(amounts, action.Amount{Name: name, Value: value})
		}
	}
	packed := new(Packer).Pack(amounts)
	require.Equal(t, amounts, packed.Unpack())
	require.Len(t, packed, CountPackedBytes(amounts))
}

func TestPackedStoresNoCommonName(t *testing.T) {
	requests := action.Amounts{{Name: "cpu", Value: 4000}, {Name: "memory", Value: 16 << 30}, {Name: "nvidia.com/gpu", Value: 1}}
	require.Len(t, new(Packer).Pack(requests), 3+6+2)
}
