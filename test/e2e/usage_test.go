package e2e_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestUsageErrorsFailAndNameTheCorrection(t *testing.T) {
	t.Parallel()
	for commandLine, expected := range map[string]string{
		"tokens revok operator":       `unknown command "revok"`,
		"config aply plimsoll.yaml":   "See 'plimsoll config --help'",
		"completion bsh":              `unknown command "bsh"`,
		"explain":                     "Usage: plimsoll explain ID",
		"backup --sever x cell.tar":   "Usage: plimsoll backup FILE",
		"simulate --clusters 1000000": "expected at most",
	} {
		_, stderr := harness.RunCommand(t, 2, strings.Fields(commandLine)...)
		require.Contains(t, stderr, expected)
	}
	stdout, _ := harness.RunCommand(t, 0, "tokens")
	require.Contains(t, stdout, "revoke")
}

func TestUnknownAuthorityNamesItsFlag(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	for _, command := range [][]string{{"status"}, {"send", "--timeout", "1m", harness.WriteFile(t, "actions.jsonl", overcommitActions)}} {
		_, stderr := harness.RunCommand(t, 2, append(command, "--server", server.URL)...)
		require.Contains(t, stderr, "--tls-ca")
	}
}

func TestDurationFlagsAcceptDays(t *testing.T) {
	t.Parallel()
	// A valid duration leaves the error to the flag that is checked next.
	for duration, expected := range map[string]string{"7d": "--shards", "1.5h": "--shards", "7days": "expected a duration such as"} {
		_, stderr := harness.RunCommand(t, 2, "serve", "--data-dir", t.TempDir(), "--history-age", "1w", "--gap-timeout", duration, "--shards=-1")
		require.Contains(t, stderr, expected)
	}
}

func TestFailedDownloadKeepsTheExistingFile(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "1000")
		_, _ = io.WriteString(w, "truncated")
	}))
	defer server.Close()
	for _, command := range [][]string{{"backup"}, {"export", "--cluster", "eu-1"}} {
		path := harness.WriteFile(t, "output.zst", "earlier content")
		harness.RunCommand(t, 2, append(command, "--server", server.URL, path)...)
		require.Equal(t, "earlier content", readFile(t, path))
		_, stderr := harness.RunCommand(t, 2, append(command, "--server", server.URL, t.TempDir())...)
		require.Contains(t, stderr, "is not a regular file")
	}
}

func TestEmptyAlertListNamesAnUnknownCluster(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	postActions(t, cell.Nodes[0], overcommitActions, http.StatusOK)
	harness.WaitUntil(t, func(collect *assert.CollectT) {
		stdout, _ := runOnCell(t, cell, 0, "alerts", "--cluster", "eu-1", "--since", "2d")
		require.Contains(collect, stdout, "eu-1:2")
	})
	_, stderr := runOnCell(t, cell, 2, "alerts", "--cluster", "eu1")
	require.Contains(t, stderr, `no cluster named "eu1"`)
}
