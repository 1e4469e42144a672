package client

import (
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
)

func TestRefusedTokenIsReplaced(t *testing.T) {
	var validToken, fileToken atomic.Value
	validToken.Store("first")
	fileToken.Store("first")
	getCode := func(r *http.Request) int {
		if r.Header.Get("Authorization") != "Bearer "+validToken.Load().(string) {
			return http.StatusUnauthorized
		}
		return http.StatusOK
	}
	n := startFakeNode(t).setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != actionstream.Path || getCode(r) != http.StatusOK {
			w.Header().Set(api.HeaderLeader, "true")
			writeReply(w, getCode(r), api.Acknowledgement{Acknowledged: len(readActions(r))})
			return
		}
		connection, reader, _ := http.NewResponseController(w).Hijack()
		defer connection.Close()
		_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+actionstream.Protocol+"\r\n\r\n")
		for header, err := actionstream.ReadHeader(reader); err == nil; header, err = actionstream.ReadHeader(reader) {
			_, _ = reader.Discard(int(header.PayloadBytes))
			_, _ = connection.Write(actionstream.AppendHeader(nil, actionstream.Header{ID: header.ID, Code: uint16(getCode(r))}))
		}
	})
	c := newTestClient(t, Options{Token: "first", RefreshToken: func() (string, error) { return fileToken.Load().(string), nil }}, n)
	for _, token := range []string{"first", "first", "second", "second"} {
		fileToken.Store(token)
		validToken.Store(token)
		require.NoError(t, c.Send(t.Context(), newActions("eu-1", 1)))
	}
	validToken.Store("third")
	require.Equal(t, http.StatusUnauthorized, GetStatusCode(c.Send(t.Context(), newActions("eu-1", 1))))
}

func TestNewConnectionTrustsTheCurrentAuthorities(t *testing.T) {
	server := httptest.NewTLSServer(&fakeNode{})
	defer server.Close()
	var authorities atomic.Pointer[x509.CertPool]
	authorities.Store(x509.NewCertPool())
	c := newTestClient(t, Options{Servers: []string{server.URL}, GetAuthorities: authorities.Load})
	require.ErrorIs(t, c.Send(t.Context(), newActions("eu-1", 1)), errUntrustedCell)

	replacement := x509.NewCertPool()
	replacement.AddCert(server.Certificate())
	authorities.Store(replacement)
	require.NoError(t, c.Send(t.Context(), newActions("eu-1", 1)))
}

func TestTokenIsRefusedOnlyByMostNodes(t *testing.T) {
	nodes := []*fakeNode{startFakeNode(t).setHandler(refuseWithCode(http.StatusUnauthorized)), startFakeNode(t), startFakeNode(t)}
	c := newTestClient(t, Options{}, nodes...)
	for range nodes {
		require.NoError(t, c.Send(t.Context(), newActions("eu-1", 1)))
	}
	nodes[1].setHandler(refuseWithCode(http.StatusUnauthorized))
	nodes[2].setHandler(refuseWithCode(http.StatusServiceUnavailable))
	require.Equal(t, http.StatusUnauthorized, GetStatusCode(c.Send(t.Context(), newActions("eu-1", 1))))
}
