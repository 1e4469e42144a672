package node

import (
	"context"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
)

// laterFaults lists the lost windows and source faults that are known now. A replay lacks those that were found after
// its end, which can have been in another cell.
type laterFaults struct {
	verdicts *verdict.Store
	// moved has the epochs that other cells own.
	moved map[string]api.ClusterStatus
}

// readMovedEpochs returns laterFaults.moved for the clusters names.
func (n *Node) readMovedEpochs(ctx context.Context, names ...string) (map[string]api.ClusterStatus, error) {
	if n.options.ReadMovedEpochs == nil {
		return nil, nil
	}
	return n.options.ReadMovedEpochs(ctx, names)
}

func (f laterFaults) listLostWindows(epoch string) []api.VersionRange {
	if moved, hasMoved := f.moved[epoch]; hasMoved {
		return moved.LostWindows
	}
	published, _ := f.verdicts.FindCluster(epoch)
	return published.LostWindows
}

func (f laterFaults) listSourceFaults(epoch string) []api.SourceFault {
	if moved, hasMoved := f.moved[epoch]; hasMoved {
		return moved.SourceFaults
	}
	published, _ := f.verdicts.FindCluster(epoch)
	return published.SourceFaults
}
