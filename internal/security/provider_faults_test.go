package security

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/security/securitytest"
)

// allowNextFetch ends the wait of minFetchInterval.
func allowNextFetch(set *TokenSet) {
	set.value.Load().audiences[securitytest.ClientID].issuer.fetchTime = time.Time{}
}

func TestSessionOutlastsBriefFailuresOfTheProvider(t *testing.T) {
	provider := securitytest.StartIssuer(t)
	set, err := loadTokenText(t, provider.FormatProvider())
	require.NoError(t, err)
	request := api.SessionRequest{RefreshToken: provider.IssueRefreshToken("ada")}
	provider.ForcedStatusCodes.Store("/token", http.StatusTooManyRequests)
	_, err = set.CreateSession(t.Context(), request)
	require.ErrorIs(t, err, ErrIssuerUnavailable)

	provider.ForcedStatusCodes.Clear()
	provider.ForcedStatusCodes.Store("/keys", http.StatusServiceUnavailable)
	provider.ReplaceKey()
	allowNextFetch(set)
	session, err := set.CreateSession(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, session.Role)
	require.True(t, session.Expires.After(time.Now()))
	require.Nil(t, set.Authenticate(session.Token))

	provider.ForcedStatusCodes.Clear()
	allowNextFetch(set)
	session, err = set.CreateSession(t.Context(), api.SessionRequest{RefreshToken: session.RefreshToken})
	require.NoError(t, err)
	require.EqualValues(t, RoleOperator, session.Role)
}

func TestReplacedKeyWithoutAnIDIsFetched(t *testing.T) {
	provider := securitytest.StartIssuer(t)
	provider.OmitsKeyID = true
	set, err := loadTokenText(t, provider.FormatProvider())
	require.NoError(t, err)
	for range 2 {
		provider.ReplaceKey()
		allowNextFetch(set)
		_, err := set.Verify(t.Context(), provider.SignToken(securitytest.Claims{"aud": securitytest.ClientID, "sub": "ada", "groups": "sre"}))
		require.NoError(t, err)
	}
}
