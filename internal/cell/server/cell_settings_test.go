package server

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func (s *testServer) applyOwnConfig(t *testing.T, settings config.Config) {
	t.Helper()
	_, revision := s.node.GetRevisedConfig()
	require.NoError(t, s.node.ApplyConfig(t.Context(), &settings, revision))
}

func buildWebhookConfig(mode config.WebhookMode) config.Config {
	return config.Config{Receivers: []config.Receiver{{Name: "hook", Webhook: &config.Webhook{URL: "https://hook.invalid/", SigningSecret: "key", Mode: mode}}}}
}

func TestTargetAppliesTheFleetConfigurationBeforeItCopiesVerdicts(t *testing.T) {
	cells := startCells(t, 2)
	cells[0].checkActions(t, formatOvercommit("c", 1))
	_, revision := cells[0].node.GetRevisedConfig()
	shared := &config.Config{Retention: config.Retention{VerdictAge: config.Duration(1000 * time.Hour)}}
	require.NoError(t, cells[0].handler.mover.ShareConfig(t.Context(), shared, revision))
	request := fleet.HistoryRequest{Move: api.Move{Generation: 1, From: "c1", To: "c2"}, SourceID: cells[0].node.GetCellID()}
	require.NoError(t, cells[1].handler.mover.CopyHistory(t.Context(), "c", request))
	require.Equal(t, shared.Retention, cells[1].node.Config().Retention)
}

func TestTargetAppliesAFleetConfigurationFromJustBeforeTheFence(t *testing.T) {
	cells := startCells(t, 3)
	cells[0].checkActions(t, formatOvercommit("c", 1))
	_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
	require.NoError(t, err)
	shared := &config.Config{ExpectedClusters: []string{"c"}}
	shareConfig := sync.OnceFunc(func() {
		_, revision := cells[0].node.GetRevisedConfig()
		assert.NoError(t, cells[0].handler.mover.ShareConfig(t.Context(), shared, revision))
	})
	cells[1].node.setInterceptor(func(method string, call func() error) error {
		if method == fmt.Sprint("ProposeLifecycle ", cluster.Fence) {
			shareConfig()
		}
		return call()
	})
	_, err = cells[1].client.MoveCluster(t.Context(), "c", "c3")
	require.NoError(t, err)
	require.Equal(t, shared.ExpectedClusters, cells[2].node.Config().ExpectedClusters)
}

func TestMoveToACellWithoutAReceiverOfIncidentsIsRefused(t *testing.T) {
	cells := startCells(t, 2)
	cells[0].checkActions(t, formatOvercommit("c", 1))
	cells[0].applyOwnConfig(t, buildWebhookConfig(config.WebhookIncidents))
	onlyViolations := buildWebhookConfig(config.WebhookIncidents)
	onlyViolations.Receivers[0].Filter.Rules = rules.ListNames()
	for _, settings := range []config.Config{buildWebhookConfig(config.WebhookAlerts), onlyViolations} {
		cells[1].applyOwnConfig(t, settings)
		_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
		require.ErrorContains(t, err, "receivers (none gets the incidents of ")
	}
	cells[1].applyOwnConfig(t, buildWebhookConfig(""))
	_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
	require.NoError(t, err)
}

func TestDrainThatShortensTheRetentionOfAlertsIsRefused(t *testing.T) {
	cells := startCells(t, 2)
	short := config.Config{Retention: config.Retention{AlertAge: config.Duration(time.Hour)}}
	setState := func(state api.CellState) error {
		reconcileCells(t, cells...)
		return cells[0].client.ChangeCell(t.Context(), "c2", api.CellChange{State: state})
	}
	cells[0].applyOwnConfig(t, short)
	require.ErrorContains(t, setState(api.CellDraining), "retention.alert_age")
	cells[1].applyOwnConfig(t, short)
	require.NoError(t, setState(api.CellDraining))
	require.NoError(t, setState(api.CellClosed))
	cells[1].applyOwnConfig(t, config.Config{})
	require.ErrorContains(t, setState(api.CellRemoved), "retention.alert_age")
	cells[0].applyOwnConfig(t, config.Config{})
	require.NoError(t, setState(api.CellRemoved))
}

func TestNewClusterIsNotPlacedInACellWithoutItsReceivers(t *testing.T) {
	var cells []*testServer
	var cellMap api.CellMap
	for _, name := range []string{"c1", "c2"} {
		s := &testServer{Server: httptest.NewUnstartedServer(nil)}
		cells = append(cells, s)
		cellMap.Cells = append(cellMap.Cells, api.Cell{Name: name, Servers: []string{"http://" + s.Listener.Addr().String()}, Default: name == "c1", Shared: name == "c2"})
	}
	for index, s := range cells {
		s.start(t, Options{Ownership: fleet.NewOwnership(cellMap.Cells[index].Name, cellMap)})
	}
	initializeFleet(t, cells...)
	assignCluster := func(name string) string {
		require.NoError(t, cells[0].handler.mover.AssignClusters(t.Context(), []string{name}))
		return cells[0].handler.options.Ownership.Index().FindRoute(name).Cell
	}
	cells[0].applyOwnConfig(t, buildWebhookConfig(config.WebhookIncidents))
	require.Equal(t, "c1", assignCluster("first"))
	require.Equal(t, "c1", assignCluster("without-receiver"))
	cells[1].applyOwnConfig(t, buildWebhookConfig(config.WebhookAlerts))
	require.Equal(t, "c1", assignCluster("only-alerts"))
	filtered := buildWebhookConfig(config.WebhookIncidents)
	filtered.Receivers[0].Filter.Clusters = []string{"eu-*"}
	cells[1].applyOwnConfig(t, filtered)
	require.Equal(t, "c1", assignCluster("us-1"))
	// The home also keeps a cluster if the request for the load of c2 times out.
	for index, deadline := 0, time.Now().Add(waitTimeout); assignCluster(fmt.Sprint("eu-", index)) != "c2"; index++ {
		require.True(t, time.Now().Before(deadline), "cell c2 gets no cluster")
		time.Sleep(fleet.ReconcileInterval)
	}
}

func TestCellWithAnOpenIncidentIsNotRemoved(t *testing.T) {
	cells := startCells(t, 2)
	cells[1].applyOwnConfig(t, buildWebhookConfig(config.WebhookIncidents))
	command, err := json.Marshal(map[string]incident.DataLoss{"data_loss": {ID: 1, IsRecovery: true}})
	require.NoError(t, err)
	require.NoError(t, cells[1].node.Propose(t.Context(), incident.MachineName, command))
	for _, state := range []api.CellState{api.CellDraining, api.CellClosed} {
		require.NoError(t, cells[0].client.ChangeCell(t.Context(), "c2", api.CellChange{State: state}))
	}
	reconcileCells(t, cells...)
	revision := cells[0].handler.options.Ownership.Index().CellMap().Revision
	err = cells[0].handler.mover.ChangeCell(t.Context(), "c2", api.CellChange{State: api.CellRemoved}, revision)
	require.ErrorContains(t, err, "has the open incident cell:0:data-loss:")
}
