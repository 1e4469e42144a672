package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// cellWithoutFirstMember has a membership that lacks node n0.
type cellWithoutFirstMember struct{ Cell }

func (c cellWithoutFirstMember) GetHealth() *api.Health {
	health := c.Cell.GetHealth()
	health.Members = health.Members[1:]
	return health
}

func TestRemovedMemberReportsNoLostQuorum(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.nodes[1].machine.Kill()
	f.world.RunFor(time.Second)
	f.nodes[0].notifier.Cell, f.hasNoQuorum = cellWithoutFirstMember{f.nodes[0].notifier.Cell}, true
	require.Empty(t, f.takeMessageIDs("pager", 2*time.Minute))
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
