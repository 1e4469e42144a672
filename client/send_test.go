package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

func TestOnlyABareHostGetsTheDefaultPort(t *testing.T) {
	for server, expectedURL := range map[string]string{
		"localhost":         "http://localhost:7420",
		"[::1]":             "http://[::1]:7420",
		"localhost:80":      "http://localhost:80",
		"https://localhost": "https://localhost",
	} {
		actualURL, err := new(Client).normalizeServerURL(server)
		require.NoError(t, err)
		require.Equal(t, expectedURL, actualURL)
	}
}

func TestNewValidatesOptions(t *testing.T) {
	for expectedError, options := range map[string]Options{
		"no server URL":                {},
		"invalid server URL":           {Servers: []string{"ftp://127.0.0.1:1"}},
		"must not contain credentials": {Servers: []string{"http://user:hunter2@127.0.0.1:1"}},
		"unknown encoding":             {Servers: []string{"127.0.0.1:1"}, Encoding: "xml"},
	} {
		_, err := New(options)
		require.ErrorContains(t, err, expectedError)
		require.NotContains(t, err.Error(), "hunter2")
	}
	c, err := New(Options{Servers: []string{"127.0.0.1:1/"}, TLS: &tls.Config{}})
	require.NoError(t, err)
	require.Equal(t, "https://127.0.0.1:1", c.homePool.nodes[0].url)
}

func TestSendSplitsAndDeliversEveryEncoding(t *testing.T) {
	actions := newActions("eu-1", 12000)
	for _, options := range []Options{{}, {Encoding: EncodingJSON}, {Compress: true}, {Encoding: EncodingJSON, Compress: true}} {
		n := startFakeNode(t)
		require.NoError(t, newTestClient(t, options, n).Send(t.Context(), actions))
		require.Equal(t, sortIDs(actions), listIDs(false, n))
		require.Greater(t, n.postCount.Load(), int64(1))
	}
}

func TestSendAvoidsPausedNodeUntilItIsReady(t *testing.T) {
	paused, healthy := startFakeNode(t).setHandler(blockUntilCancelled), startFakeNode(t)
	c := newTestClient(t, Options{HedgeDelay: 2 * time.Second}, paused, healthy)
	actions := newActions("eu-1", 20)
	for single := range slices.Chunk(actions, 1) {
		require.NoError(t, c.Send(t.Context(), single))
	}
	require.Equal(t, sortIDs(actions), listIDs(false, healthy))
	require.EqualValues(t, maxLostHedges, paused.postCount.Load())

	paused.setHandler(nil)
	require.Eventually(t, func() bool {
		return c.Send(t.Context(), actions) == nil && len(listIDs(false, paused)) > 0
	}, waitTimeout, pollInterval)
}

func TestSeparateLostRequestsDoNotMakeANodeAvoided(t *testing.T) {
	lossy, healthy := startFakeNode(t), startFakeNode(t)
	c := newTestClient(t, Options{HedgeDelay: time.Second}, lossy, healthy)
	for _, handler := range []http.HandlerFunc{blockUntilCancelled, nil, blockUntilCancelled} {
		lossy.setHandler(handler)
		for postCount := lossy.postCount.Load(); lossy.postCount.Load() == postCount; {
			require.NoError(t, c.Send(t.Context(), newActions("eu-1", 1)))
		}
		require.False(t, c.homePool.nodes[0].isAvoided())
	}
}

func sendConcurrently(ctx context.Context, c *Client, actions []action.Action) error {
	var senders errgroup.Group
	for single := range slices.Chunk(actions, 1) {
		senders.Go(func() error { return c.Send(ctx, single) })
	}
	return senders.Wait()
}

