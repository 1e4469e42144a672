package security

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/security/securitytest"
)

type claims = securitytest.Claims

const agentSubject = "system:serviceaccount:plimsoll:agent"

func loadTokenText(t testing.TB, content string) (*TokenSet, error) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return LoadTokenSet(path)
}

func TestGroupsSelectTheRoleAndTheScope(t *testing.T) {
	provider := securitytest.StartIssuer(t)
	set, err := loadTokenText(t, fmt.Sprintf(`oidc:
  issuer: %s
  client_id: plimsoll
  groups:
  - {group: sre, role: operator}
  - {group: acme, role: read, tenants: [acme]}
  - {group: birch, role: read, tenants: [birch]}
  - {group: cedar, role: read, tenants: [cedar], clusters: [eu-1]}
`, provider.URL))
	require.NoError(t, err)
	for _, test := range []struct {
		claims   claims
		expected string
	}{
		{claims{"groups": []string{"acme", "sre"}, "email": "ada@example.com"}, "oidc:ada@example.com operator []"},
		{claims{"groups": "sre", "email": "ada@example.com", "email_verified": false}, "oidc:u1 operator []"},
		{claims{"groups": []any{"cedar", claims{}, "birch", "acme"}}, "oidc:u1 read [acme birch]"},
		{claims{"groups": []string{"acme"}}, "oidc:u1 read [acme]"},
		{claims{"groups": []string{"other"}}, "has no role"},
		{claims{}, "has no role"},
		{claims{"groups": "sre", "azp": "other"}, "issued to the client"},
	} {
		test.claims["aud"], test.claims["sub"] = "plimsoll", "u1"
		if token, err := set.Verify(t.Context(), provider.SignToken(test.claims)); err != nil {
			require.ErrorContains(t, err, test.expected)
		} else {
			require.Equal(t, test.expected, fmt.Sprint(token.Name, " ", token.Role, " ", token.Tenants))
		}
	}
}

func TestOnlyTheBoundServiceAccountWritesItsCluster(t *testing.T) {
	const issuerURL = "https://kubernetes.default.svc.cluster.local"
	own, other, path := securitytest.StartIssuer(t), securitytest.StartIssuer(t), filepath.Join(t.TempDir(), "tokens.yaml")
	account := ServiceAccount{Cluster: "eu-1", Issuer: issuerURL, Keys: own.FormatKeys(), Namespace: "plimsoll", Name: "agent"}
	require.NoError(t, BindServiceAccount(path, account))
	account.Cluster = "eu-2"
	require.ErrorContains(t, BindServiceAccount(path, account), "the same keys as cluster eu-1")
	account.Keys = other.FormatKeys()
	require.NoError(t, BindServiceAccount(path, account))
	_, err := CreateToken(path, Token{Name: "007", Role: RoleAdmin})
	require.NoError(t, err)
	set, err := LoadTokenSet(path)
	require.NoError(t, err)
	sign := func(signer *securitytest.Issuer, name string, value any) string {
		signed := claims{"iss": issuerURL, "aud": []string{"plimsoll:eu-1"}, "sub": agentSubject}
		signed[name] = value
		return signer.SignToken(signed)
	}

	valid := sign(own, "jti", "1")
	token, err := set.Verify(t.Context(), valid)
	require.NoError(t, err)
	require.Equal(t, RoleWrite, token.Role)
	require.True(t, token.CoversCluster("eu-1@2") && !token.CoversCluster("eu-2"))
	repeated, err := set.Verify(t.Context(), valid)
	require.NoError(t, err)
	require.Same(t, token, repeated, "the signature was checked again")

	parts, foreignParts := strings.Split(valid, "."), strings.Split(sign(other, "jti", "2"), ".")
	for secret, expectedError := range map[string]string{
		sign(own, "sub", "system:serviceaccount:acme-prod:agent"):  "has no role",
		sign(own, "sub", "system:serviceaccount:plimsoll:default"): "has no role",
		sign(own, "aud", issuerURL):                                "no token for the audience",
		sign(own, "aud", "plimsoll:eu-2"):                          "not a key of the audience",
		sign(other, "jti", "1"):                                    "not a key of the audience",
		sign(own, "iss", "https://other.test"):                     "different provider",
		sign(own, "exp", time.Now().Add(-time.Hour).Unix()):        "expired",
		sign(own, "exp", 0):                                        "expired",
		sign(own, "nbf", time.Now().Add(time.Hour).Unix()):         "nbf",

		parts[0] + "." + foreignParts[1] + "." + foreignParts[2]:                              "signature",
		base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".": "unknown or revoked",
	} {
		_, err := set.Verify(t.Context(), secret)
		require.ErrorContains(t, err, expectedError)
		require.NotContains(t, err.Error(), secret)
	}
	require.Zero(t, own.RequestCount.Load())

	for _, cluster := range []string{"eu-2", "eu-1"} {
		require.NoError(t, UnbindServiceAccount(path, cluster))
		_, err = set.reload()
		require.NoError(t, err)
		require.False(t, set.IsUnchanged(token))
		require.Equal(t, cluster == "eu-2", set.Contains(token))
	}
}

