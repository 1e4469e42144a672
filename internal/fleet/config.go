package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/revision"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/config"
)

// revisionSyncTimeout bounds the wait for the directory in GetConfigRevision. A change that expects an older revision fails.
const revisionSyncTimeout = time.Second

// GetConfigRevision returns the revision that the next change of the configuration must expect. In a fleet it is the same in
// every cell. This cell's configuration is then at least that new.
func (m *Mover) GetConfigRevision(ctx context.Context) (uint64, error) {
	if !m.usesFleetConfig() {
		return m.getConfigRevision(m.getState().Config), nil
	}
	syncContext, cancel := context.WithTimeout(ctx, revisionSyncTimeout)
	defer cancel()
	if m.ownership.isRegistered(m.getState()) {
		_ = m.SyncDirectory(syncContext)
	}
	shared := m.getState().Config
	return m.getConfigRevision(shared), m.applySharedConfig(ctx)
}

// getConfigRevision returns the revision that clients see while the fleet's configuration is shared.
func (m *Mover) getConfigRevision(shared sharedConfig) uint64 {
	if m.usesFleetConfig() {
		return max(shared.Revision, revision.First)
	}
	_, ownRevision := m.node.GetRevisedConfig()
	return ownRevision
}

// ApplyConfig replaces the configuration of expectedRevision, in every cell if this one has joined a fleet. replacesOwnConfigs
// confirms that for cells that still have their own.
func (m *Mover) ApplyConfig(ctx context.Context, settings *config.Config, expectedRevision uint64, replacesOwnConfigs bool) error {
	switch {
	case m.ownership.cell == "":
		return m.node.ApplyConfig(ctx, settings, expectedRevision)
	case replacesOwnConfigs:
	case m.ownership.HasSharedConfig() || m.usesFleetConfig():
		if err := m.ensureSharedConfig(ctx); err != nil {
			return err
		}
	case len(settings.FleetLimits) > 0:
		return fmt.Errorf("%w: every cell must have fleet_limits: apply them with --fleet, or the parameter fleet=true", ErrInvalid)
	default: // The cell has yet to join its fleet, or has a node of release 0.2.0.
		return m.node.ApplyConfig(ctx, settings, expectedRevision)
	}
	return m.ShareConfig(ctx, settings, expectedRevision)
}

// CheckRetention fails if proposed would delete most verdicts or alerts of this cell, or of another that answers.
func (m *Mover) CheckRetention(ctx context.Context, proposed config.Retention) error {
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	err = store.Usage().CheckRetention(proposed)
	if current, _ := m.node.GetRevisedConfig(); err == nil && m.usesFleetConfig() && (proposed != current.Retention || !m.ownership.HasSharedConfig()) {
		loads := m.cells.ListLoads(ctx)
		for _, cell := range slices.Sorted(maps.Keys(loads)) {
			if cellErr := loads[cell].StoreUsage.CheckRetention(proposed); cellErr != nil {
				err = fmt.Errorf("in cell %s, %w", cell, cellErr)
			}
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w: confirm that with --allow-deletion, or the parameter allow_deletion=true", ErrInvalid, err)
	}
	return nil
}

// ShareConfig makes settings the configuration of every cell, unless it has changed since expectedRevision. It returns once
// the directory has it and this cell applies it. Each other cell does so at its next synchronization.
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
	current := m.getConfigRevision(shared)
	// A new request for an equal document takes a revision too, so that an earlier request cannot apply after it.
	if current != expectedRevision && bytes.Equal(m.getState().Config.Document, document) { // This is a repetition of the request.
		return m.applySharedConfig(ctx)
	}
	if current != expectedRevision {
		return fmt.Errorf("%w: the configuration has revision %d, expected %d", ErrConflict, current, expectedRevision)
	}
	// revision.First is that of the configuration which the cells had before they shared one.
	return m.publishConfig(ctx, sharedConfig{Revision: max(shared.Revision, revision.First) + 1, Document: document})
}

// publishConfig fails unless the directory then has shared.
func (m *Mover) publishConfig(ctx context.Context, shared sharedConfig) error {
	if err := m.checkConfigVersion(ctx, shared.Document); err != nil {
		return err
	}
	update := Update{Sender: m.ownership.getIdentity(), Config: shared}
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
	current, ownRevision := m.node.GetRevisedConfig()
	shared := m.getState().Config
	if shared.Revision > m.getState().ConfigChange.SharedRevision {
		if err := m.proposeCommand(ctx, command{ConfigChange: configChange{shared.Revision, ownRevision}}); err != nil {
			return err
		}
	}
	if shared.Revision == 0 || ownRevision > m.getState().ConfigChange.ReplacedRevision && bytes.Equal(encodeJSON(current), shared.Document) {
		return nil
	}
	settings, err := config.Read(bytes.NewReader(shared.Document))
	if err != nil {
		return fmt.Errorf("read the fleet's configuration: %w", err)
	}
	err = m.node.ApplyConfig(ctx, settings, ownRevision)
	// The leader applies each revision too, and may have been first.
	if applied, appliedRevision := m.node.GetRevisedConfig(); appliedRevision > ownRevision && bytes.Equal(encodeJSON(applied), shared.Document) {
		return nil
	}
	return err
}

// checkJoiningConfig fails if the fleet's configuration would replace another in a cell with clusters, which sent report.
// Only 'config apply' at that cell checks its secrets and its retention.
func (m *Mover) checkJoiningConfig(ctx context.Context, report Report) error {
	// The cells of a fleet that still has several configurations keep theirs, and so does the added one.
	_ = m.ensureSharedConfig(ctx)
	s := m.getState()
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
	return fmt.Errorf("%w: the fleet's configuration would replace that of cell %s; merge them into one file, and run 'plimsoll config apply' "+
		"with it in the fleet and, without fleet_limits, in that cell",
		ErrConflict, report.Cell)
}
