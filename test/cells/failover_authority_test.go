package cells_test

import (
	"bufio"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestFailoverIgnoresADirectoryThatHasRestartedEmpty(t *testing.T) {
	t.Parallel()
	f := startArchivedFleet(t, 0, localcell.Options{NodeCount: 1}, "")
	runCommand(t, f.survivor, 0, "cells", "drain", "c2")
	source := newClient(t, f.lost)
	sendViolations(t, source, "lost-1:1")
	f.waitUntilArchived(f.lost)
	source.Close()
	eraseNodes(t, f.lost.Nodes...)
	require.NoError(t, f.lost.Start(t.Context()))
	waitForReply(t, f.lost, "lost-1:2", "has started empty")

	// A command that is killed after its first step leaves this state.
	require.NoError(t, f.operator.ChangeCell(t.Context(), "c3", api.CellChange{ReplacesDirectory: "c1"}))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.NotContains(c, postViolation(c, f.lost, "lost-1:2"), "has started empty")
	})
	requireLastingRefusal(t, f.lost, "lost-1:2", "waits for the directory in cell c3")

	f.runFailover(0)
	f.waitForAlerts("lost-1:1")
}

// startBlockedFleet returns a fleet whose cell c2 is lost. A failover moves no cluster until the returned cell has started again.
func startBlockedFleet(t *testing.T) (f *archivedFleet, stopped *localcell.Cell) {
	f = startArchivedFleet(t, 1, localcell.Options{NodeCount: 1}, "")
	stopped, f.survivor, f.operator = f.survivor, f.Cells[0], newClient(t, f.Cells[0])
	source := newClient(t, f.lost)
	sendViolations(t, source, "lost-1:1")
	f.waitUntilArchived(f.lost)
	source.Close()
	eraseNodes(t, f.lost.Nodes...)
	stopped.Kill()
	return f, stopped
}

// killFailoverAfterAcknowledgement has a temporary instance acknowledge id to a source that keeps nothing.
func (f *archivedFleet) killFailoverAfterAcknowledgement(id string) {
	command := exec.CommandContext(f.t.Context(), harness.Binary, f.buildFailoverArguments()...)
	command.Stderr = f.t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	var match []string
	for lines := bufio.NewScanner(stdout); match == nil && lines.Scan(); {
		match = regexp.MustCompile(`checks its clusters at (\S+)\.$`).FindStringSubmatch(lines.Text())
	}
	require.NotNil(f.t, match, "the command has ended without a temporary instance")
	harness.WaitUntil(f.t, func(c *assert.CollectT) {
		response, err := http.Post(match[1]+"/v1/actions", "application/x-ndjson", strings.NewReader(formatViolations(id)))
		require.NoError(c, err)
		defer response.Body.Close()
		require.Equal(c, http.StatusOK, response.StatusCode)
		require.NoError(c, command.Process.Kill())
	})
	require.Error(f.t, command.Wait())
}

func TestTemporaryInstanceAcknowledgesOnlyArchivedActions(t *testing.T) {
	t.Parallel()
	f, stopped := startBlockedFleet(t)
	f.killFailoverAfterAcknowledgement("lost-1:2")
	require.NoError(t, stopped.Start(t.Context()))
	f.runFailover(0)
	f.waitForAlerts("lost-1:1", "lost-1:2")
}

func TestFailoverThatPausesAfterItsCheckOfTheArchiveYields(t *testing.T) {
	t.Parallel()
	f, stopped := startBlockedFleet(t)
	survivorURL, err := url.Parse(f.survivor.Nodes[0].URL)
	require.NoError(t, err)
	isHeld, isReleased := make(chan struct{}), make(chan struct{})
	markHeld, release := sync.OnceFunc(func() { close(isHeld) }), sync.OnceFunc(func() { close(isReleased) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if revision := r.URL.Query().Get("revision"); r.Method == http.MethodPut && revision != "" && revision != strconv.Itoa(math.MaxInt64) {
			markHeld()
			<-isReleased
		}
		httputil.NewSingleHostReverseProxy(survivorURL).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	defer release()
	arguments := f.buildFailoverArguments()
	arguments[slices.Index(arguments, "--server")+1] = proxy.URL
	var stderr strings.Builder
	slow := exec.CommandContext(t.Context(), harness.Binary, arguments...)
	slow.Stdout, slow.Stderr = io.Discard, &stderr
	require.NoError(t, slow.Start())
	<-isHeld

	f.killFailoverAfterAcknowledgement("lost-1:2")
	require.NoError(t, stopped.Start(t.Context()))
	release()
	require.Error(t, slow.Wait())
	require.Contains(t, stderr.String(), "another failover or restore has started timeline")
	f.runFailover(0)
	f.waitForAlerts("lost-1:1", "lost-1:2")
}
