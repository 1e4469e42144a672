package sequence

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/versionmap"
)

// digestBytes is the stored size of a digest: one conflicting duplicate in 2^32 passes as an identical one.
const digestBytes = 4

// computeDigest returns the digest that all copies of an action share. For a snapshot it covers only what all
// parts share; each part has a further digest of its own.
func computeDigest(arrival *action.Action) uint64 {
	if part, isPart := arrival.Body.(*action.Snapshot); isPart {
		arrival = newSnapshotHeader(arrival.PrevVersion, part.Parts)
	}
	return arrival.Digest() & (1<<(8*digestBytes) - 1)
}

func newSnapshotHeader(prevVersion int64, partCount int) *action.Action {
	return &action.Action{PrevVersion: prevVersion, Body: &action.Snapshot{Parts: partCount}}
}

// RecordHistory stores the digests of the actions that Advance has passed. That takes several times as long as
// Advance, so the caller can evaluate Output.Ready concurrently.
func (c *Chain) RecordHistory() error {
	digests := versionmap.Block{Versions: c.digests.Versions[:0], Values: c.digests.Values[:0]}
	for _, passed := range c.passed {
		digests.Versions, digests.Values = append(digests.Versions, passed.version), append(digests.Values, computeDigest(passed.action))
	}
	if c.passed = resetEntries(c.passed); c.passed != nil {
		c.digests = digests
	}
	return c.state.History.Insert(digests)
}

// matchHistory handles sorted arrivals whose versions the chain has passed.
func (c *Chain) matchHistory(arrivals []entry) error {
	var added versionmap.Block
	var firstDigest uint64
	for index, arrival := range arrivals {
		isFirstCopy := index == 0 || arrivals[index-1].version != arrival.version
		if arrival.version <= c.state.Horizon {
			if isFirstCopy {
				c.output.Unmatched = append(c.output.Unmatched, arrival.version)
			}
			continue
		}
		digest := computeDigest(arrival.action)
		if isFirstCopy {
			stored, found, err := c.state.History.Get(arrival.version)
			if err != nil {
				return err
			}
			if firstDigest = stored; !found {
				firstDigest, c.output.HasLateArrival = digest, true
				added.Versions, added.Values = append(added.Versions, arrival.version), append(added.Values, digest)
				c.markUnchecked(arrival.version)
			}
		}
		if digest != firstDigest {
			c.addFault(arrival.version, api.FaultConflictingDuplicate)
		} else if arrival.action.IsSnapshot() {
			isNew, err := c.recordPartDigest(arrival.action)
			if err != nil {
				return err
			}
			c.output.HasLateArrival = c.output.HasLateArrival || isNew
		}
	}
	return c.state.History.Insert(added)
}

// markUnchecked gives an action the verdict unchecked. Outside a lost window it is a source fault too.
func (c *Chain) markUnchecked(version int64) {
	c.output.Unchecked = append(c.output.Unchecked, version)
	if windows := seekWindows(c.state.LostWindows, version); len(windows) == 0 || windows[0].From > version {
		c.addFault(version, api.FaultSkippedVersion)
	}
}

func (c *Chain) addFault(version int64, kind api.FaultKind) {
	c.output.Faults = append(c.output.Faults, api.SourceFault{Version: version, Kind: kind})
	c.state.HighestFault = max(c.state.HighestFault, version)
}

// seekWindows returns the sorted windows from the first one that ends at or above version.
func seekWindows(windows []api.VersionRange, version int64) []api.VersionRange {
	index, _ := slices.BinarySearchFunc(windows, version, func(window api.VersionRange, target int64) int {
		return cmp.Compare(window.To, target)
	})
	return windows[index:]
}

// RotateHistory starts a generation of the history, and forgets the actions that the chain had passed
// generationCount calls ago. Their duplicates are Output.Unmatched from then on.
func (c *Chain) RotateHistory(generationCount int) error {
	state := &c.state
	state.Generations = append(state.Generations, state.Passed)
	expiredCount := len(state.Generations) - generationCount
	if expiredCount <= 0 {
		return nil
	}
	horizon := state.Generations[expiredCount-1]
	state.Generations = state.Generations[expiredCount:]
	if horizon == state.Horizon {
		return nil
	}
	state.Horizon = horizon
	state.LostWindows = seekWindows(state.LostWindows, horizon)
	digests := kv.NewPrefix(c.cluster, tablePartDigests)
	if err := c.store.DeleteRange(digests, digests.WithNumber(uint64(horizon)+1)); err != nil {
		return err
	}
	return state.History.ReleaseUpTo(horizon)
}
