package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrialRestoreSendsNothing(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""), newAlertmanagerReceiver("http://am"))
	isTrial := true
	for _, node := range f.nodes {
		node.notifier.MayBeTrialRestore = func() bool { return isTrial }
	}
	f.raiseAlerts(1)
	f.world.RunFor(time.Minute)
	require.Zero(t, f.requestCount)
	isTrial = false
	require.Equal(t, []string{firstOpening}, f.takeMessageIDs("pager", time.Second))
}

func TestOnlyTheRealCellReportsALostQuorum(t *testing.T) {
	for isTrial, expectedCount := range map[bool]int{true: 0, false: 1} {
		f := newFixture(t, newWebhookReceiver("pager", ""))
		f.nodes[1].machine.Kill()
		f.nodes[0].machine.Kill()
		f.hasNoQuorum = true
		f.nodes[0].startNotifier()
		f.nodes[0].notifier.MayBeTrialRestore = func() bool { return isTrial }
		require.Len(t, f.takeMessageIDs("pager", 2*time.Minute), expectedCount)
	}
}
