package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/security"
)

var pathParameters = strings.NewReplacer("{$}", "", "{id}", "eu-1:2", "{cluster}", "eu-1", "{name}", "console.js")

// startSecuredServer returns a server and an Authorization header for each role. The write token covers eu-1.
func startSecuredServer(t *testing.T) (*testServer, map[security.Role]string) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	authorizations := map[security.Role]string{}
	for role, clusters := range map[security.Role][]string{security.RoleWrite: {"eu-1"}, security.RoleRead: nil, security.RoleOperator: nil, security.RoleAdmin: nil} {
		secret, err := security.CreateToken(path, security.Token{Name: string(role), Role: role, Clusters: clusters})
		require.NoError(t, err)
		authorizations[role] = "Bearer " + secret
	}
	tokens, err := security.LoadTokenSet(path)
	require.NoError(t, err)
	return startServer(t, Options{Tokens: tokens}), authorizations
}

// The roles of the route table are checked against the OpenAPI file in TestOpenAPIListsEveryRouteWithItsRole.
func TestEveryRouteRefusesMissingWrongAndUnderPrivilegedTokens(t *testing.T) {
	s, authorizations := startSecuredServer(t)
	allowedRoles := map[access][]security.Role{
		accessAnyToken: {security.RoleWrite, security.RoleRead, security.RoleOperator, security.RoleAdmin},
		accessWrite:    {security.RoleWrite, security.RoleAdmin},
		accessRead:     {security.RoleRead, security.RoleOperator, security.RoleAdmin},
		accessOperator: {security.RoleOperator, security.RoleAdmin},
		accessAdmin:    {security.RoleAdmin},
	}
	var publicPatterns []string
	for _, route := range s.handler.listRoutes() {
		requestLine := pathParameters.Replace(route.pattern)
		if route.access == accessPublic {
			publicPatterns = append(publicPatterns, route.pattern)
			expectedCode := http.StatusOK
			if route.pattern == "POST /v1/sign-in" {
				expectedCode = http.StatusBadRequest // The request has no body.
			}
			require.Equal(t, expectedCode, s.sendRequest(requestLine, nil).code, requestLine)
			continue
		}
		admin := authorizations[security.RoleAdmin]
		for _, invalid := range []string{"", "Bearer ", admin + "x", strings.Replace(admin, "Bearer", "Basic", 1)} {
			actual := s.sendRequest(requestLine, nil, "Authorization", invalid)
			require.Equal(t, http.StatusUnauthorized, actual.code, requestLine)
			require.NotContains(t, actual.body, "plimsoll_")
		}
		for role, authorization := range authorizations {
			code := s.sendRequest(requestLine, nil, "Authorization", authorization).code
			require.NotContains(t, []int{0, http.StatusUnauthorized}, code, "%s as %s", requestLine, role)
			require.Equal(t, slices.Contains(allowedRoles[route.access], role), code != http.StatusForbidden, "%s as %s", requestLine, role)
		}
	}
	require.ElementsMatch(t, []string{"GET /healthz", "GET /readyz", "GET /{$}", "GET /console/assets/{name}", "GET /v1/sign-in", "POST /v1/sign-in"}, publicPatterns)
}

func TestWriteTokenIsLimitedToItsClusters(t *testing.T) {
	s, authorizations := startSecuredServer(t)
	writer, admin := []string{"Authorization", authorizations[security.RoleWrite]}, []string{"Authorization", authorizations[security.RoleAdmin]}
	requireReply(t, s.postActions(formatOvercommit("eu-1@2", 1), writer...), http.StatusOK, "")
	requireReply(t, s.postActions(formatOvercommit("us-1", 1), admin...), http.StatusOK, "")
	for _, actual := range []reply{
		s.postActions(formatOvercommit("eu-1@3", 1)+formatOvercommit("eu-10", 1), writer...),
		s.postActions(`{"cluster":"eu-10","version":0,"heartbeat":{}}`, writer...),
		s.sendRequest("POST /v1/leases/eu-10", strings.NewReader("{}"), writer...),
		s.sendRequest("POST /v1/audit/eu-10", strings.NewReader("{}"), writer...),
		s.sendRequest("GET /v1/status?cluster=eu-10", nil, writer...),
	} {
		requireReply(t, actual, http.StatusForbidden, "does not cover cluster eu-10")
	}
	require.NoError(t, s.node.SyncVerdicts(t.Context()))
	require.NotRegexp(t, "eu-10|eu-1@3", s.sendRequest("GET /v1/status", nil, admin...).body)
	status := s.sendRequest("GET /v1/status", nil, writer...)
	requireReply(t, status, http.StatusOK, "eu-1@2")
	require.NotRegexp(t, "us-1|members", status.body)
}

