package intervals

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// Sink takes the rows of a Recorder. It must not keep the pointers.
type Sink interface {
	AddInterval(*Interval)
	AddViolation(*Violation)
}

// Recorder observes the replay of one cluster, which must start at or before the Since of its query and reach its Until.
//
// A cell counts a cluster until it is fenced for a move, and the next cell from its unfencing, so no time counts twice.
type Recorder struct {
	progress
	name    string
	summary *Summary
	history ClusterHistory
	sink    Sink
	// ledger and ledgerEpoch are those from which holders was read. ledger is nil while nothing is counted.
	ledger       *ledger.Ledger
	ledgerEpoch  string
	defaultUnits string
	holders      *holderTable
	// configure is that of the last element of history.RuleSettings, or nil if those have to be read again.
	configure *cluster.Configure
	// evaluatedBefore is progress.evaluatedAt before the current input.
	evaluatedBefore time.Time
	// hasHadCluster says that the cell has had a ledger of the cluster before the current input.
	hasHadCluster bool
	// hasReadLastInput says that history.Contacts has the last input before the replay.
	hasReadLastInput bool

	changes changeSet
}

// NewRecorder returns the observer of the cluster name, which has no epoch suffix. If sink is nil, its summary takes the rows.
func NewRecorder(name string, query Query, sink Sink) *Recorder {
	r := &Recorder{name: name, summary: NewSummary(query), sink: sink}
	r.holders = newHolderTable(r.endInterval)
	if sink == nil {
		r.sink = r.summary
	}
	return r
}

// ObserveInput precedes an input of the time at.
func (r *Recorder) ObserveInput(machine *cluster.Cluster, at time.Time) error {
	err := r.readState(machine, at)
	r.advanceClock(at)
	r.evaluatedBefore = r.evaluatedAt
	return err
}

// readState reads what the cluster has had since the last input, if the time until at reaches into the query's.
func (r *Recorder) readState(machine *cluster.Cluster, at time.Time) error {
	if !r.hasReadLastInput {
		r.hasReadLastInput = true
		r.history.addContact(findEarliest(machine.GetLastInputTime(), findEarliest(at, r.summary.query.Since)))
	}
	if r.ledger != nil && r.configure == machine.GetConfigure() {
		return nil
	}
	query := &r.summary.query
	hasLedger, err := readLedger(machine, func(epoch string, current *ledger.Ledger) {
		if !at.After(query.Since) || r.now.After(query.Until) || machine.Ownership().IsFenced {
			return
		}
		since := findLatest(r.now, query.Since)
		r.configure = machine.GetConfigure()
		r.history.addRuleSettings(newRuleSettings(r.name, since, r.configure, current.Coverage()))
		if r.ledger == nil {
			r.history.Observed = append(r.history.Observed, Period{Since: since})
			r.scanHolders(epoch, current)
		}
	})
	r.hasHadCluster = r.hasHadCluster || hasLedger
	return err
}

func (r *Recorder) getFilter() api.HolderFilter {
	return api.HolderFilter{Tenant: r.summary.query.Tenant}
}

func (r *Recorder) scanHolders(epoch string, current *ledger.Ledger) {
	r.ledger, r.ledgerEpoch = current, epoch
	if !r.summary.query.NeedsUsage {
		return
	}
	r.defaultUnits = current.DescribeDefaultUnits()
	r.holders.startScan()
	for holding := range current.IterateHolders(r.getFilter()) {
		r.updateHolder(holding)
	}
	r.holders.endUnscannedHolders()
}

func (r *Recorder) stopCounting() {
	if r.ledger == nil {
		return
	}
	r.holders.startScan()
	r.holders.endUnscannedHolders()
	r.ledger, r.history.Observed[len(r.history.Observed)-1].Until = nil, r.now
}

// updateHolder starts new intervals for holding, unless it has the same charges as before.
func (r *Recorder) updateHolder(holding *api.Holding) {
	r.holders.updateHolder(holding, r.now.UnixMicro())
}

// endInterval passes the sink the part of row that is within the query, and before now.
func (r *Recorder) endInterval(row *Interval) {
	query := &r.summary.query
	row.Cluster, row.StartTime, row.EndTime = r.name, max(row.StartTime, query.Since.UnixMicro()), min(r.now.UnixMicro(), query.Until.UnixMicro())
	if row.StartTime < row.EndTime {
		r.sink.AddInterval(row)
	}
}

