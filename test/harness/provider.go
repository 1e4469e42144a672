package harness

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/security/securitytest"
)

// AddProvider starts an OpenID Connect provider, and returns once the secured cell of one node uses it.
func AddProvider(t testing.TB, cell *localcell.Cell, cellClient *client.Client) *securitytest.Issuer {
	t.Helper()
	provider := securitytest.StartIssuer(t)
	content, err := os.ReadFile(cell.Credentials.TokensFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cell.Credentials.TokensFile, append(content, provider.FormatProvider()...), 0o600))
	WaitUntil(t, func(collect *assert.CollectT) {
		var signIn api.SignIn
		require.NoError(collect, cellClient.Call(t.Context(), http.MethodGet, "/v1/sign-in?redirect_uri=/", nil, &signIn))
		require.NotEmpty(collect, signIn.URL)
	})
	return provider
}
