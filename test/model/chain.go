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
	received map[int64]map[int]*action.Action
	// replacements is the same for a requested snapshot that has the version of a waiting action, and replaced has that action.
	replacements, replaced map[int64]map[int]*action.Action
	verdicts               map[int64]api.Verdict
	// conflicts holds the versions with a source fault, and mixed those with two different copies of a part.
	conflicts, mixed set[int64]
	// announced holds the versions that a heartbeat has named.
	announced set[int64]
	// maySkipVersions holds the versions of the snapshots that ReleaseSnapshots has covered.
	maySkipVersions                                              set[int64]
	lostWindows                                                  []api.VersionRange
	end                                                          int64
	highestAction, highestHeartbeat, lastHeartbeat, staleVersion int64
	isHeartbeatNewer                                             bool
	// A gap that was declared lost stays so until the chain reaches lostUpToVersion, the highest version of that time,
	// or moves after a further action has arrived.
	lostUpToVersion             int64
	hasNewArrivals              bool
	atLastTimeout               timeoutState
	hasRetraction, isInputEnded bool
	// passedVersion is the end, or the higher version up to which repeated timeouts have given up.
	passedVersion, timeoutCount int64
}

type timeoutState struct{ end, lowestWaiting, highestAction int64 }

// NewChain returns the chain of a cluster that has sent nothing.
func NewChain(pricing Pricing) *Chain {
	return &Chain{
		ledger:          NewLedger(pricing),
		received:        map[int64]map[int]*action.Action{},
		verdicts:        map[int64]api.Verdict{},
		conflicts:       set[int64]{},
		announced:       set[int64]{},
		mixed:           set[int64]{},
		replacements:    map[int64]map[int]*action.Action{},
		replaced:        map[int64]map[int]*action.Action{},
		maySkipVersions: set[int64]{},
	}
}

// Receive records the next action in log order, without evaluating it.
func (c *Chain) Receive(next *action.Action) {
	if next.IsHeartbeat() {
		c.highestHeartbeat = max(c.highestHeartbeat, next.Version)
		c.lastHeartbeat, c.isHeartbeatNewer = next.Version, true
		c.announced[next.Version] = true
		return
	}
	_, hasVerdict := c.verdicts[next.Version]
	c.hasNewArrivals = c.hasNewArrivals || !hasVerdict && next.Version > c.passedVersion
	if !hasVerdict && next.Version > c.highestAction {
		c.highestAction, c.isHeartbeatNewer = next.Version, false
	}
	target := c.received
	if first := target[next.Version][0]; next.IsSnapshot() && !hasVerdict && first != nil && !first.IsSnapshot() {
		if _, partCount := first.GetPart(); partCount == 1 && (c.isGapLost() || c.replacements[next.Version] != nil) {
			target, c.replaced[next.Version] = c.replacements, c.received[next.Version]
		}
	}
	if c.replacements[next.Version] != nil {
		target = c.replaced
		if next.IsSnapshot() {
			target = c.replacements
		}
	}
	partIndex, partCount := next.GetPart()
	parts := target[next.Version]
	if parts == nil {
		target[next.Version] = map[int]*action.Action{partIndex: next}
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
		c.mixed[next.Version] = c.mixed[next.Version] || partCount > 1
	}
}

// Evaluate gives a verdict to every received action that the chain can reach or has passed.
func (c *Chain) Evaluate() {
	// A version that this loop passes over can never be next: the end only moves to higher versions.
	for _, version := range c.listWaitingVersions() {
		parts := c.received[version]
		if c.replacements[version] != nil && !c.isNext(mergeParts(parts)) {
			parts = c.replacements[version]
		}
		next := mergeParts(parts)
		if next == nil || version <= c.passedVersion || !c.isNext(next) {
			continue
		}
		if next.IsSnapshot() && version > c.passedVersion+1 && !c.maySkipVersions[version] {
			break
		}
		c.received[version] = parts
		if c.mixed[version] && len(parts) > 1 {
			c.loseVersionsUpTo(version)
			c.requestSnapshot(version)
		} else {
			c.applyAction(next)
			if next.IsSnapshot() && c.replacements[version] != nil && c.verdicts[version].Verdict == api.OutcomeSafe {
				c.verdicts[version] = api.Verdict{ID: next.ID(), Verdict: api.OutcomeUnchecked}
			}
		}
	}
	c.markUnchecked(func(version int64) bool { return version <= c.passedVersion })
	if waiting := c.listWaitingVersions(); len(waiting) > 0 && waiting[0] != c.staleVersion {
		if lowest := getAnyPart(c.received[waiting[0]]); !lowest.IsSnapshot() && lowest.PrevVersion < c.end && !c.isNext(lowest) {
			c.staleVersion, c.conflicts[lowest.Version] = lowest.Version, true
			c.requestSnapshot(lowest.Version)
			c.Evaluate()
		}
	}
}

