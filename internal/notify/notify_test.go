package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/incident"
)

const signingKey = "whsec_dGVzdC1rZXktb2YtMjQtYnl0ZXMtLi4u"

type sentRequest struct {
	header http.Header
	body   []byte
}

// fixture is a cell of one node and the network to its receivers, on the fake clock of a synctest bubble.
type fixture struct {
	t                       *testing.T
	tracker                 *incident.Tracker
	settings                config.Config
	isFollower, hasNoQuorum atomic.Bool
	// refusedID is a webhook-id that every receiver refuses.
	refusedID atomic.Value
	log       bytes.Buffer

	mutex    sync.Mutex
	alerts   []api.Alert
	accepted map[string][]sentRequest
}

func runFixture(t *testing.T, receivers []config.Receiver, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, tracker: incident.NewTracker(), settings: config.Config{Receivers: receivers}, accepted: map[string][]sentRequest{}}
		f.tracker.ApplyConfig(&f.settings)
		secretsDirectory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(secretsDirectory, "key"), []byte(signingKey+"\r\n"), 0o600))
		originalTransport := httpClient.Transport
		httpClient.Transport = f
		var group sync.WaitGroup
		t.Cleanup(func() {
			group.Wait()
			httpClient.Transport = originalTransport
			require.NotContains(t, f.log.String(), "url-secret")
		})
		notifier := New(Options{"n1", f, f.tracker, secretsDirectory, slog.New(slog.NewTextHandler(&f.log, nil))})
		require.NoError(t, notifier.CheckSecrets(&f.settings))
		group.Go(func() { notifier.Run(t.Context()) })
		test(t, f)
	})
}

func newWebhookReceiver(host string, mode config.WebhookMode) config.Receiver {
	return config.Receiver{Name: host, Webhook: &config.Webhook{URL: "http://" + host + "/url-secret", SigningSecret: "key", Mode: mode}}
}

func (f *fixture) Config() *config.Config { return &f.settings }
func (f *fixture) IsControlLeader() bool  { return !f.isFollower.Load() }

func (f *fixture) ControlProofAge() time.Duration {
	if f.hasNoQuorum.Load() {
		return time.Hour
	}
	return 0
}

func (f *fixture) Propose(_ context.Context, _ string, payload []byte) error {
	f.tracker.ApplyCommand(payload, time.Now())
	return nil
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	switch {
	case request.URL.Host == "hung":
		<-request.Context().Done()
		return nil, request.Context().Err()
	case request.URL.Host == "redirecting":
		return &http.Response{StatusCode: http.StatusFound, Header: http.Header{"Location": {"http://healthy"}}, Body: http.NoBody}, nil
	case request.Header.Get("webhook-id") == f.refusedID.Load():
		return nil, errors.New("connection reset")
	}
	body, err := io.ReadAll(request.Body)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.accepted[request.URL.Host] = append(f.accepted[request.URL.Host], sentRequest{request.Header, body})
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, err
}

func (f *fixture) ReadAlerts(after, last uint64) ([]api.Alert, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.alerts[after:last], nil
}

func (f *fixture) raiseAlerts(actors ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, actor := range actors {
		seq := len(f.alerts) + 1
		f.alerts = append(f.alerts, api.Alert{
			Seq: uint64(seq), ID: action.FormatID("eu.1", int64(seq)), Cluster: "eu.1", Actor: actor,
			Rules: []api.Rule{api.RuleForeignClaim}, RaisedAt: time.Now(),
		})
	}
	f.tracker.ApplyAlerts(f.alerts[len(f.alerts)-len(actors):], &f.settings)
}

// takeRequests waits for delay and returns what host has accepted since the last call.
func (f *fixture) takeRequests(host string, delay time.Duration) []sentRequest {
	time.Sleep(delay)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer delete(f.accepted, host)
	return f.accepted[host]
}

func (f *fixture) takeMessageIDs(host string, delay time.Duration) (ids []string) {
	verifier, err := standardwebhooks.NewWebhook(signingKey)
	require.NoError(f.t, err)
	for _, request := range f.takeRequests(host, delay) {
		require.NoError(f.t, verifier.Verify(request.body, request.header))
		ids = append(ids, request.header.Get("webhook-id"))
	}
	return ids
}

// takeEndTimes returns the last posted endsAt of each alertname.
func (f *fixture) takeEndTimes(host string, delay time.Duration) map[string]time.Time {
	endTimes := map[string]time.Time{}
	for _, request := range f.takeRequests(host, delay) {
		var alerts []postableAlert
		require.NoError(f.t, json.Unmarshal(request.body, &alerts))
		for _, alert := range alerts {
			endTimes[alert.Labels["alertname"]] = alert.EndsAt
		}
	}
	return endTimes
}