// ApplyWork implements cluster.Options.ApplyWork. All actions of a work have one time, so only the state after it counts.
func (r *Recorder) ApplyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	r.observeWork(work)
	r.history.addContact(r.now)
	if !r.hasHadCluster {
		r.hasHadCluster, r.history.FirstTime = true, r.now
	}
	if r.ledger == nil || !r.summary.query.NeedsUsage {
		return work.ApplyTo(target)
	}
	changesAll := work.Assembled != nil || r.ledger != target || r.ledgerEpoch != work.Cluster
	r.changes.reset()
	for _, next := range work.Actions {
		changesAll = changesAll || next.IsSnapshot()
		r.changes.addBody(next.Body, target)
	}
	output, err := work.ApplyTo(target)
	if err != nil {
		return output, err
	}
	if changesAll || r.changes.hasAdoption || len(r.changes.nodes) > 0 && target.DescribeDefaultUnits() != r.defaultUnits {
		r.scanHolders(work.Cluster, target)
		return output, nil
	}
	for _, id := range r.changes.holders {
		if holding := target.FindHolder(id, r.getFilter()); holding != nil {
			r.updateHolder(holding)
		} else {
			r.holders.endHolder(id)
		}
	}
	for _, node := range r.changes.nodes {
		r.updateInventoryHolders(api.HolderFilter{Node: node})
	}
	for _, pool := range r.changes.pools {
		r.updateInventoryHolders(api.HolderFilter{Pool: pool})
	}
	return output, nil
}

// updateInventoryHolders reads the holders of an inventory whose units or costs may have changed.
func (r *Recorder) updateInventoryHolders(filter api.HolderFilter) {
	if filter.Tenant = r.summary.query.Tenant; r.holders.isEmpty() {
		return
	}
	for holding := range r.ledger.IterateHolders(filter) {
		if holding.Claim != "" {
			// The filter has left out its other devices.
			holding = r.ledger.FindHolder(ledger.GetHolderID(holding), r.getFilter())
		}
		r.updateHolder(holding)
	}
}

// ObserveOutcome takes the outcome of a step.
func (r *Recorder) ObserveOutcome(outcome *cluster.Outcome, _ time.Time) error {
	previousEnd := r.getChainEnd()
	if r.observeOutcome(outcome, r.evaluatedBefore); r.now.IsZero() {
		r.history.Start = r.getChainEnd()
	} else if r.epoch == "" && previousEnd.Epoch != "" {
		r.history.departedEnd, r.history.departedAt = previousEnd, r.now
	}
	query := &r.summary.query
	isInQuery := !r.now.Before(query.Since) && r.now.Before(query.Until)
	for index := range outcome.Epochs {
		changed := &outcome.Epochs[index]
		if changed.HasCoverage {
			r.configure = nil
		}
		if changed.Heartbeat && changed.Cluster == r.epoch {
			r.history.addContact(r.now)
		}
		if changed.Cluster == r.epoch {
			r.history.observeVersions(changed, r.getChainEnd(), r.now)
		}
		if !isInQuery || !query.NeedsViolations {
			continue
		}
		for alertIndex := range changed.Alerts {
			for _, rule := range changed.Alerts[alertIndex].Rules {
				r.sink.AddViolation(new(newViolation(r.name, &changed.Alerts[alertIndex], rule, r.now)))
			}
		}
		if count := len(changed.Unchecked); count > 0 {
			r.history.addUncheckedActions(api.HistoryGap{
				Cluster: changed.Cluster, Reason: api.GapUncheckedActions, From: changed.Unchecked[0], To: changed.Unchecked[count-1], Since: r.now, Until: r.now,
			})
		}
	}
	if outcome.Lifecycle != nil {
		r.stopCounting() // The next input resumes it from now on, if the cell still has the cluster.
	}
	return nil
}

// Finish takes the cluster at the end of the replay.
func (r *Recorder) Finish(final *cluster.Cluster) error {
	query := &r.summary.query
	err := r.readState(final, query.Until)
	r.advanceClock(query.Until)
	r.stopCounting()
	r.holders.close()
	r.holders, r.history.End = nil, r.getChainEnd()
	r.history.Gaps = slices.DeleteFunc(r.gaps, func(gap api.HistoryGap) bool { return getEndOrLatest(gap).Before(query.Since) })
	// The last contact before Since shows how long a silence at that time is.
	for len(r.history.Contacts) > 1 && !r.history.Contacts[1].Since.After(query.Since) {
		r.history.Contacts = r.history.Contacts[1:]
	}
	r.summary.Clusters[r.name] = &r.history
	return err
}

// GetSummary returns the result once the replay has finished.
func (r *Recorder) GetSummary() *Summary { return r.summary }