func (c *Chain) listWaitingVersions() (waiting []int64) {
	for version := range c.received {
		if _, hasVerdict := c.verdicts[version]; !hasVerdict {
			waiting = append(waiting, version)
		}
	}
	slices.Sort(waiting)
	return waiting
}

func (c *Chain) isNext(candidate *action.Action) bool {
	if candidate.IsSnapshot() {
		isRetracted := !c.isInputEnded && c.isHighestRetracted() && candidate.Version > c.lastHeartbeat
		return candidate.PrevVersion <= c.end || (c.isGapLost() || c.hasRetraction) && !isRetracted
	}
	return candidate.PrevVersion == c.end || candidate.Version == c.end+1
}

func (c *Chain) isHighestRetracted() bool {
	return c.lastHeartbeat < c.getHighestVersion() && (c.isHeartbeatNewer || c.highestHeartbeat > c.highestAction)
}

func (c *Chain) isGapLost() bool { return c.end < c.lostUpToVersion }

func (c *Chain) getHighestVersion() int64 { return max(c.highestAction, c.highestHeartbeat) }

func (c *Chain) requestSnapshot(version int64) {
	if !c.isGapLost() {
		c.atLastTimeout = timeoutState{}
	}
	c.lostUpToVersion = max(c.lostUpToVersion, version)
}

func (c *Chain) applyAction(next *action.Action) {
	if next.Body.Kind() == action.KindSnapshot {
		c.loseVersionsUpTo(next.Version - 1)
		c.hasRetraction = false
	}
	c.end, c.passedVersion = next.Version, next.Version
	if c.hasNewArrivals {
		c.lostUpToVersion = 0
	}
	c.verdicts[next.Version] = c.ledger.Evaluate(next)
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
func (c *Chain) DeclareGapLost() { c.lostUpToVersion, c.hasNewArrivals = c.getHighestVersion(), false }

// TimeOutGap declares the gap lost, and gives up the actions that were waiting at its preceding timeout. Those above a
// newer heartbeat cause no lost window. An action must be waiting. It returns the number of earlier timeouts.
func (c *Chain) TimeOutGap() int64 {
	previous, wasLost := c.atLastTimeout, c.isGapLost()
	c.atLastTimeout = timeoutState{c.end, c.listWaitingVersions()[0], c.highestAction}
	overdue := min(previous.highestAction, c.highestAction)
	vouched := overdue
	if c.isHighestRetracted() {
		vouched = min(overdue, c.lastHeartbeat)
		if c.highestHeartbeat > max(c.lastHeartbeat, c.highestAction) {
			c.conflicts[c.highestHeartbeat] = true
		}
		c.highestHeartbeat = c.lastHeartbeat
		maps.DeleteFunc(c.announced, func(version int64, _ bool) bool { return version > c.getHighestVersion() })
	} else if lowest := c.atLastTimeout.lowestWaiting; wasLost && lowest <= overdue && (lowest-max(c.passedVersion, c.highestHeartbeat) > 1<<20 || overdue == c.highestAction && c.isLoneStray(lowest)) {
		vouched = 0
	}
	if wasLost {
		c.loseVersionsUpTo(vouched)
	}
	isStuck := previous.lowestWaiting == c.atLastTimeout.lowestWaiting && previous.end <= c.lastHeartbeat && c.lastHeartbeat < previous.lowestWaiting
	if overdue > max(vouched, c.passedVersion) && (wasLost || isStuck) {
		c.markUnchecked(func(version int64) bool { return version <= overdue })
		c.hasRetraction = true
		if !c.HasWaitingAction() {
			c.highestAction, c.atLastTimeout = c.passedVersion, timeoutState{}
		}
	}
	c.DeclareGapLost()
	c.timeoutCount++
	return c.timeoutCount - 1
}

// isLoneStray reports whether an intact chain without heartbeats has only plain waiting actions, from lowest on.
func (c *Chain) isLoneStray(lowest int64) bool {
	for version, parts := range c.received {
		if _, hasVerdict := c.verdicts[version]; hasVerdict {
			continue
		}
		waiting := getAnyPart(parts)
		if _, partCount := waiting.GetPart(); partCount > 1 || waiting.IsSnapshot() || c.replacements[version] != nil {
			return false
		}
	}
	return lowest != c.staleVersion && c.highestHeartbeat == 0 && c.end > 0 && c.passedVersion == c.end && !c.hasRetraction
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
	for version := range c.announced {
		if from <= version && version <= to && c.received[version] == nil {
			return api.WindowUnchecked
		}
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
		chain.isInputEnded = true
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

// Evaluate is Apply, but returns the verdict.
func (l *Ledger) Evaluate(next *action.Action) api.Verdict {
	rules := l.Apply(next)
	if len(rules) == 0 && l.isUnchecked {
		return api.Verdict{ID: next.ID(), Verdict: api.OutcomeUnchecked}
	}
	return NewVerdict(next, rules)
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
			whole.OmittedSources = append(whole.OmittedSources, part.OmittedSources...)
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
