package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/internal/fleet/placement"
)

// maxRecordCount bounds the directory, which every node holds in memory.
const maxRecordCount = 50_000

// Load adds to a placement.Load what a drain, and a comparison of configurations, need to know of a cell.
type Load struct {
	placement.Load
	// UsesFleetConfig is as in Mover.usesFleetConfig.
	UsesFleetConfig bool `json:"uses_fleet_config,omitempty"`
	// IsRestoring reports that the cell has yet to recover its alerts after a restore.
	IsRestoring bool `json:"is_restoring,omitempty"`
	// StoreUsage is zero in the reply of release 0.2.0.
	StoreUsage verdict.Usage `json:"store_usage,omitzero"`
	// IsClosed reports that the cell will acknowledge no further action, has the verdicts of all that it has acknowledged,
	// and has given the directory all its records.
	IsClosed       bool `json:"is_closed,omitempty"`
	HasUndelivered bool `json:"has_undelivered,omitempty"`
	// LastAlertSeq is the end of the feed of a closed cell, even if that alert has expired.
	LastAlertSeq uint64 `json:"last_alert_seq,omitempty"`
	// ArchiveLag says why the archive of a closed cell without clusters lacks its last actions.
	ArchiveLag string `json:"archive_lag,omitempty"`
	// ExpectedClusters lists the clusters without an owner that the cell expects, or for which it still has an open incident.
	ExpectedClusters []string `json:"expected_clusters,omitempty"`
	// OpenIncidentID identifies an open incident without a cluster that a receiver of a closed cell gets.
	OpenIncidentID string `json:"open_incident_id,omitempty"`
}

// GetLoad returns the load of this cell.
func (m *Mover) GetLoad(ctx context.Context) (Load, error) {
	if err := m.node.ConfirmRead(ctx); err != nil {
		return Load{}, err
	}
	s := m.getState()
	if err := m.ownership.checkConfirmed(s); err != nil {
		return Load{}, err
	}
	// Any cell with a load can be given a cluster, and this one would not learn of it.
	if !m.ownership.isRegistered(s) {
		return Load{}, fmt.Errorf("%w: cell %s has yet to join the fleet, which needs every other cell", ErrUnavailable, m.ownership.cell)
	}
	status := m.node.Status()
	load := Load{IsClosed: s.isClosed(m.ownership.cell), UsesFleetConfig: m.usesFleetConfig(), Load: placement.Load{
		LedgerBytes: map[string]int64{}, InboundBytes: map[string]int64{}, InputRates: map[string]int64{},
		LimitBytes: status.Memory.LimitBytes, CoreCount: m.options.CoreCount, MissingSecret: m.node.FindMissingSecret(),
		FeatureVersion: m.node.GetFeatureVersion(), MaxEpochCount: m.node.GetMaxClusters(), EarlierEpochCounts: countEarlierEpochs(status.Clusters),
	}}
	load.IsRestoring = s.Confirmation.MayLackAlerts
	measurePressure(&status, &load.Load)
	// It is read after UsesFleetConfig, from which on it cannot change.
	settings, _ := m.node.GetRevisedConfig()
	load.ConfigDigest = hashJSON(settings)
	if store, err := m.node.Verdicts(); err == nil {
		load.StoreUsage = store.Usage()
	}
	// This precedes HasUndelivered, which then covers the resolutions.
	load.ExpectedClusters = m.listExpectedClusters(s)
	if load.IsClosed {
		if err := errors.Join(m.node.SyncVerdicts(ctx), m.Reconcile(ctx)); err != nil {
			return Load{}, err
		}
		if s = m.getState(); s.Confirmation.MayLackAlerts {
			return Load{}, fmt.Errorf("%w: cell %s has yet to recover its alerts from the other cells", ErrUnavailable, m.ownership.cell)
		}
		// This precedes HasUndelivered too.
		load.OpenIncidentID = m.options.Incidents.FindCellIncident(func(rule api.Rule, severity api.Severity) bool {
			return slices.ContainsFunc(settings.Receivers, func(receiver config.Receiver) bool {
				return (receiver.Webhook == nil || receiver.Webhook.GetMode() == config.WebhookIncidents) && receiver.Filter.Matches("", rule, severity)
			})
		})
		load.HasUndelivered = m.options.Incidents.HasUndelivered()
		store, err := m.node.Verdicts()
		if err != nil {
			return Load{}, err
		}
		load.LastAlertSeq, _ = store.WatchAlerts()
	}
	local, err := m.listKeptClusters(ctx)
	if err != nil {
		return Load{}, err
	}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(local)), maps.Keys(s.Moves)) {
		if s.index.FindRoute(name).Cell == m.ownership.cell {
			load.LedgerBytes[name] = local[name].LedgerBytes
			if rate, isKnown := m.inputRates.findRate(name); isKnown {
				load.InputRates[name] = rate
			}
		} else if s.Moves[name].To == m.ownership.cell {
			load.InboundBytes[name] = local[name].LedgerBytes
		}
	}
	if load.IsClosed && len(load.LedgerBytes) == 0 {
		if err := m.archiveClosure(ctx, s.Revision); err != nil {
			load.ArchiveLag = err.Error()
		}
	}
	return load, nil
}

