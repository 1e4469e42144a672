package placement

import (
	"cmp"
	"maps"
	"slices"
	"strings"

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

// Balancer decides where clusters belong. The load of a cell is the share of its ledger memory
// or of its cores that is in use, whichever is higher.
type Balancer struct {
	index *cellmap.Index
	// cells holds the cells that have reported their load.
	cells map[string]*cellUsage
	// meanLedgerBytes stands for the size of a cluster without a ledger, and ratePerLedgerByte gives a rate that is unknown.
	meanLedgerBytes, ratePerLedgerByte float64
	hasSharedConfig                    bool
}

type cellUsage struct {
	api.Cell
	// reported has the cell's own copies of LedgerBytes and EarlierEpochCounts, which follow the decisions of the balancer.
	reported        Load
	clusters        map[string]resources
	total, capacity resources
}

func (u *cellUsage) computeLoad() float64 { return u.total.computeShare(u.capacity) }

// predictLoad returns the load with factor times cluster added.
func (u *cellUsage) predictLoad(cluster resources, factor float64) float64 {
	return u.total.add(cluster, factor).computeShare(u.capacity)
}

// NewBalancer returns the balancer of the cells that have reported loads.
func NewBalancer(index *cellmap.Index, loads map[string]Load, hasSharedConfig bool) *Balancer {
	b := &Balancer{index: index, hasSharedConfig: hasSharedConfig, cells: map[string]*cellUsage{}}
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
		usage := &cellUsage{Cell: cell, reported: load, clusters: map[string]resources{}, capacity: capacity}
		usage.reported.LedgerBytes, usage.reported.EarlierEpochCounts = map[string]int64{}, map[string]int{}
		maps.Copy(usage.reported.EarlierEpochCounts, load.EarlierEpochCounts)
		for name, ledgerBytes := range load.LedgerBytes {
			usage.addCluster(name, ledgerBytes, b.estimateUsage(load, name))
		}
		b.cells[cellName] = usage
	}
	return b
}

// estimateUsage returns whole numbers, so that their sums do not depend on the order. A cluster that load lacks is new.
func (b *Balancer) estimateUsage(load Load, name string) resources {
	memoryBytes := minClusterBytes + cmp.Or(float64(load.LedgerBytes[name]), b.meanLedgerBytes)
	rate, isMeasured := load.InputRates[name]
	if !isMeasured {
		rate = int64(memoryBytes * b.ratePerLedgerByte)
	}
	return resources{memoryBytes, float64(rate + min(rate, maxBatchingRate))}
}

func (u *cellUsage) addCluster(name string, ledgerBytes int64, cluster resources) {
	u.reported.LedgerBytes[name] = ledgerBytes
	u.clusters[name] = cluster
	u.total = u.total.add(cluster, 1)
}

// moveCluster hands the cluster name to the cell to.
func (u *cellUsage) moveCluster(name string, to *cellUsage) {
	to.addCluster(name, u.reported.LedgerBytes[name], u.clusters[name])
	if count := u.reported.EarlierEpochCounts[name]; count > 0 {
		to.reported.EarlierEpochCounts[name] = count
		delete(u.reported.EarlierEpochCounts, name)
	}
	u.total = u.total.add(u.clusters[name], -1)
	delete(u.reported.LedgerBytes, name)
	delete(u.clusters, name)
}

// AddNewCluster counts the cluster name, which has no ledger yet, as one of cell.
func (b *Balancer) AddNewCluster(cell, name string) {
	if usage := b.cells[cell]; usage != nil {
		usage.addCluster(name, 0, b.estimateUsage(Load{}, name))
	}
}

// describeCluster returns the cluster name as it would leave the cell from, which may be nil.
func (b *Balancer) describeCluster(name string, from *cellUsage) Cluster {
	cluster := Cluster{Name: name}
	if from != nil {
		cluster.LedgerBytes, cluster.FeatureVersion = from.reported.LedgerBytes[name], from.reported.FeatureVersion
		cluster.EarlierEpochCount = from.reported.EarlierEpochCounts[name]
		if !b.hasSharedConfig {
			cluster.ConfigDigest = from.reported.ConfigDigest
		}
	}
	return cluster
}

// listCells returns the cells for which isSelected holds, in the order of the cell map.
func (b *Balancer) listCells(isSelected func(api.Cell) bool) (cells []*cellUsage) {
	for _, cell := range b.index.CellMap().Cells {
		if usage := b.cells[cell.Name]; usage != nil && isSelected(cell) {
			cells = append(cells, usage)
		}
	}
	return cells
}

func compareLoads(a, b *cellUsage) int { return cmp.Compare(a.computeLoad(), b.computeLoad()) }

