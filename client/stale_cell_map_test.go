package client

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestRemovedCellDoesNotHideAFailover(t *testing.T) {
	lost, removed, successor := startFakeNode(t), startFakeNode(t), startFakeNode(t)
	cells := []api.Cell{
		{Name: "lost", Servers: []string{lost.URL}, Default: true}, {Name: "removed", Servers: []string{removed.URL}}, {Name: "successor", Servers: []string{successor.URL}},
	}
	stale := api.CellMap{Revision: 1, Directory: "lost", Cells: cells}
	current := api.CellMap{Revision: 2, Directory: "successor", Cells: cells, Moves: map[string]api.Move{"eu-1": {Generation: 1, To: "successor", Done: true}}}
	removed.setHandler(func(w http.ResponseWriter, _ *http.Request) { writeReply(w, http.StatusOK, stale) })
	successor.setHandler(func(w http.ResponseWriter, _ *http.Request) { writeReply(w, http.StatusOK, current) })

	redirected, direct := newTestClient(t, Options{}, removed), newTestClient(t, Options{}, lost)
	require.NoError(t, redirected.updateRoutes(&stale))
	direct.fleetCopy.current.Store(&copiedCellMap{cells, "lost"})
	for _, source := range []*Client{redirected, direct} {
		// A request for the cell map has a short timeout.
		require.Eventually(t, func() bool {
			source.refreshRoutes(t.Context(), "eu-1", source.findPool("eu-1"))
			return source.findPool("eu-1").nodes[0].url == successor.URL
		}, waitTimeout, pollInterval)
	}
}
