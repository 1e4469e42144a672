package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/security/securitytest"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCommandsUseAndRenewTheSessionOfLogin(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{Secure: true})
	provider := harness.AddProvider(t, cell, cellClient)
	configDirectory := t.TempDir()
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), harness.Binary, append(arguments, "--server", cell.Nodes[0].URL, "--tls-ca", cell.Credentials.AuthorityFile)...)
		command.Env = append(os.Environ(), "XDG_CONFIG_HOME="+configDirectory, "PLIMSOLL_TOKEN=")
		return command
	}
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		output, _ := newCommand(arguments...).CombinedOutput()
		require.Contains(t, string(output), expected)
	}

	login := newCommand("login", "--port", "0")
	pipe, err := login.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, login.Start())
	lines := bufio.NewScanner(pipe)
	for !strings.HasPrefix(lines.Text(), provider.URL) {
		require.True(t, lines.Scan(), "login has printed no address")
	}
	for _, address := range []string{strings.Replace(lines.Text(), "state=", "state=foreign", 1) + "&user=grace", lines.Text() + "&user=ada"} {
		// The command can end before the reply to the second request has arrived.
		if response, err := http.Get(address); err == nil {
			response.Body.Close()
		}
	}
	output, err := io.ReadAll(pipe)
	require.NoError(t, err)
	require.NoError(t, login.Wait(), "%s", output)
	require.Contains(t, string(output), "Signed in as oidc:ada@example.com, with the role operator")
	requireOutput("requires role admin", "config", "get")

	path := filepath.Join(configDirectory, "plimsoll", "sessions.json")
	information, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, information.Mode().Perm())
	expired := provider.SignToken(securitytest.Claims{"aud": securitytest.ClientID, "sub": "ada", "groups": "sre", "exp": 1})
	for range 2 { // The provider accepts each refresh token once.
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, regexp.MustCompile(`"token":"[^"]+"`).ReplaceAll(content, []byte(`"token":"`+expired+`"`)), 0o600))
		requireOutput("oidc:ada@example.com", "silences", "add", "--rule", "host-access", "--comment", "upgrade")
	}
	provider.IsDown.Store(true)
	requireOutput("upgrade", "silences")
	require.NoError(t, newCommand("logout").Run())
	requireOutput("no bearer token", "silences")
}

func TestServiceAccountSendsThroughAnOutageOfItsIssuerAndARestart(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{Secure: true})
	issuer := securitytest.StartIssuer(t)
	harness.RunCommand(t, 0, "tokens", "--file", cell.Credentials.TokensFile, "bind", "eu-1", "--service-account", "plimsoll/agent", "--issuer", issuer.URL)
	// The node fetches the keys before any token needs them.
	harness.WaitUntil(t, func(collect *assert.CollectT) {
		paths, err := filepath.Glob(filepath.Join(cell.Nodes[0].DataDirectory, "issuers", "[0-9a-f]*.json"))
		require.NoError(collect, err)
		require.NotEmpty(collect, paths)
	})
	issuer.IsDown.Store(true)
	cell.Nodes[0].Kill()
	require.NoError(t, cell.Start(t.Context()))

	send := func(expectedExitCode int, namespace, cluster string) string {
		token := issuer.SignToken(securitytest.Claims{"aud": "plimsoll:eu-1", "sub": "system:serviceaccount:" + namespace + ":agent"})
		actions := harness.WriteFile(t, "actions.jsonl", fmt.Sprintf(`{"cluster":%q,"version":1,"unbind":{"pod":"p"}}`+"\n", cluster))
		_, stderr := harness.RunCommand(t, expectedExitCode,
			"send", actions, "--server", cell.Nodes[0].URL, "--tls-ca", cell.Credentials.AuthorityFile, "--token-file", harness.WriteFile(t, "token", token))
		return stderr
	}
	send(0, "plimsoll", "eu-1")
	require.Contains(t, send(2, "plimsoll", "eu-2"), "does not cover cluster eu-2")
	require.Contains(t, send(2, "acme-prod", "eu-1"), "is not the service account of cluster eu-1")
}
