package notify

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowRefusalsDoNotDelayLaterPages(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.replyDelay = 14 * time.Second
	f.answer = func(Request) *Reply { return &Reply{StatusCode: http.StatusGatewayTimeout} }
	f.raiseAlerts(100)
	f.world.RunFor(2 * time.Second)
	f.refuse("none")
	f.raiseAlerts(1)
	require.Equal(t, []string{"eu%2E1:101:foreign-claim:opened"}, f.takeMessageIDs("pager", time.Second))
}

func TestRenamedReceiverRepeatsNoRequest(t *testing.T) {
	receiver := newWebhookReceiver("pager", "")
	f := newFixture(t, receiver)
	f.replyDelay = 2 * time.Second
	f.raiseAlerts(1)
	f.world.RunFor(time.Second)
	receiver.Name = "renamed"
	f.setReceivers(receiver)
	require.Equal(t, []string{firstOpening}, f.takeMessageIDs("pager", time.Minute))
	require.Zero(t, f.countPending(0))
}

func TestOldResolutionIsPostedAgain(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"))
	f.raiseAlerts(1)
	f.resolve()
	f.takeRequests("am", 2*resolutionRepeatPeriod)
	alerts := f.takeAlerts("am", resolutionRepeatPeriod+time.Minute)
	require.Contains(t, alerts, incidentAlertName, "a delayed opening would fire for ten years")
	require.True(t, alerts[incidentAlertName].EndsAt.Before(f.GetCellTime()))
}
