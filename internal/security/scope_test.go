package security

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"sigs.k8s.io/yaml"
)

func TestTokenExpiresWithoutAReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tokens.yaml")
		secret, err := CreateToken(path, Token{Name: "a", Role: RoleAdmin, Expires: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		set, err := LoadTokenSet(path)
		require.NoError(t, err)
		token := set.Authenticate(secret)
		require.True(t, set.IsUnchanged(token) && set.Contains(token))
		time.Sleep(time.Hour)
		require.False(t, set.IsUnchanged(token) || set.Contains(token))
		require.ErrorContains(t, token.CheckExpiry(), "expired at")
	})
}

// Release 0.2.0 decodes the file into these fields with the same function. It also refuses the clusters of a read token.
func TestPreviousReleaseCannotDecodeALimitedToken(t *testing.T) {
	for token, expectedError := range map[*Token]string{
		{Name: "a", Role: RoleRead}:                            "",
		{Name: "a", Role: RoleRead, Tenants: []string{"acme"}}: `unknown field "tenants"`,
		{Name: "a", Role: RoleAdmin, Expires: time.Now()}:      `unknown field "expires"`,
	} {
		path := filepath.Join(t.TempDir(), "tokens.yaml")
		_, err := CreateToken(path, *token)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var previous struct {
			Tokens []struct {
				Name, Role, SHA256 string
				Clusters           []string
			}
		}
		if err = yaml.UnmarshalStrict(content, &previous); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}
