package notify

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/config"
)

const firstOpening = "eu%2E1:1:foreign-claim:opened"

func TestFailingReceiverDelaysNoOtherAndKeepsItsCursor(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("hung", ""), newWebhookReceiver("healthy", ""), newWebhookReceiver("archive", config.WebhookAlerts))
	f.raiseAlerts(1)
	require.Equal(t, []string{firstOpening}, f.takeMessageIDs("healthy", 3*commitDelay))
	require.Equal(t, []string{"eu%2E1:1:raised"}, f.takeMessageIDs("archive", 0))
	require.Empty(t, f.takeMessageIDs("healthy", time.Minute))
	require.Equal(t, []uint64{1, 0, 0}, []uint64{f.countPending(0), f.countPending(1), f.countPending(2)})
}

func TestRefusedMessageDelaysNoLaterOne(t *testing.T) {
	const laterCount = 3 * windowLength
	for mode, refusedID := range map[config.WebhookMode]string{config.WebhookIncidents: firstOpening, config.WebhookAlerts: "eu%2E1:1:raised"} {
		f := newFixture(t, newWebhookReceiver("pager", mode))
		f.refuse(refusedID)
		f.raiseAlerts(1)
		require.Empty(t, f.takeMessageIDs("pager", time.Minute))
		require.Less(t, f.requestCount, 20, "the retries do not back off")
		f.raiseAlerts(laterCount)
		require.Equal(t, laterCount, len(f.takeMessageIDs("pager", pollInterval)))
		f.refuse("none")
		require.Equal(t, []string{refusedID}, f.takeMessageIDs("pager", time.Minute))
	}
}

func TestResolutionFollowsItsRefusedOpening(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.refuse(firstOpening)
	f.raiseAlerts(1)
	f.resolve()
	require.Empty(t, f.takeMessageIDs("pager", time.Minute))
	f.refuse("none")
	require.Equal(t, []string{firstOpening, "eu%2E1:1:foreign-claim:resolved"}, f.takeMessageIDs("pager", time.Minute))
}

func TestChangeOfLeaderRepeatsOnlyWhatACrashLeftInFlight(t *testing.T) {
	const alertCount = 1000
	for name, testCase := range map[string]struct {
		stopLeader     func(*fixture)
		maxRepeatCount int
	}{
		"leadership moves": {func(*fixture) {}, 0},
		"SIGTERM": {func(f *fixture) {
			isDrained := false
			f.nodes[0].notifier.Drain(func() { isDrained = true })
			require.True(t, f.world.RunUntil(time.Second, func() bool { return isDrained }))
			f.nodes[0].machine.Kill()
		}, 0},
		"crash": {func(f *fixture) { f.nodes[0].machine.Kill() }, webhookConcurrency},
	} {
		f := newFixture(t, newWebhookReceiver("pager", ""))
		f.replyDelay = 100 * time.Millisecond
		f.raiseAlerts(alertCount)
		f.world.RunFor(time.Second)
		testCase.stopLeader(f)
		f.leader = 1
		ids := f.takeMessageIDs("pager", 10*time.Second)
		require.LessOrEqual(t, len(ids), alertCount+testCase.maxRepeatCount, name)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(ids))), alertCount, name)
	}
}

func TestReceiverCanAskForAPause(t *testing.T) {
	for _, testCase := range []struct {
		code       int
		retryAfter string
		expected   time.Duration
	}{
		{http.StatusServiceUnavailable, "120", 2 * time.Minute},
		{http.StatusTooManyRequests, "Fri, 01 Jan 2027 00:03:00 GMT", 3 * time.Minute},
		{http.StatusTooManyRequests, "", overloadPause},
		{http.StatusTooManyRequests, "999999999", maxPause},
		{http.StatusGone, "", maxPause},
	} {
		f := newFixture(t, newWebhookReceiver("pager", ""))
		f.answer = func(Request) *Reply {
			f.refuse("none")
			return &Reply{StatusCode: testCase.code, Header: http.Header{"Retry-After": {testCase.retryAfter}}}
		}
		f.raiseAlerts(1)
		f.world.RunFor(time.Second)
		f.raiseAlerts(1)
		require.Empty(t, f.takeMessageIDs("pager", testCase.expected-2*time.Second), testCase)
		require.Len(t, f.takeMessageIDs("pager", 2*time.Second), 2, testCase)
	}
}

func TestAlertsThatExpireUndeliveredAreCountedAndReported(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("hung", config.WebhookAlerts), newWebhookReceiver("pager", ""))
	f.raiseAlerts(100)
	require.Len(t, f.takeMessageIDs("pager", time.Minute), 100)
	f.expiredSeq = 100
	ids := f.takeMessageIDs("pager", 5*time.Minute)
	require.Len(t, ids, 1)
	require.Contains(t, ids[0], "notifications-dropped")
	require.EqualValues(t, 100, f.nodes[1].tracker.GetDroppedCount())
}

