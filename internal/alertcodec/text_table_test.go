package alertcodec

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBinaryFormReadsBackMoreStringsThanItsTableHolds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	visitText := func(c Coder, text *string) { c.VisitText(Field{}, text) }
	for _, distinctCount := range []int{10 * textSlotCount, 100, textSlotCount, 100} {
		var expected, actual []string
		for range 4 * distinctCount {
			expected = append(expected, "name-"+strconv.Itoa(random.IntN(distinctCount)))
		}
		data := AppendBinary(nil, func(c Coder) { VisitList(c, &expected, visitText) })
		require.NoError(t, DecodeBinary(data, func(c Coder) { VisitList(c, &actual, visitText) }))
		require.Equal(t, expected, actual)
		if distinctCount == 100 {
			require.Less(t, len(data), 100*len("name-00")+2*len(expected), "each string is there once")
		}
	}
}
