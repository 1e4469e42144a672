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
	// A node that is catching up takes every core that it gets. It counts only after catchUpCount consecutive measurements.
	catchUpCount = int(2 * time.Minute / balanceInterval)
	// obstacleLogInterval separates the warnings about one cell from which nothing moves.
	obstacleLogInterval = time.Minute
	// maxRoundDuration ends the moves of one plan, since another cell may have become overloaded meanwhile.
	maxRoundDuration = time.Minute
	// settleDuration lets the utilizations and the input rates lose the effects of a move.
	settleDuration = (rateWindowCount + 1) * rateWindow
	// clusterCooldown is the least time between two automatic moves of one cluster, or attempts at them.
	clusterCooldown = 10 * time.Minute
)

// balancingState is what the directory's leader remembers. A new leader starts without it, which may cost a cluster one more pause.
type balancingState struct {
	// overloadCounts has the number of consecutive measurements in which each cell was overloaded.
	overloadCounts map[string]int
	// catchUpCounts has the same for a node of each cell that was catching up.
	catchUpCounts map[string]int
	attemptTimes  map[string]time.Time
	warningTimes  map[string]time.Time
	nextRoundTime time.Time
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
		if member.Phase.IsCaughtUp() {
			load.Utilization = max(load.Utilization, member.Utilization)
		} else {
			load.CatchUpUtilization = max(load.CatchUpUtilization, member.Utilization)
			load.UnreadyNodeCount++
		}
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
	if !m.isDirectory() || !m.getState().Balancing || now.Before(state.nextRoundTime) {
		state.overloadCounts = nil
		return nil
	}
	loads := m.cells.ListLoads(ctx)
	overloaded := state.recordLoads(loads)
	if len(overloaded) == 0 {
		return nil
	}
	if err := m.checkFleetSettled(loads); err != nil {
		for _, cell := range overloaded {
			m.logObstacle(cell, loads[cell], err.Error())
		}
		return nil
	}
	if err := m.checkDirectory(ctx); err != nil {
		return err
	}
	maps.DeleteFunc(state.attemptTimes, func(_ string, attemptTime time.Time) bool { return now.Sub(attemptTime) >= clusterCooldown })
	planned := m.getState()
	moves, obstacles := m.newBalancer(planned.index, loads).PlanRelief(overloaded, func(name string) bool { return state.attemptTimes[name].IsZero() })
	for _, cell := range overloaded {
		if obstacle := obstacles[cell]; obstacle != "" {
			m.logObstacle(cell, loads[cell], obstacle)
		}
	}
	if len(moves) == 0 {
		return nil
	}
	defer func() { state.nextRoundTime = m.options.GetTime().Add(settleDuration) }()
	return m.runReliefMoves(ctx, planned, loads, moves)
}

// recordLoads counts one measurement, and returns the cells that have been overloaded for long enough, sorted. It adds a lasting
// catch-up to the utilization in loads.
func (s *balancingState) recordLoads(loads map[string]Load) (overloaded []string) {
	overloadCounts, catchUpCounts := map[string]int{}, map[string]int{}
	for _, cell := range slices.Sorted(maps.Keys(loads)) {
		load := loads[cell]
		if load.CatchUpUtilization > 0 {
			catchUpCounts[cell] = s.catchUpCounts[cell] + 1
		}
		if catchUpCounts[cell] >= catchUpCount {
			load.Utilization = max(load.Utilization, load.CatchUpUtilization)
			loads[cell] = load
		}
		if load.IsOverloaded() {
			overloadCounts[cell] = s.overloadCounts[cell] + 1
		}
		if overloadCounts[cell] >= overloadCount {
			overloaded = append(overloaded, cell)
		}
	}
	s.overloadCounts, s.catchUpCounts = overloadCounts, catchUpCounts
	return overloaded
}

// logObstacle tells the operator why no cluster leaves the overloaded cell.
func (m *Mover) logObstacle(cell string, load Load, obstacle string) {
	state, now := &m.balancing, m.options.GetTime()
	if now.Sub(state.warningTimes[cell]) < obstacleLogInterval {
		return
	}
	if state.warningTimes == nil {
		state.warningTimes = map[string]time.Time{}
	}
	state.warningTimes[cell] = now
	m.options.Logger.Warn("no cluster can leave an overloaded cell", "cell", cell, "utilization", load.Utilization,
		"lagging_clusters", load.LaggingCount, "reason", obstacle)
}

// checkFleetSettled fails unless every cell has answered, and none is being upgraded, restored or drained, or takes part in a move.
func (m *Mover) checkFleetSettled(loads map[string]Load) error {
	version := m.node.GetFeatureVersion()
	for _, cell := range m.getState().Cells {
		switch load, hasAnswered := loads[cell.Name]; {
		case cell.State == api.CellRemoved:
		case !hasAnswered:
			return fmt.Errorf("cell %s has not reported its load", cell.Name)
		case cell.State != api.CellActive:
			return fmt.Errorf("cell %s is %s", cell.Name, cell.State)
		case !version.Has(feature.AutomaticBalancing) || load.FeatureVersion != version || load.IsUpgrading:
			return fmt.Errorf("the upgrade of cell %s or of the directory's cell is incomplete", cell.Name)
		case load.IsRestoring:
			return fmt.Errorf("cell %s is being restored", cell.Name)
		case len(load.InboundBytes) > 0:
			return fmt.Errorf("a cluster is moving to cell %s", cell.Name)
		}
	}
	return nil
}

// runReliefMoves makes one move at a time, because concurrent ones lengthen each other's pause in a cell that lacks cores.
// That can take minutes, so it measures again after each balanceInterval, and skips the moves that have lost their purpose.
func (m *Mover) runReliefMoves(ctx context.Context, planned *snapshot, loads map[string]Load, moves []api.PlannedMove) error {
	if m.balancing.attemptTimes == nil {
		m.balancing.attemptTimes = map[string]time.Time{}
	}
	startTime := m.options.GetTime()
	measuredTime := startTime
	for _, move := range moves {
		if m.options.GetTime().Sub(measuredTime) >= balanceInterval {
			loads = m.cells.ListLoads(ctx)
			m.balancing.recordLoads(loads)
			measuredTime = m.options.GetTime()
		}
		if target, hasAnswered := loads[move.To]; !hasAnswered || !loads[move.From].IsRelievedBy(target.Load) {
			continue
		}
		// The operator may have added a pin, or switched the balancing off. A new leader makes its own plan.
		if m.getState().Revision != planned.Revision || !m.node.IsControlLeader() || m.options.GetTime().Sub(startTime) >= maxRoundDuration {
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
