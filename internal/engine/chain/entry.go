package chain

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const (
	// minRadixSortLength is the length from which a radix sort beats a comparison sort.
	minRadixSortLength = 24
	// partSizeBytes marks the Arrival of a part, whose size ends no step. It exceeds every result of measureAction.
	partSizeBytes = math.MaxInt32
)

// Arrival is an action with all that a chain needs of it, because the action's own memory is in another core's cache.
type Arrival struct {
	version, prevVersion int64
	action               *action.Action
	// growthBytes is the result of ledger.EstimateGrowth, sizeBytes that of measureAction, and digest that of
	// computeDigest. sizeBytes is 0 until they are set, and for a heartbeat.
	growthBytes int64
	sizeBytes   int32
	digest      uint32
	kind        action.Kind
}

// entry is an Arrival that a chain has admitted, and thus described.
type entry = Arrival

// NewArrival takes a canonical action or a heartbeat.
func NewArrival(added *action.Action) Arrival {
	return Arrival{version: added.Version, prevVersion: added.PrevVersion, action: added}
}

// GetAction returns the argument of NewArrival.
func (a Arrival) GetAction() *action.Action { return a.action }

func (a Arrival) isPart() bool { return a.sizeBytes == partSizeBytes }

// DescribeArrivals reads the bodies of arrivals, which a chain otherwise does in its serial work. It belongs on the
// goroutine whose CPU cache holds them. It leaves a panic to the chain, where it affects only one epoch.
func DescribeArrivals(arrivals []Arrival) {
	defer func() { _ = recover() }()
	describeArrivals(arrivals)
}

func describeArrivals(arrivals []Arrival) {
	for index := range arrivals {
		arrival := &arrivals[index]
		if arrival.sizeBytes > 0 || arrival.action.IsHeartbeat() {
			continue
		}
		arrival.digest = computeDigest(arrival.action)
		arrival.kind = arrival.action.Body.Kind()
		if _, isPart := describePart(arrival.action); isPart {
			arrival.sizeBytes = partSizeBytes
		} else {
			arrival.growthBytes = ledger.EstimateGrowth(arrival.action)
			arrival.sizeBytes = int32(measureAction(arrival.action))
		}
	}
}

func newEntries(actions []action.Action) []entry {
	entries := make([]entry, len(actions))
	for index := range actions {
		entries[index] = NewArrival(&actions[index])
	}
	describeArrivals(entries)
	return entries
}

// measureAction returns about the size of an action. It decides where a step ends, so it must not change within a
// feature version. The frequent kinds are too small to matter, and are not worth encoding.
func measureAction(measured *action.Action) int {
	const smallActionBytes, maxSmallListLength, maxSmallNameBytes = 64, 16, 512
	switch body := measured.Body.(type) {
	case *action.Unbind, *action.Release:
		return smallActionBytes
	case *action.Bind:
		nameBytes := len(body.Pod) + len(body.Namespace) + len(body.Name) + len(body.Node) + measureNames(body.Requests) + measureNames(body.UnchargedRequests)
		for _, claim := range body.Claims {
			nameBytes += len(claim)
		}
		if len(body.Requests)+len(body.UnchargedRequests)+len(body.Claims) <= maxSmallListLength && nameBytes <= maxSmallNameBytes {
			return smallActionBytes
		}
	case *action.Allocate:
		itemCount, nameBytes := len(body.Devices), len(body.Claim)+len(body.Namespace)+len(body.Name)
		for index := range body.Devices {
			device := &body.Devices[index]
			itemCount += len(device.Amounts)
			nameBytes += len(device.Pool) + len(device.Device) + measureNames(device.Amounts)
		}
		if itemCount <= maxSmallListLength && nameBytes <= maxSmallNameBytes {
			return smallActionBytes
		}
	}
	buffer := measurementBuffers.Get().(*[]byte)
	defer measurementBuffers.Put(buffer)
	*buffer = action.AppendBinary((*buffer)[:0], measured)
	return len(*buffer)
}

func measureNames(amounts action.Amounts) (byteCount int) {
	for index := range amounts {
		byteCount += len(amounts[index].Name)
	}
	return byteCount
}

var measurementBuffers = sync.Pool{New: func() any { return new([]byte) }}

func compareEntries(a, b entry) int { return cmp.Compare(a.version, b.version) }

// seekEntries returns the sorted entries from the first one at or above version.
func seekEntries(entries []entry, version int64) []entry {
	index, _ := slices.BinarySearchFunc(entries, entry{version: version}, compareEntries)
	return entries[index:]
}

// sortEntries sorts stably by version. It returns the sorted entries and an empty buffer, in either's memory.
// The versions of one block span a narrow range, so the radix sort usually takes two passes.
func sortEntries(entries, buffer []entry) (sorted, emptyBuffer []entry) {
	if len(entries) < minRadixSortLength {
		slices.SortStableFunc(entries, compareEntries)
		return entries, buffer
	}
	lowest, highest, isSorted := entries[0].version, entries[0].version, true
	for _, e := range entries {
		isSorted = isSorted && e.version >= highest
		lowest, highest = min(lowest, e.version), max(highest, e.version)
	}
	if isSorted {
		return entries, buffer
	}
	buffer = entryBuffers.grow(buffer, len(entries))[:len(entries)]
	for shift := 0; shift < bits.Len64(uint64(highest-lowest)); shift += 8 {
		var offsets [256]int
		for _, e := range entries {
			offsets[byte((e.version-lowest)>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, e := range entries {
			offset := &offsets[byte((e.version-lowest)>>shift)]
			buffer[*offset] = e
			*offset++
		}
		entries, buffer = buffer, entries
	}
	return entries, entryBuffers.reset(buffer)
}

// mergeEntries merges sorted newer into sorted older. Among equal versions, those of older come first.
func mergeEntries(older, newer []entry) []entry {
	olderCount := len(older)
	merged := entryBuffers.grow(older, len(newer))[:olderCount+len(newer)]
	for olderCount > 0 && len(newer) > 0 {
		target := &merged[olderCount+len(newer)-1]
		if last := newer[len(newer)-1]; last.version >= merged[olderCount-1].version {
			*target, newer = last, newer[:len(newer)-1]
		} else {
			olderCount--
			*target = merged[olderCount]
		}
	}
	copy(merged, newer)
	return merged
}
