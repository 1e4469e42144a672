package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

// WebhookSecretName is the file in each node's --secrets-dir that must hold a signing key if Options.WebhookAddress is set.
const WebhookSecretName = "recorder-key"

// webhookReceiver accepts the pushes of a cell. It counts those of alerts by webhook-id, and records all others.
type webhookReceiver struct {
	start      time.Time
	mutex      sync.Mutex
	pushCounts map[string]int
	pageTimes  map[string]time.Duration
	pages      []history.Page
}

// startServing listens on address until ctx ends, and returns the receivers that push alerts and incidents there.
func (w *webhookReceiver) startServing(ctx context.Context, address string) (receivers []map[string]any, err error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	w.pushCounts = map[string]int{}
	w.pageTimes = map[string]time.Duration{}
	server := &http.Server{Handler: w}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(listener) //nolint:errcheck // It returns only when the server is closed.

	url := "http://" + net.JoinHostPort(host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	for _, mode := range []string{"alerts", "incidents"} {
		webhook := map[string]string{"url": url + "/" + mode, "mode": mode, "signing_secret": WebhookSecretName}
		receivers = append(receivers, map[string]any{"name": mode, "webhook": webhook})
	}
	return receivers, nil
}

func (w *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var body struct {
		Type      api.NotificationType
		Timestamp time.Time
		Data      struct {
			Incident      api.Incident
			OpenIncidents map[string][]string `json:"open_incidents"`
			OpenedBefore  time.Time           `json:"opened_before"`
		}
	}
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	key, incident := request.Header.Get("Webhook-Id"), body.Data.Incident
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case history.IsPageKey(key):
		if _, isRepeated := w.pageTimes[key]; !isRepeated && request.URL.Path == "/alerts" {
			w.pageTimes[key] = time.Since(w.start)
		}
	case request.URL.Path == "/alerts":
		w.pushCounts[key]++
	default:
		if len(incident.Clusters) == 0 {
			incident.Tenants = nil
		}
		w.pages = append(w.pages, history.Page{
			Key: key, Type: body.Type, ReceivedAt: time.Since(w.start),
			IncidentID: incident.ID, Cluster: incident.Cluster, Rule: incident.Rule, Resolution: incident.Resolution,
			OpenedAt: incident.OpenedAt, OpenIncidents: body.Data.OpenIncidents, OpenedBefore: body.Data.OpenedBefore,
			Timestamp: body.Timestamp, Actor: incident.Actor, Group: incident.Group, Clusters: incident.Clusters, Tenants: incident.Tenants,
		})
	}
}

func (w *webhookReceiver) getPageTimes() map[string]time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.pageTimes)
}

// getPushCounts returns nil if the receiver was not started.
func (w *webhookReceiver) getPushCounts() map[string]int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.pushCounts)
}

func (w *webhookReceiver) listPages() []history.Page {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.pages)
}

func (w *webhookReceiver) waitForAlerts(ctx context.Context, alertCount int) error {
	return retryCall(ctx, func() error {
		if counts := w.getPushCounts(); counts != nil && len(counts) < alertCount {
			return fmt.Errorf("the webhook has received %d alerts, expected %d", len(counts), alertCount)
		}
		return nil
	})
}

// waitForBreaches waits for the opening of each of breaches, and for the resolution of each repaired one.
func (w *webhookReceiver) waitForBreaches(ctx context.Context, breaches []history.Breach) error {
	return retryCall(ctx, func() error {
		hasKey := map[string]bool{}
		for _, page := range w.listPages() {
			hasKey[page.GetUntimedKey()] = true
		}
		for _, breach := range breaches {
			if id := breach.GetIncidentID(); !hasKey[id+":opened"] || breach.RepairVersion != 0 && !hasKey[id+":resolved"] {
				return fmt.Errorf("the webhook lacks a page of %+v", breach)
			}
		}
		return nil
	})
}

// recordFinalIncidents lists the incidents, and waits for the pages of the groups among them.
func (r *Recorder) recordFinalIncidents(ctx context.Context) error {
	return retryCall(ctx, func() error {
		if r.finalIncidents == nil {
			start := r.Now()
			incidents, err := r.client.Incidents(ctx, "", true)
			if err != nil {
				return fmt.Errorf("list the incidents: %w", err)
			}
			r.finalIncidents = &history.IncidentList{Start: start, Incidents: incidents}
		}
		if ids := r.finalIncidents.ListUnpagedGroups(r.webhook.listPages()); len(ids) > 0 {
			return fmt.Errorf("the webhook lacks an opening or a tenant of the groups %v", ids)
		}
		return nil
	})
}
