package mapping

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDeltaGivesEveryPrefixOfItsData(t *testing.T) {
	var encoder deltaEncoder
	rapid.Check(t, func(t *rapid.T) {
		// A small alphabet gives many copies, also overlapping ones.
		generator := rapid.SliceOfN(rapid.ByteMax(rapid.Byte().Draw(t, "maxByte")%4), 0, 300)
		template, data := generator.Draw(t, "template"), generator.Draw(t, "data")
		delta := encoder.encodeDelta(template, data)
		for byteCount := range len(data) + 1 {
			require.Equal(t, string(data[:byteCount]), string(decodeDelta(template, delta, byteCount)))
		}
	})
}

func TestDeltaOfChangedFieldIsShort(t *testing.T) {
	var encoder deltaEncoder
	const prefix, suffix = "the name of this replica is web-", ", and it runs in the namespace prod with the image nginx"
	require.Less(t, len(encoder.encodeDelta([]byte(prefix+"abcde"+suffix), []byte(prefix+"vwxyz"+suffix))), 16)
}
