package recorder

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"strconv"
	"sync"

	"github.com/to-harbor/plimsoll/client"
)

// WebhookSecretName is the file in each node's --secrets-dir that must hold a signing key if Options.WebhookAddress is set.
const WebhookSecretName = "recorder-key"

// webhookReceiver accepts the pushes of a cell, and counts those of alerts by webhook-id.
type webhookReceiver struct {
	mutex      sync.Mutex
	pushCounts map[string]int
}

// startServing listens on address until ctx ends, and configures the cell to push its alerts and incidents there.
func (w *webhookReceiver) startServing(ctx context.Context, address string, cellClient *client.Client) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	w.pushCounts = map[string]int{}
	server := &http.Server{Handler: w}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(listener) //nolint:errcheck // It returns only when the server is closed.

	url := "http://" + net.JoinHostPort(host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	var receivers []map[string]any
	for _, mode := range []string{"alerts", "incidents"} {
		webhook := map[string]string{"url": url + "/" + mode, "mode": mode, "signing_secret": WebhookSecretName}
		receivers = append(receivers, map[string]any{"name": mode, "webhook": webhook})
	}
	return cellClient.Call(ctx, http.MethodPut, "/v1/config", map[string]any{"receivers": receivers}, nil)
}

func (w *webhookReceiver) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if request.URL.Path == "/alerts" {
		w.pushCounts[request.Header.Get("Webhook-Id")]++
	}
}

// getPushCounts returns nil if the receiver was not started.
func (w *webhookReceiver) getPushCounts() map[string]int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.pushCounts)
}

func (w *webhookReceiver) waitForAlerts(ctx context.Context, alertCount int) error {
	return retryCall(ctx, func() error {
		if counts := w.getPushCounts(); counts != nil && len(counts) < alertCount {
			return fmt.Errorf("the webhook has received %d alerts, expected %d", len(counts), alertCount)
		}
		return nil
	})
}