func TestFetchedKeysOutlastAnOutageAndARestartButNotTheirWithdrawal(t *testing.T) {
	signer, path, cacheDirectory := securitytest.StartIssuer(t), filepath.Join(t.TempDir(), "tokens.yaml"), filepath.Join(t.TempDir(), "issuers")
	require.NoError(t, BindServiceAccount(path, ServiceAccount{Cluster: "eu-1", Issuer: signer.URL, Namespace: "plimsoll", Name: "agent"}))
	load := func(directory string) (*TokenSet, *issuer) {
		set, err := LoadTokenSetWithKeyCache(path, directory)
		require.NoError(t, err)
		return set, set.value.Load().audiences["plimsoll:eu-1"].issuer
	}
	verify := func(set *TokenSet) (*Token, error) {
		return set.Verify(t.Context(), signer.SignToken(claims{"aud": "plimsoll:eu-1", "sub": agentSubject}))
	}
	set, remote := load(cacheDirectory)
	token, err := verify(set)
	require.NoError(t, err)
	require.NoError(t, remote.refresh(0))
	require.True(t, set.IsUnchanged(token), "equal keys have ended the cached verification")

	signer.IsDown.Store(true)
	require.Error(t, remote.refresh(0))
	restarted, _ := load(cacheDirectory)
	requestCount := signer.RequestCount.Load()
	for _, available := range []*TokenSet{set, restarted} {
		_, err = verify(available)
		require.NoError(t, err)
	}
	require.Equal(t, requestCount, signer.RequestCount.Load(), "a known key has caused a request")
	emptied, _ := load(t.TempDir())
	_, err = verify(emptied)
	require.ErrorIs(t, err, ErrIssuerUnavailable)

	signer.IsDown.Store(false)
	signer.ReplaceKey()
	remote.fetchTime = time.Now().Add(time.Hour)
	_, err = verify(set)
	require.Error(t, err)
	require.Equal(t, requestCount+1, signer.RequestCount.Load(), "an unknown key has caused a request within minFetchInterval")
	remote.fetchTime = time.Time{}
	_, err = verify(set)
	require.NoError(t, err)
	require.False(t, set.Contains(token))
}

func TestInvalidIssuersAreRefused(t *testing.T) {
	const account = "{cluster: eu-1, namespace: a, name: b, issuer: https://issuer.test"
	for content, expectedError := range map[string]string{
		"oidc: {issuer: http://issuer.test, client_id: a, groups: [{group: a, role: read}]}":                 "not an https URL",
		"oidc: {issuer: https://issuer.test, client_id: a}":                                                  "groups are required",
		"oidc: {issuer: https://issuer.test, client_id: a, groups: [{role: read}]}":                          "group is missing",
		"oidc: {issuer: https://issuer.test, client_id: a, groups: [{group: a, role: admin, tenants: [a]}]}": "only a read token",
		"oidc: {issuer: https://issuer.test, client_id: a, ca: x, groups: [{group: a, role: read}]}":         "no PEM certificate",

		"service_accounts: [{cluster: eu-1, issuer: https://issuer.test}]":                           "namespace and name are required",
		"service_accounts: [{cluster: 'eu-*'}]":                                                      "cluster: name",
		"service_accounts: [" + account + `, keys: '{"keys":[{"kty":"oct","k":"YQ"}]}'}]`:            "no public signing key",
		"service_accounts: [" + account + "}, " + account + "}]":                                     "already in use",
		"service_accounts: [" + account + "}, " + strings.Replace(account, "eu-1", "eu-2", 1) + "}]": "the same keys",
	} {
		_, err := loadTokenText(t, content)
		require.ErrorContains(t, err, expectedError, content)
	}
}

func TestNoPrefixOfATokenFileHasATokenWithoutItsLimits(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	_, err := CreateToken(path, Token{Name: "a", Role: RoleRead, Tenants: []string{"acme"}, Clusters: []string{"eu-1"}, Expires: time.Now()})
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for length := range len(content) - 2 {
		if file, err := parseTokenFile(path, content[:length]); err == nil {
			require.Empty(t, file.Tokens, "%s", content[:length])
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	signer, path := securitytest.StartIssuer(b), filepath.Join(b.TempDir(), "tokens.yaml")
	require.NoError(b, BindServiceAccount(path, ServiceAccount{Cluster: "eu-1", Issuer: signer.URL, Keys: signer.FormatKeys(), Namespace: "plimsoll", Name: "agent"}))
	set, err := LoadTokenSet(path)
	require.NoError(b, err)
	secret := signer.SignToken(claims{"aud": "plimsoll:eu-1", "sub": agentSubject, "padding": strings.Repeat("x", 500)})
	token, err := set.Verify(b.Context(), secret)
	require.NoError(b, err)
	for name, verify := range map[string]func() bool{
		"signature": func() bool { _, err := set.value.Load().checkSignature(b.Context(), secret); return err == nil },
		"request":   func() bool { _, err := set.Verify(b.Context(), secret); return err == nil },
		"frame":     func() bool { return set.IsUnchanged(token) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !verify() {
					b.Fatal("the token is refused")
				}
			}
		})
	}
}
