package intervals

import (
	"slices"
	"time"
	"unique"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// Sink takes the rows of a Recorder. It must not keep the pointers.
type Sink interface {
	AddInterval(*Interval)
	AddViolation(*Violation)
}

type holderOwner struct{ namespace, tenant string }

// trackedHolder is a holder whose charges have been constant since a time in Unix microseconds.
type trackedHolder struct {
	owner unique.Handle[holderOwner]
	// id does not alias an action, unlike the key of a lookup.
	id, name string
	charges  []charge
	since    int64
	// scanNumber is that of the last scan of all holders that has found it.
	scanNumber int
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
	holders      map[ledger.HolderID]trackedHolder
	scanNumber   int
	// configure is that of the last element of history.RuleSettings, or nil if those have to be read again.
	configure *cluster.Configure
	// evaluatedBefore is progress.evaluatedAt before the current input.
	evaluatedBefore time.Time
	// hasHadCluster says that the cell has had a ledger of the cluster before the current input.
	hasHadCluster bool

	changes changeSet
	charges []charge
	row     Interval
}

// NewRecorder returns the observer of the cluster name, which has no epoch suffix. If sink is nil, its summary takes the rows.
func NewRecorder(name string, query Query, sink Sink) *Recorder {
	r := &Recorder{name: name, summary: NewSummary(query), sink: sink, holders: map[ledger.HolderID]trackedHolder{}}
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
	r.scanNumber++
	for holding := range current.IterateHolders(r.getFilter()) {
		r.updateHolder(holding)
	}
	r.endUnscannedHolders()
}

func (r *Recorder) endUnscannedHolders() {
	for id, tracked := range r.holders {
		if tracked.scanNumber != r.scanNumber {
			r.endHolder(id)
		}
	}
}

func (r *Recorder) stopCounting() {
	if r.ledger == nil {
		return
	}
	r.scanNumber++
	r.endUnscannedHolders()
	r.ledger, r.history.Observed[len(r.history.Observed)-1].Until = nil, r.now
}

// updateHolder starts new intervals for holding, unless it has the same charges as before.
func (r *Recorder) updateHolder(holding *api.Holding) {
	id := ledger.GetHolderID(holding)
	r.charges = appendCharges(r.charges[:0], holding)
	owner := unique.Make(holderOwner{holding.Namespace, holding.Tenant})
	tracked, isTracked := r.holders[id]
	if !isTracked || tracked.owner != owner || tracked.name != holding.Name || !haveSameCharges(tracked.charges, r.charges) {
		r.endHolder(id)
		tracked = trackedHolder{owner: owner, id: id.ID, name: holding.Name, charges: slices.Clone(r.charges), since: r.now.UnixMicro()}
	}
	tracked.scanNumber = r.scanNumber
	r.holders[id] = tracked
}

// haveSameCharges compares two multisets.
func haveSameCharges(a, b []charge) bool {
	if len(a) != len(b) {
		return false
	}
	surplus := map[charge]int{}
	for index := range a {
		surplus[a[index]]++
		surplus[b[index]]--
	}
	return !slices.ContainsFunc(a, func(counted charge) bool { return surplus[counted] != 0 })
}

// endHolder passes the sink the intervals of the holder id up to now, if it is tracked.
func (r *Recorder) endHolder(id ledger.HolderID) {
	tracked, isTracked := r.holders[id]
	if !isTracked {
		return
	}
	delete(r.holders, id)
	owner, query := tracked.owner.Value(), &r.summary.query
	r.row = Interval{
		Tenant: owner.tenant, Cluster: r.name, Namespace: owner.namespace, Name: tracked.name, Pod: tracked.id,
		StartTime: max(tracked.since, query.Since.UnixMicro()), EndTime: min(r.now.UnixMicro(), query.Until.UnixMicro()),
	}
	if r.row.StartTime >= r.row.EndTime {
		return
	}
	if id.IsClaim {
		r.row.Pod, r.row.Claim = "", tracked.id
	}
	for _, held := range tracked.charges {
		location, resource := held.location.Value(), held.resource.Value()
		r.row.Node, r.row.Pool, r.row.Device = location.node, location.pool, location.device
		r.row.Kind, r.row.Resource, r.row.Unit, r.row.Amount = string(resource.kind), resource.name, resource.unit, held.amount
		r.sink.AddInterval(&r.row)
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
			r.endHolder(id)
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
	if filter.Tenant = r.summary.query.Tenant; len(r.holders) == 0 {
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
	if r.observeOutcome(outcome, r.evaluatedBefore); r.now.IsZero() {
		r.history.Start = r.getChainEnd()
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
	r.holders, r.history.End = nil, r.getChainEnd()
	r.history.Gaps = slices.DeleteFunc(r.gaps, func(gap api.HistoryGap) bool { return !gap.Until.IsZero() && gap.Until.Before(query.Since) })
	r.history.Contacts = slices.DeleteFunc(r.history.Contacts, func(contact Period) bool { return contact.Until.Before(query.Since) })
	r.summary.Clusters[r.name] = &r.history
	return err
}

// GetSummary returns the result once the replay has finished.
func (r *Recorder) GetSummary() *Summary { return r.summary }