// countEarlierEpochs returns placement.Load.EarlierEpochCounts.
func countEarlierEpochs(epochs []api.ClusterStatus) map[string]int {
	counts, isSeen := map[string]int{}, map[string]bool{}
	for index := range epochs {
		name, _ := action.SplitEpoch(epochs[index].Cluster)
		if isSeen[name] {
			counts[name]++
		}
		isSeen[name] = true
	}
	return counts
}

func (m *Mover) listExpectedClusters(s *snapshot) []string {
	settings, _ := m.node.GetRevisedConfig()
	return slices.DeleteFunc(slices.Clone(settings.ExpectedClusters), func(name string) bool {
		return !s.isUnassigned(name) || !s.isAwaitedBy(m.ownership.cell, name) && !m.options.Incidents.HasOpenIncident(name)
	})
}

// checkEligibility fails unless the cell target may take the cluster name from this cell.
func (m *Mover) checkEligibility(ctx context.Context, name, target string) error {
	local, err := m.listKeptClusters(ctx)
	if err != nil {
		return err
	}
	load, err := m.cells.GetLoad(ctx, target)
	if err != nil {
		return err
	}
	// The target may have applied a shared configuration of which this cell has yet to learn.
	if digest := m.getRequiredConfigDigest(); digest != "" && digest != load.ConfigDigest {
		if err := m.SyncDirectory(ctx); err != nil {
			return err
		}
	}
	cell, _ := m.ownership.Index().FindCell(target)
	cluster := placement.Cluster{Name: name, LedgerBytes: local[name].LedgerBytes, FeatureVersion: m.node.GetFeatureVersion(), ConfigDigest: m.getRequiredConfigDigest()}
	cluster.EarlierEpochCount = countEarlierEpochs(m.node.GetClusterStatus(name).Clusters)[name]
	if err := placement.CheckEligibility(cluster, cell, load.Load); err != nil {
		return fmt.Errorf("%w: %w", ErrConflict, err)
	}
	return nil
}

func (m *Mover) newBalancer(index *cellmap.Index, loads map[string]Load) *placement.Balancer {
	reported := make(map[string]placement.Load, len(loads))
	for cell, load := range loads {
		reported[cell] = load.Load
	}
	return placement.NewBalancer(index, reported, m.ownership.HasSharedConfig())
}

// listKeptClusters leaves out the clusters that have moved away.
func (m *Mover) listKeptClusters(ctx context.Context) (map[string]pipeline.ClusterInfo, error) {
	local, err := m.node.ListLocalClusters(ctx)
	maps.DeleteFunc(local, func(_ string, info pipeline.ClusterInfo) bool { return info.IsDropped })
	return local, err
}

// sampleInputRates runs on every node, because any of them can be asked for the load.
func (m *Mover) sampleInputRates(ctx context.Context) {
	local, _ := m.listKeptClusters(ctx) // A node that is catching up has no rates.
	inputBytes := make(map[string]int64, len(local))
	for name, info := range local {
		inputBytes[name] = info.InputBytes
	}
	m.inputRates.record(m.options.GetTime(), inputBytes)
}

// AssignClusters gives an owner to each of clusters that is new and has this cell as its home: the cell of its pin, or else
// the least loaded one. If that cell is unreachable, this cell keeps the cluster. It needs the directory.
func (m *Mover) AssignClusters(ctx context.Context, clusters []string) error {
	if err := m.prepareClusters(ctx, clusters); err != nil {
		return err
	}
	s, own := m.getState(), m.ownership.cell
	unassigned := map[string]api.Move{}
	for _, epoch := range clusters {
		if name, _ := action.SplitEpoch(epoch); s.isUnassigned(name) && s.index.FindRoute(name).Cell == own {
			unassigned[name] = api.Move{}
		}
	}
	if len(unassigned) == 0 {
		return nil
	}
	if len(unassigned) > maxBatchMoves || len(s.Moves)+len(unassigned) > maxRecordCount {
		return fmt.Errorf("%w: the request has %d new clusters and the fleet has %d; the limits are %d and %d",
			ErrInvalid, len(unassigned), len(s.Moves), maxBatchMoves, maxRecordCount)
	}
	// The directory may have a pin that this copy lacks. Without a key, the assignment does not need the directory.
	if s.Authority.Key != "" && !m.isDirectory() {
		if err := m.SyncDirectory(ctx); err != nil {
			return m.newAssignmentError(slices.Min(slices.Collect(maps.Keys(unassigned))), err)
		}
	}
	assignments, err := m.selectOwners(ctx, m.ownership.Index(), slices.Sorted(maps.Keys(unassigned)))
	if err != nil {
		return err
	}
	return m.commitAssignments(ctx, assignments)
}

