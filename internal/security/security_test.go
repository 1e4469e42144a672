package security

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func issueIdentity(t *testing.T, directory, name string, validity time.Duration) *NodeIdentity {
	require.NoError(t, IssueNodeCertificate(directory, name, []string{"192.0.2.1", name + ".example.com"}, validity))
	identity, err := LoadNodeIdentity(GetCertificateFiles(directory, name))
	require.NoError(t, err)
	return identity
}

// runHandshake dials a server with the name serverName, and returns the errors of both sides.
func runHandshake(t *testing.T, server *NodeIdentity, clientConfig *tls.Config, serverName string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	serverErrors := make(chan error)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			defer connection.Close()
			err = tls.Server(connection, server.NewPeerServerTLS()).Handshake()
		}
		serverErrors <- err
	}()
	clientConfig.ServerName = serverName
	connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	if err == nil {
		defer connection.Close()
	}
	return errors.Join(err, <-serverErrors)
}

func TestPeersVerifyEachOther(t *testing.T) {
	directory := t.TempDir()
	n1, n2 := issueIdentity(t, directory, "n1", time.Hour), issueIdentity(t, directory, "n2", time.Hour)
	expired, foreign := issueIdentity(t, directory, "n3", -time.Minute), issueIdentity(t, t.TempDir(), "n1", time.Hour)
	require.NoError(t, runHandshake(t, n1, n2.NewPeerClientTLS(), "n1"))

	require.ErrorContains(t, runHandshake(t, n1, n2.NewPeerClientTLS(), "n3"), "not n3")
	require.ErrorContains(t, runHandshake(t, foreign, n2.NewPeerClientTLS(), "n1"), "unknown authority")
	require.ErrorContains(t, runHandshake(t, expired, n2.NewPeerClientTLS(), "n3"), "expired")
	require.ErrorContains(t, runHandshake(t, n1, expired.NewPeerClientTLS(), "n1"), "expired")
	require.ErrorContains(t, runHandshake(t, n1, &tls.Config{RootCAs: n1.Authorities()}, "n1"), "didn't provide a certificate")
	foreignClient := foreign.NewPeerClientTLS()
	foreignClient.VerifyConnection = n2.verifyPeerServer
	require.ErrorContains(t, runHandshake(t, n1, foreignClient, "n1"), "unknown authority")
}

func TestReloadReplacesCertificateAndAuthority(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "certs")
	n1 := issueIdentity(t, directory, "n1", time.Hour)
	n1Client := n1.NewPeerClientTLS()
	require.NoError(t, os.RemoveAll(directory))
	n2 := issueIdentity(t, directory, "n2", time.Hour)

	_, err := n1.reload()
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, runHandshake(t, n1, n1Client, "n1"), "a failed reload must keep the previous certificate")
	require.Error(t, runHandshake(t, n2, n1Client, "n2"))

	require.NoError(t, IssueNodeCertificate(directory, "n1", nil, time.Hour))
	_, err = n1.reload()
	require.NoError(t, err)
	require.NoError(t, runHandshake(t, n2, n1Client, "n2"))
	require.NoError(t, runHandshake(t, n1, n2.NewPeerClientTLS(), "n1"))
}

func TestIssueNodeCertificate(t *testing.T) {
	directory := t.TempDir()
	identity := issueIdentity(t, directory, "n1", time.Hour)
	for _, name := range []string{"n1", "n1.example.com", "192.0.2.1", "localhost", "127.0.0.1"} {
		require.NoError(t, identity.CheckNodeName(name))
	}
	for _, name := range []string{"ca.key", "n1.key"} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	}
	require.ErrorContains(t, IssueNodeCertificate(directory, "ca", nil, time.Hour), "invalid node name")
	require.ErrorContains(t, IssueNodeCertificate(directory, "a/b", nil, time.Hour), "invalid node name")
	require.ErrorContains(t, IssueNodeCertificate(directory, "n2", []string{"192.0.2.1:7420"}, time.Hour), "without a port")

	require.NoError(t, os.Remove(filepath.Join(directory, "ca.key")))
	require.ErrorIs(t, IssueNodeCertificate(directory, "n2", nil, time.Hour), os.ErrNotExist, "the authority must not be replaced")
}