func TestSlowCellGetsOnlyTheBudgetedHedges(t *testing.T) {
	const requestCount, budget = 60, 2
	nodes := []*fakeNode{startFakeNode(t), startFakeNode(t), startFakeNode(t)}
	for _, n := range nodes {
		n.setHandler(blockUntilCancelled)
	}
	c := newTestClient(t, Options{HedgeDelay: time.Millisecond}, nodes...)
	c.homePool.hedgeBudget = rate.NewLimiter(0, budget)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, sendConcurrently(ctx, c, newActions("eu-1", requestCount)), context.DeadlineExceeded)
	require.LessOrEqual(t, nodes[0].postCount.Load()+nodes[1].postCount.Load()+nodes[2].postCount.Load(), int64(requestCount+budget))
}

func TestHedgeThatWinsIsRefunded(t *testing.T) {
	paused, healthy := startFakeNode(t).setHandler(blockUntilCancelled), startFakeNode(t)
	c := newTestClient(t, Options{}, paused, healthy)
	c.homePool.hedgeBudget = rate.NewLimiter(0, 1)
	body, err := c.homePool.execute(t.Context(), &request{method: http.MethodPost, hedgeDelay: time.Millisecond, isBatch: true})
	require.NoError(t, err)
	require.NoError(t, body.Close())
	require.True(t, c.homePool.takeHedge())
	require.False(t, c.homePool.takeHedge())
}

func TestBulkBatchIsHedgedOnlyIfItsNodeAcknowledgesNoOthers(t *testing.T) {
	c := newTestClient(t, Options{}, startFakeNode(t), startFakeNode(t))
	busy, idle := c.homePool.nodes[0], c.homePool.nodes[1]
	call := &hedgedCall{pool: c.homePool, request: &request{hedgeDelay: time.Hour, isBatch: true}, inFlight: map[*node]attempt{busy: {}}}
	busy.acknowledgedAt.Store(new(time.Now()))
	require.False(t, call.mayAttempt(idle))
	busy.acknowledgedAt.Store(new(time.Now().Add(-2 * time.Hour)))
	require.True(t, call.mayAttempt(idle))
}

func TestRequestsLeaveAnAvoidedNodeWithoutBudget(t *testing.T) {
	paused, healthy := startFakeNode(t).setHandler(blockUntilCancelled), startFakeNode(t)
	c := newTestClient(t, Options{}, paused, healthy)
	c.homePool.hedgeBudget = rate.NewLimiter(0, maxLostHedges)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var senders errgroup.Group
	for range 20 {
		senders.Go(func() error {
			// The request has no timeout, so only a hedge completes it.
			body, err := c.homePool.execute(ctx, &request{method: http.MethodPost, hedgeDelay: 2 * time.Second, isBatch: true})
			if err == nil {
				err = body.Close()
			}
			return err
		})
	}
	require.NoError(t, senders.Wait())
}

func TestSendRetriesOneNodeWhileAnotherHangs(t *testing.T) {
	for _, code := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		paused, refusing := startFakeNode(t).setHandler(blockUntilCancelled), startFakeNode(t)
		refusing.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if refusing.postCount.Load() == 3 {
				refusing.setHandler(nil)
			}
			refuseWithCode(code)(w, r)
		})
		require.NoError(t, newTestClient(t, Options{}, paused, refusing).Send(t.Context(), newActions("eu-1", 1)))
		require.EqualValues(t, 4, refusing.postCount.Load())
		require.EqualValues(t, 1, paused.postCount.Load())
	}
}

func TestSendReturnsPermanentRefusal(t *testing.T) {
	for _, code := range []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusRequestEntityTooLarge} {
		n := startFakeNode(t).setHandler(refuseWithCode(code))
		var statusError *StatusError
		require.ErrorAs(t, newTestClient(t, Options{}, n).Send(t.Context(), newActions("eu-1", 1)), &statusError)
		require.Equal(t, &StatusError{n.URL, code, api.Error{Message: "refused by the fake node", Line: 3}}, statusError)
		require.EqualValues(t, 1, n.postCount.Load())
	}
}

func TestSendRejectsSuccessWithoutAcknowledgement(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	proxy := startFakeNode(t)
	proxy.setHandler(func(w http.ResponseWriter, _ *http.Request) {
		if proxy.postCount.Load() == 2 {
			cancel()
		}
		_, _ = io.WriteString(w, "<html>Sign in</html>")
	})
	err := newTestClient(t, Options{}, proxy).Send(ctx, newActions("eu-1", 1))
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "not an acknowledgement")
}

