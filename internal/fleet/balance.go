package fleet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

const (
	// minClusterBytes stands for what a cluster costs besides its ledger, so that empty clusters are spread too.
	minClusterBytes = 1 << 20
	// inputRatePerCore is the weight per second that saturates a core: about 60,000 actions of the reference fleet.
	inputRatePerCore = 20 << 20
	// maxBatchingRate stands for the batches of a busy source, each of which costs as much as ten actions.
	maxBatchingRate = 48 << 10
	// overloadFactor is how far above the mean load a cell must be before a plan moves clusters off it.
	overloadFactor = 1.05
	// minRelief is the least part of a cell's load for which a cluster is moved.
	minRelief = 1e-4
	// quickMoveBytes is the ledger of about 100,000 objects. The pause of a move grows with the ledger.
	quickMoveBytes = 32 << 20
)

// resources is what clusters use, or what a cell has.
type resources struct{ memoryBytes, inputRate float64 }

func (r resources) add(other resources, factor float64) resources {
	return resources{r.memoryBytes + factor*other.memoryBytes, r.inputRate + factor*other.inputRate}
}

// computeShare returns the share of the scarcer resource.
func (r resources) computeShare(capacity resources) float64 {
	return max(r.memoryBytes/max(capacity.memoryBytes, 1), r.inputRate/max(capacity.inputRate, 1))
}

// balancer decides where clusters belong. It is pure and deterministic. The load of a cell is the share of its ledger memory
// or of its cores that is in use, whichever is higher.
type balancer struct {
	index *cellmap.Index
	// cells holds the cells that have reported their load.
	cells map[string]*cellUsage
	// meanLedgerBytes stands for the size of a cluster without a ledger, and ratePerLedgerByte gives a rate that is unknown.
	meanLedgerBytes, ratePerLedgerByte float64
}

type cellUsage struct {
	api.Cell
	clusters        map[string]resources
	total, capacity resources
}

func (u *cellUsage) computeLoad() float64 { return u.total.computeShare(u.capacity) }

// predictLoad returns the load with factor times cluster added.
func (u *cellUsage) predictLoad(cluster resources, factor float64) float64 {
	return u.total.add(cluster, factor).computeShare(u.capacity)
}

func newBalancer(index *cellmap.Index, loads map[string]Load) *balancer {
	b := &balancer{index: index, cells: map[string]*cellUsage{}}
	var totalBytes, ledgerCount, measuredBytes, measuredRate int64
	for _, load := range loads {
		for name, size := range load.LedgerBytes {
			totalBytes += size
			ledgerCount += min(size, 1)
			if rate, isMeasured := load.InputRates[name]; isMeasured {
				measuredBytes += minClusterBytes + size
				measuredRate += rate
			}
		}
	}
	b.meanLedgerBytes = float64(totalBytes / max(ledgerCount, 1))
	b.ratePerLedgerByte = float64(measuredRate) / float64(max(measuredBytes, 1))
	for cellName, load := range loads {
		cell, _ := index.FindCell(cellName)
		capacity := resources{float64(load.LimitBytes), float64(load.CoreCount) * inputRatePerCore}
		b.cells[cellName] = &cellUsage{Cell: cell, clusters: map[string]resources{}, capacity: capacity}
		for name := range load.LedgerBytes {
			b.addCluster(cellName, name, b.estimateUsage(load, name))
		}
	}
	return b
}

// estimateUsage returns whole numbers, so that their sums do not depend on the order. A cluster that load lacks is new.
func (b *balancer) estimateUsage(load Load, name string) resources {
	memoryBytes := minClusterBytes + cmp.Or(float64(load.LedgerBytes[name]), b.meanLedgerBytes)
	rate, isMeasured := load.InputRates[name]
	if !isMeasured {
		rate = int64(memoryBytes * b.ratePerLedgerByte)
	}
	return resources{memoryBytes, float64(rate + min(rate, maxBatchingRate))}
}

func (b *balancer) addCluster(cell, name string, cluster resources) {
	if usage := b.cells[cell]; usage != nil {
		usage.clusters[name] = cluster
		usage.total = usage.total.add(cluster, 1)
	}
}

// listCells returns the cells for which isSelected holds, in the order of the cell map.
func (b *balancer) listCells(isSelected func(api.Cell) bool) (cells []*cellUsage) {
	for _, cell := range b.index.CellMap().Cells {
		if usage := b.cells[cell.Name]; usage != nil && isSelected(cell) {
			cells = append(cells, usage)
		}
	}
	return cells
}

func compareLoads(a, b *cellUsage) int { return cmp.Compare(a.computeLoad(), b.computeLoad()) }

