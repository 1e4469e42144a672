package server

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func (s *testServer) getConfigRevision(t *testing.T) uint64 {
	t.Helper()
	revision, err := s.client.GetConfigRevision(t.Context())
	require.NoError(t, err)
	return revision
}

// applyConfig does what 'plimsoll config apply' does.
func (s *testServer) applyConfig(t *testing.T, settings config.Config, isForFleet bool) error {
	t.Helper()
	return s.client.ApplyConfig(t.Context(), settings, client.ConfigChange{ExpectedRevision: s.getConfigRevision(t), ForFleet: isForFleet})
}

// startDefaultCells starts cells that all take unpinned clusters.
func startDefaultCells(t *testing.T, cellCount int) []*testServer {
	var cells []*testServer
	var cellMap api.CellMap
	for index := range cellCount {
		s := &testServer{Server: httptest.NewUnstartedServer(nil)}
		cells = append(cells, s)
		cellMap.Cells = append(cellMap.Cells, api.Cell{Name: fmt.Sprint("c", index+1), Servers: []string{"http://" + s.Listener.Addr().String()}, Default: true})
	}
	for index, s := range cells {
		s.start(t, Options{Ownership: fleet.NewOwnership(cellMap.Cells[index].Name, cellMap)})
	}
	initializeFleet(t, cells...)
	return cells
}

func TestConfigurationHasOneRevisionInEveryCell(t *testing.T) {
	cells := startCells(t, 2)
	cells[0].applyOwnConfig(t, config.Config{})
	require.NoError(t, cells[0].applyConfig(t, config.Config{ExpectedClusters: []string{"first"}}, true))
	staleRevision := cells[0].getConfigRevision(t)
	require.Equal(t, staleRevision, cells[1].getConfigRevision(t))
	require.NoError(t, cells[0].applyConfig(t, config.Config{ExpectedClusters: []string{"later"}}, true))
	for _, s := range cells {
		err := s.client.ApplyConfig(t.Context(), config.Config{}, client.ConfigChange{ExpectedRevision: staleRevision, ForFleet: true})
		require.Equal(t, http.StatusConflict, client.GetStatusCode(err))
		require.Equal(t, []string{"later"}, s.node.Config().ExpectedClusters)
	}
}

func TestConfigurationOfAnyCellAppliesToAll(t *testing.T) {
	cells := startCells(t, 2)
	for index, s := range cells {
		settings := config.Config{ExpectedClusters: []string{fmt.Sprint("eu-", index)}}
		require.NoError(t, s.applyConfig(t, settings, false))
		reconcileCells(t, cells...)
		require.Equal(t, settings.ExpectedClusters, cells[1-index].node.Config().ExpectedClusters)
	}
}

func TestCellsWithDifferentConfigurationsKeepThemUntilTheyAreMerged(t *testing.T) {
	cells := startCells(t, 3)
	cells[0].checkActions(t, formatOvercommit("c", 1))
	paging := buildWebhookConfig(config.WebhookIncidents)
	cells[0].applyOwnConfig(t, paging)
	cells[1].applyOwnConfig(t, config.Config{Retention: config.Retention{AlertAge: config.Duration(time.Hour)}})
	cells[2].applyOwnConfig(t, paging)

	const guidance = "in the groups {c1, c3} and {c2}: print each with 'plimsoll config get'"
	require.ErrorContains(t, cells[0].applyConfig(t, paging, false), guidance)
	require.ErrorContains(t, cells[0].client.ChangeCell(t.Context(), "c2", api.CellChange{State: api.CellDraining}), guidance)
	_, err := cells[0].client.MoveCluster(t.Context(), "c", "c2")
	require.ErrorContains(t, err, "cell c2 has another configuration than cluster c")
	_, err = cells[0].client.MoveCluster(t.Context(), "c", "c3")
	require.NoError(t, err)
	cells[2].checkActions(t, formatOvercommit("c", 2))

	require.NoError(t, cells[0].applyConfig(t, paging, true))
	_, err = cells[2].client.MoveCluster(t.Context(), "c", "c2")
	require.NoError(t, err)
	require.Equal(t, paging.Receivers, cells[1].node.Config().Receivers)
}

func TestNewClusterGoesToTheCellWhoseOwnConfigurationExpectsIt(t *testing.T) {
	cells := startDefaultCells(t, 2)
	name := "c"
	for cells[0].handler.options.Ownership.Index().FindRoute(name).Cell != "c1" {
		name += "c"
	}
	cells[1].applyOwnConfig(t, config.Config{ExpectedClusters: []string{name}})
	require.NoError(t, cells[0].handler.mover.AssignClusters(t.Context(), []string{name}))
	require.Equal(t, "c2", cells[0].handler.options.Ownership.Index().FindRoute(name).Cell)
}

func TestRetentionThatDeletesTheDataOfAnotherCellNeedsAConfirmation(t *testing.T) {
	cells := startCells(t, 2)
	short := config.Config{Retention: config.Retention{AlertAge: config.Duration(time.Minute)}}
	cells[0].applyOwnConfig(t, short)
	require.ErrorContains(t, cells[0].applyConfig(t, short, true), "in cell c2, retention.alert_age of 1m")
}
