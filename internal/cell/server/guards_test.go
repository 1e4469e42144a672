package server

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/security"
)

func TestEveryEndpointRefusesAnUnknownParameter(t *testing.T) {
	s := startCells(t, 1)[0]
	for _, route := range s.handler.listRoutes() {
		if strings.Contains(route.pattern, " /v1/") {
			requestLine := regexp.MustCompile(`\{\w+}`).ReplaceAllString(route.pattern, "c")
			body := "{}"
			if strings.HasPrefix(requestLine, "PUT /v1/silences/") {
				body = `{"node":"node-1","duration":"1h","comment":"upgrade"}`
			}
			actual := s.sendRequest(requestLine+"?dry_run=true", strings.NewReader(body))
			assert.Regexp(t, `unknown parameter|parameter \w+ is required`, actual.body, route.pattern)
		}
	}
}

func TestStalledConfigurationUploadGets408(t *testing.T) {
	body, writer := io.Pipe()
	defer writer.Close()
	requireReply(t, startServer(t, Options{}).sendRequest("PUT /v1/config", body), http.StatusRequestTimeout, "arrived slower")
}

func TestFeedAsksNginxNotToBufferIt(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatOvercommit("c", 1))
	require.Equal(t, "no", s.sendRequest("GET /v1/alerts?follow=true&limit=1", nil).header.Get("X-Accel-Buffering"))
}

func TestQuietFeedEndsWithItsToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	secret, err := security.CreateToken(path, security.Token{Name: "reader", Role: security.RoleRead})
	require.NoError(t, err)
	tokens, err := security.LoadTokenSet(path)
	require.NoError(t, err)
	go tokens.Watch(t.Context(), slog.New(slog.DiscardHandler))
	s := startServer(t, Options{Tokens: tokens})

	ctx, cancel := context.WithTimeout(client.WithToken(t.Context(), secret), waitTimeout)
	defer cancel()
	feed, err := s.client.Download(ctx, "", "/v1/alerts?follow=true&keepalive=1h")
	require.NoError(t, err)
	defer feed.Close()
	require.NoError(t, security.RevokeToken(path, "reader"))
	_, err = io.Copy(io.Discard, feed)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestTruncatedListIsAnErrorOverHTTP10(t *testing.T) {
	s := &Server{options: Options{Logger: slog.New(slog.DiscardHandler)}}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = s.streamLines(w, r, func(stream *lineStream) error {
			err := errors.Join(stream.writeDocument("line"), stream.flush())
			if r.URL.Path == "/truncated" {
				return errors.New("the rest has expired")
			}
			return err
		})
	}))
	var err error
	server.Listener, err = LimitConnections(server.Listener)
	require.NoError(t, err)
	server.Start()
	defer server.Close()
	for path, expectedErr := range map[string]error{"/whole": nil, "/truncated": syscall.ECONNRESET} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		_, err = io.WriteString(connection, "GET "+path+" HTTP/1.0\r\n\r\n")
		require.NoError(t, err)
		_, err = io.ReadAll(connection)
		require.ErrorIs(t, err, expectedErr, path)
		connection.Close()
	}
}
