// Package paging runs the timers of incidents, and their delivery, beside a node.
package paging

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/notify"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Node is the part of *node.Node that paging uses. notify.Cell describes the methods.
type Node interface {
	Config() *config.Config
	GetCellID() uint64
	GetCellTime() time.Time
	GetHealth() *api.Health
	Status() api.Status
	// GetPartialStatus is Status with at least the clusters names, and those that are not current.
	GetPartialStatus(names []string) api.Status
	IsControlLeader() bool
	ControlProofAge() time.Duration
	HasControlQuorum() bool
	ProposeAsync(machineName string, payload []byte, done func(error))
	Verdicts() (*verdict.Store, error)
}

// Options configures a Service. The fields from AdjustStatus on are optional.
type Options struct {
	NodeName string
	// Node must run Tracker as the state machine incident.MachineName.
	Node    Node
	Tracker *incident.Tracker
	// Loop should not be the node's own in production: a refresh of thousands of incidents would delay its heartbeats.
	Loop      platform.Loop
	Clock     platform.Clock
	Transport notify.Transport
	// AdjustStatus lists a cluster that is moving as unchecked, and leaves out one that another cell owns.
	AdjustStatus func(api.Status) api.Status
	Logger       *slog.Logger
	// MayBeTrialRestore keeps a copy of a running cell from notifying that cell's receivers.
	MayBeTrialRestore func() bool
	// IsDrained keeps a cell that has left its fleet from reporting a lost quorum.
	IsDrained func() bool
	// Disk and DataDirectory are those of the node.
	Disk          vfs.FS
	DataDirectory string
}

// Service is safe for concurrent use.
type Service struct {
	loop     platform.Loop
	notifier *notify.Notifier
}

// Start returns a service that runs until options.Loop stops.
func Start(options Options) *Service {
	local := cell{options.Node, options.AdjustStatus}
	notifier := notify.New(notify.Options{
		NodeName: options.NodeName, Loop: options.Loop, Clock: options.Clock, Cell: local, Tracker: options.Tracker,
		Transport: options.Transport, Logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		Disk: options.Disk, DataDirectory: options.DataDirectory, MayBeTrialRestore: options.MayBeTrialRestore, IsDrained: options.IsDrained,
	})
	options.Loop.Post(notifier.Start)
	timers := &reviewer{cell: local, tracker: options.Tracker, loop: options.Loop, clock: options.Clock}
	options.Loop.Post(timers.runTick)
	return &Service{options.Loop, notifier}
}

// Collector returns the metrics of incidents and delivery.
func (s *Service) Collector() prometheus.Collector { return s.notifier }

// Drain stops delivery, and calls done once the replies to the requests in flight are committed.
func (s *Service) Drain(done func()) { s.loop.Post(func() { s.notifier.Drain(done) }) }

// PrepareRemoval is notify.Notifier.PrepareRemoval for any goroutine.
func (s *Service) PrepareRemoval(name string, done func()) {
	s.loop.Post(func() { s.notifier.PrepareRemoval(name, done) })
}

// EndLostPages is notify.Notifier.EndLostPages for any goroutine.
func (s *Service) EndLostPages(done func(error)) {
	s.loop.Post(func() { s.notifier.EndLostPages(done) })
}

// cell adapts a Node to notify.Cell.
type cell struct {
	Node
	adjustStatus func(api.Status) api.Status
}

func (c cell) Status() api.Status { return c.adjust(c.Node.Status()) }

// GetPartialStatus can omit a cluster that only adjustStatus makes unchecked, and can list an omitted one as lost.
func (c cell) GetPartialStatus(names []string) api.Status {
	return c.adjust(c.Node.GetPartialStatus(names))
}

func (c cell) adjust(status api.Status) api.Status {
	if c.adjustStatus == nil {
		return status
	}
	return c.adjustStatus(status)
}

// ReadAlerts reports an alert as missing only if retention has removed it.
func (c cell) ReadAlerts(after, last uint64) ([]api.Alert, error) {
	store, err := c.Verdicts()
	if err != nil {
		return nil, err
	}
	if lastSeq, _ := store.WatchAlerts(); lastSeq < last {
		return nil, fmt.Errorf("the verdict store has no alert %d yet", last)
	}
	return store.ListRetainedAlerts(after, last)
}
