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
