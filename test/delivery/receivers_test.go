//go:build alertmanager

// Package delivery_test runs a cell of real processes against a real Alertmanager and webhook receivers.
package delivery_test

import (
	"encoding/json"
	"flag"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

const signingKey = "whsec_dGVzdC1rZXktb2YtMjQtYnl0ZXMtLi4u"

var alertmanagerBinary = flag.String("alertmanager", "alertmanager", "the Alertmanager executable")

func TestMain(m *testing.M) { harness.RunTests(m) }

// history is what a receiver got about one incident or alert.
type history struct {
	// openingKeys holds the deduplication key of each notification that opened it.
	openingKeys          []string
	openedAt, resolvedAt time.Time
}

// receiver records notifications by the ID of their incident or alert.
type receiver struct {
	url       string
	mutex     sync.Mutex
	histories map[string]history
}

func startReceiver(t *testing.T, handle func(r *receiver, header http.Header, body []byte) error) *receiver {
	r := &receiver{histories: map[string]history{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		assert.NoError(t, handle(r, request.Header, body))
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *receiver) recordNotification(id, key string, isResolved bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recorded := r.histories[id]
	firstTime := &recorded.resolvedAt
	if !isResolved {
		firstTime, recorded.openingKeys = &recorded.openedAt, append(recorded.openingKeys, key)
	}
	if firstTime.IsZero() {
		*firstTime = time.Now()
	}
	r.histories[id] = recorded
}

func (r *receiver) copyHistories() map[string]history {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.histories)
}

func handleWebhook(r *receiver, header http.Header, body []byte) error {
	verifier, err := standardwebhooks.NewWebhook(signingKey)
	if err != nil {
		return err
	}
	var notification api.Notification
	if err := json.Unmarshal(body, &notification); err != nil {
		return err
	}
	if data := notification.Data; data.Incident != nil {
		r.recordNotification(data.Incident.ID, header.Get("webhook-id"), notification.Type == api.NotificationIncidentResolved)
	} else if data.Alert != nil {
		r.recordNotification(data.Alert.ID, header.Get("webhook-id"), false)
	}
	return verifier.Verify(body, header)
}

func handleAlertmanagerPage(r *receiver, _ http.Header, body []byte) error {
	var page struct {
		GroupKey, Status string
		CommonLabels     map[string]string
	}
	err := json.Unmarshal(body, &page)
	if page.CommonLabels["alertname"] == "PlimsollIncident" {
		r.recordNotification(page.CommonLabels["incident"], page.GroupKey, page.Status == "resolved")
	}
	return err
}

// startAlertmanager runs the shipped routes. Its resolve_timeout is shorter than the test's outage, so an alert
// that relied on being posted again would be resolved.
func startAlertmanager(t *testing.T) (url string, pager *receiver) {
	return startAlertmanagerWith(t, func(settings string) string { return settings })
}

// startAlertmanagerWith passes the configuration, which ends with its receivers, through changeSettings.
func startAlertmanagerWith(t *testing.T, changeSettings func(string) string) (url string, pager *receiver) {
	pager = startReceiver(t, handleAlertmanagerPage)
	shipped, err := os.ReadFile("../../deploy/alertmanager/alertmanager.yaml")
	require.NoError(t, err)
	configPath := harness.WriteFile(t, "alertmanager.yaml", changeSettings(string(shipped)+"    webhook_configs: [{url: '"+pager.url+"'}]\n")+"global: {resolve_timeout: 1s}\n")
	address := reserveAddress(t)
	process, err := localcell.StartProcess(exec.CommandContext(t.Context(), *alertmanagerBinary, "--config.file", configPath,
		"--storage.path", t.TempDir(), "--web.listen-address", address, "--cluster.listen-address="))
	require.NoError(t, err)
	t.Cleanup(func() { _ = process.Wait() })
	url = "http://" + address
	require.Eventually(t, func() bool {
		reply, err := http.Get(url + "/-/ready")
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	}, harness.WaitTimeout, harness.PollInterval)
	return url, pager
}

func reserveAddress(t *testing.T) string {
	port, err := localcell.ReservePort()
	require.NoError(t, err)
	t.Cleanup(port.Release)
	return port.Address
}

func fetchText(t *testing.T, url string) string {
	reply, err := http.Get(url)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	return string(body)
}
