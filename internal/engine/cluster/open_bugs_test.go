package cluster_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// TestOpenBugs has the expected failures for sources that omit an optional field. Each case reports whether the cluster
// behaved correctly.
func TestOpenBugs(t *testing.T) {
	for name, isCorrect := range map[string]func(*testing.T) bool{
		"parts of two uploads without upload are not evaluated":             isMixedUploadRefused,
		"a delayed heartbeat with a new version and no time does not count": isDelayedHeartbeatIgnored,
	} {
		t.Run(name, func(t *testing.T) {
			require.False(t, isCorrect(t), "the bug is fixed: make this case a regular test")
			t.Skip("expected failure")
		})
	}
}

func isMixedUploadRefused(t *testing.T) bool {
	c := newTestCluster(t, cluster.Options{})
	// The first upload has node1 in part 0 and node2 in part 1. The second has the reverse order.
	first, second := newSnapshotPart("a", 0, 10, 0, 2), newSnapshotPart("a", 0, 10, 1, 2)
	for _, part := range []action.Action{first, second} {
		part.Body.(*action.Snapshot).Objects = []action.Body{&action.PutNode{Name: "node1"}}
	}
	c.applyActions(first)
	return !slices.Contains(c.applyActions(second)[0].Evaluated, 10)
}

func isDelayedHeartbeatIgnored(t *testing.T) bool {
	c := newTestCluster(t, cluster.Options{})
	// The source sends both heartbeats at second 0, with an action in between, and stops.
	require.True(t, c.deliverHeartbeat(newHeartbeat("a", 0), 0))
	return !c.deliverHeartbeat(newHeartbeat("a", 1), 20)
}
