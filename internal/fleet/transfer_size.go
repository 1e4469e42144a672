package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// maxTransferHeaderBytes leaves room for the rest of the command, and for the verdicts that precede the fence.
const maxTransferHeaderBytes = control.MaxCommandBytes / 4 * 3

// checkTransferSize fails if the cell target could not take the transfer of the cluster name after its fence. That
// happens only until target has feature.StagedTransfers.
func (m *Mover) checkTransferSize(ctx context.Context, name, target string) error {
	load, err := m.cells.GetLoad(ctx, target)
	// A cell of release 0.2.0 reports no feature version.
	if err != nil || max(load.FeatureVersion, feature.Release020).Has(feature.StagedTransfers) {
		return err
	}
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	headerBytes, err := store.MeasureTransferHeader(name)
	if err != nil {
		return err
	}
	if headerBytes > maxTransferHeaderBytes {
		return fmt.Errorf("%w: cluster %s has too many epochs to move: their newest verdicts take %d bytes, and the limit is %d until all nodes of cell %s are upgraded",
			ErrConflict, name, headerBytes, maxTransferHeaderBytes, target)
	}
	if load.LimitBytes <= 0 {
		return nil
	}
	var blocks cluster.StoredBlocks
	err = m.node.WithCluster(ctx, name, func(state *cluster.Cluster) error {
		blocks = state.GetStoredBlocks()
		return nil
	})
	if errors.Is(err, pipeline.ErrUnknownCluster) {
		return nil
	}
	if err != nil {
		return err
	}
	// Each node of the target holds the transfer in its heap, which can use what the ledgers leave of their limit.
	freeBytes := load.LimitBytes
	for _, ledgerBytes := range load.LedgerBytes {
		freeBytes -= ledgerBytes
	}
	limitBytes := max(freeBytes, load.LimitBytes/2)
	isExceeded, err := blocks.ExceedsSize(limitBytes)
	if err != nil {
		return fmt.Errorf("%w: read the blocks of cluster %s: %s", ErrUnavailable, name, err.Error())
	}
	if isExceeded {
		return fmt.Errorf("%w: the waiting actions and digests of cluster %s exceed the %d MiB that cell %s can hold in memory for a move: "+
			"upgrade all its nodes, or end the cluster's gap and wait for a checkpoint", ErrConflict, name, limitBytes>>20, target)
	}
	return nil
}
