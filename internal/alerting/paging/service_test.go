package paging

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

type storeNode struct {
	Node
	store *verdict.Store
}

func (n storeNode) Verdicts() (*verdict.Store, error) { return n.store, nil }

func TestExpiryOfEveryAlertIsNoReadError(t *testing.T) {
	store, err := verdict.Open("", verdict.Options{Storage: kv.Options{FS: vfs.NewMem()}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()
	store.SetRetention(config.Retention{AlertBytes: 1})
	epoch := cluster.EpochOutcome{Cluster: "c", Evaluated: []int64{1}, Documents: cluster.Documents{Alerts: []api.Alert{{ID: "c:1", Version: 1}}}}
	_, err = store.Apply(&cluster.Result{Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}}, time.Now())
	require.NoError(t, err)

	reader := cell{Node: storeNode{store: store}}
	alerts, err := reader.ReadAlerts(0, 1)
	require.NoError(t, err, "the sender would retry for ever, and never count the alert as dropped")
	require.Empty(t, alerts)
	_, err = reader.ReadAlerts(1, 2)
	require.ErrorContains(t, err, "no alert 2 yet")
}
