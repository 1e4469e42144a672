package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestCellThatCannotCommitPagesAndSendsNoWatchdog(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"), newWebhookReceiver("pager", ""), newWebhookReceiver("watchdog", config.WebhookWatchdog))
	require.Len(t, f.takeMessageIDs("watchdog", 10*time.Second), 1)
	require.Contains(t, f.takeAlerts("am", 0), "PlimsollWatchdog")

	f.cannotCommit = true
	require.Empty(t, f.takeMessageIDs("watchdog", 5*time.Minute))
	require.Regexp(t, `^\[n0:\d+:quorum_lost\]$`, f.takeMessageIDs("pager", 0))
	alerts := f.takeAlerts("am", 0)
	require.NotContains(t, alerts, "PlimsollWatchdog")
	require.True(t, alerts["PlimsollNoQuorum"].EndsAt.After(f.GetCellTime()))

	f.cannotCommit = false
	require.Len(t, f.takeMessageIDs("watchdog", 20*time.Second), 1)
	require.Regexp(t, `^\[n0:\d+:quorum_restored\]$`, f.takeMessageIDs("pager", 0))
}
