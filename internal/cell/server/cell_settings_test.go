package server

import (
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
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

func TestCellWithAnOpenIncidentIsNotRemoved(t *testing.T) {
	cells := startCells(t, 2)
	require.NoError(t, cells[1].applyConfig(t, buildWebhookConfig(config.WebhookIncidents), false))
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
