package fleet

import (
	"encoding/base64"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestDigestSelectsFewRecordsAndEveryChangedOne(t *testing.T) {
	var older, newer state
	older.Moves = map[string]api.Move{}
	for index := range 6000 {
		older.Moves[fmt.Sprint("eu-", index)] = api.Move{Generation: 1, From: "c1", To: "c2"}
	}
	changes := map[string]api.Move{"eu-1": {Generation: 1, Done: true}, "eu-2": {Generation: 2}, "new": {Done: true}}
	newer.Moves = maps.Clone(older.Moves)
	maps.Copy(newer.Moves, changes)
	known, err := ParseDigest(computeDigest(&older).String())
	require.NoError(t, err)
	selected := selectBuckets(newer.Moves, computeDigest(&newer).listDifferentBuckets(known))
	require.Less(t, len(selected), 120)
	require.Equal(t, changes, selectNewer(selected, older.Moves))

	_, err = ParseDigest("AAAA")
	require.ErrorIs(t, err, ErrInvalid)
}

func TestCallerOfRelease020GetsNoAttachments(t *testing.T) {
	own := computeDigest(&state{Attachments: attachments{"a": {Epoch: "a", Version: 10}}})
	parsed, err := ParseDigest(own.String())
	require.NoError(t, err)
	require.Equal(t, own, parsed)
	require.Len(t, own.Attachments.listDifferentBuckets(&attachmentDigest{}), 1)

	parsed, err = ParseDigest(base64.RawURLEncoding.EncodeToString(make([]byte, 8+8*bucketCount)))
	require.NoError(t, err)
	require.Empty(t, own.Attachments.listDifferentBuckets(&parsed.Attachments))
}

// XXH3 combines a name of up to three bytes with its seed by XOR, so two such names can exchange their hashes.
func TestOpenBugMovesOfTwoShortNamesCancelInTheDigest(t *testing.T) {
	buildDigest := func(names [2]string, generation uint64) *Digest {
		move := api.Move{Generation: generation, Done: true}
		var copied state
		copied.Moves = map[string]api.Move{names[0]: move, names[1]: move}
		return computeDigest(&copied)
	}
	names := [2]string{"c40", "c46"}
	require.Empty(t, buildDigest(names, 14).listDifferentBuckets(buildDigest(names, 17)))
	// Control: other generations of the same names differ.
	require.Len(t, buildDigest(names, 14).listDifferentBuckets(buildDigest(names, 15)), 1)
	t.Skip("expected failure")
}
