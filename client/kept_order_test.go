package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// fakeFleet has archiving cells that share a cell map.
type fakeFleet struct {
	cellMap atomic.Pointer[api.CellMap]
	cells   map[string]*archivingCell
	urls    map[string]string
	// lostCells has the names of the cells that answer 503.
	lostCells sync.Map
}

func startFakeFleet(t *testing.T, names ...string) *fakeFleet {
	f := &fakeFleet{cells: map[string]*archivingCell{}, urls: map[string]string{}}
	for _, name := range names {
		cell := &archivingCell{t: t, watermark: api.Watermark{Grant: "fleet:1:signature:" + name, Pending: 2}}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch _, isLost := f.lostCells.Load(name); {
			case isLost:
				w.WriteHeader(http.StatusServiceUnavailable)
			case r.URL.Path == "/v1/cells":
				_ = json.NewEncoder(w).Encode(f.cellMap.Load())
			default:
				cell.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		f.cells[name], f.urls[name] = cell, server.URL
	}
	return f
}

// publishCellMap makes the first of names the default cell.
func (f *fakeFleet) publishCellMap(revision uint64, moves map[string]api.Move, names ...string) *api.CellMap {
	cellMap := &api.CellMap{Revision: revision, Directory: names[0], Moves: moves}
	for index, name := range names {
		cellMap.Cells = append(cellMap.Cells, api.Cell{Name: name, Servers: []string{f.urls[name]}, Default: index == 0})
	}
	f.cellMap.Store(cellMap)
	return cellMap
}

func (f *fakeFleet) newRedirectedClient(t *testing.T, home string) *Client {
	source := newTestClient(t, Options{Servers: []string{f.urls[home]}})
	require.NoError(t, source.updateRoutes(f.cellMap.Load()))
	return source
}

func (f *fakeFleet) listVersions(name string) []int64 {
	f.cells[name].mutex.Lock()
	defer f.cells[name].mutex.Unlock()
	return slices.Clone(f.cells[name].versions)
}

func TestSnapshotFollowsTheKeptActionsOfAMovedCluster(t *testing.T) {
	moved, remaining := newActions("moved", 1), newActions("remaining", 7)[6:]
	for name, kept := range map[string][]action.Action{"alone": moved, "in a batch of another cluster": slices.Concat(remaining, moved)} {
		t.Run(name, func(t *testing.T) {
			f := startFakeFleet(t, "a", "b")
			f.publishCellMap(1, nil, "a", "b")
			source := f.newRedirectedClient(t, "a")
			require.NoError(t, source.Send(t.Context(), kept))

			f.lostCells.Store("a", true)
			require.NoError(t, source.updateRoutes(f.publishCellMap(1, map[string]api.Move{"moved": {Generation: 1, From: "a", To: "b", Done: true}}, "a", "b")))
			require.NoError(t, source.Send(t.Context(), []action.Action{newSnapshot("moved", 5)}))
			require.Equal(t, []int64{1, 5}, slices.Compact(f.listVersions("b")))
		})
	}
}

func TestRedirectedClientFollowsAFailoverToALaterCell(t *testing.T) {
	f := startFakeFleet(t, "a", "b", "c")
	f.publishCellMap(1, nil, "a", "b")
	source := f.newRedirectedClient(t, "a")
	f.lostCells.Store("b", true)
	f.publishCellMap(2, nil, "a", "c")
	require.NoError(t, source.Send(t.Context(), newActions("eu-1", 1)))
	require.Eventually(t, func() bool { return source.routes.Load().CellMap().Revision == 2 }, waitTimeout, pollInterval)

	f.lostCells.Store("a", true)
	f.publishCellMap(3, nil, "c")
	require.Eventually(t, func() bool { return slices.Contains(f.listVersions("c"), 1) }, waitTimeout, pollInterval)
}

func TestSnapshotExpectsTheGrantOfTheFleetThatItsCellHasJoined(t *testing.T) {
	c := startArchivingCell(t, 0)
	var hasJoined atomic.Bool
	var expectedGrant atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hasJoined.Load() {
			w.Header().Set(api.HeaderFormerGrant, "fleet:9:signature:")
		}
		if grant := r.Header.Get(api.HeaderExpectedGrant); grant != "" {
			expectedGrant.Store(grant)
		}
		c.ServeHTTP(w, r)
	}))
	defer server.Close()
	c.client = newTestClient(t, Options{Servers: []string{server.URL}})
	c.send("eu-1", 1)
	c.startInstance("joined", 1, true)
	hasJoined.Store(true)
	c.send("eu-1", 2)
	require.NoError(t, c.client.Send(t.Context(), []action.Action{newSnapshot("eu-1", 3)}))
	require.Equal(t, "joined:1:signature:", expectedGrant.Load())
}
