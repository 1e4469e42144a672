package fleet

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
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