func TestRequestsCarryTheCellTime(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.nodes[0].machine.JumpClock(-time.Hour)
	f.raiseAlerts(1)
	require.WithinDuration(t, f.GetCellTime(), f.takeRequests("pager", time.Second)[0].Time, time.Second)
}

func TestQuorumLossPagesStopsWatchdogAndResolvesNothing(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://hung", "http://am"), newWebhookReceiver("pager", ""), newWebhookReceiver("watchdog", config.WebhookWatchdog))
	f.nodes[1].machine.Kill()
	f.raiseAlerts(1)
	require.Len(t, f.takeMessageIDs("pager", 70*time.Second), 1)
	require.Len(t, f.takeMessageIDs("watchdog", 0), 3)
	alerts := f.takeAlerts("am", 0)
	require.Greater(t, alerts[incidentAlertName].EndsAt.Sub(f.GetCellTime()), 365*24*time.Hour)
	require.Equal(t, "acme", alerts[incidentAlertName].Labels["tenant"])
	require.WithinRange(t, alerts["PlimsollWatchdog"].EndsAt, f.GetCellTime(), f.GetCellTime().Add(watchdogLifetime))

	f.hasNoQuorum = true
	require.Empty(t, f.takeMessageIDs("pager", 59*time.Second))
	require.Regexp(t, `^\[n0:\d+:quorum_lost\]$`, f.takeMessageIDs("pager", 2*time.Minute))
	require.Empty(t, f.takeMessageIDs("watchdog", 0))
	alerts = f.takeAlerts("am", 0)
	require.Len(t, alerts, 1)
	require.True(t, alerts["PlimsollNoQuorum"].EndsAt.After(f.GetCellTime()))

	f.hasNoQuorum = false
	require.Regexp(t, `^\[n0:\d+:quorum_restored\]$`, f.takeMessageIDs("pager", time.Second))
	alerts = f.takeAlerts("am", 0)
	require.True(t, alerts["PlimsollNoQuorum"].EndsAt.Before(f.GetCellTime()))
	require.True(t, alerts[incidentAlertName].EndsAt.After(f.GetCellTime()))
}

func TestOnlyTheLeaderPagesForCatchingUp(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.isBehind = true
	require.Regexp(t, `^\[n0:\d+:quorum_lost\]$`, f.takeMessageIDs("pager", 10*time.Minute))
	f.isBehind = false
	require.Regexp(t, `^\[n0:\d+:quorum_restored\]$`, f.takeMessageIDs("pager", time.Minute))
}

func TestAwaitedNodePagesAtOnce(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"), newWebhookReceiver("pager", ""))
	f.nodes[1].machine.Kill()
	f.hasNoQuorum, f.waits = true, []api.Wait{{Node: "n0", Reason: "formation", Peers: []string{"n2"}}}
	require.Empty(t, f.takeRequests("pager", 10*time.Second))
	f.waits[0].Reason = "unproven-disk"
	require.Contains(t, string(f.takeRequests("pager", 2*pollInterval)[0].Body), `"peers":["n2"]`)
	require.Contains(t, f.takeAlerts("am", 0)["PlimsollNoQuorum"].Annotations["summary"], "n0 waits for n2")
}

func TestRestoredCellTellsAWebhookWhichIncidentsAreOpen(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", config.WebhookIncidents), newWebhookReceiver("archive", config.WebhookAlerts))
	f.raiseAlerts(2)
	f.resolve()
	require.Len(t, f.takeRequests("pager", 10*time.Minute), 3)
	f.recordDataLoss()
	require.Empty(t, f.takeRequests("pager", reconciliationDelay-time.Second), "a delayed incident may still reopen")

	f.answer = func(Request) *Reply { return &Reply{StatusCode: http.StatusInternalServerError} }
	require.Empty(t, f.takeRequests("pager", 2*time.Minute))
	f.refuse("")
	requests := f.takeRequests("pager", time.Hour)
	require.Len(t, requests, 1)
	var received api.Notification
	require.NoError(t, json.Unmarshal(requests[0].Body, &received))
	require.Equal(t, api.NotificationIncidentsReconciled, received.Type)
	require.Equal(t, map[string][]string{"eu.1": {"eu.1:2:foreign-claim"}}, received.Data.OpenIncidents)
	require.WithinDuration(t, simulated.Epoch.Add(10*time.Minute), received.Data.OpenedBefore, time.Second)
	require.Len(t, f.takeRequests("archive", 0), 2)
}

func TestWebhookOfAlertsGetsOnlyWhatPassesItsFilter(t *testing.T) {
	europe, america := newWebhookReceiver("europe", config.WebhookAlerts), newWebhookReceiver("america", config.WebhookAlerts)
	europe.Filter.Clusters = []string{"eu.*"}
	america.Filter.Clusters = []string{"us.*"}
	f := newFixture(t, europe, america)
	f.raiseAlerts(1)
	require.Len(t, f.takeRequests("europe", time.Second), 1)
	require.Empty(t, f.takeRequests("america", 0))
	require.Zero(t, f.countPending(1))
}
