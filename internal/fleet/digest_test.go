package fleet

import (
	"encoding/base64"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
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

// XXH3 combines a name of up to eight bytes with its seed by XOR, so two such names can exchange their hashes.
func TestChangesOfTwoShortNamesDoNotCancelInTheDigest(t *testing.T) {
	for _, names := range [][2]string{{"c40", "c46"}, {"lab5-au", "lab7-au"}, {"eks0-us", "eks8-us"}, {"c01", "c03"}} {
		var digests []*Digest
		for first := range 18 {
			for second := range 18 {
				copied := state{Attachments: attachments{}}
				copied.Moves = map[string]api.Move{}
				for index, number := range []int{first, second} {
					copied.Moves[names[index]] = api.Move{Generation: uint64(number), Done: true}
					copied.Attachments[names[index]] = incident.Attachment{Epoch: names[index], Version: int64(number)}
				}
				digest := computeDigest(&copied)
				for _, earlier := range digests {
					require.NotEmpty(t, digest.listDifferentBuckets(earlier), names)
					require.NotEmpty(t, digest.Attachments.listDifferentBuckets(&earlier.Attachments), names)
				}
				digests = append(digests, digest)
			}
		}
	}
}

func TestEqualCopyOfRelease030DiffersInNoBucket(t *testing.T) {
	copied := state{Attachments: attachments{"a": {Epoch: "a", Version: 10}}}
	copied.Moves = map[string]api.Move{"a": {Done: true}}
	own := computeDigest(&copied)
	encoded, err := base64.RawURLEncoding.DecodeString(own.String())
	require.NoError(t, err)
	parsed, err := ParseDigest(base64.RawURLEncoding.EncodeToString(encoded[:8+8*bucketCount+1+8*attachmentBucketCount]))
	require.NoError(t, err)
	require.Empty(t, own.listDifferentBuckets(parsed))
	require.Empty(t, own.Attachments.listDifferentBuckets(&parsed.Attachments))
}
