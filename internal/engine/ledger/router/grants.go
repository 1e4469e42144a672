package router

import (
	"cmp"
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

func compareGrantKeys(a, b grantKey) int {
	return cmp.Or(cmp.Compare(a.device, b.device), cmp.Compare(a.pool, b.pool), cmp.Compare(a.name, b.name),
		cmp.Compare(strconv.FormatBool(a.isAdmin), strconv.FormatBool(b.isAdmin)))
}

// grants has the totals of what a claim's entries give its pods. Its keys share no memory with an action or the heap.
type grants map[grantKey]uint128.Value

func (r *Router) sumGrants(entries []action.Entry) grants {
	totals := grants{}
	for _, entry := range entries {
		pool, device := strings.Clone(entry.Pool), strings.Clone(entry.Device)
		addAmount := func(name string, value int64) {
			key := grantKey{pool, device, strings.Clone(name), entry.Admin}
			totals[key] = totals[key].Add(uint128.New(value))
			if !r.context.Settings.Has(feature.WideGrants) {
				totals[key] = uint128.New(totals[key].ClampToInt64())
			}
		}
		if !r.context.Settings.Has(feature.ResizedShares) {
			addAmount(string(r.work.packer.Pack(entry.Amounts)), 1) // any change of the amounts drops the entry
			continue
		}
		addAmount("", 1)
		for _, stated := range entry.Amounts {
			addAmount(stated.Name, stated.Value)
		}
	}
	return totals
}

// findLostDevice returns the first device of which g has less than required, or "".
func (g grants) findLostDevice(required grants) (device string) {
	for key, value := range required {
		if value.Exceeds(g[key]) && (device == "" || key.device < device) {
			device = key.device
		}
	}
	return device
}

func (g grants) countBytes() (count int64) {
	for key := range g {
		count += int64(grantBytes + len(key.pool) + len(key.device) + len(key.name))
	}
	return count
}