// SelectOwner returns the cell for the new cluster name, or "" if none that has reported may take it.
func (b *Balancer) SelectOwner(name, home string) string {
	cluster := Cluster{Name: name, ConfigDigest: b.describeCluster(name, b.cells[home]).ConfigDigest}
	if b.index.FindPin(name) != "" {
		cluster.ConfigDigest = "" // The cluster has no verdicts yet, and its pin selects its configuration too.
	}
	if selected, _ := b.selectCell(cluster, b.cells[home]); selected != nil {
		return selected.Name
	}
	return ""
}

// selectCell returns the least loaded eligible cell for cluster, or else nil and the reasons. The cell current wins a tie, so
// that homes which assign clusters at the same time do not all select the same cell.
func (b *Balancer) selectCell(cluster Cluster, current *cellUsage) (selected *cellUsage, refusals []string) {
	candidates := b.listCells(api.Cell.TakesUnpinnedClusters)
	if pinned := b.index.FindPin(cluster.Name); pinned != "" {
		candidates = b.listCells(func(cell api.Cell) bool { return cell.Name == pinned })
	}
	if index := slices.Index(candidates, current); index > 0 {
		candidates = slices.Insert(slices.Delete(candidates, index, index+1), 0, current)
	}
	slices.SortStableFunc(candidates, compareLoads)
	for _, candidate := range candidates {
		err := CheckEligibility(cluster, candidate.Cell, candidate.reported)
		if err == nil {
			return candidate, nil
		}
		refusals = append(refusals, err.Error())
	}
	return nil, refusals
}

// listLargestFirst returns the names of the cell's clusters, by their share of the cell.
func (u *cellUsage) listLargestFirst() []string {
	return slices.SortedFunc(maps.Keys(u.clusters), func(a, b string) int {
		return cmp.Or(cmp.Compare(u.clusters[b].computeShare(u.capacity), u.clusters[a].computeShare(u.capacity)), cmp.Compare(a, b))
	})
}

// listMovable returns the cell's clusters without a pin, in the order in which they are moved. Those whose pause is short
// come first, the largest of them first. The others follow from the shortest pause.
func (b *Balancer) listMovable(cell *cellUsage) []string {
	names := slices.DeleteFunc(cell.listLargestFirst(), func(name string) bool { return b.index.FindPin(name) != "" })
	slices.SortStableFunc(names, func(a, b string) int {
		return cmp.Compare(max(cell.clusters[a].memoryBytes, quickMoveBytes), max(cell.clusters[b].memoryBytes, quickMoveBytes))
	})
	return names
}

// BuildPlan moves each cluster at most once. It changes the balancer's loads to those after the plan.
func (b *Balancer) BuildPlan() api.Plan {
	plan := api.Plan{Moves: []api.PlannedMove{}}
	cells := b.listCells(func(api.Cell) bool { return true })
	// movable has only clusters that the plan has not moved: those that leave a cell are no longer among its clusters.
	movable := map[*cellUsage][]string{}
	for _, cell := range cells {
		plan.Cells = append(plan.Cells, api.CellLoad{Cell: cell.Name, ClusterCount: len(cell.clusters), Load: cell.computeLoad()})
		movable[cell] = b.listMovable(cell)
	}
	addMove := func(name string, from, to *cellUsage, reason string, refusals []string) {
		move := api.PlannedMove{Cluster: name, From: from.Name, Reason: reason, Refusal: strings.Join(refusals, "; "), MemoryBytes: int64(from.clusters[name].memoryBytes)}
		if to != nil {
			move.To = to.Name
			from.moveCluster(name, to)
		}
		plan.Moves = append(plan.Moves, move)
	}
	addRequiredMove := func(name string, from *cellUsage, reason string) {
		to, refusals := b.selectCell(b.describeCluster(name, from), from)
		addMove(name, from, to, reason, refusals)
	}
	for _, cell := range cells {
		for _, name := range cell.listLargestFirst() {
			if pinned := b.index.FindPin(name); pinned != "" && pinned != cell.Name {
				addRequiredMove(name, cell, "pin")
			} else if cell.State != api.CellActive {
				addRequiredMove(name, cell, "drain")
			}
		}
	}
	for name, from, to := b.findRebalancingMove(movable); name != ""; name, from, to = b.findRebalancingMove(movable) {
		addMove(name, from, to, "load", nil)
	}
	for index, cell := range cells {
		plan.Cells[index].PlannedLoad = cell.computeLoad()
	}
	return plan
}

// findRebalancingMove returns the first movable cluster of an overloaded cell whose move to the least loaded eligible cell
// lowers the higher of the two loads by at least half its share, or "". A smaller gain is not worth a pause.
func (b *Balancer) findRebalancingMove(movable map[*cellUsage][]string) (name string, from, to *cellUsage) {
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
			if !isPresent || from.predictLoad(cluster, -1) > load*(1-minRelief) {
				continue
			}
			if to, _ := b.selectCell(b.describeCluster(name, from), nil); to != nil && to.predictLoad(cluster, 1) <= from.predictLoad(cluster, -0.5) {
				return name, from, to
			}
		}
	}
	return "", nil, nil
}
