package intervals

import (
	"cmp"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
)

// millionthsPerUnit is the finest unit. The sums are exact integers, so they do not depend on their order.
const millionthsPerUnit = 1_000_000

type resourceKey struct {
	kind           api.UsageKind
	resource, unit string
}

// countedHolder is a holder whose charges have been constant since a time.
type countedHolder struct {
	*api.Holding
	since time.Time
}

// UsageMeter observes the replay of one cluster, which must start at or before the Since of its query.
//
// A cell counts a cluster until it is fenced for a move, and the next cell from its unfencing, so no time counts twice.
type UsageMeter struct {
	progress
	name  string
	query api.UsageQuery
	// ledger and ledgerEpoch are those from which holders was read. ledger is nil while nothing is counted.
	ledger      *ledger.Ledger
	ledgerEpoch string
	holders     map[ledger.HolderID]countedHolder
	// sums is in millionths of a unit times microseconds.
	sums map[resourceKey]*big.Int
	// evaluatedBefore is progress.evaluatedAt before the current input.
	evaluatedBefore time.Time
	// hasHadCluster says that the cell has had a ledger of the cluster before the current input.
	hasHadCluster bool
	firstTime     time.Time
	changes       changeSet
}

// NewUsageMeter returns the observer of the cluster name, which has no epoch suffix.
func NewUsageMeter(name string, query api.UsageQuery) *UsageMeter {
	return &UsageMeter{name: name, query: query, holders: map[ledger.HolderID]countedHolder{}, sums: map[resourceKey]*big.Int{}}
}

func (m *UsageMeter) getFilter() api.HolderFilter { return api.HolderFilter{Tenant: m.query.Tenant} }

// ObserveInput precedes an input of the time at.
func (m *UsageMeter) ObserveInput(machine *cluster.Cluster, at time.Time) error {
	err := m.startCounting(machine, at)
	m.advanceClock(at)
	m.evaluatedBefore = m.evaluatedAt
	return err
}

// startCounting reads the holders that the cluster has had since the last input, if that time reaches into the query's.
func (m *UsageMeter) startCounting(machine *cluster.Cluster, at time.Time) error {
	if m.ledger != nil {
		return nil
	}
	hasLedger, err := readLedger(machine, func(epoch string, current *ledger.Ledger) {
		if at.After(m.query.Since) && !m.now.After(m.query.Until) && !machine.Ownership().IsFenced {
			m.readAllHolders(epoch, current)
		}
	})
	m.hasHadCluster = m.hasHadCluster || hasLedger
	return err
}

func (m *UsageMeter) readAllHolders(epoch string, current *ledger.Ledger) {
	m.stopCounting()
	m.ledger, m.ledgerEpoch = current, epoch
	m.replaceHolders(listHolders(current, m.getFilter()))
}

func (m *UsageMeter) stopCounting() {
	for id := range m.holders {
		m.replaceHolder(id, nil)
	}
	m.ledger = nil
}

func (m *UsageMeter) replaceHolders(holders []*api.Holding) {
	for _, holding := range holders {
		m.replaceHolder(ledger.GetHolderID(holding), holding)
	}
}

// replaceHolder adds the charges of the holder id up to now, and continues with current, which may be nil.
func (m *UsageMeter) replaceHolder(id ledger.HolderID, current *api.Holding) {
	if counted, found := m.holders[id]; found {
		m.addInterval(counted)
		delete(m.holders, id)
	}
	if current != nil {
		m.holders[ledger.GetHolderID(current)] = countedHolder{current, m.now}
	}
}

func (m *UsageMeter) addInterval(counted countedHolder) {
	start := slices.MaxFunc([]time.Time{counted.since, m.query.Since}, time.Time.Compare)
	end := slices.MinFunc([]time.Time{m.now, m.query.Until}, time.Time.Compare)
	microseconds := end.UnixMicro() - start.UnixMicro()
	if microseconds <= 0 {
		return
	}
	add := func(kind api.UsageKind, amounts map[string]int64, units map[string]string) {
		for resource, value := range amounts {
			key := resourceKey{kind, resource, action.UnitCount}
			if unit := units[resource]; unit == action.UnitBytes || unit == action.UnitMilliBytes {
				key.unit = action.UnitBytes
			}
			product := big.NewInt(millionthsPerUnit / amount.GetDivisor(units[resource]))
			product.Mul(product, big.NewInt(value)).Mul(product, big.NewInt(microseconds))
			m.sums[key] = product.Add(product, cmp.Or(m.sums[key], new(big.Int)))
		}
	}
	if m.query.PoolPrefix == "" {
		add(api.UsageRequest, counted.Requests, counted.Units)
	}
	for _, held := range counted.Devices {
		switch {
		case !strings.HasPrefix(held.Pool, m.query.PoolPrefix):
		case held.Hold == api.HoldExclusive:
			add(api.UsageDevice, map[string]int64{string(held.Hold): 1}, nil)
			add(api.UsageCounter, held.Consumes, held.Units)
		case held.Hold == api.HoldShare:
			add(api.UsageDevice, map[string]int64{string(held.Hold): 1}, nil)
			add(api.UsageShare, held.Amounts, held.Units)
		}
	}
}