// selectCell returns the cell for the cluster name, or "" if none that has reported can take it. The cell current wins a tie,
// so that homes which assign clusters at the same time do not all select the same cell. Only a pin selects one of excludedCells.
func (b *balancer) selectCell(name, current string, excludedCells ...string) string {
	candidates := b.listCells(func(cell api.Cell) bool {
		return cell.TakesUnpinnedClusters() && !slices.Contains(excludedCells, cell.Name)
	})
	if pinned := b.index.FindPin(name); pinned != "" {
		candidates = b.listCells(func(cell api.Cell) bool { return cell.Name == pinned })
	}
	if len(candidates) == 0 {
		return ""
	}
	leastLoaded := slices.MinFunc(candidates, compareLoads)
	if usage := b.cells[current]; slices.Contains(candidates, usage) && compareLoads(usage, leastLoaded) == 0 {
		return current
	}
	return leastLoaded.Name
}

// listLargestFirst returns the names of the cell's clusters, by their share of the cell.
func (u *cellUsage) listLargestFirst() []string {
	return slices.SortedFunc(maps.Keys(u.clusters), func(a, b string) int {
		return cmp.Or(cmp.Compare(u.clusters[b].computeShare(u.capacity), u.clusters[a].computeShare(u.capacity)), cmp.Compare(a, b))
	})
}

// listMovable returns the cell's clusters without a pin, in the order in which they are moved. Those whose pause is short
// come first, the largest of them first. The others follow from the shortest pause.
func (b *balancer) listMovable(cell *cellUsage) []string {
	names := slices.DeleteFunc(cell.listLargestFirst(), func(name string) bool { return b.index.FindPin(name) != "" })
	slices.SortStableFunc(names, func(a, b string) int {
		return cmp.Compare(max(cell.clusters[a].memoryBytes, quickMoveBytes), max(cell.clusters[b].memoryBytes, quickMoveBytes))
	})
	return names
}

// buildPlan moves each cluster at most once. It changes the balancer's loads to those after the plan.
func (b *balancer) buildPlan() api.Plan {
	plan := api.Plan{Moves: []api.PlannedMove{}}
	cells := b.listCells(func(api.Cell) bool { return true })
	// movable has only clusters that the plan has not moved: those that leave a cell are no longer among its clusters.
	movable := map[*cellUsage][]string{}
	for _, cell := range cells {
		plan.Cells = append(plan.Cells, api.CellLoad{Cell: cell.Name, ClusterCount: len(cell.clusters), Load: cell.computeLoad()})
		movable[cell] = b.listMovable(cell)
	}
	addMove := func(name string, from *cellUsage, to, reason string) {
		plan.Moves = append(plan.Moves, api.PlannedMove{Cluster: name, From: from.Name, To: to, Reason: reason, MemoryBytes: int64(from.clusters[name].memoryBytes)})
		if to != "" {
			b.addCluster(to, name, from.clusters[name])
			from.total = from.total.add(from.clusters[name], -1)
			delete(from.clusters, name)
		}
	}
	for _, cell := range cells {
		for _, name := range cell.listLargestFirst() {
			if pinned := b.index.FindPin(name); pinned != "" && pinned != cell.Name {
				addMove(name, cell, b.selectCell(name, cell.Name), "pin")
			} else if cell.State != api.CellActive {
				addMove(name, cell, b.selectCell(name, cell.Name), "drain")
			}
		}
	}
	for name, from, to := b.findRelief(movable); name != ""; name, from, to = b.findRelief(movable) {
		addMove(name, from, to.Name, "load")
	}
	for index, cell := range cells {
		plan.Cells[index].PlannedLoad = cell.computeLoad()
	}
	return plan
}

// findRelief returns the first movable cluster of an overloaded cell whose move to the least loaded cell lowers the higher
// of the two loads by at least half its share, or "". A smaller gain is not worth a pause.
func (b *balancer) findRelief(movable map[*cellUsage][]string) (name string, from, to *cellUsage) {
	cells := b.listCells(api.Cell.TakesUnpinnedClusters)
	var mean cellUsage
	for _, cell := range cells {
		mean.total = mean.total.add(cell.total, 1)
		mean.capacity = mean.capacity.add(cell.capacity, 1)
	}
	slices.SortStableFunc(cells, compareLoads)
	for _, from := range slices.Backward(cells) {
		load := from.computeLoad()
		if load <= overloadFactor*mean.computeLoad() {
			break
		}
		for _, name := range movable[from] {
			cluster, isPresent := from.clusters[name]
			if isPresent && from.predictLoad(cluster, -1) <= load*(1-minRelief) && cells[0].predictLoad(cluster, 1) <= from.predictLoad(cluster, -0.5) {
				return name, from, cells[0]
			}
		}
	}
	return "", nil, nil
}
