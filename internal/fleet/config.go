package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/config"
)

// ShareConfig makes settings the configuration of every cell, unless this cell's has changed since expectedRevision. It
// returns once the directory has it and this cell applies it. Each other cell does so at its next synchronization.
func (m *Mover) ShareConfig(ctx context.Context, settings *config.Config, expectedRevision uint64) error {
	if err := m.SyncDirectory(ctx); err != nil {
		return err
	}
	// The order of these reads makes a change after the first fail the comparison, either here or in the directory.
	shared, document := m.getState().Config, encodeJSON(settings)
	if len(document) > config.MaxBytes {
		return fmt.Errorf("%w: as JSON, the configuration is larger than the limit of %d MiB", ErrInvalid, config.MaxBytes>>20)
	}
	if err := m.applySharedConfig(ctx); err != nil {
		return err
	}
	_, revision := m.node.GetRevisedConfig()
	// A new request for an equal document takes a revision too, so that an earlier request cannot apply after it.
	if revision != expectedRevision && bytes.Equal(m.getState().Config.Document, document) { // This is a repetition of the request.
		return m.applySharedConfig(ctx)
	}
	if revision != expectedRevision {
		return fmt.Errorf("%w: the configuration has revision %d, expected %d", ErrConflict, revision, expectedRevision)
	}
	update := Update{Sender: m.ownership.getIdentity(), Config: sharedConfig{Revision: shared.Revision + 1, Document: document}}
	if err := m.cells.SendUpdate(ctx, m.getDirectory(), update); err != nil {
		return err
	}
	if err := m.SyncDirectory(ctx); err != nil {
		return err
	}
	return m.applySharedConfig(ctx)
}

// syncSharedConfig synchronizes this cell with the directory, and applies the fleet's configuration, if there is one.
func (m *Mover) syncSharedConfig(ctx context.Context) error {
	if err := m.SyncDirectory(ctx); err != nil {
		return err
	}
	err := m.applySharedConfig(ctx)
	if errors.Is(err, control.ErrConflict) {
		return fmt.Errorf("%w: the configuration of cell %s is changing", ErrUnavailable, m.ownership.cell)
	}
	return err
}

func (m *Mover) applySharedConfig(ctx context.Context) error {
	// The revision is read first, so that the compare-and-set fails if a later document has been applied meanwhile.
	current, revision := m.node.GetRevisedConfig()
	shared := m.getState().Config
	if shared.Revision > m.getState().ConfigChange.SharedRevision {
		if err := m.proposeCommand(ctx, command{ConfigChange: configChange{shared.Revision, revision}}); err != nil {
			return err
		}
	}
	if shared.Revision == 0 || revision > m.getState().ConfigChange.ReplacedRevision && bytes.Equal(encodeJSON(current), shared.Document) {
		return nil
	}
	settings, err := config.Read(bytes.NewReader(shared.Document))
	if err != nil {
		return fmt.Errorf("read the fleet's configuration: %w", err)
	}
	err = m.node.ApplyConfig(ctx, settings, revision)
	// The leader applies each revision too, and may have been first.
	if applied, appliedRevision := m.node.GetRevisedConfig(); appliedRevision > revision && bytes.Equal(encodeJSON(applied), shared.Document) {
		return nil
	}
	return err
}

// checkJoiningConfig fails if the fleet's configuration would replace another in a cell with clusters, which sent report.
// Only 'config apply' at that cell checks its secrets and its retention.
func (s *state) checkJoiningConfig(report Report) error {
	if s.Config.Revision == 0 || len(report.Clusters)+len(report.DeletedClusters) == 0 {
		return nil
	}
	shared, err := config.Read(bytes.NewReader(s.Config.Document))
	if err != nil || hashJSON(shared) == report.ConfigDigest {
		return err
	}
	// A cell that runs with a cell map takes fleet_limits only from the directory.
	if shared.FleetLimits = nil; hashJSON(shared) == report.ConfigDigest {
		return nil
	}
	return fmt.Errorf("%w: the fleet's configuration would replace that of cell %s; first apply it there, without fleet_limits, with 'plimsoll config apply'",
		ErrConflict, report.Cell)
}
