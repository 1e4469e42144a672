package chain

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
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

// matchHistory handles sorted arrivals whose versions the chain has passed.
func (c *Chain) matchHistory(arrivals []*action.Action) error {
	var added versionmap.Block
	var firstDigest uint64
	for index, arrival := range arrivals {
		isFirstCopy := index == 0 || arrivals[index-1].Version != arrival.Version
		if arrival.Version <= c.state.Horizon {
			if isFirstCopy {
				c.output.Unmatched = append(c.output.Unmatched, arrival.Version)
			}
			continue
		}
		digest := computeDigest(arrival)
		if isFirstCopy {
			stored, found, err := c.state.History.Get(arrival.Version)
			if err != nil {
				return err
			}
			firstDigest = stored
			if !found {
				firstDigest = digest
				added.Versions, added.Values = append(added.Versions, arrival.Version), append(added.Values, digest)
				c.markUnchecked(arrival.Version)
			}
		}
		if digest != firstDigest {
			c.addFault(arrival.Version, api.FaultConflictingDuplicate)
		} else if arrival.IsSnapshot() {
			if _, err := c.recordPartDigest(arrival); err != nil {
				return err
			}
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
