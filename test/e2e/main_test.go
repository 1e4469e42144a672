// Package e2e_test uses real node processes through the HTTP API and the commands, as a user would.
package e2e_test

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

const (
	caseDirectory = "../conformance/testdata/"
	// overcommitActions raises one alert, eu-1:2, and leaves one finding. The node's name has a terminal escape.
	overcommitActions = `{"cluster":"eu-1","version":1,"put_node":{"name":"node\u001b[2J","capacity":{"cpu":10}}}
{"cluster":"eu-1","version":2,"actor":"scheduler","bind":{"pod":"p","namespace":"system","node":"node\u001b[2J","requests":{"cpu":15}}}
`
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func readReply(t require.TestingT, response *http.Response, expectedCode int) string {
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedCode, response.StatusCode, "%s", body)
	return string(body)
}

func getBody(t require.TestingT, url string) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	return readReply(t, response, http.StatusOK)
}

// postActions sends lines with curl's default Content-Type.
func postActions(t *testing.T, node *localcell.Node, lines string, expectedCode int) string {
	for deadline := time.Now().Add(harness.WaitTimeout); ; time.Sleep(harness.PollInterval) {
		response, err := http.Post(node.URL+"/v1/actions", "application/x-www-form-urlencoded", strings.NewReader(lines))
		require.NoError(t, err)
		if response.Header.Get("Retry-After") == "" || time.Now().After(deadline) {
			return readReply(t, response, expectedCode)
		}
		response.Body.Close()
	}
}

// runOnCell runs a command with the flags that connect it to cell.
func runOnCell(t *testing.T, cell *localcell.Cell, expectedExitCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	return harness.RunCommand(t, expectedExitCode, slices.Concat(arguments, cell.ClientArguments())...)
}

// backgroundCommand is a running command whose output the test reads line by line.
type backgroundCommand struct {
	*exec.Cmd
	output io.ReadCloser
	lines  *bufio.Scanner
}

func startCommand(t *testing.T, environment []string, arguments ...string) *backgroundCommand {
	command := exec.CommandContext(t.Context(), harness.Binary, arguments...)
	command.Env, command.Stderr = append(os.Environ(), environment...), t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	timeout := time.AfterFunc(2*harness.WaitTimeout, func() { _ = command.Process.Kill() })
	t.Cleanup(func() {
		timeout.Stop()
		_ = command.Wait()
	})
	return &backgroundCommand{command, output, bufio.NewScanner(output)}
}

// readUntil returns the submatches of the next line that matches pattern.
func (c *backgroundCommand) readUntil(t *testing.T, pattern string) []string {
	t.Helper()
	for expression := regexp.MustCompile(pattern); c.lines.Scan(); {
		if match := expression.FindStringSubmatch(c.lines.Text()); match != nil {
			return match
		}
	}
	require.FailNow(t, "the output ended without a line that matches "+pattern)
	return nil
}
