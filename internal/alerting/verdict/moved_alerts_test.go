package verdict

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestMovedAlertsAreRecoveredOnceAndExpire(t *testing.T) {
	source, target, restored := newTestStore(t, Options{}), newTestStore(t, Options{}), newTestStore(t, Options{})
	source.appendActions("a", 100, 100)
	var history, rest bytes.Buffer
	require.NoError(t, source.ExportHistory("a", "source", nil, &history))
	require.NoError(t, SplitHistory(History{Name: "a", Generation: 1, SourceID: 1}, &history, 1000, target.ApplyTransferPart))
	source.appendActions("b", 1, 1)
	source.appendActions("a@2", 2, 2)
	require.NoError(t, source.ExportCluster("a", "source", target.GetImport("a").Copied, &rest))
	require.EqualValues(t, 100, target.GetImport("a").Copied.getAlertSeq(), "the pause of a move must not grow with the older alerts")
	require.NoError(t, target.importCluster("a", 1, rest.Bytes()))
	target.restoreFromCheckpoint()

	recoverAlerts := func(store *testStore, cell string) (alertCount int) {
		var copies bytes.Buffer
		require.NoError(t, target.ExportMovedAlerts("a", cell, &copies, func() error { return nil }))
		require.NoError(t, store.RecoverAlerts("a", &copies, store.now, 1000, func(payload []byte) error {
			err := store.ApplyTransferPart(payload)
			require.ErrorIs(t, store.ApplyTransferPart(payload), ErrInvalidTransfer)
			return err
		}))
		alerts, err := store.ListAlerts(api.AlertQuery{})
		require.NoError(t, err)
		return len(alerts)
	}
	require.Zero(t, recoverAlerts(restored, "other"))
	for range 2 {
		require.Equal(t, 102, recoverAlerts(restored, "source"))
		restored.restoreFromCheckpoint()
	}
	var incomplete bytes.Buffer
	require.Error(t, target.ExportMovedAlerts("a", "source", &incomplete, func() error { return errors.New("the cluster has moved") }))
	require.Error(t, restored.RecoverAlerts("a", &incomplete, restored.now, 1000, restored.ApplyTransferPart))

	target.SetRetention(config.Retention{AlertAge: config.Duration(time.Hour)})
	for range 4 {
		target.now = target.now.Add(time.Hour)
		target.appendActions("b", 1, 1)
	}
	require.Zero(t, recoverAlerts(newTestStore(t, Options{}), "source"))
}

func TestMovedAlertsOutliveADeletionByTheAlertAge(t *testing.T) {
	source, target, next := newTestStore(t, Options{}), newTestStore(t, Options{}), newTestStore(t, Options{})
	moveVerdicts := func(from, to *testStore, generation uint64) {
		var exported bytes.Buffer
		require.NoError(t, from.ExportCluster("a", "source", nil, &exported))
		require.NoError(t, to.importCluster("a", generation, exported.Bytes()))
	}
	applyLifecycle := func(store *testStore, kind cluster.LifecycleKind) {
		outcome := cluster.Outcome{Lifecycle: &cluster.Lifecycle{Kind: kind, Name: "a"}, State: cluster.State{DeletedEpoch: 1}}
		_, err := store.Apply(&cluster.Result{Name: "a", Outcome: outcome}, store.now)
		require.NoError(t, err)
	}
	hasCopy := func(store *testStore, epochName string) bool {
		value, err := store.store.Get(getMovedAlertKey(epochName, 1))
		require.NoError(t, err)
		return value != nil
	}
	source.appendActions("a", 1, 1)
	moveVerdicts(source, target, 1)
	target.advanceDays(30)
	applyLifecycle(target, cluster.Delete)
	target.appendActions("a@2", 1, 1)
	moveVerdicts(target, next, 3)
	applyLifecycle(next, cluster.Adopt)
	for _, store := range []*testStore{target, next} {
		store.restoreFromCheckpoint()
		store.advanceDays(89)
		require.True(t, hasCopy(store, "a"))
	}
	next.advanceDays(1)
	require.False(t, hasCopy(next, "a"))
	require.True(t, hasCopy(next, "a@2"))

	// A cluster that moves here replaces a deleted one of the same name.
	moveVerdicts(source, target, 4)
	target.advanceDays(2)
	require.True(t, hasCopy(target, "a"))
	applyLifecycle(target, cluster.Delete)
	target.advanceDays(91)
	require.False(t, hasCopy(target, "a"))
}
