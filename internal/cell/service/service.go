// Package service assembles a node with its state machines, its part in a fleet and its paging. Production and the
// simulation differ only in the Options that they pass.
package service

import (
	"context"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/notify"
	"github.com/to-harbor/plimsoll/internal/alerting/paging"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/archiver"
	"github.com/to-harbor/plimsoll/internal/cell/changes"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

// Options has everything that a Service waits for or draws. Only AdaptNode is optional.
type Options struct {
	// Node lacks StateMachines and CellName, which Open sets.
	Node      node.Options
	Ownership *fleet.Ownership
	// Mover lacks the node and its state machines, which Open sets.
	Mover fleet.MoverOptions
	// AdaptNode replaces the blocking methods of the node, for a Mover that runs in virtual time.
	AdaptNode func(*node.Node) fleet.Node
	// Archive needs OpenStore only if a configuration has archive.url.
	Archive archiver.Environment
	// PagingLoop and Transport are as in paging.Options.
	PagingLoop platform.Loop
	Transport  notify.Transport
}

// Service is one process of a cell, without its HTTP API. Its owner runs the ListTasks of Mover and of Archiver.
type Service struct {
	Node      *node.Node
	Ownership *fleet.Ownership
	Incidents *incident.Tracker
	Leases    *lease.Table
	Changes   *changes.History
	Mover     *fleet.Mover
	Paging    *paging.Service
	Archiver  *archiver.Archiver
}

// Open starts the node and its paging.
func Open(environment platform.Platform, options Options) (_ *Service, err error) {
	s := &Service{Ownership: options.Ownership, Incidents: incident.NewTracker(), Leases: lease.NewTable(), Changes: changes.NewHistory()}
	options.Node.CellName = s.Ownership.Cell()
	options.Node.StateMachines = map[string]node.StateMachine{fleet.MachineName: s.Ownership, incident.MachineName: s.Incidents, lease.MachineName: s.Leases}
	options.Node.StateMachines[changes.MachineName] = s.Changes
	cursor := archiver.NewCursorMachine()
	options.Node.StateMachines[archiver.MachineName], options.Node.GetArchivedIndexes = cursor, cursor.GetArchivedIndexes
	if s.Node, err = node.Open(environment, options.Node); err != nil {
		return nil, err
	}
	s.Node.AdjustStatusMetrics(s.Ownership.AdjustStatus)

	options.Mover.Node, options.Mover.Ownership, options.Mover.Incidents, options.Mover.Leases = s.Node, s.Ownership, s.Incidents, s.Leases
	options.Mover.Logger = options.Node.Logger
	if options.AdaptNode != nil {
		options.Mover.Node = options.AdaptNode(s.Node)
	}
	options.Mover.FlushArchive = func(ctx context.Context, timeout time.Duration) error { return s.Archiver.Flush(ctx, timeout) }
	options.Mover.DetectSuccessor = func(ctx context.Context) error { return s.Archiver.DetectSuccessor(ctx) }
	options.Mover.ListArchivedCells = func(ctx context.Context, fleetID string) ([]string, error) { return s.Archiver.ListCells(ctx, fleetID) }
	s.Mover = fleet.NewMover(options.Mover)
	s.Mover.RequireFirstSync()
	s.Incidents.SetDepartureCheck(s.Ownership.MayHaveLeft)
	s.Incidents.SetPeerStartLookup(s.Ownership.FindPeerStart)
	s.Archiver = archiver.New(archiver.Options{
		Environment: options.Archive, Clock: environment.Clock, Node: s.Node, Cursor: cursor, Ownership: s.Ownership, Incidents: s.Incidents,
		ObserveToken: s.Mover.ObserveToken,
	})

	s.Paging = paging.Start(paging.Options{
		NodeName: options.Node.Name, Node: s.Node, Tracker: s.Incidents, Loop: options.PagingLoop, Clock: environment.Clock,
		Transport: options.Transport, AdjustStatus: s.Ownership.AdjustStatus, Logger: options.Node.Logger,
		Disk: environment.Disk, DataDirectory: options.Node.DataDirectory, MayBeTrialRestore: s.Ownership.IsSilenced, IsDrained: s.Ownership.IsDrained,
	})
	return s, nil
}
