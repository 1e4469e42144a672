package chain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

const (
	// digestBytes is the stored size of a digest: one conflicting duplicate in 2^32 passes as an identical one.
	digestBytes = 4
	// maxLateDigestCount bounds the memory of State.LateDigests. Further late arrivals are Output.Unmatched.
	maxLateDigestCount = 1 << 16
	// maxRetractedDigestCount is the same bound for retracted actions. Further ones become a lost window.
	maxRetractedDigestCount = 4 * maxLateDigestCount
)

// computeDigest returns the digest that all copies of an action share. For an action in parts it covers only what all
// parts share; each part has a further digest of its own.
func computeDigest(arrival *action.Action) uint32 {
	if part, isPart := describePart(arrival); isPart {
		arrival = newHeader(arrival.PrevVersion, part.count, part.isTransaction)
	}
	return uint32(arrival.Digest())
}

// RecordHistory stores the digests of the actions that Advance has passed. The caller can evaluate Output.Ready
// concurrently.
func (c *Chain) RecordHistory() error {
	err := c.state.History.Insert(c.passed)
	c.state.DigestCount += len(c.passed.Versions)
	c.passed = versionmap.Block{Versions: versionBuffers.reset(c.passed.Versions), Values: digestBuffers.reset(c.passed.Values)}
	return err
}

// PrefetchHistory queues the memory that RecordHistory writes next.
func (c *Chain) PrefetchHistory(p *store.Prefetcher) {
	store.PrefetchEnd(p, c.state.History.Tail.Versions)
	store.PrefetchEnd(p, c.state.History.Tail.Values)
}

// matchHistory handles sorted arrivals whose versions the chain has passed.
func (c *Chain) matchHistory(arrivals []entry) error {
	for _, arrival := range arrivals {
		if err := c.matchArrival(arrival); err != nil {
			return err
		}
	}
	c.output.Unmatched = slices.Compact(c.output.Unmatched)
	return nil
}

func (c *Chain) matchArrival(arrival entry) error {
	if arrival.version <= c.state.Horizon {
		c.output.Unmatched = append(c.output.Unmatched, arrival.version)
		return nil
	}
	firstDigest, found, err := c.findDigest(arrival.version)
	if kv.IsLost(err) { // Every node lacks the same digests, so all treat them as expired.
		c.output.Unmatched = append(c.output.Unmatched, arrival.version)
		return nil
	}
	if err != nil {
		return err
	}
	digest := uint64(arrival.digest)
	_, isPart := describePart(arrival.action)
	if replaced, isReplaced := c.state.ReplacedDigests[arrival.version]; isReplaced && replaced == arrival.digest {
		firstDigest = digest
	}
	switch {
	case !found:
		c.addLateArrival(arrival.version, digest)
	case digest != firstDigest:
		c.addFault(arrival.version, api.FaultConflictingDuplicate)
	case isPart:
		found, err = c.comparePartDigest(arrival.action)
	}
	c.output.HasLateArrival = c.output.HasLateArrival || !found
	return err
}

func (c *Chain) findDigest(version int64) (digest uint64, found bool, err error) {
	if late, isLate := c.state.LateDigests[version]; isLate {
		return uint64(late), true, nil
	}
	return c.state.History.Get(version)
}

// addLateArrival handles a passed version that has no digest.
func (c *Chain) addLateArrival(version int64, digest uint64) {
	state := &c.state
	if len(state.LateDigests) >= maxLateDigestCount {
		state.LateOverflowUpTo = max(state.LateOverflowUpTo, version)
	}
	if version <= state.LateOverflowUpTo {
		c.output.Unmatched = append(c.output.Unmatched, version)
		return
	}
	c.setLateDigest(version, uint32(digest))
	c.markUnchecked(version)
}

func (c *Chain) setLateDigest(version int64, digest uint32) {
	if c.state.LateDigests == nil {
		c.state.LateDigests = map[int64]uint32{}
	}
	c.state.LateDigests[version] = digest
}

// recordReplaced keeps a retry of dropped from being a conflicting duplicate of what took its version.
func (c *Chain) recordReplaced(dropped entry) {
	if c.state.ReplacedDigests == nil {
		c.state.ReplacedDigests = map[int64]uint32{}
	}
	c.state.ReplacedDigests[dropped.version] = dropped.digest
}

// markUnchecked gives an action the verdict unchecked. Outside a lost window it is a source fault too.
func (c *Chain) markUnchecked(version int64) {
	c.output.Unchecked = append(c.output.Unchecked, version)
	if !c.isInLostWindow(version) {
		c.addFault(version, api.FaultSkippedVersion)
	}
}

func (c *Chain) isInLostWindow(version int64) bool {
	windows := seekWindows(c.state.LostWindows, version)
	return len(windows) > 0 && windows[0].From <= version
}

func (c *Chain) addFault(version int64, kind api.FaultKind) {
	c.output.Faults = append(c.output.Faults, api.SourceFault{Version: version, Kind: kind})
	c.state.HighestFault = max(c.state.HighestFault, c.limitFaultVersion(version))
}

// seekWindows returns the sorted windows from the first one that ends at or above version.
func seekWindows(windows []api.VersionRange, version int64) []api.VersionRange {
	index, _ := slices.BinarySearchFunc(windows, version, func(window api.VersionRange, target int64) int {
		return cmp.Compare(window.To, target)
	})
	return windows[index:]
}

// RotateHistory starts a generation of the history, and forgets the actions that the chain had passed
// generationCount calls ago, but none of the newest minDigestCount. Their duplicates are Output.Unmatched from then on.
func (c *Chain) RotateHistory(generationCount, minDigestCount int) {
	state := &c.state
	state.Generations = append(state.Generations, state.Passed)
	expiredCount := len(state.Generations) - generationCount
	if expiredCount <= 0 {
		return
	}
	horizon := state.Generations[expiredCount-1]
	state.Generations = state.Generations[expiredCount:]
	if state.DigestCount < minDigestCount {
		return
	}
	if minDigestCount > 0 {
		horizon = min(horizon, state.CountedAfter)
	}
	state.CountedAfter, state.DigestCount = state.Passed, 0
	if horizon <= state.Horizon {
		return
	}
	state.Horizon = horizon
	state.LostWindows = seekWindows(state.LostWindows, horizon)
	isExpired := func(version int64, _ uint32) bool { return version <= horizon }
	maps.DeleteFunc(state.LateDigests, isExpired)
	maps.DeleteFunc(state.ReplacedDigests, isExpired)
	partDigests := kv.NewPrefix(c.owner, tablePartDigests)
	c.garbage = append(c.garbage, kv.Span{Start: partDigests, End: partDigests.WithNumber(uint64(horizon) + 1)})
	c.garbage = append(c.garbage, state.History.ForgetUpTo(horizon)...)
}
