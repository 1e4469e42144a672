package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAbsentLearnerDoesNotKeepAMajorityUnready(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.killNode("n3")
	require.NoError(t, c.runRequest(func(done func(error)) { c.nodes["n1"].AddMemberAsync("n4", "n4:7421", 1, done) }))
	c.RunFor(time.Second)
	c.killNode("n1")
	c.killNode("n2")
	c.startNodes("n1", "n2")
	c.waitUntilReady("n1", "n2")
	c.appendActions("n1", time.Second)
	c.requireChecked(c.lastVersion)
}
