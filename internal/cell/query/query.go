// Package query answers what a cell owns. A node alone also lists the clusters that have moved away or await the
// directory, and has only a part of the data of one that is leaving.
package query

import (
	"cmp"
	"context"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
)

// Node is the part of *node.Node that a Reader uses.
type Node interface {
	Status() api.Status
	GetClusterStatus(name string) api.Status
	GetCellTime() time.Time
}

// Ownership is the part of *fleet.Ownership that a Reader uses.
type Ownership interface {
	AdjustStatus(api.Status) api.Status
	CheckRead(cluster string) error
}

// Reader is safe for concurrent use. Its other fields must be the state machines that Node runs.
type Reader struct {
	Node      Node
	Ownership Ownership
	Incidents *incident.Tracker
	Leases    *lease.Table
	// Archive may be nil.
	Archive interface {
		AnnotateStatus(*api.Status)
		IsEnabled() bool
	}
}

// GetStatus returns the status of the clusters that the cell owns.
func (r *Reader) GetStatus() api.Status { return r.completeStatus(r.Node.Status()) }

// GetClusterStatus is GetStatus for the cluster name, which has no epoch. It can also list clusters that a restore has lost.
func (r *Reader) GetClusterStatus(name string) api.Status {
	return r.completeStatus(r.Node.GetClusterStatus(name))
}

func (r *Reader) completeStatus(status api.Status) api.Status {
	status = r.Ownership.AdjustStatus(status)
	r.Incidents.AnnotateStatus(&status, r.Node.GetCellTime())
	r.Leases.AnnotateStatus(&status)
	if r.Archive != nil {
		r.Archive.AnnotateStatus(&status)
		status.RecentlyRestored = r.Archive.IsEnabled() && r.Node.GetCellTime().Sub(r.Incidents.GetReplacementTime()) < api.RestoreGracePeriod
	}
	return status
}

// Confirmation waits until the node is up to date. A nil one accepts whatever the node has.
type Confirmation func(context.Context) error

// ReadCluster calls confirm and then read, unless that is nil. It fails unless the cell answers for cluster both before and
// after, because a read during a departure can miss data. An empty cluster stands for the whole cell.
func (r *Reader) ReadCluster(ctx context.Context, cluster string, confirm Confirmation, read func() error) error {
	if err := r.checkOwner(cluster); err != nil {
		return err
	}
	var err error
	if confirm != nil {
		err = confirm(ctx)
	}
	if err == nil && read != nil {
		err = read()
	}
	// The redirect comes first, because the departure may be what caused err.
	return cmp.Or(r.checkOwner(cluster), err)
}

func (r *Reader) checkOwner(cluster string) error {
	if cluster == "" {
		return nil
	}
	return r.Ownership.CheckRead(cluster)
}
