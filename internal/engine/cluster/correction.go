package cluster

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// A part of a correction has the versions of up to correctionPartSteps full steps, 1,048,576 by default. That keeps it
// within one entry of the control log.
const correctionPartSteps = 64

// Correction follows a cluster's results, so that it can put right what a node with a wrong state has published for
// the same steps. Results name only what changes, so the later ones would not do that.
type Correction struct {
	// outcome has the whole state of every epoch.
	outcome Outcome
	// windows has, by epoch, the versions of the steps since Verify, and decided those that got a verdict.
	windows          map[string]api.VersionRange
	decided          map[string]versionQueue
	partVersionCount int
	// hasWindows spares Verify the cache misses of two empty maps.
	hasWindows bool
	// deferred is the last argument of AddPlain, unless outcome has it.
	deferred *Outcome
}

// versionQueue holds versions as varint differences, which take one or two bytes each. A copy can be read while the
// original grows.
type versionQueue struct {
	differences            []byte
	lastPushed, lastPopped int64
}

func (q *versionQueue) push(versions []int64) {
	for _, version := range versions {
		q.differences = binary.AppendVarint(q.differences, version-q.lastPushed)
		q.lastPushed = version
	}
}

// pop removes and returns up to maxCount versions.
func (q *versionQueue) pop(maxCount int) (versions []int64) {
	for len(q.differences) > 0 && len(versions) < maxCount {
		difference, size := binary.Varint(q.differences)
		q.differences = q.differences[size:]
		q.lastPopped += difference
		versions = append(versions, q.lastPopped)
	}
	return versions
}

// NewCorrection returns a Correction at the cluster's position.
func (c *Cluster) NewCorrection() *Correction {
	correction := &Correction{
		outcome: Outcome{State: c.State()}, windows: map[string]api.VersionRange{}, decided: map[string]versionQueue{},
		partVersionCount: correctionPartSteps * c.options.StepActionCount,
	}
	for _, e := range c.epochs {
		restated := correction.outcome.ensureEpoch(e.Name)
		restated.State = e.Reported
		if report := &c.LedgerReport; report.Epoch == e.Name {
			restated.Documents = Documents{HasCoverage: true, Coverage: report.Coverage, HasFindingCounts: true, FindingCounts: report.FindingCounts}
		}
		restated.UncoveredWindows, restated.DisabledRules = e.Coverage.Windows, e.DisabledRules
	}
	return correction
}

// Add takes the outcome of the next step.
func (c *Correction) Add(outcome *Outcome) { c.add(outcome, false) }

// AddVerified is a cheaper Add for a step that the next call of Verify covers. Split may not precede that call.
func (c *Correction) AddVerified(outcome *Outcome) { c.add(outcome, true) }

// AddPlain is AddVerified for an outcome for which IsPlain holds. It keeps outcome without reading it.
func (c *Correction) AddPlain(outcome *Outcome) { c.deferred = outcome }

// IsPlain reports whether a Correction needs nothing from the outcome once the next step is plain too: it has only the
// states of the cluster and of its newest epoch. An epoch that stops being the newest is reported as retired.
func (o *Outcome) IsPlain() bool {
	return o.Lifecycle == nil && len(o.Epochs) == 1 && !o.Epochs[0].State.Retired && o.Epochs[0].isEmpty()
}

func (c *Correction) addDeferred() {
	if deferred := c.deferred; deferred != nil {
		c.deferred = nil
		c.add(deferred, true)
	}
}

func (c *Correction) add(outcome *Outcome, isVerified bool) {
	c.addDeferred()
	c.outcome.State = outcome.State
	if outcome.Lifecycle != nil {
		// Such an outcome lists every epoch that is left.
		c.outcome.Epochs = slices.DeleteFunc(c.outcome.Epochs, func(known EpochOutcome) bool {
			return !slices.ContainsFunc(outcome.Epochs, func(left EpochOutcome) bool { return left.Cluster == known.Cluster })
		})
	}
	for index := range outcome.Epochs {
		added := &outcome.Epochs[index]
		restated := c.outcome.ensureEpoch(added.Cluster)
		if !isVerified {
			c.extendWindow(c.getWindow(restated), added)
		}
		c.restateEpoch(restated, added)
	}
}