// startFakeCells returns two cells of one node that redirect each other's clusters.
func startFakeCells(t *testing.T) (europe, america *fakeNode) {
	europe, america = startFakeNode(t), startFakeNode(t)
	cellMap := api.CellMap{Cells: []api.Cell{
		{Name: "europe", Servers: []string{europe.URL}, Clusters: []string{"eu-*"}},
		{Name: "america", Servers: []string{america.URL}, Default: true},
	}}
	index := cellmap.NewIndex(cellMap)
	for name, n := range map[string]*fakeNode{"europe": europe, "america": america} {
		n.setHandler(func(w http.ResponseWriter, r *http.Request) {
			actions := readActions(r)
			if slices.ContainsFunc(actions, func(a action.Action) bool { return index.FindRoute(a.Cluster).Cell != name }) {
				writeReply(w, http.StatusMisdirectedRequest, api.Error{CellMap: &cellMap})
				return
			}
			n.acknowledgeActions(w, actions)
		})
	}
	return europe, america
}

func TestSendGoesStraightToOwnerAfterOneRedirect(t *testing.T) {
	europe, america := startFakeCells(t)
	c := newTestClient(t, Options{Compress: true}, europe)
	european, american := newActions("eu-1", 3), newActions("us-1@2", 3)
	for range 2 {
		require.NoError(t, c.Send(t.Context(), slices.Concat(european, american)))
	}
	require.Equal(t, sortIDs(european), listIDs(false, europe))
	require.Equal(t, sortIDs(american), listIDs(false, america))
	require.EqualValues(t, 3, europe.postCount.Load())
	require.EqualValues(t, 2, america.postCount.Load())
}

func TestRedirectCannotDowngradeToPlainHTTP(t *testing.T) {
	c, err := New(Options{Servers: []string{"https://127.0.0.1:1"}})
	require.NoError(t, err)
	err = c.updateRoutes(&api.CellMap{Cells: []api.Cell{{Name: "plain", Servers: []string{"http://127.0.0.1:2"}}}})
	require.ErrorContains(t, err, "refusing a redirect from https")
}

func TestUntrustedCertificatesEndOnlyACallThatCannotSucceed(t *testing.T) {
	untrusted := &fakeNode{Server: httptest.NewUnstartedServer(nil)}
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	stopped, healthy := startFakeNode(t), startFakeNode(t)
	stopped.Close()
	send := func(c *Client, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return c.Send(ctx, newActions("eu-1", 1))
	}
	for _, nodes := range [][]*fakeNode{{untrusted}, {untrusted, stopped, untrusted}} {
		err := send(newTestClient(t, Options{}, nodes...), waitTimeout)
		require.ErrorAs(t, err, new(x509.UnknownAuthorityError))
		require.NotErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, IsRetryable(err))
	}

	c := newTestClient(t, Options{}, untrusted, untrusted, healthy)
	require.NoError(t, send(c, waitTimeout))
	healthy.Close()
	require.ErrorIs(t, send(c, 300*time.Millisecond), context.DeadlineExceeded, "a cell that has replied may be rotating its certificates")
	require.NoError(t, c.updateRoutes(&api.CellMap{Cells: []api.Cell{{Name: "other", Servers: []string{untrusted.URL}, Default: true}}}))
	require.ErrorIs(t, send(c, 300*time.Millisecond), context.DeadlineExceeded, "a redirect does not reset that")
}

// BenchmarkSmallRequest includes a server that only discards the body. Run it with -cpu 1 to measure CPU time.
func BenchmarkSmallRequest(b *testing.B) {
	c, err := New(Options{Servers: []string{startDiscardingServer(b)}})
	require.NoError(b, err)
	actions := newActions("eu-1", 5)
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, c.Send(b.Context(), actions))
	}
}
