package placement

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// A cell sheds clusters above highUtilization, and takes them up to lowUtilization. The distance between the two absorbs the
// error of a prediction, so that no move causes another (journal/automatic-balancing.md).
const (
	highUtilization = 0.75
	lowUtilization  = 0.6
	// minLaggingUtilization tells a lack of cores from other causes of lag, which a move would not cure.
	minLaggingUtilization = 0.4
	// laggingClusterDivisor makes a tenth of a cell's clusters a sign of its overload. Fewer may have a backlog of their own.
	laggingClusterDivisor = 10
	// minMeasuredUtilization is the utilization from which a cell's input, and not its idle cost, explains most of it.
	minMeasuredUtilization = 0.25
	// maxReliefMoveCount bounds the moves that rest on one measurement.
	maxReliefMoveCount = 200
)

// getPressure returns the utilization, but at least that of an overloaded cell if many clusters lag.
func (l Load) getPressure() float64 {
	if l.Utilization >= minLaggingUtilization && l.LaggingCount > max(1, len(l.LedgerBytes)/laggingClusterDivisor) {
		return max(l.Utilization, (1+highUtilization)/2)
	}
	return l.Utilization
}

// IsOverloaded reports whether the cell should shed clusters.
func (l Load) IsOverloaded() bool { return l.getPressure() > highUtilization }

// reliefCell predicts the utilization of a cell during a plan.
type reliefCell struct {
	*cellUsage
	utilization float64
	// cost is the measured utilization for each unit of resources.inputRate.
	cost float64
}

// predictUtilization returns that of c with cluster, which leaves source. A cell that is nearly idle has no usable cost of its
// own, so its cores are taken to be as slow as those of source.
func (c *reliefCell) predictUtilization(cluster resources, source *reliefCell) float64 {
	cost := c.cost
	if c.reported.Utilization < minMeasuredUtilization {
		cost = source.cost * float64(source.reported.CoreCount) / float64(max(c.reported.CoreCount, 1))
	}
	return c.utilization + cost*cluster.inputRate
}

// PlanRelief returns the moves that bring the cells named overloaded down to lowUtilization, as far as other cells stay below
// that. It moves only unpinned clusters whose input is measured, whose pause is short, and for which isMovable holds. No cell
// with a lagging cluster gets any. It changes the balancer's loads to those after the moves.
func (b *Balancer) PlanRelief(overloaded []string, isMovable func(cluster string) bool) (moves []api.PlannedMove) {
	var sources, targets []*reliefCell
	for _, usage := range b.listCells(func(cell api.Cell) bool { return cell.State == api.CellActive }) {
		pressure := usage.reported.getPressure()
		cell := &reliefCell{usage, pressure, pressure / max(usage.total.inputRate, 1)}
		if slices.Contains(overloaded, cell.Name) {
			sources = append(sources, cell)
		} else if cell.TakesUnpinnedClusters() && cell.reported.LaggingCount == 0 {
			targets = append(targets, cell)
		}
	}
	slices.SortStableFunc(sources, func(a, b *reliefCell) int { return cmp.Compare(b.utilization, a.utilization) })
	for _, source := range sources {
		for _, name := range b.listRelieving(source.cellUsage) {
			if source.utilization <= lowUtilization || len(moves) == maxReliefMoveCount {
				break
			}
			if !isMovable(name) {
				continue
			}
			if target := b.selectReliefTarget(name, source, targets); target != nil {
				cluster := source.clusters[name]
				target.utilization = target.predictUtilization(cluster, source)
				source.utilization -= source.cost * cluster.inputRate
				source.moveCluster(name, target.cellUsage)
				moves = append(moves, api.PlannedMove{Cluster: name, From: source.Name, To: target.Name, Reason: "load", MemoryBytes: int64(cluster.memoryBytes)})
			}
		}
	}
	return moves
}

// listRelieving returns the clusters that may leave cell by themselves, the busiest first.
func (b *Balancer) listRelieving(cell *cellUsage) []string {
	names := slices.DeleteFunc(b.listMovable(cell), func(name string) bool {
		cluster := cell.clusters[name]
		return cell.reported.InputRates[name] == 0 || cluster.memoryBytes > quickMoveBytes || cluster.inputRate < minRelief*cell.total.inputRate
	})
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(cell.clusters[b].inputRate, cell.clusters[a].inputRate) })
	return names
}

// selectReliefTarget returns the eligible one of targets that has the lowest utilization with the cluster name, or nil if that
// would exceed lowUtilization.
func (b *Balancer) selectReliefTarget(name string, source *reliefCell, targets []*reliefCell) (selected *reliefCell) {
	lowest := lowUtilization
	for _, target := range targets {
		utilization := target.predictUtilization(source.clusters[name], source)
		if utilization < lowest && CheckEligibility(b.describeCluster(name, source.cellUsage), target.Cell, target.reported) == nil {
			selected, lowest = target, utilization
		}
	}
	return selected
}
