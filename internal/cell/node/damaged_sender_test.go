package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A peer that has just evaluated actions writes a new checkpoint for the download, from a base that is damaged.
func TestDamagedCheckpointsOfBusyPeersAreNotInstalled(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	c.appendActions("n1", 3*time.Second)
	for _, name := range []string{"n1", "n2"} {
		require.NotEmpty(t, c.machines[name].FlipBit(c.nodes[name].checkpoints.Newest().Path+"/clusters"))
	}
	c.damageNewestCheckpoint("n3")
	c.startNodes("n3")
	c.appendActions("n1", 3*time.Second)
	c.requireEqualEvaluation()
	require.NotZero(t, c.countDownloads("n3"))
	for _, name := range c.names {
		require.NoError(t, c.nodes[name].checkpoints.Verify(c.nodes[name].checkpoints.Newest()), name)
	}
}
