package action_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func newRelease(version int64, claim string) action.Action {
	return action.Action{Cluster: "eu-1", Version: version, PrevVersion: version - 1, Body: &action.Release{Claim: claim}}
}

// The evaluator recovers from a panic in one cluster, and then encodes the blocks of the others.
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

func TestTruncatedOrExtendedBlockIsRefused(t *testing.T) {
	block := blockEncoding.encode([]action.Action{newRelease(1, "a"), newRelease(2, "6f1c1f0e-8a52-4c7b-9d3e-000000000001")})
	for length := range block {
		_, err := action.DecodeBlock(block[:length])
		require.Error(t, err, "%d of %d bytes", length, len(block))
	}
	_, err := action.DecodeBlock(append(slices.Clone(block), 0))
	require.Error(t, err)
}
