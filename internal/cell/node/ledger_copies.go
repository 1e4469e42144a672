package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// A query that replays a cluster, or reads it at length, has a copy of its ledger. The ledgers and all copies together
// get three quarters of the node's memory.

// errNoRoomForCopy is always wrapped together with ErrOverloaded.
var errNoRoomForCopy = errors.New("the query needs a copy of a ledger")

// ledgerCopies is the memory that queries have reserved.
type ledgerCopies struct{ byteCount atomic.Int64 }

// getExcessCopyBytes returns the memory that copies take from the half of the ledgers, beyond their own quarter.
func (a *admission) getExcessCopyBytes() int64 {
	return max(a.copies.byteCount.Load()-a.options.MemoryLimitBytes/4, 0)
}

// copyReservation is the memory of the copies of one query. It only grows until release.
type copyReservation struct {
	node  *Node
	mutex sync.Mutex
	// ledgerBytes is what the node's own ledgers took at the last reserveCluster.
	ledgerBytes int64
	bytesByName map[string]int64
}

func (n *Node) newCopyReservation() *copyReservation {
	return &copyReservation{node: n, bytesByName: map[string]int64{}}
}

// reserveCluster reserves the present size of the ledger of the cluster name.
func (r *copyReservation) reserveCluster(ctx context.Context, name string) error {
	var totalBytes, clusterBytes int64
	err := r.node.runOperation(ctx, func(done func(error)) {
		total := r.node.admission.GetLoad()
		totalBytes, clusterBytes = total.LedgerBytes+total.FreeSpaceBytes+total.WaitingBytes, r.node.admission.GetClusterLoad(name).LedgerBytes
		done(nil)
	})
	if err != nil {
		return err
	}
	r.mutex.Lock()
	r.ledgerBytes = totalBytes
	r.mutex.Unlock()
	return r.reserveBytes(name, clusterBytes)
}

// reserveBytes raises the reservation for the cluster name to byteCount. It does nothing if r is nil.
func (r *copyReservation) reserveBytes(name string, byteCount int64) error {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addedBytes, reserved := byteCount-r.bytesByName[name], &r.node.admission.copies.byteCount
	if addedBytes <= 0 {
		return nil
	}
	if copyBytes, limitBytes := reserved.Add(addedBytes), r.node.options.MemoryLimitBytes/4*3; r.ledgerBytes+copyBytes > limitBytes {
		reserved.Add(-addedBytes)
		return fmt.Errorf("%w: %w, and with that of cluster %s all copies would take %s beside ledgers of %s, above %s (three quarters of --memory-limit)",
			ErrOverloaded, errNoRoomForCopy, name, formatBytes(copyBytes), formatBytes(r.ledgerBytes), formatBytes(limitBytes))
	}
	r.bytesByName[name] = byteCount
	return nil
}

// release must follow the closing of the copies.
func (r *copyReservation) release() {
	for _, byteCount := range r.bytesByName {
		r.node.admission.copies.byteCount.Add(-byteCount)
	}
}
