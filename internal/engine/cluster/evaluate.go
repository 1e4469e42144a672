package cluster

import (
	"reflect"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// Work is what one step gives the ledger: either Actions or Assembled.
type Work struct {
	// Cluster is the name with its epoch suffix.
	Cluster   string
	Actions   []*action.Action
	Assembled *chain.Assembled
	// Now is the time by which exceptions expire, and Configure is what the ledger has.
	Now       time.Time
	Configure *Configure
}

// ApplyTo evaluates the work. Only reading the parts of Assembled can fail.
func (w *Work) ApplyTo(target *ledger.Ledger) (ledger.Output, error) {
	if w.Assembled != nil {
		output, err := target.ApplyParts(w.Assembled.PartCount, w.Assembled.ReadPart, w.Now)
		if w.Assembled.ReplacesAction {
			MarkReplaced(&output, w.Assembled.Version)
		}
		return output, err
	}
	return target.Apply(w.Actions, w.Now), nil
}

// MarkReplaced keeps the version of a snapshot from reading safe, since the action that it replaces was not evaluated.
func MarkReplaced(output *ledger.Output, version int64) {
	if len(output.Alerts) == 0 {
		output.Unchecked = []int64{version}
	}
}

// ListVersions returns the versions of the work, in order.
func (w *Work) ListVersions() []int64 {
	if w.Assembled != nil {
		return []int64{w.Assembled.Version}
	}
	versions := make([]int64, len(w.Actions))
	for index, ready := range w.Actions {
		versions[index] = ready.Version
	}
	return versions
}

// ApplyTo configures target.
func (c *Configure) ApplyTo(target *ledger.Ledger) ledger.Output {
	return target.Configure(c.Evaluation, int(c.FeatureVersion))
}

// ledgerReport is what the results have said about the ledger, so that they repeat only what changes.
type ledgerReport struct {
	// Epoch is "" if nothing was reported.
	Epoch         string                `json:"epoch,omitempty"`
	Coverage      []action.CoverageGap  `json:"coverage,omitempty"`
	FindingCounts []ledger.FindingCount `json:"finding_counts,omitempty"`
}

// isSuperseded reports that a later epoch has taken the ledger.
func (c *Cluster) isSuperseded(e *epoch) bool {
	return e.Name != c.LedgerEpoch && c.LedgerEpoch != "" && compareEpochs(e.Name, c.LedgerEpoch) < 0
}

func (c *Cluster) countLedgerBytes() int64 {
	if c.ledger == nil {
		return 0
	}
	return c.ledger.CountBytes()
}

// updateLedger gives the ledger the configuration and the clock, either of which can begin and end conditions.
// A stale ledger gets them with its snapshot.
func (c *Cluster) updateLedger(outcome *Outcome) error {
	if !c.hasCurrentLedger() {
		return nil
	}
	step := panickedStep{epoch: c.LedgerEpoch, from: c.state.Position, isUpdate: true}
	if c.options.Panics.contains(step) {
		c.IsLedgerStale = true
		return nil
	}
	decided := EpochOutcome{Cluster: c.LedgerEpoch}
	failure := c.recoverPanic(c.LedgerEpoch, func() {
		c.prefetchState()
		c.configureLedger(&decided)
		decided.addLedgerOutput(c.ledger.Apply(nil, c.state.Clock))
		c.reportLedger(&decided)
	})
	if failure != nil {
		return c.discardLedger(step)
	}
	if decided.hasEvents() {
		outcome.ensureEpoch(decided.Cluster).append(&decided)
	}
	return nil
}

func (c *Cluster) configureLedger(decided *EpochOutcome) {
	if c.LedgerConfigure != c.state.Configure {
		c.LedgerConfigure = c.state.Configure
		c.trackEnabledRules(decided)
		c.ledger.SetLimit(c.getLedgerLimit())
		decided.addLedgerOutput(c.LedgerConfigure.ApplyTo(c.ledger))
	}
}

// evaluate gives each action of output its verdict, where versions are those of output.Ready.
// A panic makes them unchecked.
func (c *Cluster) evaluate(e *epoch, output *chain.Output, versions []int64, decided *EpochOutcome) (err error) {
	if len(output.Ready) == 0 && output.Assembled == nil {
		return nil
	}
	work := &Work{Cluster: e.Name, Actions: output.Ready, Assembled: output.Assembled, Now: c.state.Clock, Configure: c.state.Configure}
	if work.Assembled != nil {
		versions = work.ListVersions()
	}
	isSnapshot := work.Assembled != nil && work.Assembled.IsSnapshot
	evaluated := *decided
	step, hadLedger := panickedStep{epoch: e.Name, from: c.state.Position}, c.ledger != nil
	switch {
	case c.isSuperseded(e):
		c.hasLateArrival = true
	case !c.hasCurrentLedger() && c.LedgerEpoch == e.Name && !isSnapshot:
		// Only a snapshot or a new epoch can continue.
	case c.IsLedgerLost || c.options.Panics.contains(step):
		c.transferLedger(e.Name)
		c.IsLedgerStale = true
	case c.recoverPanic(e.Name, func() { err = c.applyWork(work, versions, &evaluated) }) != nil:
		if hadLedger {
			return c.discardLedger(step)
		}
		c.Close()
	default:
		c.IsLedgerStale = false
		evaluated.SnapshotApplied = isSnapshot
		*decided = evaluated
		return err
	}
	decided.Unchecked = append(decided.Unchecked, versions...)
	slices.Sort(decided.Unchecked)
	return nil
}

// transferLedger passes the ledger to epochName, so that a new epoch inherits the frozen charges.
func (c *Cluster) transferLedger(epochName string) {
	if c.LedgerEpoch != "" && c.LedgerEpoch != epochName {
		inherited := c.findEpoch(c.LedgerEpoch).Coverage
		inherited.Windows, inherited.IsCurrent = nil, false
		c.findEpoch(epochName).Coverage = inherited
		if c.ledger != nil {
			c.ledger.StartEpoch(epochName)
		}
	}
	c.LedgerEpoch = epochName
}

func (c *Cluster) applyWork(work *Work, versions []int64, decided *EpochOutcome) error {
	previousEpoch := c.LedgerEpoch
	c.transferLedger(work.Cluster)
	if c.ledger == nil {
		if previousEpoch != "" {
			decided.LedgerRestartVersion = versions[0]
		}
		c.ledger = ledger.New(work.Cluster, c.options.Ledger)
		c.LedgerConfigure = work.Configure
		c.LedgerConfigure.ApplyTo(c.ledger)
	} else if c.IsLedgerStale {
		c.configureLedger(decided)
	}
	c.ledger.SetLimit(c.getLedgerLimit())
	c.ledger.SetEagerParallelism(c.resources.IsParallel)
	output, err := c.options.ApplyWork(work, c.ledger)
	if err != nil {
		return err
	}
	if len(output.Alerts)+len(output.Activations)+len(output.Cleared) > 0 {
		if decided.ReplayedWindows, err = listReplayedWindows(work); err != nil {
			return err
		}
	}
	if previousEpoch != "" && previousEpoch != work.Cluster {
		continued, err := listContinuedWindows(work)
		if err != nil {
			return err
		}
		decided.ReplayedWindows = append(decided.ReplayedWindows, continued...)
	}
	decided.addLedgerOutput(output)
	previous := c.LedgerReport
	c.reportLedger(decided)
	if previous.Epoch != work.Cluster {
		previous.Coverage = nil
	}
	c.trackCoverage(work, previous.Coverage, decided)
	c.trackDisabledRules(c.findEpoch(work.Cluster), versions[0], decided)
	decided.SetVersions(versions, output.Unchecked)
	return nil
}

// reportLedger adds the coverage and the finding counts to decided if they have changed.
func (c *Cluster) reportLedger(decided *EpochOutcome) {
	reported := &c.LedgerReport
	isNewEpoch := reported.Epoch != c.LedgerEpoch
	reported.Epoch = c.LedgerEpoch
	if coverage := c.ledger.Coverage(); isNewEpoch || !isCoverageEqual(coverage, reported.Coverage) {
		reported.Coverage = coverage
		decided.HasCoverage = true
		decided.Coverage = coverage
	}
	if counts := c.ledger.CountFindings(); isNewEpoch || !slices.Equal(counts, reported.FindingCounts) {
		reported.FindingCounts = counts
		decided.HasFindingCounts = true
		decided.FindingCounts = counts
	}
}

// isCoverageEqual takes constant time while the ledger returns the same slice.
func isCoverageEqual(a, b []action.CoverageGap) bool {
	return len(a) == len(b) && (len(a) == 0 || reflect.DeepEqual(a, b))
}

// Close frees the memory of the ledger, as soon as the frozen states that share it are written. Without it, that waits
// for the garbage collector.
func (c *Cluster) Close() {
	if c.ledger != nil {
		c.ledger.Close()
		c.ledger = nil
	}
}
