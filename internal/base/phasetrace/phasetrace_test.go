package phasetrace_test

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/phasetrace"
)

func TestOneClientGetsTheStampsFromItsRequestOn(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(phasetrace.ServeStamps))
	defer server.Close()
	phasetrace.Record(phasetrace.Admitted, "earlier", 1)
	reply, err := http.Get(server.URL)
	require.NoError(t, err)
	defer reply.Body.Close()
	second, err := http.Get(server.URL)
	require.NoError(t, err)
	require.NoError(t, second.Body.Close())
	require.Equal(t, http.StatusConflict, second.StatusCode)

	phasetrace.Record(phasetrace.Committed, "eu-1", 7)
	runtime.GC()
	lines := bufio.NewScanner(reply.Body)
	for hasCommit, hasCollection := false, false; !hasCommit || !hasCollection; {
		require.True(t, lines.Scan())
		if line := lines.Text(); strings.HasPrefix(line, "garbage-collected,,") {
			hasCollection = true
		} else if line != "" {
			require.Regexp(t, `^committed,eu-1,7,\d{19}$`, line)
			hasCommit = true
		}
	}
}
