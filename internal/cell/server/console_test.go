package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleViewsOfMovedCluster(t *testing.T) {
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	source.checkActions(t, formatOvercommit("eu-1", 1))
	_, err := source.client.MoveCluster(t.Context(), "eu-1", "c2")
	require.NoError(t, err)

	t.Run("FormerCellNamesOwner", func(t *testing.T) {
		for _, path := range []string{"overview?cluster=eu-1", "alerts?cluster=eu-1", "incidents/eu-1:2:node-overcommit"} {
			requireReply(t, source.sendRequest("GET /console/"+path, nil), http.StatusMisdirectedRequest, "owned by cell c2")
		}
		requireReply(t, source.sendRequest("GET /console/alerts/eu-1:2", nil), http.StatusOK, "Whether it still stands is unknown")
	})
	t.Run("OwnerShowsAlertOfFormerCell", func(t *testing.T) {
		requireReply(t, target.sendRequest("GET /console/alerts/eu-1:2", nil), http.StatusOK, "over-committed")
		requireReply(t, target.sendRequest("GET /console/alerts/eu-1:1", nil), http.StatusNotFound, "not found")
	})
}
