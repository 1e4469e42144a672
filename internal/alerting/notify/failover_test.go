package notify

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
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

// A node that assigns the endpoint to the next one at its first failure never gets past the oldest refused messages.
func TestRefusedMessagesDoNotStarveAnotherRetry(t *testing.T) {
	for name, testCase := range map[string]struct {
		refusedCount int
		refusal      Reply
		replyDelay   time.Duration
		timeout      time.Duration
	}{
		"fast refusals":     {100, Reply{StatusCode: http.StatusBadRequest}, time.Millisecond, maxRetryDelay + time.Second},
		"reset connections": {100, Reply{Err: errors.New("connection reset")}, time.Millisecond, maxRetryDelay + time.Second},
		"several windows":   {2 * windowLength, Reply{StatusCode: http.StatusBadRequest}, time.Millisecond, time.Minute},
		"slow refusals":     {40, Reply{StatusCode: http.StatusBadRequest}, 2 * time.Second, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newWebhookReceiver("pager", ""))
			acceptedID := "none"
			f.replyDelay = testCase.replyDelay
			f.answer = func(request Request) *Reply {
				if request.MessageID == acceptedID {
					return nil
				}
				return &testCase.refusal
			}
			f.raiseAlerts(testCase.refusedCount + 1)
			f.world.RunFor(time.Minute)
			acceptedID = fmt.Sprintf("eu%%2E1:%d:foreign-claim:opened", f.version)
			require.Equal(t, []string{acceptedID}, f.takeMessageIDs("pager", testCase.timeout))
		})
	}
}

// Each node repeats the notices of its own outage, whether or not it delivers.
func TestRefusedOutageNoticesDoNotStarveARetry(t *testing.T) {
	for offset := time.Duration(0); offset < maxRetryDelay; offset += 500 * time.Millisecond {
		f := newFixture(t, newWebhookReceiver("pager", ""))
		isDown := true
		f.answer = func(request Request) *Reply {
			if isDown || strings.Contains(request.MessageID, ":quorum_") {
				return &Reply{StatusCode: http.StatusBadRequest}
			}
			return nil
		}
		f.hasNoQuorum = true
		f.world.RunFor(2 * time.Minute)
		f.hasNoQuorum = false
		f.world.RunFor(time.Minute + offset)
		f.raiseAlerts(1)
		f.world.RunFor(time.Minute)
		isDown = false
		require.Equal(t, []string{firstOpening}, f.takeMessageIDs("pager", maxRetryDelay+time.Second), "offset=%s", offset)
	}
}
