package node

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/to-harbor/plimsoll/internal/export"
	"github.com/to-harbor/plimsoll/internal/pipeline"
)

// WriteExport writes window with its starting ledger to output. It replays the retained logs on the caller's
// goroutine, so the node runs one export at a time.
func (n *Node) WriteExport(ctx context.Context, window export.Window, output io.Writer) (err error) {
	if !n.exportMutex.TryLock() {
		return fmt.Errorf("%w: another export is running", ErrOverloaded)
	}
	defer n.exportMutex.Unlock()
	source := export.Source{Evaluator: n.options.Evaluator}
	source.Evaluator.Storage, source.Evaluator.Logger = n.buildStorageOptions("export"), n.logger
	if directory := source.Evaluator.Storage.Directory; directory != "" {
		defer func() { err = errors.Join(err, n.Disk.RemoveAll(directory)) }()
	}
	if err := n.SyncVerdicts(ctx); err != nil {
		return err
	}
	if source.Verdicts, err = n.Verdicts(); err != nil {
		return err
	}
	err = n.WithHistory(ctx, func(histories []pipeline.History) error {
		for _, history := range histories {
			source.Histories = append(source.Histories, history)
		}
		return export.Write(output, source, window)
	})
	if err != nil && n.store.Load() != source.Verdicts {
		return errCatchingUp // A peer's checkpoint has replaced the history during the export.
	}
	return err
}
