package notify

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestRemovedMemberAndDrainedCellReportNoLostQuorum(t *testing.T) {
	for name, retire := range map[string]func(*fixture){
		"removed": func(f *fixture) { f.isRemoved = true },
		"drained": func(f *fixture) { f.nodes[0].notifier.IsDrained = func() bool { return true } },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newWebhookReceiver("pager", ""))
			f.nodes[1].machine.Kill()
			f.hasNoQuorum = true
			lost := f.takeMessageIDs("pager", 2*time.Minute)
			require.Len(t, lost, 1, "the node is cut off, and does not know yet")
			retire(f)
			require.Equal(t, []string{strings.Replace(lost[0], "lost", "restored", 1)}, f.takeMessageIDs("pager", time.Minute))
			f.nodes[0].machine.Kill()
			f.nodes[0].startNotifier()
			retire(f)
			require.Empty(t, f.takeMessageIDs("pager", 2*time.Minute))
		})
	}
}

// cellWithoutFirstMember has a membership that lacks node n0.
type cellWithoutFirstMember struct{ Cell }

func (c cellWithoutFirstMember) GetHealth() *api.Health {
	health := c.Cell.GetHealth()
	health.Members = health.Members[1:]
	return health
}

func TestNodeThatHasYetToApplyItsAdditionReportsALostQuorum(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.nodes[0].machine.Kill()
	f.nodes[1].machine.Kill()
	f.hasNoQuorum = true
	f.nodes[0].startNotifier()
	f.nodes[0].notifier.Cell = cellWithoutFirstMember{f.nodes[0].notifier.Cell}
	require.Len(t, f.takeMessageIDs("pager", 2*time.Minute), 1)
}

func TestRemovalOfTheLeaderRepeatsNoPush(t *testing.T) {
	for _, callerIndex := range []int{0, 1} {
		f := newFixture(t, newWebhookReceiver("pager", config.WebhookIncidents), newWebhookReceiver("feed", config.WebhookAlerts))
		f.featureVersion, f.replyDelay = uint64(feature.DeliveryFailover), 2*time.Second
		f.raiseAlerts(1)
		f.world.RunFor(50 * time.Millisecond)
		caller := f.nodes[callerIndex].notifier
		caller.Loop.Post(func() {
			caller.PrepareRemoval("n0", func() { f.leader, f.nodes[0].isNonMember, f.nodes[0].isCutOff = 1, true, true })
		})
		f.world.RunFor(500 * time.Millisecond)
		f.raiseAlerts(1)
		require.Len(t, f.takeMessageIDs("pager", 100*time.Millisecond), 2, "the successor delivers meanwhile")
		require.False(t, f.nodes[0].isNonMember)
		f.world.RunFor(2 * time.Second)
		require.True(t, f.nodes[0].isNonMember)
		require.Empty(t, f.takeMessageIDs("pager", time.Minute))
		require.Len(t, f.takeMessageIDs("feed", 0), 2)
	}
}

func TestRemovalOfAStoppedNodeDoesNotWaitForItsClaims(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("hung", config.WebhookIncidents))
	f.featureVersion = uint64(feature.DeliveryFailover)
	f.raiseAlerts(1)
	f.world.RunFor(50 * time.Millisecond)
	f.nodes[0].machine.Kill()
	isDone := false
	f.nodes[1].notifier.PrepareRemoval("n0", func() { isDone = true })
	require.True(t, isDone)
}
