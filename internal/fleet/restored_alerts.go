package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A restore rolls back one cell's feed, but not the verdicts or alerts that moves have left in other cells. So the cell
// recovers its alerts of the clusters that have left, and learns which alerts of those that have arrived are elsewhere.

// errAlertsUnavailable keeps a cluster fenced that arrived after the backup.
var errAlertsUnavailable = fmt.Errorf("%w: a restored cell reads the alerts of every cell before it checks a cluster that has moved", ErrUnavailable)

// listMovedClusters returns the sorted names of the clusters that can have been in several cells.
func (s *state) listMovedClusters() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Moves)), func(name string) bool { return s.Moves[name].Generation == 0 })
}

// RecoverAlerts appends to the feed of a restored cell the alerts that it has lost, from the copies at each cluster's owner.
// Calls must not overlap.
func (m *Mover) RecoverAlerts(ctx context.Context) error {
	s := m.getState()
	if !m.ownership.isRegistered(s) || !s.Confirmation.MayLackAlerts {
		return nil
	}
	own := recoveredInstance{s.Confirmation.Instance, s.Confirmation.DataLossID}
	if m.recoveryInstance != own {
		m.recoveryInstance, m.isRecovered = own, map[string]bool{}
	}
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	failures := map[string]error{}
	for _, name := range s.listMovedClusters() {
		if owner := m.ownership.Index().FindRoute(name).Cell; !m.isRecovered[name] && failures[owner] == nil {
			failures[owner] = m.recoverClusterAlerts(ctx, name, owner)
			m.isRecovered[name] = failures[owner] == nil
		}
	}
	if err := errors.Join(slices.Collect(maps.Values(failures))...); err != nil {
		return err
	}
	if err := m.announceRecoveredAlerts(ctx); err != nil {
		return err
	}
	return m.proposeCommand(ctx, command{RecoveredInstance: own})
}

// announceRecoveredAlerts makes them due at the webhooks. The cell may raise no further alert, as in a failover.
func (m *Mover) announceRecoveredAlerts(ctx context.Context) error {
	store, err := m.node.Verdicts()
	if err != nil || !m.node.GetFeatureVersion().Has(feature.RecoveredAlertDelivery) {
		return err
	}
	lastSeq, _ := store.WatchAlerts()
	return incident.ProposeRecoveredAlerts(ctx, m.node, lastSeq)
}

func (m *Mover) recoverClusterAlerts(ctx context.Context, name, owner string) error {
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	request := ExportRequest{Cluster: name, Generation: m.getState().Moves[name].Generation, Resource: ResourceAlerts, RaisedIn: m.ownership.cell}
	return m.cells.Download(ctx, owner, request, func(ctx context.Context, input io.Reader) error {
		return store.RecoverAlerts(name, input, m.node.GetCellTime(), partBytes, func(payload []byte) error {
			return m.node.Propose(ctx, verdict.TransferMachineName, payload)
		})
	})
}

// exportMovedAlerts fails unless this cell has the copies of request.Cluster from the start to the end of the export.
func (m *Mover) exportMovedAlerts(ctx context.Context, request ExportRequest, output io.Writer) error {
	name := request.Cluster
	if err := m.syncCluster(ctx, name); err != nil {
		return err
	}
	refusal := fmt.Errorf("%w: cluster %s is not in cell %s", ErrUnavailable, name, m.ownership.cell)
	s := m.getState()
	if s.index.FindRoute(name).Cell != m.ownership.cell || s.Moves[name].Generation < request.Generation {
		return refusal
	}
	store, err := m.node.Verdicts()
	if err != nil {
		return err
	}
	return store.ExportMovedAlerts(name, request.RaisedIn, output, func() error {
		if m.getState().Moves[name] != s.Moves[name] {
			return refusal
		}
		return nil
	})
}

// copyRaisedAlerts stores a copy of each alert that a feed of the fleet has for the cluster name.
func (m *Mover) copyRaisedAlerts(ctx context.Context, name string) error {
	writer := verdict.NewMovedAlertWriter(name, partBytes, func(payload []byte) error {
		return m.node.Propose(ctx, verdict.TransferMachineName, payload)
	})
	if err := m.cells.ScanClusterAlerts(ctx, name, writer.Add); err != nil {
		return fmt.Errorf("%w: %s", errAlertsUnavailable, err.Error())
	}
	return writer.Flush()
}

// ScanClusterAlerts implements Cells.
func (v *View) ScanClusterAlerts(ctx context.Context, name string, visit func(cell string, alert api.Alert) error) error {
	if err := errors.Join(forEachCell(v.listCells(), func(cell string) error { return v.CheckReady(ctx, cell) })...); err != nil {
		return err
	}
	query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: name}, AllowAnyOwner: true}
	for _, cell := range v.listAllCells() {
		visitAlert := func(alert api.Alert) error { return visit(cell.Name, alert) }
		if cell.State == api.CellRemoved {
			// An archive that has expired or is lost has no alert to repeat.
			if err := v.scanArchive(ctx, cell.Name, query, visitAlert); err != nil && client.GetStatusCode(err) != http.StatusGone {
				return wrapCellError(cell.Name, err)
			}
			continue
		}
		cellClient, err := v.getClient(cell.Name)
		if err == nil {
			err = scanAlertsWithResume(ctx, cellClient, query, visitAlert)
		}
		if err != nil {
			return wrapCellError(cell.Name, err)
		}
	}
	return nil
}