func (c *Correction) restateEpoch(restated, added *EpochOutcome) {
	if added.HasFindingCounts {
		for index := range c.outcome.Epochs {
			c.outcome.Epochs[index].HasFindingCounts = false
			c.outcome.Epochs[index].FindingCounts = nil
		}
	}
	restated.append(&EpochOutcome{State: added.State, Documents: Documents{
		HasCoverage: added.HasCoverage, Coverage: added.Coverage, HasFindingCounts: added.HasFindingCounts, FindingCounts: added.FindingCounts,
		UncoveredWindows: added.UncoveredWindows, DisabledRules: added.DisabledRules,
	}})
}

func (c *Correction) extendWindow(window api.VersionRange, added *EpochOutcome) {
	window.To = max(window.To, added.State.End)
	decided := c.decided[added.Cluster]
	for _, versions := range [...][]int64{added.Evaluated, added.Unchecked, added.Unmatched} {
		if len(versions) == 0 {
			continue
		}
		window.From = min(window.From, versions[0])
		window.To = max(window.To, getLastVersion(versions))
		decided.push(versions)
	}
	for _, lost := range added.LostWindows {
		window.To = max(window.To, lost.To)
	}
	for _, fault := range added.Faults {
		window.From = min(window.From, fault.Version)
		window.To = max(window.To, fault.Version)
	}
	c.hasWindows = true
	c.windows[added.Cluster] = window
	c.decided[added.Cluster] = decided
}

// getWindow returns an empty window at the end of the chain if the epoch has had no step since Verify.
func (c *Correction) getWindow(restated *EpochOutcome) api.VersionRange {
	if window, found := c.windows[restated.Cluster]; found {
		return window
	}
	return api.VersionRange{From: restated.State.End + 1, To: restated.State.End}
}

// Verify records that the published results are right up to the last added step.
func (c *Correction) Verify() {
	if c.hasWindows {
		c.hasWindows = false
		clear(c.windows)
		clear(c.decided)
	}
}

// CorrectionParts is a Correction as of one step, which is published in one or more parts.
type CorrectionParts struct {
	// Windows has, for each of a part's epochs, the versions whose published verdicts may be wrong. A window is empty if
	// From exceeds To.
	Windows []api.VersionRange

	outcome          Outcome
	remaining        map[string]versionQueue
	partVersionCount int
}

// Split returns the correction up to the last added step. Later calls of Add do not affect it.
func (c *Correction) Split() *CorrectionParts {
	c.addDeferred()
	parts := &CorrectionParts{
		outcome: Outcome{State: c.outcome.State, Epochs: slices.Clone(c.outcome.Epochs)}, remaining: maps.Clone(c.decided), partVersionCount: c.partVersionCount,
	}
	for index := range parts.outcome.Epochs {
		restated := &parts.outcome.Epochs[index]
		window := c.getWindow(restated)
		// The steps may differ in conditions alone. The dispute needs a window then too, by which it is reported.
		if _, hasSteps := c.windows[restated.Cluster]; hasSteps || len(c.windows) == 0 && index == len(parts.outcome.Epochs)-1 {
			window.To = max(window.To, 1)
			window.From = min(window.From, window.To)
		}
		parts.Windows = append(parts.Windows, window)
	}
	return parts
}

// TakeNext returns an outcome that restates every epoch. The parts together list as unchecked each action that has got
// a verdict since Verify. The verdict store keeps the published verdict of those that have one.
func (p *CorrectionParts) TakeNext() (outcome Outcome, isLast bool) {
	outcome = Outcome{State: p.outcome.State, Epochs: slices.Clone(p.outcome.Epochs)}
	isLast = true
	unusedCount := p.partVersionCount
	for index := range outcome.Epochs {
		restated := &outcome.Epochs[index]
		remaining := p.remaining[restated.Cluster]
		versions := remaining.pop(unusedCount)
		p.remaining[restated.Cluster] = remaining
		unusedCount -= len(versions)
		isLast = isLast && len(remaining.differences) == 0
		slices.Sort(versions)
		restated.Unchecked = slices.Compact(versions)
	}
	return outcome, isLast
}

// EndCoverageLoss makes a correction end the published windows of epoch at lastVersion, if it has none of its own. An
// outcome cannot state an empty list.
func (o *Outcome) EndCoverageLoss(epoch string, published []api.VersionRange, lastVersion int64) {
	for index := range o.Epochs {
		if restated := &o.Epochs[index]; restated.Cluster == epoch && len(restated.UncoveredWindows) == 0 {
			for _, window := range published {
				restated.UncoveredWindows = append(restated.UncoveredWindows, api.VersionRange{From: window.From, To: min(window.To, lastVersion)})
			}
		}
	}
}
