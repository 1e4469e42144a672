package action_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
)

func newRelease(version int64, claim string) action.Action {
	return action.Action{Cluster: "eu-1", Version: version, PrevVersion: version - 1, Body: &action.Release{Claim: claim}}
}

// A node recovers from a panic in one cluster, and then encodes the blocks of the others.
func TestPanicWhileEncodingDoesNotCorruptLaterBlocks(t *testing.T) {
	for range 10 {
		require.Panics(t, func() { blockEncoding.encode([]action.Action{newRelease(1, "a"), {Cluster: "eu-1"}}) })
		requireRoundTrips(t, []action.Action{newRelease(1, "b"), newRelease(2, "a")})
	}
}

func TestBlockWithMoreStringsThanCacheSlotsRoundTrips(t *testing.T) {
	var actions []action.Action
	for index := range int64(40_000) {
		format := []string{"claim-%d", "6f1c1f0e-8a52-4c7b-9d3e-%012d"}[index%2]
		actions = append(actions, newRelease(index+1, fmt.Sprintf(format, index%17_001)))
	}
	requireRoundTrips(t, actions)
}

// newReleases returns enough small actions for a block to use Huffman coding.
func newReleases(getClaim func(index int64) string) (actions []action.Action) {
	for index := range int64(300) {
		actions = append(actions, newRelease(index+1, getClaim(index)))
	}
	return actions
}

func formatClaim(index int64) string { return fmt.Sprint(index*7919, "-claim") }

func TestBlocksOfManySmallActionsRoundTrip(t *testing.T) {
	requireRoundTrips(t, newReleases(formatClaim))
	requireRoundTrips(t, newReleases(func(int64) string { return "cpu" }))
	rapid.Check(t, func(t *rapid.T) {
		actions := newReleases(func(int64) string { return rapid.StringN(1, 8, -1).Draw(t, "claim") })
		requireRoundTrips(t, append(actions, drawAction(t)))
	})
}

func TestTruncatedOrExtendedBlockIsRefused(t *testing.T) {
	for _, actions := range [][]action.Action{{newRelease(1, "a"), newRelease(2, "6f1c1f0e-8a52-4c7b-9d3e-000000000001")}, newReleases(formatClaim)} {
		block := blockEncoding.encode(actions)
		for length := range block {
			_, err := action.DecodeBlock(block[:length])
			require.Error(t, err, "%d of %d bytes", length, len(block))
		}
		_, err := action.DecodeBlock(append(slices.Clone(block), 0))
		require.Error(t, err)
	}
}

func TestOnlyExactUUIDsArePacked(t *testing.T) {
	const uuid = "6f1c1f0e-8a52-4c7b-9d3e-0123456789ab"
	var actions []action.Action
	for offset := range len(uuid) {
		for character := range rune(utf8.RuneSelf) {
			actions = append(actions, newRelease(1, uuid[:offset]+string(character)+uuid[offset+1:]))
		}
	}
	requireRoundTrips(t, append(actions, newRelease(1, "é"+uuid[2:])))
}

func TestStringsWithCommonPrefixesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawName := func(minLength int) string {
			return rapid.StringOfN(rapid.RuneFrom([]rune("aéè")), minLength, 4, -1).Draw(t, "name")
		}
		var actions []action.Action
		for version := range int64(30) {
			actions = append(actions, action.Action{
				Cluster: "eu-1", Version: version + 1, PrevVersion: version, Actor: drawName(0), Tenant: drawName(0),
				Body: &action.Bind{Pod: drawName(1), Namespace: drawName(1), Name: drawName(0), Node: drawName(1)},
			})
		}
		requireRoundTrips(t, actions)
	})
}

// Release 0.1.0 encoded the block and computed the digests.
func TestBlockOfFormat3DecodesWithTheSameDigests(t *testing.T) {
	lines, err := os.ReadFile("testdata/format3.jsonl")
	require.NoError(t, err)
	expected, err := action.ParseJSONLines(lines)
	require.NoError(t, err)
	block, err := os.ReadFile("testdata/format3.block")
	require.NoError(t, err)
	actual, err := action.DecodeBlock(block)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	var digestSum uint64
	for index := range actual {
		digestSum += actual[index].Digest()
	}
	require.Equal(t, uint64(0xc3a964c0c98256eb), digestSum)
}
