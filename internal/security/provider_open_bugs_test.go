package security

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/security/securitytest"
)

func TestOpenBugProviderFailureEndsASession(t *testing.T) {
	// renewSession asks a provider that answers with statusCode, and with an ID token whose key it has not published.
	renewSession := func(statusCode int) (api.Session, error) {
		signer, rotatedSigner := securitytest.StartIssuer(t), securitytest.StartIssuer(t)
		provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			switch url := "http://" + r.Host; r.URL.Path {
			case "/token":
				w.WriteHeader(statusCode)
				idToken := rotatedSigner.SignToken(claims{"iss": url, "aud": securitytest.ClientID, "sub": "ada", "groups": "sre"})
				_ = json.NewEncoder(w).Encode(claims{"access_token": "a", "refresh_token": "new", "id_token": idToken})
			default:
				_ = json.NewEncoder(w).Encode(claims{"issuer": url, "jwks_uri": signer.URL + "/keys", "authorization_endpoint": url + "/authorize", "token_endpoint": url + "/token"})
			}
		}))
		defer provider.Close()
		set, err := loadTokenText(t, fmt.Sprintf("oidc: {issuer: %q, client_id: %s, groups: [{group: sre, role: operator}]}", provider.URL, securitytest.ClientID))
		require.NoError(t, err)
		return set.CreateSession(t.Context(), api.SessionRequest{RefreshToken: "old"})
	}
	_, err := renewSession(http.StatusServiceUnavailable)
	require.ErrorIs(t, err, ErrIssuerUnavailable)
	_, err = renewSession(http.StatusTooManyRequests)
	require.ErrorContains(t, err, "the provider refused the sign-in")
	session, err := renewSession(http.StatusOK)
	require.ErrorContains(t, err, "key")
	require.Empty(t, session.RefreshToken)
	t.Skip("expected failure: a 429 reads as a refusal, and the new refresh token is dropped with an ID token that cannot be verified yet")
}

func TestOpenBugRotationWithoutKeyIDIsNotFetched(t *testing.T) {
	provider := securitytest.StartIssuer(t)
	remote, err := newRemoteIssuer(provider.URL, "", "")
	require.NoError(t, err)
	require.NoError(t, remote.refresh(0))
	provider.ReplaceKey()
	remote.fetchTime = time.Time{}
	isFetchedFor := func(keyID string) bool {
		requestCount := provider.RequestCount.Load()
		_, err := remote.getMetadata(keyID)
		require.NoError(t, err)
		return provider.RequestCount.Load() > requestCount
	}
	require.False(t, isFetchedFor(""))
	require.True(t, isFetchedFor("unknown"))
	t.Skip("expected failure: a token without kid is verified with the former key")
}
