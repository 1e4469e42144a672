package notify

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestReplacementEndsTheOutagesOfItsPredecessor(t *testing.T) {
	// A member that is still cut off, as after a forced recovery, keeps its page.
	for isCutOff, expectedNodes := range map[bool][]string{false: nil, true: {"n1"}} {
		c := newPagedCell(t)
		c.status.Cell = "europe"
		backup, receive := c.takeBackup(), c.answer
		var outages []api.Notification
		// The receiver ignores node.quorum_restored, which only the fixture's nodes can send, because they keep their disks.
		c.answer = func(request Request) *Reply {
			var received api.Notification
			if request.MessageID != "" {
				require.NoError(t, json.Unmarshal(request.Body, &received))
			}
			if received.Type == api.NotificationQuorumLost {
				outages = append(outages, received)
			}
			if data := received.Data; data.NodesWithoutQuorum != nil {
				outages = slices.DeleteFunc(outages, func(start api.Notification) bool {
					return start.Data.Cell == data.Cell && start.Timestamp.Before(data.OpenedBefore) && !slices.Contains(data.NodesWithoutQuorum, start.Data.Node)
				})
			}
			return receive(request)
		}
		c.hasNoQuorum = true
		c.world.RunFor(10 * time.Minute)
		require.Len(t, outages, 2)
		c.restoreBackup(backup)
		c.hasNoQuorum, c.nodes[1].isCutOff = false, isCutOff
		c.runReviews(3 * time.Minute)
		var openNodes []string
		for _, start := range outages {
			if start.Timestamp.Before(c.nodes[0].tracker.GetReplacementTime().Add(-time.Minute)) {
				openNodes = append(openNodes, start.Data.Node)
			}
		}
		require.Equal(t, expectedNodes, openNodes)
	}
}
