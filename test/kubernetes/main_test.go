//go:build kubernetes

// Package kubernetes tests the agent, with both sources, against a real control plane and a cell of three nodes.
// Run it with `make test-kubernetes`, and its benchmarks with `make bench-kubernetes`.
package kubernetes

import (
	"bytes"
	"context"
	"log"
	"os"
	"os/exec"
	"testing"

	"github.com/go-logr/logr"
	"github.com/stretchr/testify/require"
	"k8s.io/klog/v2"

	"github.com/to-harbor/plimsoll/internal/localcell"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

var plimsollBinary string

func TestMain(m *testing.M) {
	klog.SetLogger(logr.Discard())
	directory, err := os.MkdirTemp("", "plimsoll-kubernetes-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)
	if plimsollBinary, err = localcell.BuildBinary(context.Background(), directory); err != nil {
		log.Panic(err)
	}
	m.Run()
}

// runCommand runs a command to its end and checks its exit code.
func runCommand(t testing.TB, expectedExitCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), controlplane.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	// helm would otherwise write its discovery cache to the home directory.
	command.Env = append(os.Environ(), "KUBECACHEDIR="+t.TempDir())
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%v\n%s%s", err, output, &errorOutput)
	return string(output), errorOutput.String()
}
