package mapping

import (
	"iter"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// maxBodyBytes bounds the binary size of a body, and of all bodies of one part. Their JSON can be six times as large, if
// every byte is escaped.
const maxBodyBytes = action.MaxLineBytes / 8

// maxOmittedSourcesPerPart keeps those of a part within 256 KiB. Each object that is not evaluated can add one.
const maxOmittedSourcesPerPart = 4096

// buildTransaction returns the parts of a transaction with changes, or the only change if it can stand alone.
func buildTransaction(changes []action.Body, version feature.Version) []action.Body {
	groups := slices.Collect(splitBodies(slices.Values(changes)))
	if len(groups) == 1 && len(groups[0]) == 1 {
		return groups[0]
	}
	var upload uploadDigest
	if len(groups) > 1 {
		for _, group := range groups {
			upload.addPart(group)
		}
	}
	parts := make([]action.Body, len(groups))
	for index, group := range groups {
		parts[index] = &action.Transaction{Part: index, Parts: len(groups), Changes: group, Upload: upload.formatUpload(version)}
	}
	return parts
}

// splitBodies yields at least one group. Each fits an action in either encoding.
func splitBodies(bodies iter.Seq[action.Body]) iter.Seq[[]action.Body] {
	return func(yield func([]action.Body) bool) {
		var group []action.Body
		var groupBytes int
		var encoded []byte
		var addBody func(action.Body) bool
		addBody = func(body action.Body) bool {
			var bodyBytes int
			pool, isPool := body.(*action.PutPool)
			if isPool {
				bodyBytes = computePoolSizeBound(pool)
			} else {
				encoded = action.AppendBinary(encoded[:0], &action.Action{Body: body})
				bodyBytes = len(encoded)
			}
			if isPool && bodyBytes > maxBodyBytes && canSplitPool(pool) {
				first, second := splitPool(pool)
				return addBody(first) && addBody(second)
			}
			if groupBytes > 0 && groupBytes+bodyBytes > maxBodyBytes {
				if !yield(group) {
					return false
				}
				group, groupBytes = nil, 0
			}
			group = append(group, body)
			groupBytes += bodyBytes
			return true
		}
		for body := range bodies {
			if !addBody(body) {
				return
			}
		}
		yield(group)
	}
}

// appendEmptyGroups yields groups, and then empty ones up to minCount in all.
func appendEmptyGroups(groups iter.Seq[[]action.Body], minCount int) iter.Seq[[]action.Body] {
	return func(yield func([]action.Body) bool) {
		var count int
		for group := range groups {
			if count++; !yield(group) {
				return
			}
		}
		for count < minCount && yield(nil) {
			count++
		}
	}
}

// computePoolSizeBound returns an upper bound of the binary size of pool. Encoding a large pool for its size, once
// more at each level of splitting, would double the cost of sending it.
func computePoolSizeBound(pool *action.PutPool) int {
	// messageBytes bounds the tags, lengths and numbers of one message.
	const messageBytes = 24
	sumAmounts := func(amounts action.Amounts) (size int) {
		for index := range amounts {
			size += messageBytes + len(amounts[index].Name)
		}
		return size
	}
	size := 2*messageBytes + len(pool.Name) + len(pool.Tenant) + len(pool.Node) + sumAmounts(pool.Counters)
	for index := range pool.Devices {
		device := &pool.Devices[index]
		size += messageBytes + len(device.Name) + len(device.UUID) + len(device.ParentUUID) + sumAmounts(device.Consumes) + sumAmounts(device.Capacity)
	}
	for _, unit := range pool.Units {
		size += messageBytes + len(unit.Key) + len(unit.Value)
	}
	for _, name := range slices.Concat(pool.DroppedCounters, pool.DroppedDevices) {
		size += messageBytes + len(name)
	}
	return size
}

func canSplitPool(pool *action.PutPool) bool {
	return max(len(pool.Counters), len(pool.Devices), len(pool.Units), len(pool.DroppedCounters), len(pool.DroppedDevices)) > 1
}

// splitPool returns a put_pool with half of pool, and its continuation.
func splitPool(pool *action.PutPool) (first, second *action.PutPool) {
	first, second = new(*pool), &action.PutPool{Name: pool.Name, Continued: true}
	first.Counters, second.Counters = splitList(pool.Counters)
	first.Devices, second.Devices = splitList(pool.Devices)
	first.Units, second.Units = splitList(pool.Units)
	first.DroppedCounters, second.DroppedCounters = splitList(pool.DroppedCounters)
	first.DroppedDevices, second.DroppedDevices = splitList(pool.DroppedDevices)
	return first, second
}

func splitList[List ~[]Value, Value any](values List) (first, second List) {
	middle := (len(values) + 1) / 2
	return values[:middle:middle], values[middle:]
}
