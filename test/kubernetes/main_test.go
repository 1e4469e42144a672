//go:build kubernetes

// Package kubernetes tests the agent, with both sources, against a real control plane and a cell of three nodes.
// Run it with `make test-kubernetes`, and its benchmarks with `make bench-kubernetes`.
package kubernetes

import (
	"testing"

	"k8s.io/klog/v2"

	"github.com/to-harbor/plimsoll/test/harness"
)

func TestMain(m *testing.M) {
	// The zero logger discards the messages that informers write during an injected outage.
	klog.SetLogger(klog.Logger{})
	harness.RunTests(m)
}
