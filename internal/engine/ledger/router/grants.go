package router

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// grantBytes is the size of an element of grants besides its names.
const grantBytes = 96

// grantKey is one amount of a claim's entries on a device. The empty name stands for the number of those entries.
type grantKey struct {
	pool, device, name string
	isAdmin            bool
}

type grant struct {
	grantKey
	total uint128.Value
}

func compareGrantKeys(a, b grant) int {
	return cmp.Or(strings.Compare(a.device, b.device), strings.Compare(a.pool, b.pool), strings.Compare(a.name, b.name),
		strings.Compare(strconv.FormatBool(a.isAdmin), strconv.FormatBool(b.isAdmin)))
}

// grants has the totals of what a claim's entries give its pods, sorted by their distinct keys. Those share no memory
// with an action or the heap.
type grants []grant

// sumGrants never returns nil.
func (r *Router) sumGrants(entries []action.Entry) grants {
	count := len(entries)
	for index := range entries {
		count += len(entries[index].Amounts)
	}
	stated := make(grants, 0, count)
	for _, entry := range entries {
		pool, device := strings.Clone(entry.Pool), strings.Clone(entry.Device)
		addAmount := func(name string, value int64) {
			stated = append(stated, grant{grantKey{pool, device, strings.Clone(name), entry.Admin}, uint128.New(value)})
		}
		if !r.context.Settings.Has(feature.ResizedShares) {
			addAmount(string(r.work.packer.Pack(entry.Amounts)), 1) // any change of the amounts drops the entry
			continue
		}
		addAmount("", 1)
		for _, amount := range entry.Amounts {
			addAmount(amount.Name, amount.Value)
		}
	}
	return combineGrants(stated, func(a, b uint128.Value) uint128.Value {
		if r.context.Settings.Has(feature.WideGrants) {
			return a.Add(b)
		}
		return uint128.New(a.Add(b).ClampToInt64())
	})
}

// combineGrants sorts unsorted in place, and combines the totals of equal keys.
func combineGrants(unsorted []grant, combine func(a, b uint128.Value) uint128.Value) grants {
	slices.SortFunc(unsorted, compareGrantKeys)
	combined := unsorted[:0]
	for _, next := range unsorted {
		if last := len(combined) - 1; last >= 0 && combined[last].grantKey == next.grantKey {
			combined[last].total = combine(combined[last].total, next.total)
		} else {
			combined = append(combined, next)
		}
	}
	if len(combined) < cap(combined)/2 {
		return slices.Clone(combined) // countBytes does not count the capacity
	}
	return combined
}

// raiseTo returns the higher total of g and other for each key. It may reuse the memory of g.
func (g grants) raiseTo(other grants) grants {
	return combineGrants(append(g, other...), func(a, b uint128.Value) uint128.Value {
		if a.Exceeds(b) {
			return a
		}
		return b
	})
}

// getTotal returns 0 if g lacks key.
func (g grants) getTotal(key grantKey) (total uint128.Value) {
	if index, found := slices.BinarySearchFunc(g, grant{grantKey: key}, compareGrantKeys); found {
		total = g[index].total
	}
	return total
}

// findLostDevice returns the first device of which g has less than required, or "".
func (g grants) findLostDevice(required grants) string {
	for _, needed := range required {
		if needed.total.Exceeds(g.getTotal(needed.grantKey)) {
			return needed.device
		}
	}
	return ""
}

func (g grants) countBytes() (count int64) {
	for _, counted := range g {
		count += int64(grantBytes + len(counted.pool) + len(counted.device) + len(counted.name))
	}
	return count
}
