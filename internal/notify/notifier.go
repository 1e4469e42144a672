// Package notify delivers incidents and alerts to Alertmanager and to Standard Webhooks.
//
// Every node runs a Notifier, and the one on the control leader delivers. Each endpoint has its own goroutine,
// retries and committed cursor, so a slow one delays nothing else. Delivery is at least once, under stable keys.
package notify

import (
	"context"
	"log/slog"
	"reflect"
	"strings"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/incident"
)

// pollInterval bounds the delay in noticing a change of leader or quorum.
const pollInterval = 50 * time.Millisecond

// Cell is the node on which a Notifier runs.
type Cell interface {
	incident.Proposer
	Config() *config.Config
	IsControlLeader() bool
	// ControlProofAge is the age of the newest proof that this node's control state was up to date.
	ControlProofAge() time.Duration
	// ReadAlerts returns the retained alerts with a seq above after and up to last.
	ReadAlerts(after, last uint64) ([]api.Alert, error)
}

// Options configures a Notifier.
type Options struct {
	NodeName string
	Cell     Cell
	Tracker  *incident.Tracker
	// SecretsDirectory holds the secrets that receivers name. They are read for each request.
	SecretsDirectory string
	Logger           *slog.Logger
}

// Notifier delivers to the configured endpoints. It is a prometheus.Collector.
type Notifier struct {
	Options
	metrics
}

// New returns a notifier that does nothing until Run is called.
func New(options Options) *Notifier { return &Notifier{options, newMetrics()} }

// Run keeps one worker running for each configured endpoint, until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	workers := map[string]*worker{}
	var applied *config.Config
	for ; ctx.Err() == nil; waitForChange(ctx, nil, pollInterval) {
		settings := n.Cell.Config()
		if settings == applied {
			continue
		}
		applied = settings
		obsolete := workers
		workers = map[string]*worker{}
		for _, endpoint := range settings.ListEndpoints() {
			if running := obsolete[endpoint.Key]; running != nil && reflect.DeepEqual(running.endpoint, endpoint) {
				workers[endpoint.Key] = running
				delete(obsolete, endpoint.Key)
				continue
			}
			workerContext, stop := context.WithCancel(ctx)
			started := newWorker(n, endpoint, stop)
			workers[endpoint.Key] = started
			group.Go(func() { started.run(workerContext) })
		}
		for _, removed := range obsolete {
			removed.stop()
		}
	}
}

// waitForChange returns when changed, which may be nil, is closed, when timeout has passed or when ctx ends.
func waitForChange(ctx context.Context, changed <-chan struct{}, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-changed:
	case <-time.After(timeout):
	}
}

// formatAlertURL returns the console page of an alert, the console's first page if alertID is empty, or "" if
// the console's address is not configured.
func (n *Notifier) formatAlertURL(alertID string) string {
	base := n.Cell.Config().ConsoleURL
	if base == "" || alertID == "" {
		return base
	}
	return strings.TrimSuffix(base, "/") + "/#/alerts/" + alertID
}