// ApplyWork implements cluster.Options.ApplyWork. All actions of a work have one time, so only the state after it counts.
func (m *UsageMeter) ApplyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	m.observeWork(work)
	if !m.hasHadCluster {
		m.hasHadCluster, m.firstTime = true, m.now
	}
	if m.ledger == nil {
		return work.ApplyTo(target)
	}
	changesAll := work.Assembled != nil || m.ledger != target || m.ledgerEpoch != work.Cluster
	m.changes.reset()
	for _, next := range work.Actions {
		changesAll = changesAll || next.IsSnapshot()
		m.changes.addBody(next.Body, target)
	}
	output, err := work.ApplyTo(target)
	if err != nil {
		return output, err
	}
	if changesAll || m.changes.hasAdoption {
		m.readAllHolders(work.Cluster, target)
		return output, nil
	}
	for _, node := range m.changes.nodes {
		m.addChangedHolders(api.HolderFilter{Node: node, Tenant: m.query.Tenant})
	}
	for _, pool := range m.changes.pools {
		m.addChangedHolders(api.HolderFilter{Pool: pool, Tenant: m.query.Tenant})
	}
	for _, id := range m.changes.holders {
		m.replaceHolder(id, target.FindHolder(id, m.getFilter()))
	}
	return output, nil
}

// addChangedHolders adds the holders of an inventory whose units or costs may have changed to m.changes.
func (m *UsageMeter) addChangedHolders(filter api.HolderFilter) {
	if len(m.holders) == 0 {
		return
	}
	for _, holding := range listHolders(m.ledger, filter) {
		m.changes.holders = append(m.changes.holders, ledger.GetHolderID(holding))
	}
}

// ObserveOutcome takes the outcome of a step.
func (m *UsageMeter) ObserveOutcome(outcome *cluster.Outcome, _ time.Time) error {
	if m.observeOutcome(outcome, m.evaluatedBefore); outcome.Lifecycle != nil {
		m.stopCounting() // The next input resumes it from now on, if the cell still has the cluster.
	}
	return nil
}

// Finish takes the cluster at the end of the replay, which must have reached the Until of the query.
func (m *UsageMeter) Finish(final *cluster.Cluster) error {
	err := m.startCounting(final, m.query.Until)
	m.advanceClock(m.query.Until)
	m.stopCounting()
	return err
}

// AddNextLostWindow takes the lost windows that the caller knows, and adds the one that follows the last replayed
// action. A replay that ends inside a lost window does not see it, because only the snapshot at its end declares it.
func (m *UsageMeter) AddNextLostWindow(listLostWindows func(epoch string) []api.VersionRange) {
	if m.epoch == "" {
		return
	}
	for _, lost := range listLostWindows(m.epoch) {
		if lost.From > 1 && lost.From == m.state.End+1 {
			m.extendGap(api.HistoryGap{Reason: api.GapLostWindow, From: lost.From, To: lost.To, Since: m.evaluatedAt})
		}
	}
}

// BuildReport returns the answer to query from its finished meters.
func BuildReport(query api.UsageQuery, meters []*UsageMeter) api.UsageReport {
	report := api.UsageReport{Tenant: query.Tenant, Since: query.Since.UTC(), Until: query.Until.UTC(), Rows: []api.ResourceHours{}}
	slices.SortFunc(meters, func(a, b *UsageMeter) int { return cmp.Compare(a.name, b.name) })
	divisor := big.NewInt(millionthsPerUnit * time.Hour.Microseconds())
	for _, meter := range meters {
		gaps := slices.DeleteFunc(meter.gaps, func(gap api.HistoryGap) bool {
			isBrief := gap.Reason == api.GapDelayed && gap.Until.IsZero() && query.Until.Sub(gap.Since) < minReportedDelay
			return isBrief || !overlapsPeriod(gap, query.Since, query.Until)
		})
		if meter.ledgerEpoch != "" {
			report.Clusters = append(report.Clusters, meter.name)
		}
		earlierCount := len(report.Rows)
		for key, sum := range meter.sums {
			if hours, _ := new(big.Rat).SetFrac(sum, divisor).Float64(); hours > 0 {
				report.Rows = append(report.Rows, api.ResourceHours{Cluster: meter.name, Kind: key.kind, Resource: key.resource, Unit: key.unit, Hours: hours, Uncertain: len(gaps) > 0})
			}
		}
		if meter.firstTime.After(query.Since) && len(report.Rows) > earlierCount {
			report.Gaps = append(report.Gaps, api.HistoryGap{Cluster: meter.name, Reason: api.GapUnobserved, Since: report.Since, Until: meter.firstTime})
		}
		report.Gaps = append(report.Gaps, gaps...)
	}
	api.SortResourceHours(report.Rows)
	return report
}
