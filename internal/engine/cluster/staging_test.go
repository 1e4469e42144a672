package cluster_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// buildTransferParts returns the parts of a cluster with an open gap at version 2, which is fenced at generation 1.
func buildTransferParts(t *testing.T, attemptID uint64) (parts []*cluster.TransferPart) {
	source := newTestCluster(t, cluster.Options{})
	source.applyActions(newSafeAction("a", 0, 1), newSafeAction("a", 2, 3))
	source.applyLifecycle(cluster.Fence, 1)
	var transfer bytes.Buffer
	require.NoError(t, freezeCluster(t, source.Cluster).WriteTransfer(&transfer))
	// Attempts differ in where their parts end, so a mix of two is invalid.
	for data := range slices.Chunk(transfer.Bytes(), 100+int(attemptID)) {
		parts = append(parts, &cluster.TransferPart{Name: "a", Generation: 1, AttemptID: attemptID, Index: uint64(len(parts)), Data: data})
	}
	parts[len(parts)-1].IsLast = true
	require.Greater(t, len(parts), 3)
	return parts
}

func (c *testCluster) applyParts(parts ...*cluster.TransferPart) {
	for _, part := range parts {
		parsed, err := cluster.ParseInput((&cluster.Input{TransferPart: part}).Encode())
		require.NoError(c.t, err)
		c.apply(*parsed.Select("a"))
	}
}

func TestAdoptTakesOneCompleteAttempt(t *testing.T) {
	target, parts, rivalParts := newTestCluster(t, cluster.Options{}), buildTransferParts(t, 1), buildTransferParts(t, 2)
	for index, part := range parts {
		require.Nil(t, target.applyLifecycle(cluster.Adopt, 1).Lifecycle, "part %d is missing", index)
		target.applyParts(part, rivalParts[min(index, 1)], part, parts[0])
		target.reload()
	}
	require.Equal(t, cluster.Ownership{Generation: 1, IsFenced: true}, target.applyLifecycle(cluster.Adopt, 1).State.Ownership)
	require.Empty(t, target.applyTimeout("a", 1, 0))
	require.Equal(t, cluster.ChainState{End: 1, Highest: 3, Gap: true}, target.applyLifecycle(cluster.Unfence, 1).Epochs[0].State)
	require.Equal(t, []int64{2, 3}, target.applyActions(newSafeAction("a", 1, 2))[0].Evaluated)

	target.applyParts(rivalParts...)
	require.Nil(t, target.applyLifecycle(cluster.Adopt, 1).Lifecycle, "a late attempt has no effect")
}

func TestCorruptTransferIsRefusedAndCanBeRepeated(t *testing.T) {
	target, corrupt := newTestCluster(t, cluster.Options{}), buildTransferParts(t, 1)
	corrupt[1].Data[0] ^= 1
	target.applyParts(corrupt...)
	require.Nil(t, target.applyLifecycle(cluster.Adopt, 1).Lifecycle)
	target.applyParts(buildTransferParts(t, 2)...)
	require.NotNil(t, target.applyLifecycle(cluster.Adopt, 1).Lifecycle)
}

func TestAdoptDoesNotReplaceALiveCluster(t *testing.T) {
	target := newTestCluster(t, cluster.Options{})
	target.applyActions(newSafeActions("a", 0, 5)...)
	target.applyParts(buildTransferParts(t, 1)...)
	require.Nil(t, target.applyLifecycle(cluster.Adopt, 1).Lifecycle)
	require.Equal(t, []int64{6}, target.applyActions(newSafeAction("a", 5, 6))[0].Evaluated)
}

func TestStagedPartsAreInTheBlockStoreUntilNoFileNeedsThem(t *testing.T) {
	const partBytes, partCount = 64 << 10, 16
	for version, isStored := range map[uint64]bool{feature.Release020: false, feature.Release030: true} {
		target := newTestCluster(t, cluster.Options{})
		target.apply(cluster.Input{Configure: &cluster.Configure{Revision: 1, FeatureVersion: version}})
		for index := range uint64(partCount) {
			data := make([]byte, partBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data) // It never fails.
			target.applyParts(&cluster.TransferPart{Name: "a", Generation: 1, AttemptID: 7, Index: index, Data: data})
		}
		target.reload()
		require.Equal(t, isStored, len(writeFile(t, freezeCluster(t, target.Cluster))) < partBytes)
		require.Equal(t, isStored, len(target.listKeys()) == partCount)

		target.applyParts(buildTransferParts(t, 1)...)
		earlierFile := writeFile(t, freezeCluster(t, target.Cluster))
		require.NotNil(t, target.applyLifecycle(cluster.Adopt, 1).Lifecycle)
		var err error
		target.Cluster, err = cluster.Load(bytes.NewReader(earlierFile), target.options)
		require.NoError(t, err)
		require.NotNil(t, target.applyLifecycle(cluster.Adopt, 1).Lifecycle, "the replay from the earlier file lacks a part")
		require.NoError(t, freezeCluster(t, target.Cluster).ReleaseBlocks())
		require.NotContains(t, strings.Join(target.listKeys(), " "), "a%")
	}
}

func TestAttemptThatStartsAgainKeepsItsParts(t *testing.T) {
	target, parts := newTestCluster(t, cluster.Options{}), buildTransferParts(t, 1)
	for attemptID := range uint64(4) {
		target.applyParts(buildTransferParts(t, attemptID+1)[0])
	}
	target.applyParts(parts...)
	require.NoError(t, freezeCluster(t, target.Cluster).ReleaseBlocks())
	require.NotNil(t, target.applyLifecycle(cluster.Adopt, 1).Lifecycle)
}

func TestMissingStagedPartStopsTheClusterInsteadOfRefusingTheTransfer(t *testing.T) {
	target := newTestCluster(t, cluster.Options{})
	target.applyParts(buildTransferParts(t, 1)...)
	require.NoError(t, target.options.Blocks.GetKeyValues().DeletePrefixes(kv.Key("a%")))
	adoption := &cluster.Lifecycle{Kind: cluster.Adopt, Name: "a", Generation: 1}
	target.AddInput(target.AddedIndex()+1, &cluster.DecodedInput{Input: cluster.Input{Lifecycle: adoption}})
	_, err := target.RunSteps(math.MaxInt)
	require.ErrorContains(t, err, "cannot read a part of the transfer")
}
