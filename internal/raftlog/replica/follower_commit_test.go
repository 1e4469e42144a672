package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// proposeWithoutAcknowledgements appends a control entry on n1 that n1 hears no follower acknowledge. It runs for less
// than an election timeout, and returns the entry's index.
func (c *testCell) proposeWithoutAcknowledgements() (index uint64, unblock func()) {
	unblock = c.world.Block(c.getOthers("n1"), []string{"n1"})
	index, err := c.getSet("n1").ProposeAsLeader(replica.ControlGroup, []byte("unacknowledged"))
	require.NoError(c.t, err)
	c.world.RunFor(30 * time.Millisecond)
	require.Less(c.t, c.getSet("n1").GetCommitIndex(replica.ControlGroup), index)
	return index, unblock
}

func TestFollowerCommitsOnlyWhatAMajorityHasSynced(t *testing.T) {
	for name, test := range map[string]struct {
		size                int
		hungDisk            string
		expectedIsCommitted bool
	}{
		"three nodes":                  {size: 3, expectedIsCommitted: true},
		"the other follower is behind": {size: 3, hungDisk: "n3", expectedIsCommitted: true},
		"the leader has not synced":    {size: 3, hungDisk: "n1"},
		"the follower has not synced":  {size: 3, hungDisk: "n2"},
		"five nodes":                   {size: 5},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCell(t, 1, test.size)
			if test.hungDisk != "" {
				c.GetMachine(test.hungDisk).HangDisk(time.Second)
			}
			index, _ := c.proposeWithoutAcknowledgements()
			require.Equal(t, test.expectedIsCommitted, c.getSet("n2").GetCommitIndex(replica.ControlGroup) == index)
		})
	}
}

func TestReadOnTheLeaderCoversWhatOnlyAFollowerHasCommitted(t *testing.T) {
	c := startTestCell(t, 1, 3)
	// The leader's read is confirmed by n3, which has a hung disk and so acknowledges no entry.
	c.GetMachine("n3").HangDisk(100 * time.Millisecond)
	index, unblock := c.proposeWithoutAcknowledgements()
	c.world.Block([]string{"n2"}, []string{"n1"})
	unblock()
	require.Equal(t, index, c.getSet("n2").GetCommitIndex(replica.ControlGroup))
	require.NoError(t, c.waitForResult(func(done func(error)) {
		c.getSet("n1").ReadIndex(replica.ControlGroup, func(readIndex uint64, err error) {
			require.GreaterOrEqual(t, readIndex, index)
			done(err)
		})
	}))
}

func TestEntryThatOnlyAFollowerHasCommittedSurvivesTheLossOfEitherDisk(t *testing.T) {
	for _, damaged := range []string{"n1", "n2"} {
		c := startTestCell(t, 1, 3)
		emptyDisk := c.world.AddMachine("spare").CopyDisk()
		heal := c.world.Block([]string{"n1"}, []string{"n3"})
		index, unblock := c.proposeWithoutAcknowledgements()
		require.Equal(t, "unacknowledged", c.entries[entryKey{replica.ControlGroup, index}])
		c.StopNode("n1")
		c.StopNode("n2")
		c.GetMachine(damaged).ReplaceDisk(emptyDisk)
		unblock()
		heal()
		c.StartNode(damaged)
		c.world.RunFor(2 * time.Second)
		c.StartAll()
		c.requireProgress() // It fails if any node applies another entry at index.
	}
}
