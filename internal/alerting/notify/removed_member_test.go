package notify

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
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
