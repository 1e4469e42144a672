package notify

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestOutageIsResolvedAfterARestart(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.nodes[1].machine.Kill()
	f.hasNoQuorum = true
	lost := f.takeMessageIDs("pager", 2*time.Minute)
	require.Len(t, lost, 1)
	for _, expected := range [][]string{{strings.Replace(lost[0], "lost", "restored", 1)}, nil} {
		f.nodes[0].machine.Kill()
		f.nodes[0].startNotifier()
		require.Empty(t, f.takeMessageIDs("pager", 10*time.Second))
		f.hasNoQuorum = false
		require.Equal(t, expected, f.takeMessageIDs("pager", time.Minute))
	}
}

func TestSecondOutageDoesNotReplaceTheEndOfTheFirst(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.nodes[1].machine.Kill()
	f.answer = func(request Request) *Reply {
		if strings.HasSuffix(request.MessageID, "restored") {
			return &Reply{StatusCode: http.StatusBadGateway}
		}
		return nil
	}
	var expected []string
	for range 2 {
		f.hasNoQuorum = true
		expected = append(expected, strings.Replace(f.takeMessageIDs("pager", 2*time.Minute)[0], "lost", "restored", 1))
		f.hasNoQuorum = false
		f.world.RunFor(time.Second)
	}
	f.refuse("none")
	require.ElementsMatch(t, expected, f.takeMessageIDs("pager", time.Minute))
}

// runRefusedOutages returns the messages that a webhook gets after it has refused all those of outageCount outages.
func runRefusedOutages(t *testing.T, outageCount int) []string {
	f := newFixture(t, newWebhookReceiver("pager", ""))
	f.nodes[1].machine.Kill()
	f.answer = func(Request) *Reply { return &Reply{StatusCode: http.StatusBadGateway} }
	for range outageCount {
		f.hasNoQuorum = true
		f.world.RunFor(2 * time.Minute)
		f.hasNoQuorum = false
		require.Empty(t, f.takeMessageIDs("pager", time.Minute))
	}
	f.refuse("none")
	return f.takeMessageIDs("pager", time.Minute)
}

func TestRefusedStartOfAnOutagePrecedesItsEnd(t *testing.T) {
	require.Regexp(t, `^\[n0:\d+:quorum_lost n0:\d+:quorum_restored\]$`, runRefusedOutages(t, 1))
}

func TestEachRefusedOutageIsPaged(t *testing.T) {
	require.Regexp(t, `^\[(n0:\d+:quorum_lost n0:\d+:quorum_restored ?){2}\]$`, runRefusedOutages(t, 2))
}

func TestUnreportedOutageIsPagedAfterARestart(t *testing.T) {
	for name, reply := range map[string]*Reply{"down": droppedPackets, "paused": {StatusCode: http.StatusGone}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newWebhookReceiver("pager", ""), newAlertmanagerReceiver("http://am"))
			f.nodes[1].machine.Kill()
			f.answer = func(Request) *Reply { return reply }
			f.raiseAlerts(1)
			f.world.RunFor(time.Second)
			f.hasNoQuorum = true
			f.world.RunFor(2 * time.Minute)
			f.nodes[0].machine.Kill()
			f.hasNoQuorum = false
			f.refuse("none")
			f.nodes[0].startNotifier()
			f.world.RunFor(maxPause + time.Minute)
			require.Regexp(t, `n0:\d+:quorum_lost .*n0:\d+:quorum_restored`, f.takeMessageIDs("pager", 0))
			var posts []postableAlert
			for _, request := range f.takeRequests("am", 0) {
				var alerts []postableAlert
				require.NoError(t, json.Unmarshal(request.Body, &alerts))
				if alerts[0].Labels["alertname"] == "PlimsollNoQuorum" && alerts[0].Labels["node"] == "n0" {
					posts = append(posts, alerts[0])
				}
			}
			require.Len(t, posts, 2)
			require.True(t, posts[0].EndsAt.After(f.GetCellTime()))
			require.GreaterOrEqual(t, posts[1].EndsAt.Sub(posts[0].StartsAt), firingDelay)
			require.True(t, posts[1].EndsAt.Before(f.GetCellTime()))
		})
	}
}

func TestOutageEndsAlthoughItsStartIsAlwaysRefused(t *testing.T) {
	for _, statusCode := range []int{http.StatusConflict, http.StatusInternalServerError} {
		f := newFixture(t, newWebhookReceiver("pager", ""))
		f.nodes[1].machine.Kill()
		f.answer = func(request Request) *Reply {
			if strings.HasSuffix(request.MessageID, "lost") {
				return &Reply{StatusCode: statusCode}
			}
			return nil
		}
		f.hasNoQuorum = true
		require.Empty(t, f.takeMessageIDs("pager", 2*time.Minute))
		f.hasNoQuorum = false
		require.Regexp(t, `^\[n0:\d+:quorum_restored\]$`, f.takeMessageIDs("pager", time.Minute))
	}
}

func TestCellsWithEqualLabelsHaveDistinctAlerts(t *testing.T) {
	getLabels := func(name string, id uint64, alertName string) map[string]string {
		f := newFixture(t, newAlertmanagerReceiver("http://am"))
		f.nodes[1].machine.Kill()
		f.cellName, f.cellID = name, id
		f.world.RunFor(time.Second)
		f.hasNoQuorum = true
		return f.takeAlerts("am", 2*time.Minute)[alertName].Labels
	}
	require.NotEqual(t, getLabels("", 1, "PlimsollWatchdog"), getLabels("", 2, "PlimsollWatchdog"))
	require.NotEqual(t, getLabels("a", 1, "PlimsollWatchdog"), getLabels("b", 2, "PlimsollWatchdog"))
	require.NotEqual(t, getLabels("a", 1, "PlimsollNoQuorum"), getLabels("b", 2, "PlimsollNoQuorum"))
	require.Equal(t, getLabels("", 1, "PlimsollNoQuorum"), getLabels("", 2, "PlimsollNoQuorum"), "a restored cell ends the alert")
}

func TestWebhookMessagesOfANodeNameItsCell(t *testing.T) {
	f := newFixture(t, newWebhookReceiver("switch", config.WebhookWatchdog))
	f.cellName = "europe"
	require.Contains(t, string(f.takeRequests("switch", time.Second)[0].Body), `"cell":"europe"`)
}
