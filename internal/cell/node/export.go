package node

import (
	"context"
	"fmt"
	"io"
	"math"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
)

// WriteExport writes window with its starting ledger to output. It replays the retained logs on the caller's
// goroutine, so the node runs one export at a time.
func (n *Node) WriteExport(ctx context.Context, window export.Window, output io.Writer) (err error) {
	if !n.exportMutex.TryLock() {
		return fmt.Errorf("%w: another export is running", ErrOverloaded)
	}
	defer n.exportMutex.Unlock()
	name, _ := action.SplitEpoch(window.Cluster)
	if err := n.SyncCluster(ctx, name); err != nil {
		return err
	}
	reservation := n.newCopyReservation()
	defer reservation.release()
	if err := reservation.reserveCluster(ctx, name); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := export.Source{Cluster: n.loader.pipelineOptions.Cluster}
	if source.Verdicts, err = n.Verdicts(); err != nil {
		return err
	}
	if published, isKnown := source.Verdicts.FindCluster(window.Cluster); isKnown && published.Highest < window.To && window.To != math.MaxInt64 {
		return fmt.Errorf("version %d of cluster %s: %w; its last known version is %d", window.To, window.Cluster, verdict.ErrNotFound, published.Highest)
	}
	histories, err := n.listHistories(ctx)
	if err != nil {
		return err
	}
	for _, retained := range histories {
		source.Histories = append(source.Histories, retained)
	}
	err = export.Write(output, source, window)
	if err != nil && n.store.Load() != source.Verdicts {
		return errCatchingUp // A peer's checkpoint has replaced the history during the export.
	}
	return err
}

// WriteState writes the present ledger of the cluster name to output, as an export without actions.
func (n *Node) WriteState(ctx context.Context, name string, output io.Writer) error {
	if err := n.SyncCluster(ctx, name); err != nil {
		return err
	}
	var state cluster.LedgerState
	err := n.WithCluster(ctx, name, func(current *cluster.Cluster) (err error) {
		state, err = current.FreezeLedger()
		return err
	})
	if err != nil {
		return err
	}
	return export.WriteState(output, state)
}