func hasOtherCandidate(index *cellmap.Index, name, home string) bool {
	if pinned := index.FindPin(name); pinned != "" {
		return pinned != home
	}
	return slices.ContainsFunc(index.CellMap().Cells, func(cell api.Cell) bool { return cell.Name != home && cell.TakesUnpinnedClusters() })
}

// indexExpectingCells returns, for each cluster without an owner, the cells whose own configuration expects it: first
// those that may take it, and then its home. Those that are being drained are omitted.
func (m *Mover) indexExpectingCells(loads map[string]Load) map[string][]string {
	s, cells := m.getState(), map[string][]string{}
	for _, cell := range s.index.CellMap().Cells {
		if m.ownership.HasSharedConfig() || cell.State != api.CellActive {
			continue
		}
		names := loads[cell.Name].ExpectedClusters
		if cell.Name == m.ownership.cell {
			names = m.listExpectedClusters(s)
		}
		for _, name := range names {
			pinned := s.index.FindPin(name)
			if pinned == cell.Name || pinned == "" && cell.TakesUnpinnedClusters() {
				cells[name] = slices.Insert(cells[name], 0, cell.Name)
			} else if cell.Name == s.index.FindRoute(name).Cell {
				cells[name] = append(cells[name], cell.Name)
			}
		}
	}
	return cells
}

// selectOwners returns an assignment for each of names.
func (m *Mover) selectOwners(ctx context.Context, index *cellmap.Index, names []string) (map[string]api.Move, error) {
	own, isListed := m.ownership.cell, m.listLocalClusters()
	assignments := map[string]api.Move{}
	for _, name := range names {
		assignments[name] = api.Move{From: own, To: own, Done: true}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return isListed[name] || !hasOtherCandidate(index, name, own) })
	if len(names) == 0 {
		return assignments, nil
	}
	const maxLoggedNameCount = 5
	loads := m.cells.ListLoads(ctx)
	for _, cell := range index.CellMap().Cells {
		if _, hasLoad := loads[cell.Name]; !hasLoad && cell.State == api.CellActive {
			m.options.Logger.Warn("placing new clusters without a cell that has not reported its load", "cell", cell.Name, "first_clusters", names[:min(len(names), maxLoggedNameCount)])
		}
	}
	balance := m.newBalancer(index, loads)
	if _, isReachable := loads[m.getDirectory()]; !isReachable {
		return assignments, nil
	}
	// A cluster from before the directory existed can have acknowledged actions, and no status yet.
	if err := m.node.SyncInput(ctx); err != nil {
		return nil, err
	}
	local, err := m.node.ListLocalClusters(ctx)
	if err != nil {
		return nil, err
	}
	expectingCells := m.indexExpectingCells(loads)
	for _, name := range names {
		owner := own
		_, hasInput := local[name]
		if !hasInput {
			owner = cmp.Or(balance.SelectOwner(name, own), own)
		}
		// The source may never follow its redirect, and no cell would then await the cluster.
		if cells := expectingCells[name]; !hasInput && len(cells) > 0 && !slices.Contains(cells, owner) {
			owner = cells[0]
		}
		balance.AddNewCluster(owner, name)
		assignments[name] = api.Move{From: own, To: owner, Done: true}
	}
	return assignments, nil
}

// GetPlan returns the moves that put every cluster in the cell of its pin, empty the draining cells and even out the load.
func (m *Mover) GetPlan(ctx context.Context) (api.Plan, error) {
	if err := m.SyncDirectory(ctx); err != nil {
		return api.Plan{}, err
	}
	index, loads := m.ownership.Index(), map[string]Load{}
	for _, cell := range index.CellMap().Cells {
		if cell.State == api.CellRemoved {
			continue
		}
		load, err := m.cells.GetLoad(ctx, cell.Name)
		if err != nil {
			return api.Plan{}, err
		}
		loads[cell.Name] = load
	}
	return m.newBalancer(index, loads).BuildPlan(), nil
}
