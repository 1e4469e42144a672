package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// A cell sheds clusters above highUtilization, and takes them up to lowUtilization. The distance between the two absorbs the
// error of a prediction, so that no move causes another (journal/automatic-balancing.md).
const (
	highUtilization = 0.75
	lowUtilization  = 0.6
	// minUtilizationGap is that distance in a busy fleet: a target may exceed lowUtilization if it stays this far below its source.
	minUtilizationGap = 0.1
	// minLaggingUtilization tells a lack of cores from other causes of lag, which a move would not cure.
	minLaggingUtilization = 0.4
	// laggingClusterDivisor makes a tenth of a cell's clusters a sign of its overload. Fewer may have a backlog of their own.
	laggingClusterDivisor = 10
	// targetLaggingDivisor lets a hundredth of a target's clusters lag. A large cell nearly always has some that do.
	targetLaggingDivisor = 100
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
	// hasReceived keeps an overloaded cell that relieves a busier one from shedding clusters in the same plan.
	hasReceived bool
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
// that or well below the source. It moves only unpinned clusters whose input is measured, whose pause is short, and for which
// isMovable holds. It changes the balancer's loads to those after the moves. obstacles says, by cell, why no cluster leaves it.
func (b *Balancer) PlanRelief(overloaded []string, isMovable func(cluster string) bool) (moves []api.PlannedMove, obstacles map[string]string) {
	var sources, targets []*reliefCell
	for _, usage := range b.listCells(func(cell api.Cell) bool { return cell.State == api.CellActive }) {
		pressure := usage.reported.getPressure()
		cell := &reliefCell{cellUsage: usage, utilization: pressure, cost: pressure / max(usage.total.inputRate, 1)}
		if slices.Contains(overloaded, cell.Name) {
			sources = append(sources, cell)
		}
		if cell.TakesUnpinnedClusters() {
			targets = append(targets, cell)
		}
	}
	slices.SortStableFunc(sources, func(a, b *reliefCell) int { return cmp.Compare(b.utilization, a.utilization) })
	obstacles = map[string]string{}
	for _, source := range sources {
		if source.hasReceived {
			continue
		}
		targets = slices.DeleteFunc(targets, func(target *reliefCell) bool { return target == source })
		previousCount, obstacle := len(moves), "each of its clusters is pinned, too large, idle or not measured yet, or has moved recently"
		for _, name := range b.listRelieving(source.cellUsage) {
			if source.utilization <= lowUtilization || len(moves) == maxReliefMoveCount {
				break
			}
			if !isMovable(name) {
				continue
			}
			var target *reliefCell
			if target, obstacle = b.selectReliefTarget(name, source, targets); target != nil {
				cluster := source.clusters[name]
				target.utilization, target.hasReceived = target.predictUtilization(cluster, source), true
				source.utilization -= source.cost * cluster.inputRate
				source.moveCluster(name, target.cellUsage)
				moves = append(moves, api.PlannedMove{Cluster: name, From: source.Name, To: target.Name, Reason: "load", MemoryBytes: int64(cluster.memoryBytes)})
			}
		}
		if len(moves) == maxReliefMoveCount {
			break
		}
		if len(moves) == previousCount {
			obstacles[source.Name] = obstacle
		}
	}
	return moves, obstacles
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

// selectReliefTarget returns the acceptable one of targets that has the lowest utilization with the cluster name, or else nil
// and the reasons.
func (b *Balancer) selectReliefTarget(name string, source *reliefCell, targets []*reliefCell) (selected *reliefCell, obstacle string) {
	cluster := source.clusters[name]
	limit := computeTargetLimit(source.utilization - source.cost*cluster.inputRate)
	var refusals []string
	for _, target := range targets {
		utilization := target.predictUtilization(cluster, source)
		if err := target.reported.checkCapacity(utilization, limit); err != nil {
			refusals = append(refusals, fmt.Sprintf("cell %s %v", target.Name, err))
		} else if err := CheckEligibility(b.describeCluster(name, source.cellUsage), target.Cell, target.reported); err != nil {
			refusals = append(refusals, err.Error())
		} else if selected == nil || utilization < selected.predictUtilization(cluster, source) {
			selected = target
		}
	}
	return selected, cmp.Or(strings.Join(refusals, "; "), "no less busy cell takes unpinned clusters")
}

// IsRelievedBy reports whether a planned move to target is still useful, now that the two cells have these loads.
func (l Load) IsRelievedBy(target Load) bool {
	pressure := l.getPressure()
	return pressure > lowUtilization && target.checkCapacity(target.getPressure(), computeTargetLimit(pressure)) == nil
}

func computeTargetLimit(sourceUtilization float64) float64 {
	return max(lowUtilization, sourceUtilization-minUtilizationGap)
}

// checkCapacity fails unless the cell, whose utilization with a further cluster is predicted, can take that cluster.
func (l Load) checkCapacity(predicted, limit float64) error {
	switch {
	case l.LaggingCount > len(l.LedgerBytes)/targetLaggingDivisor:
		return fmt.Errorf("has %d lagging clusters", l.LaggingCount)
	case l.UnreadyNodeCount > 0:
		return errors.New("has a node that is down or catching up")
	case predicted >= limit:
		return fmt.Errorf("would have a utilization of %.0f%%, expected under %.0f%%", 100*predicted, 100*limit)
	default:
		return nil
	}
}
