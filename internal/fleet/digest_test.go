package fleet

import (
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
