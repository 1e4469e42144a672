package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestUnmatchedDuplicateCountsAsRetainedDataAtMostOnce(t *testing.T) {
	store, state := newTestStore(t, Options{}), cluster.ChainState{End: 20, Highest: 20}
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Evaluated: []int64{10, 20}, Unchecked: []int64{5}, State: state})
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{10}, State: state})
	copied, err := store.copyEpoch("a")
	require.NoError(t, err)
	added, err := copied.applyResult(&cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{5, 10}, State: state}, 1)
	require.NoError(t, err)
	require.Zero(t, added)
}
