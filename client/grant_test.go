package client

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

func TestClientTakesTheCellMapOfALaterTerm(t *testing.T) {
	europe, added := startFakeNode(t), startFakeNode(t)
	cells := []api.Cell{{Name: "europe", Servers: []string{europe.URL}, Default: true}, {Name: "added", Servers: []string{added.URL}}}
	moves := map[string]api.Move{"eu-1": {From: "europe", To: "added", Generation: 1, Done: true}}
	discarded := api.CellMap{Term: 10, Revision: 2, Directory: "europe", Cells: cells, Moves: moves}
	europe.setHandler(func(w http.ResponseWriter, _ *http.Request) {
		writeReply(w, http.StatusOK, api.CellMap{Term: 20, Revision: 1, Directory: "europe", Cells: cells[:1]})
	})
	c := newTestClient(t, Options{}, europe)
	require.NoError(t, c.updateRoutes(&discarded))
	c.refreshRoutes(t.Context(), "eu-1", c.findPool("eu-1"))
	require.Equal(t, "europe", c.routes.Load().FindRoute("eu-1").Cell)
	require.NoError(t, c.updateRoutes(&discarded))
	require.Equal(t, "europe", c.routes.Load().FindRoute("eu-1").Cell, "the map of the earlier term has a higher revision")
}

func TestClientRefusesAReplyOfAnEarlierTerm(t *testing.T) {
	server, authority := startFakeNode(t), membership.Authority{Key: "key"}
	c := newTestClient(t, Options{}, server)
	swapLease := func(replied membership.Token) (sent string, err error) {
		headers := make(chan string, 1)
		server.setHandler(func(w http.ResponseWriter, r *http.Request) {
			headers <- r.Header.Get(api.HeaderGrant)
			w.Header().Set(api.HeaderGrant, replied.String())
			writeReply(w, http.StatusOK, api.Lease{})
		})
		_, err = c.SwapLease(t.Context(), "eu-1", api.Lease{})
		return <-headers, err
	}
	_, err := swapLease(authority.IssueToken("a", 20))
	require.NoError(t, err)
	sent, err := swapLease(authority.IssueToken("a", 10))
	require.ErrorIs(t, err, errEarlierTerm)
	require.True(t, IsRetryable(err))
	require.Equal(t, authority.IssueToken("a", 20).String(), sent)
	for _, unrelated := range []membership.Token{authority.IssueToken("b", 10), membership.Authority{Key: "other"}.IssueToken("a", 10)} {
		_, err = swapLease(unrelated)
		require.NoError(t, err)
	}
}
