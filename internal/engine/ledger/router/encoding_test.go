package router

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var textGenerator = rapid.OneOf(
	rapid.StringMatching(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`),
	rapid.StringMatching(`[0-9a-gA\x00]{8}([-0][0-9a-f]{4}){3}-[0-9a-f]{11,13}`),
	rapid.StringMatching(`[a-z0-9.:-]{0,40}[A\x00]?[a-z]?`),
	rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', escapeMarker, packedMarker}), 0, 18), func(data []byte) string { return string(data) }),
)

func TestEncodingKeepsEveryTextAndTheOrderOfIdentifiers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text, other := textGenerator.Draw(t, "text"), textGenerator.Draw(t, "other")
		encoded := new(uidBuffer).encodeID(text)
		require.Equal(t, text, new(textBuffer).decodeID(encoded))
		require.Equal(t, text, decodeName(new(textBuffer).encodeName(text)))
		if utf8.ValidString(text) {
			require.Equal(t, len(encoded)+len(new(textBuffer).encodeName(text)), countEncodedBytes(text, text))
		}
		require.Equal(t, strings.Compare(text, other), compareIDs(encoded, new(uidBuffer).encodeID(other)))
	})
}

func TestIdentifierAndNameOfKubernetesArePacked(t *testing.T) {
	const id, name = "c7fdfc36-2fb7-493a-9748-c3997c583992", "indexer-tlq297zv2z-wkh5m"
	var buffer textBuffer
	require.Len(t, buffer.uid.encodeID(id), 17)
	require.Len(t, buffer.encodeName(name), 17)
	require.Equal(t, 34, estimateEncodedBytes(id, name))
}
