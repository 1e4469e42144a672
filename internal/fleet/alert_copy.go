package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// The directory keeps what an interrupted drain has copied of a cell's feed. The cell can have been restored since, and then
// uses those seq again. So a drain continues that copy only if the cell still has its last alert.

// copyAlerts copies the feed of the closed cell, which ends at lastSeq, to this one.
func (m *Mover) copyAlerts(ctx context.Context, cell string, lastSeq uint64) error {
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	writer := store.ContinueArchive(cell, partBytes, func(payload []byte) error {
		return m.node.Propose(ctx, verdict.TransferMachineName, payload)
	})
	switch isStale, err := m.isCopyStale(ctx, store, cell, writer.GetLastSeq(), lastSeq); {
	case err != nil:
		return err
	case isStale && !m.node.GetFeatureVersion().Has(feature.ReplacedAlertCopies):
		return fmt.Errorf("%w: cell %s was restored after an earlier drain had copied its alerts, and a new copy needs feature version %d: "+
			"upgrade all nodes of cell %s", ErrConflict, cell, feature.ReplacedAlertCopies, m.ownership.cell)
	case isStale:
		writer.Restart()
	}
	err = m.cells.ScanAlerts(ctx, cell, writer.GetLastSeq(), writer.Add)
	if client.GetStatusCode(err) == http.StatusGone { // The retention of cell has passed the end of the copy.
		err = m.cells.ScanAlerts(ctx, cell, 0, writer.Add)
	}
	if err != nil {
		return err
	}
	return writer.Finish(lastSeq)
}

// isCopyStale reports that the copy in store, which ends at copiedSeq, is no prefix of the feed of cell, which ends at lastSeq.
func (m *Mover) isCopyStale(ctx context.Context, store *verdict.Store, cell string, copiedSeq, lastSeq uint64) (bool, error) {
	if copiedSeq == 0 || copiedSeq > lastSeq {
		return copiedSeq > 0, nil
	}
	var first api.Alert
	err := m.cells.ScanAlerts(ctx, cell, copiedSeq-1, func(alert api.Alert) error {
		first = alert
		return errLimitReached
	})
	if err != nil && !errors.Is(err, errLimitReached) && client.GetStatusCode(err) != http.StatusGone {
		return false, err
	}
	// If that alert has expired, the copy can hide none that the cell retains.
	if first.Seq != copiedSeq {
		return false, nil
	}
	isCopied, err := store.HasArchivedAlert(cell, first)
	return !isCopied, err
}
