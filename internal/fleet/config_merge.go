package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/revision"
	"github.com/to-harbor/plimsoll/internal/config"
)

// A fleet lacks a shared configuration just after it has formed, and if its cells had their own in release 0.2.0. Equal
// ones become the fleet's by themselves. Differing ones stay in force until the operator merges them, and meanwhile a
// cluster moves only between cells with equal ones.

// configComparisonInterval is the time between two comparisons of the cells' configurations, until they share one.
const configComparisonInterval = time.Second

var errConfigsDiffer = errors.New("the cells have different configurations")

// usesFleetConfig reports whether this cell's configuration can change only together with that of the others.
func (m *Mover) usesFleetConfig() bool {
	return m.ownership.cell != "" && m.getState().Revision > 0 && m.node.GetFeatureVersion().Has(feature.OneFleetConfig)
}

// getRequiredConfigDigest returns the placement.Cluster.ConfigDigest of a cluster of this cell.
func (m *Mover) getRequiredConfigDigest() string {
	if m.ownership.HasSharedConfig() {
		return ""
	}
	settings, _ := m.node.GetRevisedConfig()
	return hashJSON(settings)
}

// watchConfigs shares equal configurations, and keeps the warning about differing ones up to date. It runs on every node.
func (m *Mover) watchConfigs(ctx context.Context) {
	if !m.usesFleetConfig() || !m.ownership.isRegistered(m.getState()) {
		return
	}
	if err := m.ensureSharedConfig(ctx); errors.Is(err, errConfigsDiffer) {
		m.ownership.configWarning.Store(new(err.Error()))
	}
}

// ensureSharedConfig makes this cell's configuration the fleet's, unless that has one. It fails if that would change the
// configuration of a cell that has clusters or settings.
func (m *Mover) ensureSharedConfig(ctx context.Context) error {
	if m.ownership.HasSharedConfig() {
		return nil
	}
	if err := m.SyncDirectory(ctx); err != nil || m.ownership.HasSharedConfig() {
		return err
	}
	// No cell that passes the comparison can change its configuration afterwards.
	cellsByDigest, err := m.groupCellsByConfig(ctx)
	if err != nil {
		return err
	}
	settings, _ := m.node.GetRevisedConfig()
	var groups []string
	for cells := range maps.Values(cellsByDigest) {
		groups = append(groups, "{"+strings.Join(cells, ", ")+"}")
	}
	slices.Sort(groups)
	switch {
	case len(groups) > 1:
		return fmt.Errorf("%w: %w, in the groups %s: print each with 'plimsoll config get', merge them into one file, and run "+
			"'plimsoll config apply --fleet FILE'", ErrConflict, errConfigsDiffer, strings.Join(groups, " and "))
	case len(groups) == 1 && cellsByDigest[hashJSON(settings)] == nil:
		return fmt.Errorf("%w: the cells %s have yet to share their configuration", ErrUnavailable, groups[0])
	}
	err = m.publishConfig(ctx, sharedConfig{Revision: revision.First, Document: encodeJSON(settings)})
	// Another node, or an operator, may have been first.
	if err != nil && m.SyncDirectory(ctx) == nil && m.ownership.HasSharedConfig() {
		return nil
	}
	return err
}

// groupCellsByConfig returns the cells by the digest of their configuration, except those without clusters and settings.
func (m *Mover) groupCellsByConfig(ctx context.Context) (map[string][]string, error) {
	cellsByDigest, emptyDigest := map[string][]string{}, hashJSON(&config.Config{})
	for _, cell := range m.ownership.Index().CellMap().Cells {
		if cell.State == api.CellRemoved {
			continue
		}
		load, err := m.cells.GetLoad(ctx, cell.Name)
		switch {
		case err != nil:
			return nil, err
		case !load.UsesFleetConfig:
			return nil, fmt.Errorf("%w: cell %s has a node of release 0.2.0, and its own configuration: upgrade it, or run 'plimsoll config apply --fleet FILE'",
				ErrConflict, cell.Name)
		case load.ConfigDigest != emptyDigest || len(load.LedgerBytes)+len(load.InboundBytes) > 0:
			cellsByDigest[load.ConfigDigest] = append(cellsByDigest[load.ConfigDigest], cell.Name)
		}
	}
	return cellsByDigest, nil
}

// listConfigWarnings returns the result of the last comparison that found differing configurations, until they are merged.
func (o *Ownership) listConfigWarnings() []string {
	if warning := o.configWarning.Load(); warning != nil && !o.HasSharedConfig() {
		return []string{strings.TrimPrefix(*warning, ErrConflict.Error()+": ")}
	}
	return nil
}