func TestFailingReceiversDelayNoOtherAndKeepTheirCursors(t *testing.T) {
	receivers := []config.Receiver{
		newWebhookReceiver("hung", ""), newWebhookReceiver("redirecting", ""),
		newWebhookReceiver("healthy", ""), newWebhookReceiver("archive", config.WebhookAlerts),
	}
	runFixture(t, receivers, func(t *testing.T, f *fixture) {
		f.raiseAlerts("a", "a")
		require.Equal(t, []string{"eu%2E1:1:foreign-claim:opened"}, f.takeMessageIDs("healthy", 0))
		require.ElementsMatch(t, []string{"eu%2E1:1:raised", "eu%2E1:2:raised"}, f.takeMessageIDs("archive", 0))
		require.Empty(t, f.takeMessageIDs("healthy", time.Minute))
		for key, expected := range map[string]uint64{"hung/incidents": 1, "redirecting/incidents": 1, "healthy/incidents": 0, "archive/alerts": 0} {
			require.Equal(t, expected, f.tracker.GetProgress(key).PendingCount, key)
		}
	})
}

func TestRetrySendsOnlyRefusedMessage(t *testing.T) {
	runFixture(t, []config.Receiver{newWebhookReceiver("pager", "")}, func(t *testing.T, f *fixture) {
		f.refusedID.Store("eu%2E1:1:foreign-claim:opened")
		f.raiseAlerts("a", "b")
		require.Equal(t, []string{"eu%2E1:2:foreign-claim:opened"}, f.takeMessageIDs("pager", time.Minute))
		f.raiseAlerts("c")
		require.Equal(t, []string{"eu%2E1:3:foreign-claim:opened"}, f.takeMessageIDs("pager", time.Minute))
		f.refusedID.Store("none")
		require.Equal(t, []string{"eu%2E1:1:foreign-claim:opened"}, f.takeMessageIDs("pager", time.Minute))
	})
}

func TestRefusedMessageDelaysNoLaterOne(t *testing.T) {
	const laterCount = 3 * windowLength
	for mode, refusedID := range map[config.WebhookMode]string{
		config.WebhookIncidents: "eu%2E1:1:foreign-claim:opened", config.WebhookAlerts: "eu%2E1:1:raised",
	} {
		runFixture(t, []config.Receiver{newWebhookReceiver("pager", mode)}, func(t *testing.T, f *fixture) {
			f.refusedID.Store(refusedID)
			f.raiseAlerts("refused")
			require.Empty(t, f.takeMessageIDs("pager", time.Minute))
			for index := range laterCount {
				f.raiseAlerts(strconv.Itoa(index))
			}
			require.Equal(t, laterCount, len(f.takeMessageIDs("pager", 0)))
			f.refusedID.Store("none")
			require.Equal(t, []string{refusedID}, f.takeMessageIDs("pager", time.Minute))
		})
	}
}

func TestFollowerDeliversOnlyOnceElected(t *testing.T) {
	runFixture(t, []config.Receiver{newWebhookReceiver("pager", "")}, func(t *testing.T, f *fixture) {
		f.isFollower.Store(true)
		f.raiseAlerts("a")
		require.Empty(t, f.takeMessageIDs("pager", time.Minute))
		f.isFollower.Store(false)
		require.Len(t, f.takeMessageIDs("pager", pollInterval), 1)
	})
}

func TestQuorumLossPagesStopsWatchdogAndResolvesNothing(t *testing.T) {
	receivers := []config.Receiver{
		{Name: "am", Alertmanager: &config.Alertmanager{URLs: []string{"http://hung", "http://am"}}},
		newWebhookReceiver("pager", ""), newWebhookReceiver("watchdog", config.WebhookWatchdog),
	}
	runFixture(t, receivers, func(t *testing.T, f *fixture) {
		f.raiseAlerts("a")
		require.Len(t, f.takeMessageIDs("pager", 70*time.Second), 1)
		require.Len(t, f.takeMessageIDs("watchdog", 0), 3)
		endTimes := f.takeEndTimes("am", 0)
		require.Greater(t, time.Until(endTimes["PlimsollIncident"]), 365*24*time.Hour)
		require.WithinRange(t, endTimes["PlimsollWatchdog"], time.Now(), time.Now().Add(watchdogLifetime))

		f.hasNoQuorum.Store(true)
		lostIDs := f.takeMessageIDs("pager", 3*time.Minute)
		require.Len(t, lostIDs, 1)
		require.Regexp(t, `^n1:\d+:quorum_lost$`, lostIDs[0])
		require.Empty(t, f.takeMessageIDs("watchdog", 0))
		endTimes = f.takeEndTimes("am", 0)
		require.Len(t, endTimes, 1)
		require.Positive(t, time.Until(endTimes["PlimsollNoQuorum"]))

		f.hasNoQuorum.Store(false)
		require.Regexp(t, `^\[n1:\d+:quorum_restored\]$`, f.takeMessageIDs("pager", time.Second))
		endTimes = f.takeEndTimes("am", 0)
		require.Negative(t, time.Until(endTimes["PlimsollNoQuorum"]))
		require.Positive(t, time.Until(endTimes["PlimsollIncident"]))
	})
}
