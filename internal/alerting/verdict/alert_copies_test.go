package verdict

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestStormEvictsNoAlertOfAnotherCluster(t *testing.T) {
	const alertBytes, quietCount = 100_000, 80
	store := newTestStore(t, Options{})
	store.SetRetention(config.Retention{AlertBytes: alertBytes})
	store.appendActions("quiet", 70, 70)
	for range 10 {
		store.appendActions("quiet@2", 1, 1)
		store.appendResults("noisy", 30, 10, 10)
	}
	store.restoreFromCheckpoint()
	require.LessOrEqual(t, store.Usage().Alerts.RetainedBytes, int64(alertBytes))
	_, err := store.FindAlert("noisy", 1)
	require.ErrorIs(t, err, ErrExpired)
	for _, name := range []string{"", "noisy"} {
		_, err = store.ListAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: name}, After: 1})
		require.ErrorIs(t, err, ErrExpired, "a cursor must not skip alerts")
	}

	filter := api.AlertFilter{Cluster: "quiet"}
	all, err := store.ListAlerts(api.AlertQuery{AlertFilter: filter})
	require.NoError(t, err)
	require.Len(t, all, quietCount)
	for index, expected := range all {
		line, err := store.FindAlert(expected.Cluster, expected.Version)
		require.NoError(t, err)
		require.Contains(t, string(line), `"`+expected.ID+`"`)
		page, err := store.ListAlerts(api.AlertQuery{AlertFilter: filter, After: expected.Seq - 1, Limit: 1})
		require.NoError(t, err)
		require.Equal(t, all[index:index+1], page)
		newest, err := store.ListAlerts(api.AlertQuery{AlertFilter: filter, Newest: quietCount - index})
		require.NoError(t, err)
		require.Equal(t, all[index:], newest)
	}
	for _, query := range []api.AlertQuery{{}, {After: 1}, {Newest: 10_000}} {
		query.SkipExpired = true
		listed, err := store.ListAlerts(query)
		require.NoError(t, err)
		require.True(t, slices.IsSortedFunc(listed, func(a, b api.Alert) int { return cmp.Compare(a.Seq, b.Seq) }))
		require.Equal(t, all[query.After:], slices.DeleteFunc(listed, func(alert api.Alert) bool { return alert.Cluster == "noisy" }))
	}
	deliverable, err := store.ListRetainedAlerts(0, 256)
	require.NoError(t, err)
	require.Equal(t, all[:71], deliverable)

	store.advanceDays(40)
	_, err = store.FindAlert("quiet", 1)
	require.NoError(t, err, "the alert outlives its verdict")
	store.advanceDays(53)
	_, err = store.FindAlert("quiet", 1)
	require.ErrorIs(t, err, ErrExpired)
	require.Zero(t, store.Usage().Alerts.RetainedBytes)
	block, err := store.store.GetFirst(kv.Key(copiesOwner), kv.Key(copiesOwner).PrefixEnd())
	require.NoError(t, err)
	require.Nil(t, block)
}
