package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemberLearnsOfARemovalThatItMissed(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		c := startTestCell(t, 1, 4)
		others := c.getOthers("n4")
		unblockOutgoing, unblockIncoming := c.world.Block([]string{"n4"}, others), c.world.Block(others, []string{"n4"})
		c.world.RunFor(time.Second)
		require.NoError(t, c.removeMember("n4"))
		c.world.RunFor(10 * time.Second)
		require.False(t, c.getSet("n4").GetStatus().IsRemoved, "a node that is cut off cannot know")
		if isRebooted {
			c.reboot("n4")
		}
		unblockOutgoing()
		unblockIncoming()
		c.waitUntil(5*time.Second, func() bool { return c.getSet("n4").GetStatus().IsRemoved })
		c.world.RunFor(time.Second)
		c.reboot("n4")
		require.True(t, c.getSet("n4").GetStatus().IsRemoved)
		for _, name := range others {
			require.False(t, c.getSet(name).GetStatus().IsRemoved)
			require.NoError(t, c.commit(name, 0))
		}
	}
}
