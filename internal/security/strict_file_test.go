package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/internal/security/securitytest"
)

var digestField = "sha256: " + strings.Repeat("a", 64)

func TestTokenFileThatWouldBeMisreadIsRefused(t *testing.T) {
	token := "tokens:\n- name: a\n  role: read\n  " + digestField + "\n"
	for content, expectedError := range map[string]string{
		token + "  tenants:\n  # - acme\n":     `line 5: "tenants" has no value`,
		token + "  clusters: ~\n":              `line 5: "clusters" has no value`,
		token + "  expires:\n":                 `line 5: "expires" has no value`,
		token + "  expires: ''\n":              `line 5: "expires" has no value`,
		token + "  tenants:\n  -\n":            `"tenants" has no value`,
		token + "  tenants: acme\n":            `line 5: "tenants" must be a list`,
		token + "  tenants: [a]\n  Tenants:\n": `line 6: unknown field "tokens[0].Tenants"`,
		token + "  <<: {tenants: }\n":          `line 5: "tenants" has no value`,
		token + "---\n" + token:                "line 5: the file has more than one YAML document",
		"oidc: {issuer: https://issuer.test, client_id: a, groups: [{group: a, tenants: , role: read}]}": `"tenants" has no value`,
	} {
		_, err := parseTokenFile("tokens.yaml", []byte(content))
		require.ErrorContains(t, err, expectedError, content)
	}
}

func TestMergedTokenKeepsTheLimitsThatItDoesNotOverride(t *testing.T) {
	file, err := parseTokenFile("tokens.yaml", []byte("---\ntokens:\n- &reader {name: a, role: read, tenants: [acme], expires: 2200-01-01, "+digestField+"}\n"+
		"- {name: b, <<: *reader, tenants: [globex]}\n---\n"))
	require.NoError(t, err)
	expected := file.Tokens[0]
	require.Equal(t, time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC), expected.Expires)
	expected.Name, expected.Tenants = "b", []string{"globex"}
	require.Equal(t, expected, file.Tokens[1])
}

func TestIssuerWithFetchedKeysBindsOneCluster(t *testing.T) {
	stored := ServiceAccount{Cluster: "eu-1", Issuer: "https://issuer.test", Keys: securitytest.StartIssuer(t).FormatKeys(), Namespace: "plimsoll", Name: "agent"}
	fetched := stored
	fetched.Cluster, fetched.Keys = "eu-2", ""
	for _, accounts := range [][]ServiceAccount{{stored, fetched}, {fetched, stored}} {
		require.ErrorContains(t, validateServiceAccounts(accounts, map[string]bool{}), "can have the same keys")
	}
}

func TestOpenBugRevocationBesideALimitedTokenIsUnreadableByRelease020(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	for _, token := range []Token{{Name: "leaked", Role: RoleAdmin}, {Name: "acme", Role: RoleRead, Tenants: []string{"acme"}}} {
		_, err := CreateToken(path, token)
		require.NoError(t, err)
	}
	require.NoError(t, RevokeToken(path, "leaked"))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var release020File struct {
		Tokens []struct{ Name, Role, SHA256 string }
	}
	require.ErrorContains(t, yaml.UnmarshalStrict(content, &release020File), `unknown field "tenants"`, "the bug is fixed: remove its known issue")
	t.Skip("expected failure: a node of release 0.2.0 refuses the whole file, and keeps its previous tokens")
}

func TestPEMFilesWithByteOrderMarksAreRead(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, IssueNodeCertificate(directory, "n1", nil, time.Hour))
	files := GetCertificateFiles(directory, "n1")
	content, err := os.ReadFile(files.Authority)
	require.NoError(t, err)
	utf16Content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(content)
	require.NoError(t, err)
	files.Authority = filepath.Join(directory, "encoded.crt")
	for _, encoded := range [][]byte{utf16Content, append([]byte("\ufeff"), content...)} {
		require.NoError(t, os.WriteFile(files.Authority, encoded, 0o600))
		_, err = LoadClientTLS(files.Authority)
		require.NoError(t, err)
		_, err = LoadNodeIdentity(files)
		require.NoError(t, err)
	}
}
