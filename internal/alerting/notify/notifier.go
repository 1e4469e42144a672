// Package notify delivers incidents and alerts to Alertmanager and to Standard Webhooks.
//
// Every node runs a Notifier. The one on the control leader delivers, and assigns an endpoint that it cannot reach to
// another node. It is a state machine on a platform.Loop, so it also runs in the simulation. Each endpoint has its own
// retries and committed cursor, so a slow one delays nothing else.
// Delivery is at least once, under stable keys: only a crash or a lost reply repeats a request.
package notify

import (
	"fmt"
	"log/slog"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	// pollInterval bounds the delay in noticing a change of leader, quorum or configuration.
	pollInterval = 50 * time.Millisecond
	// maxProofAge is how stale a node's state may be for it to deliver, and to count as having quorum.
	maxProofAge = time.Second
	// alertReadConcurrency bounds the reads of the verdict store for webhooks of alerts.
	alertReadConcurrency = 4
)

// Cell is the node on which a Notifier runs. Its methods are safe for concurrent use, and only ReadAlerts blocks.
type Cell interface {
	// Config returns the last known configuration, also without quorum.
	Config() *config.Config
	GetCellID() uint64
	GetCellTime() time.Time
	GetHealth() *api.Health
	Status() api.Status
	IsControlLeader() bool
	// ControlProofAge is the age of the newest proof that this node's control state was up to date.
	ControlProofAge() time.Duration
	// HasControlQuorum reports that the node reaches a quorum of the control log, even if it has not caught up.
	HasControlQuorum() bool
	// ProposeAsync calls done, on any goroutine, once this node has applied the command or has given up.
	ProposeAsync(machineName string, payload []byte, done func(error))
	// ReadAlerts returns the retained alerts with a seq above after and up to last.
	ReadAlerts(after, last uint64) ([]api.Alert, error)
}

// Options configures a Notifier.
type Options struct {
	NodeName  string
	Loop      platform.Loop
	Clock     platform.Clock
	Cell      Cell
	Tracker   *incident.Tracker
	Transport Transport
	Logger    *slog.Logger
	// MayBeTrialRestore, unless it is nil, stops delivery while it returns true.
	MayBeTrialRestore func() bool
	// IsDrained, unless it is nil, reports that the cell has left its fleet, so that nobody needs to know of a lost quorum.
	IsDrained func() bool
	// Disk and DataDirectory keep the reported outages through a restart, unless Disk is nil.
	Disk          vfs.FS
	DataDirectory string
}

// Notifier delivers to the configured endpoints. It is a prometheus.Collector. Its other methods run on the loop.
type Notifier struct {
	Options
	metrics
	alertReader platform.Worker
	isScheduled atomic.Bool

	// settings is the configuration for which senders were made. The senders of removed endpoints stay until they are idle.
	settings *config.Config
	senders  []*sender
	removers []*remover
	probe    commitProbe
	// outageStart is the cell time, and outageElapsed the monotonic time, at which the node was first seen without
	// quorum. The first is zero while it has quorum.
	outageStart     time.Time
	outageElapsed   time.Duration
	reportedOutages []reportedOutage
	outageWriter    platform.Worker
	isDraining      bool
	onDrained       func()
}

// New returns a notifier that does nothing until Start is called.
func New(options Options) *Notifier {
	n := &Notifier{Options: options, metrics: newMetrics(), alertReader: options.Loop.NewWorker("alert-reader", alertReadConcurrency)}
	if n.Disk != nil {
		n.outageWriter = n.Loop.NewWorker("outage-writer", 1)
		n.loadOutages()
	}
	return n
}

// Start delivers until the loop stops.
func (n *Notifier) Start() {
	n.Tracker.SetListener(n.scheduleAdvance)
	n.runTick()
}

// Drain starts no further request, and calls done once the replies to the others are committed. A node that stops
// afterwards leaves nothing for its successor to repeat.
func (n *Notifier) Drain(done func()) {
	n.isDraining = true
	n.onDrained = done
	n.advance()
}

func (n *Notifier) runTick() {
	n.advance()
	n.Loop.PostAfter(pollInterval, n.runTick)
}

// scheduleAdvance is safe for concurrent use.
func (n *Notifier) scheduleAdvance() {
	if !n.isScheduled.Swap(true) {
		n.Loop.Post(func() {
			n.isScheduled.Store(false)
			n.advance()
		})
	}
}

// advance starts whatever is due. Every completion schedules it again.
func (n *Notifier) advance() {
	n.updateSenders()
	n.updateOutage()
	for _, endpointSender := range n.senders {
		endpointSender.advance()
	}
	n.senders = slices.DeleteFunc(n.senders, func(old *sender) bool { return old.isRemoved && old.isIdle() })
	n.advanceRemovals()
	isBusy := slices.ContainsFunc(n.senders, func(running *sender) bool { return !running.isIdle() })
	if done := n.onDrained; done != nil && (!isBusy || !n.hasQuorum()) {
		n.onDrained = nil
		done()
	}
}

// updateSenders keeps the sender of an endpoint whose URL and mode stay, so that it knows its requests in flight.
func (n *Notifier) updateSenders() {
	settings := n.Cell.Config()
	if settings == n.settings {
		return
	}
	n.settings = settings
	var previous []config.Endpoint
	for _, running := range n.senders {
		running.isRemoved = true
		previous = append(previous, running.endpoint)
	}
	endpoints := settings.ListEndpoints()
	for endpointIndex, index := range incident.PairEndpoints(previous, endpoints) {
		endpoint := endpoints[endpointIndex]
		if index < 0 {
			n.senders = append(n.senders, newSender(n, endpoint))
			continue
		}
		kept := n.senders[index]
		kept.isRemoved = false
		if !reflect.DeepEqual(kept.endpoint, endpoint) {
			kept.endpoint = endpoint
			kept.pausedUntil = 0
		}
	}
}

func (n *Notifier) hasQuorum() bool { return n.Cell.ControlProofAge() <= maxProofAge }

func (n *Notifier) canDeliver() bool { return !n.isDraining && n.hasQuorum() && !n.isSuppressed() }

func (n *Notifier) isSuppressed() bool { return n.MayBeTrialRestore != nil && n.MayBeTrialRestore() }

// propose calls done on the loop.
func (n *Notifier) propose(payload []byte, done func(error)) {
	n.Cell.ProposeAsync(incident.MachineName, payload, func(err error) { n.Loop.Post(func() { done(err) }) })
}

// formatInstance returns the ID of the cell, which a restore changes.
func (n *Notifier) formatInstance() string { return fmt.Sprintf("%016x", n.Cell.GetCellID()) }

// formatConsoleURL returns the console's page of an alert or an incident, or "" if its address is not configured.
func (n *Notifier) formatConsoleURL(kind, id string) string {
	if n.settings.ConsoleURL == "" {
		return ""
	}
	return strings.TrimSuffix(n.settings.ConsoleURL, "/") + "/#/" + kind + "/" + url.PathEscape(id)
}
