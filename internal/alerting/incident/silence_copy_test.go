package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// newStateWithCellWideSilences returns a state whose silences have the IDs 0, 1, …, and were created at createdAt seconds.
func newStateWithCellWideSilences(t *testing.T, count int, createdAt int64) *State {
	s := NewState()
	s.FeatureVersion, s.Time = uint64(feature.Release031), time.Unix(createdAt, 0)
	for index := range count {
		require.NoError(t, s.addSilence(&api.Silence{
			ID: fmt.Sprint(index), IncidentFilter: api.IncidentFilter{Rule: api.RuleNodeOvercommit}, End: s.Time.Add(time.Hour), Created: api.OperatorNote{At: s.Time},
		}))
	}
	return s
}

func moveSilences(source, target *State, name string) {
	target.adoptSilences(source.exportSilences(name))
	source.releaseSilences(name)
}

// requireMuted checks whether a silence covers a new alert of cluster.
func requireMuted(t *testing.T, s *State, cluster string, expected bool) {
	t.Helper()
	require.Equal(t, expected, s.isAlertSilenced(&api.Alert{Cluster: cluster, RaisedAt: s.Time.Add(time.Second)}, api.RuleNodeOvercommit), cluster)
}

func TestReturnedClusterHasNoCopyOfItsCellsSilence(t *testing.T) {
	for _, isExpiredBeforeReturn := range []bool{false, true} {
		home, other := newStateWithCellWideSilences(t, 1, 100), newStateWithCellWideSilences(t, 0, 100)
		moveSilences(home, other, "eu-1")
		if isExpiredBeforeReturn {
			require.NoError(t, home.expireSilence("0", api.OperatorNote{At: home.Time}))
		}
		moveSilences(other, home, "eu-1")
		require.Empty(t, other.Silences)
		requireMuted(t, home, "eu-1", !isExpiredBeforeReturn)
		require.NoError(t, home.expireSilence("0", api.OperatorNote{At: home.Time}))
		requireMuted(t, home, "eu-1", false)
	}
}

func TestCopyCoversOnlyMovedClustersAndEndsWithItsOriginal(t *testing.T) {
	home, second, third := newStateWithCellWideSilences(t, 1, 100), newStateWithCellWideSilences(t, 0, 100), newStateWithCellWideSilences(t, 0, 100)
	moveSilences(home, second, "eu-2")
	moveSilences(home, second, "eu-1")
	moveSilences(second, third, "eu-2")
	requireMuted(t, second, "eu-1@2", true)
	requireMuted(t, second, "eu-2", false)
	requireMuted(t, third, "eu-2", true)
	requireMuted(t, third, "eu-1", false)

	namesake := newStateWithCellWideSilences(t, 1, 99)
	require.NoError(t, namesake.expireSilence("0", api.OperatorNote{At: namesake.Time}))
	third.applyExpiredOriginals(namesake.Silences)
	requireMuted(t, third, "eu-2", true)
	require.NoError(t, home.expireSilence("0", api.OperatorNote{At: home.Time}))
	third.applyExpiredOriginals(home.Silences)
	requireMuted(t, third, "eu-2", false)
}

func TestDrainKeepsEverySilence(t *testing.T) {
	const silenceCount, clusterCount = 20, 60
	for _, targetCount := range []int{0, maxSilences} {
		source, target := newStateWithCellWideSilences(t, silenceCount, 100), newStateWithCellWideSilences(t, targetCount, 99)
		for index := range clusterCount {
			name := fmt.Sprint("eu-", index)
			own := api.Silence{ID: fmt.Sprint(silenceCount + index), IncidentFilter: api.IncidentFilter{Cluster: name}, End: source.Time.Add(time.Hour)}
			require.NoError(t, source.addSilence(&own))
			moveSilences(source, target, name)
		}
		require.Len(t, target.Silences, targetCount+silenceCount+clusterCount)
		require.Len(t, target.exportSilences(fmt.Sprint("eu-", clusterCount-1)), targetCount+silenceCount+1)
	}
}

func TestCellOfAnEarlierFeatureVersionStoresOneCopyForEachCluster(t *testing.T) {
	source, target := newStateWithCellWideSilences(t, 1, 100), newStateWithCellWideSilences(t, 0, 100)
	target.FeatureVersion = uint64(feature.Release030)
	moveSilences(source, target, "eu-1")
	expected := source.Silences[0]
	expected.ID, expected.Cluster = deriveSilenceID("0", "eu-1"), "eu-1"
	require.Equal(t, []api.Silence{expected}, target.Silences)
}
