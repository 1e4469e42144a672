package e2e_test

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
)

const alertHeadlinePattern = `^(CRITICAL|WARNING) \S+:\d+ `

// runningDemo is a demo process with a temporary directory of its own.
type runningDemo struct {
	*backgroundCommand
	temporaryDirectory string
	nodePIDs           []int
}

func startDemo(t *testing.T, arguments ...string) *runningDemo {
	demo := &runningDemo{temporaryDirectory: t.TempDir()}
	demo.backgroundCommand = startCommand(t, []string{"TMPDIR=" + demo.temporaryDirectory}, append([]string{"demo"}, arguments...)...)
	for range 3 {
		pid, err := strconv.Atoi(demo.readUntil(t, `process (\d+)$`)[1])
		require.NoError(t, err)
		demo.nodePIDs = append(demo.nodePIDs, pid)
	}
	return demo
}

func (d *runningDemo) requireCleanedUp(t *testing.T) {
	for _, pid := range d.nodePIDs {
		require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH)
	}
	entries, err := os.ReadDir(d.temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestDemoMatchesGroundTruthThroughNodeKill(t *testing.T) {
	demo := startDemo(t, "--duration", "3s", "--rate", "3000")
	require.Contains(t, getBody(t, demo.readUntil(t, `^Console: (\S+)`)[1]), "<html")
	demo.readUntil(t, alertHeadlinePattern)
	require.NoError(t, syscall.Kill(demo.nodePIDs[0], syscall.SIGKILL))
	demo.readUntil(t, `[1-9]\d* expected alerts: 0 missed, 0 false, 0 repeated`)
	require.NoError(t, demo.Wait())
	demo.requireCleanedUp(t)
}

func TestDemoCleansUpAfterRepeatedSignals(t *testing.T) {
	demo := startDemo(t)
	demo.readUntil(t, `^STATUS .* current, checked to \d+`)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGHUP, syscall.SIGTERM, syscall.SIGINT} {
		require.NoError(t, demo.Process.Signal(signal))
	}
	require.NoError(t, demo.Wait())
	demo.requireCleanedUp(t)
}

func TestDemoCleansUpAfterItsOutputCloses(t *testing.T) {
	demo := startDemo(t)
	require.NoError(t, demo.output.Close())
	require.ErrorContains(t, demo.Wait(), "exit status 2")
	demo.requireCleanedUp(t)
}

func TestCellsStartPrintsWorkingCommand(t *testing.T) {
	cells := &runningDemo{temporaryDirectory: t.TempDir()}
	cells.backgroundCommand = startCommand(t, []string{"TMPDIR=" + cells.temporaryDirectory}, "cells", "start", "--nodes", "1", "--secure")
	stdout, _ := harness.RunCommand(t, 0, strings.Fields(cells.readUntil(t, `^Try: plimsoll (.*)`)[1])...)
	require.Regexp(t, `c1 +current.*\nc2 +current`, stdout)
	require.NoError(t, cells.Process.Signal(os.Interrupt))
	require.NoError(t, cells.Wait())
	cells.requireCleanedUp(t)
}
