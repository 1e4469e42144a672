package verdict

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

const manyEpochCount = 2 * unchargedEpochCount

func newStoreWithManyEpochs(t *testing.T, version feature.Version) *testStore {
	s := newTestStore(t, Options{})
	s.ApplyFeatureVersion(version)
	for index := range manyEpochCount {
		s.appendActions(fmt.Sprint("cluster-", index), 1, 0)
	}
	s.restoreFromCheckpoint()
	return s
}

func TestSegmentsOfManyEpochsEndRarelyOnceEveryNodeDoesThat(t *testing.T) {
	for version, isRare := range map[feature.Version]bool{feature.Release020: false, feature.Release030: true} {
		s := newStoreWithManyEpochs(t, version)
		for range 20 {
			s.appendActions("cluster-0", 100, 1)
		}
		require.Equal(t, isRare, len(s.state.Retention.Alerts.Segments) == 0)
	}
}

func TestSizeLimitHoldsWithManyEpochs(t *testing.T) {
	const limitBytes = 16 << 10
	s := newStoreWithManyEpochs(t, feature.Release030)
	s.SetRetention(config.Retention{VerdictBytes: limitBytes})
	for range 400 {
		s.appendActions("cluster-0", 100, 0)
		require.LessOrEqual(t, s.state.Retention.Verdicts.getRetainedBytes(), int64(limitBytes))
	}
	require.Greater(t, s.state.Retention.Verdicts.getRetainedBytes(), int64(limitBytes/2))
}
