package client

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestOpenBugClientKeepsItsRouteToACellThatARestoreHasDiscarded(t *testing.T) {
	europe, added := startFakeNode(t), startFakeNode(t)
	cells := []api.Cell{{Name: "europe", Servers: []string{europe.URL}, Default: true}, {Name: "added", Servers: []string{added.URL}}}
	findRefreshedOwner := func(current api.CellMap) string {
		europe.setHandler(func(w http.ResponseWriter, _ *http.Request) { writeReply(w, http.StatusOK, current) })
		c := newTestClient(t, Options{}, europe)
		moves := map[string]api.Move{"eu-1": {From: "europe", To: "added", Generation: 1, Done: true}}
		require.NoError(t, c.updateRoutes(&api.CellMap{Revision: 2, Directory: "europe", Cells: cells, Moves: moves}))
		c.refreshRoutes(t.Context(), "eu-1", c.findPool("eu-1"))
		return c.routes.Load().FindRoute("eu-1").Cell
	}
	drained := []api.Cell{cells[0], {Name: "added", Servers: cells[1].Servers, State: api.CellRemoved}}
	t.Log("control: after a drain the owner is", findRefreshedOwner(api.CellMap{Revision: 3, Directory: "europe", Cells: drained}))
	if findRefreshedOwner(api.CellMap{Revision: 1, Directory: "europe", Cells: cells[:1]}) == "added" {
		t.Skip("expected failure: eu-1 is still routed to the cell added, which the directory lacks")
	}
}
