package server

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/scope"
	"github.com/to-harbor/plimsoll/internal/security"
)

func TestConnectionsWithoutATokenCannotLockOutOthers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	secret, err := security.CreateToken(path, security.Token{Name: "a", Role: security.RoleRead})
	require.NoError(t, err)
	tokens, err := security.LoadTokenSet(path)
	require.NoError(t, err)
	s := &Server{options: Options{Tokens: tokens}}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := s.authorizeRequest(w, r, accessRead); err != nil {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	server.Listener = newSocketListener(server.Listener, 2)
	server.Start()
	defer server.Close()
	connect := func() net.Conn {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
		return connection
	}
	requireStatusCode := func(connection net.Conn, secret string, expected int) {
		_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "+secret+"\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, expected, response.StatusCode)
	}
	oldest, anonymous := connect(), connect()
	requireStatusCode(oldest, secret, http.StatusOK)
	requireStatusCode(anonymous, "wrong", http.StatusUnauthorized)

	requireStatusCode(connect(), secret, http.StatusOK)
	_, err = anonymous.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	requireStatusCode(oldest, secret, http.StatusOK)
}

func TestEmptyParameterIsRefused(t *testing.T) {
	s := startServer(t, Options{})
	for _, requestLine := range []string{"GET /v1/alerts?tenant=", "GET /v1/incidents?node=%20", "GET /v1/findings?cluster=", "GET /v1/alerts?since"} {
		requireReply(t, s.sendRequest(requestLine, nil), http.StatusBadRequest, "is empty")
	}
	requireReply(t, s.sendRequest("GET /v1/alerts?after=", nil), http.StatusOK, "")
	requireReply(t, s.sendRequest("GET /console/incidents?tenant=", nil), http.StatusOK, "")
}

func TestTenantGetsNoCountsOfOthersIfItsOwnAreUnknown(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatSharedBreaches("eu-1"))
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), scopeKey{}, &scope.Scope{Tenants: []string{"absent"}}))
	cancel()
	selected := s.handler.selectStatus(ctx, api.Status{Clusters: []api.ClusterStatus{
		{Cluster: "eu-1", State: api.StateCurrent, Findings: []api.FindingCount{{Rule: api.RuleNodeOvercommit, Count: 2}}},
	}}).Clusters[0]
	require.Empty(t, selected.Findings)
	require.Equal(t, api.StateUnchecked, selected.State)
	require.Equal(t, api.ReasonFindingsUncounted, selected.Reason)
}

func TestRequestWithALargeTokenIsRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handler, served := startServer(t, Options{}).handler, make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { served <- handler.Serve(ctx, listener) }()
	defer func() {
		cancel()
		require.NoError(t, <-served)
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String()+"/healthz", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+strings.Repeat("a", 24<<10))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}
