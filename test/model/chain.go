package model

import (
	"maps"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Chain orders the actions of one cluster and keeps their verdicts. It never discards an action.
type Chain struct {
	ledger *Ledger
	// received maps a version and a snapshot part index to the first action that arrived under them.
	received  map[int64]map[int]*action.Action
	verdicts  map[int64]api.Verdict
	conflicts set[int64]
	// maySkipVersions holds the versions of the snapshots that ReleaseSnapshots has covered.
	maySkipVersions set[int64]
	lostWindows     []api.VersionRange
	end             int64
	// highestVersion is the highest version that has been named. A gap that was declared lost stays so until the
	// chain reaches lostUpToVersion, the highestVersion of that time.
	highestVersion, lostUpToVersion int64
	// passedVersion is the end, or the higher version up to which repeated timeouts have given up.
	passedVersion, timeoutCount int64
}

// NewChain returns the chain of a cluster that has sent nothing.
func NewChain(pricing Pricing) *Chain {
	return &Chain{
		ledger:          NewLedger(pricing),
		received:        map[int64]map[int]*action.Action{},
		verdicts:        map[int64]api.Verdict{},
		conflicts:       set[int64]{},
		maySkipVersions: set[int64]{},
	}
}

// Receive records the next action in log order, without evaluating it.
func (c *Chain) Receive(next *action.Action) {
	c.highestVersion = max(c.highestVersion, next.Version)
	if next.IsHeartbeat() {
		return
	}
	partIndex, partCount := next.GetPart()
	parts := c.received[next.Version]
	if parts == nil {
		c.received[next.Version] = map[int]*action.Action{partIndex: next}
		return
	}
	first := getAnyPart(parts)
	_, firstPartCount := first.GetPart()
	switch existing := parts[partIndex]; {
	case first.PrevVersion != next.PrevVersion || firstPartCount != partCount || first.Body.Kind() != next.Body.Kind():
		c.conflicts[next.Version] = true
	case existing == nil:
		parts[partIndex] = next
	case existing.Tenant != next.Tenant || !reflect.DeepEqual(existing.Body, next.Body):
		c.conflicts[next.Version] = true
	}
}

// Evaluate gives a verdict to every received action that the chain can reach or has passed.
func (c *Chain) Evaluate() {
	var waiting []int64
	for version := range c.received {
		if _, hasVerdict := c.verdicts[version]; !hasVerdict {
			waiting = append(waiting, version)
		}
	}
	slices.Sort(waiting)
	// A version that this loop passes over can never be next: the end only moves to higher versions.
	for _, version := range waiting {
		next := mergeParts(c.received[version])
		if next == nil || version <= c.passedVersion {
			continue
		}
		isSnapshot := next.Body.Kind() == action.KindSnapshot
		if isNext := next.PrevVersion <= c.end || (isSnapshot && c.end < c.lostUpToVersion); !isNext {
			continue
		}
		if isSnapshot && version > c.passedVersion+1 && !c.maySkipVersions[version] {
			break
		}
		c.applyAction(next)
	}
	c.markUnchecked(func(version int64) bool { return version <= c.passedVersion })
}

func (c *Chain) applyAction(next *action.Action) {
	if next.Body.Kind() == action.KindSnapshot {
		c.loseVersionsUpTo(next.Version - 1)
	}
	c.end, c.passedVersion = next.Version, next.Version
	c.verdicts[next.Version] = NewVerdict(next, c.ledger.Apply(next))
}

func (c *Chain) loseVersionsUpTo(version int64) {
	switch {
	case version <= c.passedVersion:
		return
	case c.passedVersion > c.end:
		c.lostWindows[len(c.lostWindows)-1].To = version
	default:
		c.lostWindows = append(c.lostWindows, api.VersionRange{From: c.end + 1, To: version})
	}
	c.passedVersion = version
}

func (c *Chain) markUnchecked(isPassed func(version int64) bool) {
	for version, parts := range c.received {
		if _, hasVerdict := c.verdicts[version]; !hasVerdict && isPassed(version) {
			c.verdicts[version] = api.Verdict{ID: getAnyPart(parts).ID(), Verdict: api.OutcomeUnchecked}
		}
	}
}

// ReleaseSnapshots states that everything which was acknowledged before the complete snapshots has been received.
// Until then such a snapshot skips no version, because it must not overtake an acknowledged action.
func (c *Chain) ReleaseSnapshots() {
	for version, parts := range c.received {
		c.maySkipVersions[version] = mergeParts(parts) != nil
	}
}

// DeclareGapLost lets the next complete snapshot apply, whatever its prev_version.
func (c *Chain) DeclareGapLost() { c.lostUpToVersion = c.highestVersion }

// TimeOutGap declares the gap lost, and gives up the actions that were known when it was last declared lost.
// It returns the number of earlier timeouts.
func (c *Chain) TimeOutGap() int64 {
	c.loseVersionsUpTo(min(c.lostUpToVersion, slices.Max(slices.Collect(maps.Keys(c.received)))))
	c.DeclareGapLost()
	c.timeoutCount++
	return c.timeoutCount - 1
}

// HasWaitingAction reports whether a received action has no verdict.
func (c *Chain) HasWaitingAction() bool { return len(c.verdicts) < len(c.received) }

// End returns the version of the last evaluated action.
func (c *Chain) End() int64 { return c.end }

// LostWindows returns the versions that snapshots skipped, in ascending order.
func (c *Chain) LostWindows() []api.VersionRange { return c.lostWindows }

// Verdicts returns the verdicts so far, in version order.
func (c *Chain) Verdicts() []api.Verdict {
	var verdicts []api.Verdict
	for _, version := range slices.Sorted(maps.Keys(c.verdicts)) {
		verdicts = append(verdicts, c.verdicts[version])
	}
	return verdicts
}

// EvaluateWindow returns the result of GET /v1/window for the versions from from to to.
func (c *Chain) EvaluateWindow(from, to int64) api.WindowResult {
	overlapsWindow := func(lost api.VersionRange) bool { return lost.From <= to && from <= lost.To }
	if to > c.end || slices.ContainsFunc(c.lostWindows, overlapsWindow) {
		return api.WindowUnchecked
	}
	result := api.WindowClear
	for version, verdict := range c.verdicts {
		switch {
		case version < from || version > to:
		case verdict.Verdict == api.OutcomeUnchecked || c.conflicts[version]:
			return api.WindowUnchecked
		case verdict.Verdict == api.OutcomeViolation:
			result = api.WindowViolations
		}
	}
	return result
}

// CheckActions returns what `plimsoll check --all` prints for actions: all verdicts, by cluster and version.
func CheckActions(actions []action.Action, pricing Pricing) []api.Verdict {
	chains := map[string]*Chain{}
	for index := range actions {
		next := &actions[index]
		if chains[next.Cluster] == nil {
			chains[next.Cluster] = NewChain(pricing)
		}
		chains[next.Cluster].Receive(next)
	}
	var verdicts []api.Verdict
	for _, cluster := range slices.Sorted(maps.Keys(chains)) {
		chain := chains[cluster]
		chain.ReleaseSnapshots()
		chain.Evaluate()
		for previousEnd := int64(-1); previousEnd != chain.end; {
			previousEnd = chain.end
			chain.DeclareGapLost()
			chain.Evaluate()
		}
		chain.markUnchecked(func(int64) bool { return true })
		verdicts = append(verdicts, chain.Verdicts()...)
	}
	return verdicts
}

// NewVerdict returns the verdict of an evaluated action that broke rules.
func NewVerdict(evaluated *action.Action, rules []api.Rule) api.Verdict {
	if len(rules) == 0 {
		return api.Verdict{ID: evaluated.ID(), Verdict: api.OutcomeSafe}
	}
	return api.Verdict{ID: evaluated.ID(), Verdict: api.OutcomeViolation, Rules: rules}
}

func getAnyPart(parts map[int]*action.Action) *action.Action {
	return parts[slices.Min(slices.Collect(maps.Keys(parts)))]
}

// mergeParts returns the action that parts form, or nil if a part is missing.
func mergeParts(parts map[int]*action.Action) *action.Action {
	merged := *getAnyPart(parts)
	if _, partCount := merged.GetPart(); len(parts) < partCount {
		return nil
	}
	if merged.Body.Kind() == action.KindSnapshot {
		whole := &action.Snapshot{Parts: 1}
		for partIndex := range len(parts) {
			part := parts[partIndex].Body.(*action.Snapshot)
			whole.Objects = append(whole.Objects, part.Objects...)
			whole.Coverage = append(whole.Coverage, part.Coverage...)
		}
		merged.Body = whole
	}
	if merged.Body.Kind() == action.KindTransaction {
		whole := &action.Transaction{Parts: 1}
		for partIndex := range len(parts) {
			whole.Changes = append(whole.Changes, parts[partIndex].Body.(*action.Transaction).Changes...)
		}
		merged.Body = whole
	}
	return &merged
}
