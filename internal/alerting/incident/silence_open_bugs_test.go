package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func newStateWithCellWideSilences(t *testing.T, count int) *State {
	s := NewState()
	for index := range count {
		require.NoError(t, s.addSilence(&api.Silence{ID: fmt.Sprint(index), IncidentFilter: api.IncidentFilter{Tenant: "acme"}, End: s.Time.Add(time.Hour)}))
	}
	return s
}

func TestOpenBugCopyOutlastsItsExpiredSilence(t *testing.T) {
	s := newStateWithCellWideSilences(t, 1)
	s.adoptSilences(s.exportSilences("eu-1")) // The cluster has moved away and back.
	require.NoError(t, s.expireSilence("0", api.OperatorNote{At: s.Time}))
	require.Len(t, s.exportSilences("eu-1"), 1, "the bug is fixed: remove its known issue")
	t.Skip("expected failure: the copy goes on muting the cluster")
}

func TestOpenBugCopiesOfSilencesExhaustTheLimit(t *testing.T) {
	const silenceCount, clusterCount = 20, 60
	source, target := newStateWithCellWideSilences(t, silenceCount), NewState()
	for index := range clusterCount {
		target.adoptSilences(source.exportSilences(fmt.Sprint("eu-", index)))
	}
	require.Len(t, target.exportSilences("eu-0"), silenceCount, "control")
	require.Empty(t, target.exportSilences(fmt.Sprint("eu-", clusterCount-1)), "the bug is fixed: remove its known issue")
	t.Skip("expected failure: the last clusters of a drain lose their silences")
}
