package notify

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

var droppedPackets = &Reply{Err: errors.New("connection timed out")}

func (f *fixture) listWarnings() []string {
	status := api.Status{Health: *f.GetHealth()}
	f.nodes[1].tracker.AnnotateStatus(&status, f.GetCellTime())
	return status.Warnings
}

func TestFollowerDeliversWhileOnlyTheLeaderFails(t *testing.T) {
	for name, reply := range map[string]*Reply{"dropped packets": droppedPackets, "forbidden address": {StatusCode: http.StatusForbidden}} {
		for _, mode := range []config.WebhookMode{config.WebhookIncidents, config.WebhookAlerts} {
			t.Run(name+"/"+string(mode), func(t *testing.T) {
				f := newFixture(t, newWebhookReceiver("pager", mode))
				f.nodes[0].egressReply = reply
				f.raiseAlerts(100)
				ids := f.takeMessageIDs("pager", 2500*time.Millisecond)
				require.NotEmpty(t, ids)
				ids = append(ids, f.takeMessageIDs("pager", acknowledgementTimeout)...)
				require.Len(t, ids, 100)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(ids))), 100)
				f.world.RunFor(5 * time.Minute)
				f.raiseAlerts(1)
				require.Len(t, f.takeMessageIDs("pager", 20*time.Millisecond), 1, "the assignment must outlast claimLifetime")
				require.Empty(t, f.listWarnings())
			})
		}
	}
}

func TestFollowerTakesOverAlertmanagerAndWatchdog(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"), newWebhookReceiver("switch", config.WebhookWatchdog))
	f.nodes[0].egressReply = droppedPackets
	f.raiseAlerts(1)
	alerts := f.takeAlerts("am", 2500*time.Millisecond)
	require.Contains(t, alerts, incidentAlertName)
	require.Contains(t, alerts, "PlimsollWatchdog")
	require.Len(t, f.takeRequests("switch", 0), 1)
	f.setReceivers()
	require.False(t, f.takeAlerts("am", time.Second)[incidentAlertName].EndsAt.After(f.GetCellTime()), "the follower ends the alerts of a removed receiver")
	require.Empty(t, f.nodes[0].tracker.ListRemovals())
}

func TestLeaderDeliversAgainAfterTheAssignedNodeStops(t *testing.T) {
	for name, stop := range map[string]func(*testNode){
		"kill":  func(node *testNode) { node.machine.Kill() },
		"drain": func(node *testNode) { node.notifier.Drain(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newWebhookReceiver("pager", ""))
			f.nodes[0].egressReply = droppedPackets
			f.raiseAlerts(1)
			require.Len(t, f.takeMessageIDs("pager", 3*time.Second), 1)
			f.nodes[0].egressReply = nil
			stop(f.nodes[1])
			f.raiseAlerts(1)
			require.Len(t, f.takeMessageIDs("pager", 100*time.Millisecond), 1)
		})
	}
}

func TestStatusWarnsWhileNoNodeCanDeliver(t *testing.T) {
	for recoveredIndex := range 2 {
		f := newFixture(t, newWebhookReceiver("pager", ""))
		f.nodes[0].egressReply, f.nodes[1].egressReply = droppedPackets, &Reply{StatusCode: http.StatusBadGateway}
		f.raiseAlerts(1)
		for _, delay := range []time.Duration{3 * time.Second, 5 * time.Minute} {
			f.world.RunFor(delay)
			require.Len(t, f.listWarnings(), 1)
			require.Regexp(t, `^no node has been able to deliver to receiver pager/incidents since \S+ \(n0: connection timed out; n1: .* 502\)$`, f.listWarnings()[0])
		}
		f.nodes[recoveredIndex].egressReply = nil
		require.Len(t, f.takeMessageIDs("pager", 20*time.Second), 1)
		require.Empty(t, f.listWarnings())
	}
}

func TestStatusWarnsOfARequestedPause(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.answer = func(Request) *Reply { return &Reply{StatusCode: http.StatusGone} }
	f.raiseAlerts(1)
	f.world.RunFor(time.Minute)
	require.Equal(t, 1, f.requestCount)
	require.Len(t, f.listWarnings(), 1)
	require.Contains(t, f.listWarnings()[0], "receiver pager/incidents has asked for no request until")
}

func TestOnlyTheLeaderDeliversDuringAnUpgrade(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.featureVersion, f.nodes[0].egressReply = feature.Release020, droppedPackets
	f.raiseAlerts(1)
	require.Empty(t, f.takeMessageIDs("pager", time.Minute))
	f.featureVersion = feature.Release030
	require.Len(t, f.takeMessageIDs("pager", 3*time.Second), 1)
}
