package fleet

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/security"
)

func newViewOfServer(server string, credentials Credentials) *View {
	credentials.GetCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &tls.Certificate{}, nil }
	return NewView(NewOwnership("a", api.CellMap{Cells: []api.Cell{{Name: "a", Servers: []string{server}}}}), credentials)
}

func TestNodeWithTLSCallsNoCellInPlainText(t *testing.T) {
	view := newViewOfServer("http://127.0.0.1:1", Credentials{})
	_, err := view.getClient("a")
	require.ErrorContains(t, err, "expected https")
	_, err = view.newClient([]string{"http://127.0.0.1:1", "https://127.0.0.1:1"})
	require.NoError(t, err, "a fleet that turns TLS on has both URLs")
}

func TestClientOfAFollowedFeedTrustsAReplacedAuthority(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	var authorities atomic.Pointer[x509.CertPool]
	authorities.Store(x509.NewCertPool())
	cellClient, err := newViewOfServer(server.URL, Credentials{GetAuthorities: authorities.Load}).getClient("a")
	require.NoError(t, err)
	defer cellClient.Close()

	replacement := x509.NewCertPool()
	replacement.AddCert(server.Certificate())
	authorities.Store(replacement)
	require.NoError(t, cellClient.Call(t.Context(), http.MethodGet, "/healthz", nil, nil))
}

func TestCallToACellPresentsTheRenewedCertificate(t *testing.T) {
	var presented atomic.Pointer[x509.Certificate]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { presented.Store(r.TLS.PeerCertificates[0]) }))
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	defer server.Close()
	authorities, directory := x509.NewCertPool(), t.TempDir()
	authorities.AddCert(server.Certificate())
	view := newViewOfServer(server.URL, Credentials{GetAuthorities: func() *x509.CertPool { return authorities }})
	for range 2 {
		require.NoError(t, security.IssueNodeCertificate(directory, "n1", nil, time.Hour))
		identity, err := security.LoadNodeIdentity(security.GetCertificateFiles(directory, "n1"))
		require.NoError(t, err)
		view.credentials.GetCertificate = identity.GetClientCertificate
		require.NoError(t, view.callCell(t.Context(), "a", http.MethodGet, "/healthz", nil, nil))
		expected, err := identity.GetClientCertificate(nil)
		require.NoError(t, err)
		require.True(t, expected.Leaf.Equal(presented.Load()))
	}
	cached := view.clients["a"].Client
	reused, err := view.getClient("a")
	require.NoError(t, err)
	require.Same(t, cached, reused)
}
