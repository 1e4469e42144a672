package jsondepth

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func FuzzReaderEmptiesOnlyValuesBeyondMaxDepth(f *testing.F) {
	for _, seed := range []string{`1`, `"]}\"[\\"`, `{"a":[{"}":"\\"}],"b":null}`} {
		f.Add(seed)
	}
	nestValue := func(value string, depth int) string {
		return strings.Repeat(`{"a":`, depth) + value + strings.Repeat(`,"b":1}`, depth)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if len(value) > MaxDepth/2 || !json.Valid([]byte(value)) {
			t.Skip()
		}
		for input, expected := range map[string]string{
			nestValue(value, 2): nestValue(value, 2), nestValue(value, 12_000) + value: nestValue("{}", MaxDepth) + value,
		} {
			read, err := io.ReadAll(NewReader(iotest.HalfReader(strings.NewReader(input))))
			require.NoError(t, err)
			require.Equal(t, expected, string(read))
		}
	})
}
