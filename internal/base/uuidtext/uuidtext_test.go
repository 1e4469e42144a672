package uuidtext

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLowercaseUUIDsArePackedAndEachRoundTrips(t *testing.T) {
	pattern := regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	for index := range TextBytes {
		for character := range 256 {
			text := [TextBytes]byte([]byte("6f1c1f0e-8a52-4c7b-9d3e-0123456789ab"))
			text[index] = byte(character)
			var packed [PackedBytes]byte
			isUUID := Pack(&packed, string(text[:]))
			require.Equal(t, pattern.Match(text[:]), isUUID, "%q", text)
			var unpacked [TextBytes]byte
			Unpack(&unpacked, &packed)
			require.Equal(t, isUUID, unpacked == text, "%q", text)
		}
	}
}
