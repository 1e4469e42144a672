package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/fleet/placement"
)

const (
	// balanceInterval is the time between two calls of Mover.Balance.
	balanceInterval = 5 * time.Second
	// overloadCount consecutive measurements make an overload. Fewer can follow from a change of the leader.
	overloadCount = 2
	// settleDuration lets the utilizations and the input rates lose the effects of a move.
	settleDuration = (rateWindowCount + 1) * rateWindow
	// clusterCooldown is the least time between two automatic moves of one cluster, or attempts at them.
	clusterCooldown = 10 * time.Minute
)

// balancingState is what the directory's leader remembers. A new leader starts without it, which may cost a cluster one more pause.
type balancingState struct {
	// overloadCounts has the number of consecutive measurements in which each cell was overloaded.
	overloadCounts map[string]int
	attemptTimes   map[string]time.Time
	nextRoundTime  time.Time
}

// SetBalancing switches the automatic moves on or off. Another cell passes the change to the directory.
func (m *Mover) SetBalancing(ctx context.Context, balancing api.Balancing, expectedRevision uint64) error {
	if err := m.confirmFleetRead(ctx); err != nil {
		return err
	}
	if !m.isDirectory() {
		return m.syncAfter(ctx, m.cells.SetBalancing(ctx, m.getDirectory(), balancing, expectedRevision))
	}
	return m.editLayout(ctx, expectedRevision, func(layout *api.CellMap) error {
		if balancing.Enabled && !m.node.GetFeatureVersion().Has(feature.AutomaticBalancing) {
			return fmt.Errorf("%w: automatic balancing needs feature version %d: upgrade all nodes of cell %s", ErrConflict, feature.AutomaticBalancing, layout.Directory)
		}
		layout.Balancing = balancing.Enabled
		return nil
	})
}

// measurePressure fills in the fields of load that decide on automatic moves.
func measurePressure(status *api.Status, load *placement.Load) {
	for _, member := range status.Members {
		// A follower's utilization limits the cell too, as soon as it is needed for a majority.
		load.Utilization = max(load.Utilization, member.Utilization)
		load.IsUpgrading = load.IsUpgrading || member.Reachable && member.FeatureVersion != status.FeatureVersion
	}
	for index := range status.Clusters {
		if reason := status.Clusters[index].Reason; reason == api.ReasonBehind || reason == api.ReasonCatchingUp || reason == api.ReasonNoQuorum {
			load.LaggingCount++
		}
	}
}

// Balance moves clusters off each cell that has been overloaded for a while, if this is the directory and the layout asks for
// that. Calls must not overlap.
func (m *Mover) Balance(ctx context.Context) error {
	state, now := &m.balancing, m.options.GetTime()
	previousCounts := state.overloadCounts
	state.overloadCounts = map[string]int{}
	if !m.isDirectory() || !m.getState().Balancing || now.Before(state.nextRoundTime) {
		return nil
	}
	loads := m.cells.ListLoads(ctx)
	if !m.isFleetSettled(loads) {
		return nil
	}
	var overloaded []string
	for cell, load := range loads {
		if load.IsOverloaded() {
			if state.overloadCounts[cell] = previousCounts[cell] + 1; state.overloadCounts[cell] >= overloadCount {
				overloaded = append(overloaded, cell)
			}
		}
	}
	if len(overloaded) == 0 {
		return nil
	}
	if err := m.checkDirectory(ctx); err != nil {
		return err
	}
	maps.DeleteFunc(state.attemptTimes, func(_ string, attemptTime time.Time) bool { return now.Sub(attemptTime) >= clusterCooldown })
	planned := m.getState()
	moves := m.newBalancer(planned.index, loads).PlanRelief(overloaded, func(name string) bool { return state.attemptTimes[name].IsZero() })
	if len(moves) == 0 {
		return nil
	}
	defer func() { state.nextRoundTime = m.options.GetTime().Add(settleDuration) }()
	return m.runReliefMoves(ctx, planned, moves)
}

// isFleetSettled reports whether every cell has answered, and none is being upgraded, restored or drained, or takes part in a move.
func (m *Mover) isFleetSettled(loads map[string]Load) bool {
	version := m.node.GetFeatureVersion()
	return version.Has(feature.AutomaticBalancing) && !slices.ContainsFunc(m.getState().Cells, func(cell api.Cell) bool {
		load, hasAnswered := loads[cell.Name]
		isSettled := hasAnswered && cell.State == api.CellActive && load.FeatureVersion == version && !load.IsUpgrading && !load.IsRestoring &&
			len(load.InboundBytes) == 0
		return cell.State != api.CellRemoved && !isSettled
	})
}

// runReliefMoves makes one move at a time, because concurrent ones lengthen each other's pause in a cell that lacks cores.
func (m *Mover) runReliefMoves(ctx context.Context, planned *snapshot, moves []api.PlannedMove) error {
	if m.balancing.attemptTimes == nil {
		m.balancing.attemptTimes = map[string]time.Time{}
	}
	for _, move := range moves {
		// The operator may have added a pin, or switched the balancing off.
		if m.getState().Revision != planned.Revision {
			return nil
		}
		m.balancing.attemptTimes[move.Cluster] = m.options.GetTime()
		request := api.MoveRequest{Cluster: move.Cluster, To: move.To}
		if err := m.cells.MoveCluster(ctx, move.From, request, getMoveRevision(planned.Moves[move.Cluster])); err != nil {
			return fmt.Errorf("move cluster %s from cell %s to cell %s: %w", move.Cluster, move.From, move.To, err)
		}
		m.options.Logger.Info("moved a cluster off an overloaded cell", "cluster", move.Cluster, "from", move.From, "to", move.To)
	}
	return nil
}