func TestWebPageCannotUseLoopbackNode(t *testing.T) {
	s := startServer(t, Options{})
	for _, route := range s.handler.listRoutes() {
		requestLine := pathParameters.Replace(route.pattern)
		rebound := s.sendRequest(requestLine, nil, "Host", "localhost.example:7420", "Sec-Fetch-Site", "same-origin")
		requireReply(t, rebound, http.StatusForbidden, "localhost.example")
		if !strings.HasPrefix(requestLine, "GET") {
			requireReply(t, s.sendRequest(requestLine, nil, "Sec-Fetch-Site", "cross-site"), http.StatusForbidden, "cross-origin")
			requireReply(t, s.sendRequest(requestLine, nil, "Origin", "http://localhost:1"), http.StatusForbidden, "cross-origin")
		}
	}
	for _, host := range []string{"localhost:7420", "127.0.0.1", "[::1]:7420"} {
		requireReply(t, s.postActions("", "Host", host, "Sec-Fetch-Site", "same-origin"), http.StatusOK, "")
	}
	insecure := startServer(t, Options{AllowAnyHost: true})
	requireReply(t, insecure.sendRequest("GET /healthz", nil, "Host", "n1.example"), http.StatusOK, "")
}

func TestRevokedTokenLosesItsOpenFeed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	secret, err := security.CreateToken(path, security.Token{Name: "reader", Role: security.RoleRead})
	require.NoError(t, err)
	tokens, err := security.LoadTokenSet(path)
	require.NoError(t, err)
	go tokens.Watch(t.Context(), slog.New(slog.DiscardHandler))
	s := startServer(t, Options{Tokens: tokens})

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	feed, err := s.client.Download(client.WithToken(ctx, secret), "", "/v1/alerts?follow=true&keepalive=50ms")
	require.NoError(t, err)
	defer feed.Close()
	require.NoError(t, security.RevokeToken(path, "reader"))
	_, err = io.Copy(io.Discard, feed)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestOnlyTheCertificateOfAListedServerReplacesAToken(t *testing.T) {
	trusted, untrusted := t.TempDir(), t.TempDir()
	issue := func(directory, name string) *security.NodeIdentity {
		require.NoError(t, security.IssueNodeCertificate(directory, name, nil, time.Hour))
		identity, err := security.LoadNodeIdentity(security.GetCertificateFiles(directory, name))
		require.NoError(t, err)
		return identity
	}
	listed := issue(trusted, "listed.test")
	s := New(Options{
		Tokens:          &security.TokenSet{},
		Ownership:       fleet.NewOwnership("c1", api.CellMap{Cells: []api.Cell{{Name: "c1", Servers: []string{"https://listed.test:7420"}}}}),
		CellCredentials: fleet.Credentials{GetAuthorities: listed.Authorities},
	})
	for identity, expected := range map[*security.NodeIdentity]bool{listed: true, issue(trusted, "agent.test"): false, issue(untrusted, "listed.test"): false} {
		certificate, err := identity.GetClientCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, expected, s.isFromFleetNode(&http.Request{TLS: &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}}}))
	}
	require.False(t, s.isFromFleetNode(&http.Request{TLS: &tls.ConnectionState{}}))
}

func TestStreamChecksTheTokenForEveryBatch(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	secret, err := security.CreateToken(path, security.Token{Name: "agent", Role: security.RoleWrite, Clusters: []string{"eu-1"}})
	require.NoError(t, err)
	tokens, err := security.LoadTokenSet(path)
	require.NoError(t, err)
	go tokens.Watch(t.Context(), slog.New(slog.DiscardHandler))
	stream := startServer(t, Options{Tokens: tokens}).openActionStream(t, secret)
	writeBatchFrame(t, stream, 1, "", encodeUnbind("eu-2", 1))
	requireReplyFrame(t, stream, 1, http.StatusForbidden, "does not cover cluster eu-2")
	writeBatchFrame(t, stream, 2, "", encodeUnbind("eu-1", 1))
	requireReplyFrame(t, stream, 2, http.StatusOK, "")

	require.NoError(t, security.RevokeToken(path, "agent"))
	require.Eventually(t, func() bool { return tokens.Authenticate(secret) == nil }, waitTimeout, pollInterval)
	writeBatchFrame(t, stream, 3, "", encodeUnbind("eu-1", 2))
	requireReplyFrame(t, stream, 3, http.StatusUnauthorized, "revoked")
}
