package e2e_test

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestSecuredCell(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{Secure: true, Arguments: []string{"--log-level", "debug"}})
	credentials, node := cell.Credentials, cell.Nodes[0]
	secret, _ := harness.RunCommand(t, 0, "tokens", "create", "agent", "--role", "write", "--cluster", "eu-*", "--file", credentials.TokensFile)
	secret = strings.TrimSpace(secret)
	waitForTokenReply := func(t *testing.T, expectedCode int) {
		for _, node := range cell.Nodes {
			harness.WaitUntil(t, func(c *assert.CollectT) {
				_, err := node.Client.Status(client.WithToken(t.Context(), secret))
				require.Equal(c, expectedCode, client.GetStatusCode(err))
			})
		}
	}

	t.Run("tokens are added and revoked without a restart", func(t *testing.T) {
		waitForTokenReply(t, 0)
		t.Setenv("PLIMSOLL_SERVER", strings.Join(cell.URLs(), ","))
		t.Setenv("PLIMSOLL_TLS_CA", credentials.AuthorityFile)
		_, stderr := harness.RunCommandWithInput(t, overcommitActions, 2, "send", "-")
		require.Contains(t, stderr, "no bearer token")
		t.Setenv("PLIMSOLL_TOKEN", secret)
		harness.RunCommandWithInput(t, overcommitActions, 0, "send", "-")
		_, stderr = harness.RunCommandWithInput(t, strings.ReplaceAll(overcommitActions, "eu-1", "us-1"), 2, "send", "-")
		require.Contains(t, stderr, "does not cover cluster us-1")
		help, _ := harness.RunCommand(t, 0, "send", "--help")
		require.NotContains(t, help, secret)

		stdout, _ := harness.RunCommand(t, 0, "tokens", "list", "--file", credentials.TokensFile)
		require.Regexp(t, `agent +write +eu-\*`, stdout)
		harness.RunCommand(t, 0, "tokens", "revoke", "agent", "--file", credentials.TokensFile)
		waitForTokenReply(t, http.StatusUnauthorized)
	})

	t.Run("a certificate is renewed without a restart", func(t *testing.T) {
		harness.RunCommand(t, 0, "certs", "--dir", credentials.Directory, "n1=renewed.test")
		config := credentials.TLS.Clone()
		config.ServerName = "renewed.test"
		harness.WaitUntil(t, func(c *assert.CollectT) {
			connection, err := tls.Dial("tcp", node.APIAddress, config)
			require.NoError(c, err)
			connection.Close()
		})
	})

	t.Run("a peer needs a certificate of the cell's authority", func(t *testing.T) {
		directory := t.TempDir()
		harness.RunCommand(t, 0, "certs", "--dir", directory, "n2")
		foreign, err := tls.LoadX509KeyPair(filepath.Join(directory, "n2.crt"), filepath.Join(directory, "n2.key"))
		require.NoError(t, err)
		for expectedError, certificate := range map[string]*tls.Certificate{"certificate required": {}, "unknown certificate authority": &foreign} {
			config := credentials.TLS.Clone()
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
			connection, err := tls.Dial("tcp", node.PeerAddress, config)
			require.NoError(t, err)
			_, err = connection.Read(make([]byte, 1))
			require.ErrorContains(t, err, expectedError)
			connection.Close()
		}
	})

	t.Run("the API needs TLS", func(t *testing.T) {
		_, stderr := harness.RunCommand(t, 2, "status", "--server", node.APIAddress)
		require.Contains(t, stderr, "HTTP request to an HTTPS server")
		_, stderr = harness.RunCommand(t, 2, "status", "--server", node.URL)
		require.Contains(t, stderr, "failed to verify certificate")
	})

	keyLine := strings.Split(readFile(t, filepath.Join(credentials.Directory, "n1.key")), "\n")[1]
	for _, node := range cell.Nodes {
		log := readFile(t, node.LogPath)
		require.Contains(t, log, "reloaded files")
		for _, hidden := range []string{secret, credentials.AdminToken, keyLine} {
			require.NotContains(t, log, hidden)
		}
	}
}

func TestServeRefusesUnsecuredListenerOffLoopback(t *testing.T) {
	t.Chdir(t.TempDir())
	harness.RunCommand(t, 0, "certs", "n1")
	harness.RunCommand(t, 0, "tokens", "create", "admin", "--role", "admin")
	const tlsFlags = " --tls-cert certs/n1.crt --tls-key certs/n1.key --tls-ca certs/ca.crt"
	for _, flags := range []string{
		"--listen :0",
		"--listen 0.0.0.0:0 --tokens tokens.yaml",
		"--listen 0.0.0.0:0" + tlsFlags,
		"--listen 127.0.0.1:0 --peers n1=127.0.0.1:1 --peer-listen 0.0.0.0:0",
	} {
		_, stderr := harness.RunCommand(t, 2, strings.Fields("serve --name n1 --data-dir data "+flags)...)
		require.Regexp(t, "is not a loopback address: pass .* or --insecure", stderr)
		_, err := os.Stat("data")
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}