func TestTokenLifeCycle(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	secret, err := CreateToken(path, Token{Name: "agent", Role: RoleWrite, Clusters: []string{"eu-1", "us-*"}})
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), secret)

	set, err := LoadTokenSet(path)
	require.NoError(t, err)
	token := set.Authenticate(secret)
	require.True(t, token.CoversCluster("eu-1@2") && token.CoversCluster("us-7"))
	require.False(t, token.CoversCluster("eu-10"))
	for _, wrongSecret := range []string{"", secret + "x", token.SHA256} {
		require.Nil(t, set.Authenticate(wrongSecret))
	}
	_, err = CreateToken(path, Token{Name: "agent", Role: RoleRead})
	require.ErrorContains(t, err, "already has a token")

	require.NoError(t, RevokeToken(path, "agent"))
	require.ErrorContains(t, RevokeToken(path, "agent"), "has no token")
	_, err = set.reload()
	require.NoError(t, err)
	require.Nil(t, set.Authenticate(secret))
}

func TestCreateTokenValidates(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	for expectedError, token := range map[string]Token{
		"role must be":            {Name: "a", Role: "root"},
		"at least one cluster":    {Name: "a", Role: RoleWrite},
		"only a write token":      {Name: "a", Role: RoleOperator, Clusters: []string{"eu-1"}},
		"only a read token":       {Name: "a", Role: RoleAdmin, Tenants: []string{"acme"}},
		"tenants is empty":        {Name: "a", Role: RoleRead, Tenants: []string{}},
		"clusters is empty":       {Name: "a", Role: RoleRead, Clusters: []string{}},
		"invalid cluster pattern": {Name: "a", Role: RoleWrite, Clusters: []string{"EU"}},
	} {
		_, err := CreateToken(path, token)
		require.ErrorContains(t, err, expectedError)
	}
	require.NoFileExists(t, path)
}

func TestMisplacedSecretStaysOutOfErrors(t *testing.T) {
	const secret = secretPrefix + "MISPLACED"
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	for _, content := range []string{secret, "tokens: [" + secret + "]", "tokens: [{name: a, role: read, sha256: " + secret + "}]"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := LoadTokenSet(path)
		require.Error(t, err)
		require.NotContains(t, err.Error(), secret)
	}
	_, err := ReadSecretFile(secret)
	require.ErrorContains(t, err, "not the token itself")
	require.NotContains(t, err.Error(), secret)
}

func TestEmptyTokenFileKeepsThePreviousTokens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	secret, err := CreateToken(path, Token{Name: "reader", Role: RoleRead})
	require.NoError(t, err)
	set, err := LoadTokenSet(path)
	require.NoError(t, err)
	for _, content := range []string{"", "tokens:\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err = set.reload()
		require.ErrorContains(t, err, "is empty")
		require.NotNil(t, set.Authenticate(secret))
	}
}

func TestExpiryIsReportedInAdvance(t *testing.T) {
	const day, century = 24 * time.Hour, 100 * 365 * 24 * time.Hour
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for validity, expectsWarning := range map[time.Duration]bool{20 * day: true, 40 * day: false} {
		identity := issueIdentity(t, directory, fmt.Sprint("n", int(validity/day)), validity)
		require.InDelta(t, time.Now().Add(validity).Unix(), testutil.ToFloat64(identity.NewExpiryMetric()), 60)
		var output strings.Builder
		identity.WarnOfExpiry(ctx, slog.New(slog.NewTextHandler(&output, nil)))
		require.Equal(t, expectsWarning, strings.Contains(output.String(), "renew"))
	}
	expiry := issueIdentity(t, directory, "n1", century).value.Load().expiry
	require.Less(t, time.Until(expiry), century/2, "the authority expires first")
}
