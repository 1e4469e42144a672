package client

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestClientLearnsAnEarlierRouteFromARestoredDirectory(t *testing.T) {
	for name, sendRequest := range map[string]func(context.Context, *Client) error{
		"Send": func(ctx context.Context, c *Client) error { return c.Send(ctx, newActions("eu-1", 1)) },
		"Query": func(ctx context.Context, c *Client) error {
			return c.fetchDocument(ctx, "eu-1", newQuery("/v1/status", nil), new(api.Status))
		},
	} {
		t.Run(name, func(t *testing.T) {
			europe, america := startFakeNode(t), startFakeNode(t)
			restored := api.CellMap{Revision: 1, Directory: "europe", Cells: []api.Cell{
				{Name: "europe", Servers: []string{europe.URL}, Default: true}, {Name: "america", Servers: []string{america.URL}},
			}}
			europe.setHandler(func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Path {
				case "/v1/cells":
					writeReply(w, http.StatusOK, restored)
				case "/v1/status":
					writeReply(w, http.StatusOK, api.Status{})
				default:
					europe.acknowledgeActions(w, readActions(r))
				}
			})
			america.setHandler(func(w http.ResponseWriter, _ *http.Request) {
				writeReply(w, http.StatusMisdirectedRequest, api.Error{CellMap: &restored})
			})
			lost := restored
			lost.Revision, lost.Moves = 5, map[string]api.Move{"eu-1": {From: "europe", To: "america", Generation: 1, Done: true}}
			c := newTestClient(t, Options{}, america)
			require.NoError(t, c.updateRoutes(&lost))
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			require.NoError(t, sendRequest(ctx, c))
			require.Eventually(t, func() bool { return c.routes.Load().CellMap().Revision == restored.Revision }, waitTimeout, time.Millisecond)
		})
	}
}

func TestConcurrentRouteRefreshesDoNotModifyThePublishedCluster(t *testing.T) {
	c := newTestClient(t, Options{}, startFakeNode(t))
	clusters := []string{"eu-1", "eu-2", "us-1", "us-2"}
	var refreshes sync.WaitGroup
	for _, cluster := range clusters {
		refreshes.Go(func() {
			for range 20_000 {
				c.refreshRoutes(t.Context(), cluster, c.homePool)
			}
		})
	}
	refreshes.Wait()
	require.True(t, c.hasSeveralClusters.Load())
	require.Contains(t, clusters, *c.refreshedCluster.Load())
}
