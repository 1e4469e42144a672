package verdict

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func (s *testStore) countVerdicts(name string) int {
	return len(s.listVerdicts(name, 1, math.MaxInt64))
}

// appendResults applies resultCount results, one a second.
func (s *testStore) appendResults(name string, resultCount, actionCount, violationCount int) {
	for range resultCount {
		s.now = s.now.Add(time.Second)
		s.appendActions(name, actionCount, violationCount)
	}
}

func TestLoweredSizeLimitRemovesOnlyTheExcess(t *testing.T) {
	for _, percent := range []int64{90, 50, 10, 1} {
		store := newTestStore(t, Options{})
		store.appendResults("a", 1000, 200, 0)
		usage := store.Usage().Verdicts
		store.SetRetention(config.Retention{VerdictBytes: config.Quantity(usage.RetainedBytes * percent / 100)})
		store.applyOutcomes()
		require.InDelta(t, 2000*percent, store.countVerdicts("a"), 200_000/segmentCount)
		require.Greater(t, int64(store.countVerdicts("a")), 1600*percent)
		require.LessOrEqual(t, len(store.state.Retention.Verdicts.Segments), 2*segmentCount)

		store.appendResults("b", 1000, 2, 2)
		store.SetRetention(config.Retention{AlertBytes: config.Quantity(store.Usage().Alerts.RetainedBytes * percent / 100)})
		store.applyOutcomes()
		seqs, err := store.listSeqs(0)
		require.NoError(t, err)
		require.InDelta(t, 20*percent, len(seqs), 2000/segmentCount+2)
		require.Greater(t, int64(len(seqs)), 16*percent)
	}
}

func TestResultAboveTheSizeLimitStaysUntilNewerDataFillsIt(t *testing.T) {
	store := newTestStore(t, Options{})
	store.SetRetention(config.Retention{VerdictBytes: 1000})
	store.appendResults("a", 1, 1200, 0)
	require.Equal(t, 1200, store.countVerdicts("a"))
	store.appendResults("a", 100, 10, 0)
	require.Equal(t, 1000, store.countVerdicts("a"))
}

func TestImportAtTheSizeLimitRemovesOnlyTheOldestVerdicts(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	source.SetRetention(config.Retention{VerdictBytes: 100_000})
	target.SetRetention(config.Retention{VerdictBytes: 100_000})
	source.appendResults("a", 300, 500, 0)
	target.appendResults("b", 10, 1000, 0)
	require.NoError(t, target.importCluster("a", 1, source.exportCluster("a")))
	target.restoreFromCheckpoint()
	target.applyOutcomes()
	require.Equal(t, 10_000, target.countVerdicts("b"))
	require.InDelta(t, 89_000, target.countVerdicts("a"), 1000)
}

func TestMoveThereAndBackCountsVerdictsOnce(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	source.SetRetention(config.Retention{VerdictBytes: 100_000})
	for range 100 {
		source.appendResults("a", 1, 700, 1)
		source.appendResults("b", 1, 100, 0)
	}
	expected := source.Usage().Verdicts.RetainedBytes
	require.NoError(t, target.importCluster("a", 1, source.exportCluster("a")))
	require.NoError(t, source.importCluster("a", 2, target.exportCluster("a")))
	source.applyOutcomes()
	require.Equal(t, expected, source.Usage().Verdicts.RetainedBytes)
	require.Equal(t, 70_000, source.countVerdicts("a"))
	require.Equal(t, 10_000, source.countVerdicts("b"))
}

func TestImportedVerdictsAndWindowsKeepTheirAge(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	source.SetRetention(config.Retention{VerdictBytes: 2100})
	for range 3 {
		source.appendActions("a", 1000, 1)
		source.advanceDays(9)
	}
	require.Equal(t, 2000, source.countVerdicts("a"))
	require.NoError(t, target.importCluster("a", 1, source.exportCluster("a")))
	target.advanceDays(2)
	target.requireWindow(api.WindowViolations, "a", 1, 1000)
	target.advanceDays(2)
	target.requireWindow(api.WindowUnchecked, "a", 1, 1000)
	require.Equal(t, 2000, target.countVerdicts("a"))
	target.advanceDays(9)
	require.Equal(t, 1000, target.countVerdicts("a"))
}

func TestImportCountsMigratedVerdicts(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	source.SetRetention(config.Retention{VerdictBytes: 200_000})
	target.SetRetention(config.Retention{VerdictBytes: 50_000})
	require.NoError(t, source.BeginMigration())
	source.appendResults("a", 200, 500, 0)
	require.NoError(t, source.FinishMigration())
	require.NoError(t, target.importCluster("a", 1, source.exportCluster("a")))
	target.applyOutcomes()
	require.InDelta(t, 48_000, target.countVerdicts("a"), 4000)
}

func TestAlertOfFormerCellDoesNotReadAsExpired(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	source.appendActions("a", 1, 1)
	target.SetRetention(config.Retention{AlertBytes: 1000, VerdictAge: config.Duration(time.Hour)})
	target.appendResults("b", 50, 1, 1)
	require.NoError(t, target.importCluster("a", 1, source.exportCluster("a")))
	_, err := target.FindAlert("a", 1)
	require.ErrorIs(t, err, ErrNotFound)

	target.advanceDays(1)
	target.appendResults("b", 50, 1, 1)
	_, err = target.FindAlert("a", 1)
	require.ErrorIs(t, err, ErrNotFound, "after its verdict has expired")
	require.NoError(t, source.importCluster("a", 2, target.exportCluster("a")))
	_, err = source.FindAlert("a", 1)
	require.NoError(t, err)
}
