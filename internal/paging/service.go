// Package paging runs the incident monitor and the notifier on a node.
package paging

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/incident"
	"github.com/to-harbor/plimsoll/internal/node"
	"github.com/to-harbor/plimsoll/internal/notify"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// Service adapts a node to incident.Cell and notify.Cell.
type Service struct {
	*node.Node
	ownership *fleet.Ownership
	notifier  *notify.Notifier
}

// New returns the service of member, which must run options.Tracker and ownership as extensions.
func New(member *node.Node, ownership *fleet.Ownership, options notify.Options) *Service {
	s := &Service{Node: member, ownership: ownership}
	options.Cell = s
	s.notifier = notify.New(options)
	return s
}

// Start registers the delivery metrics and runs in the background until stop is called.
func (s *Service) Start(ctx context.Context, registry prometheus.Registerer) (stop func()) {
	registry.MustRegister(s.notifier)
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { s.notifier.Run(ctx) })
	group.Go(func() { incident.NewMonitor(s, s.notifier.Tracker).Run(ctx, s.notifier.Logger) })
	return func() {
		cancel()
		group.Wait()
	}
}

// ApplyConfig refuses a configuration that names a secret which this node lacks.
func (s *Service) ApplyConfig(ctx context.Context, settings *config.Config) error {
	if err := s.notifier.CheckSecrets(settings); err != nil {
		return fmt.Errorf("%w: %w", node.ErrInvalid, err)
	}
	return s.Node.ApplyConfig(ctx, settings)
}

// Status lists a cluster that is moving as unchecked, and leaves out one that has moved to another cell.
func (s *Service) Status() api.Status { return s.ownership.AdjustStatus(s.Node.Status()) }

// GetDepartureGeneration implements incident.Cell.
func (s *Service) GetDepartureGeneration(cluster string) uint64 {
	if move := s.ownership.Index().FindMove(cluster); move.Done && move.To != s.ownership.Cell() {
		return move.Generation
	}
	return 0
}

// ReadAlerts implements notify.Cell.
func (s *Service) ReadAlerts(after, last uint64) ([]api.Alert, error) {
	store, err := s.Verdicts()
	if err != nil {
		return nil, err
	}
	for ; after < last; after++ {
		if alerts, err := store.ListAlerts(api.AlertQuery{After: after, Limit: int(last - after)}); !errors.Is(err, verdict.ErrExpired) {
			return slices.DeleteFunc(alerts, func(alert api.Alert) bool { return alert.Seq > last }), err
		}
	}
	return nil, nil
}
