package ledger

import (
	"cmp"
	"iter"
	"slices"
)

// rankingSize bounds ranking.holders. A counter with fewer holders is scanned instead.
const rankingSize = 32

// holder is one charge on a counter.
type holder struct {
	charge int64
	// version and ordinal are the position that added the charge. No two holders of a counter share them.
	version int64
	ordinal uint32
	// slot is an index in the tenant's pod slots, node.pods, pool.devices or pool.entries, by counter kind.
	slot uint32
}

// compareHolders orders the largest charge first, and the newest first among equal charges.
func compareHolders(a, b holder) int {
	if a.charge != b.charge {
		return cmp.Compare(b.charge, a.charge)
	}
	return cmp.Or(cmp.Compare(b.version, a.version), cmp.Compare(b.ordinal, a.ordinal))
}

// ranking is an exact prefix of a counter's sorted holders. It avoids a scan of all holders for each repeated
// alert on one counter, and is dropped once maintaining it has cost as much as a scan.
type ranking struct {
	holders []holder
	// updateCount is the number of charges added since the ranking was last read.
	updateCount uint32
}

// rankHolder updates the ranking for a holder that holderCount does not include yet.
func (c *counter) rankHolder(added holder) {
	ranked := c.ranking.holders
	if c.ranking.updateCount++; len(ranked) == 0 || c.ranking.updateCount > c.holderCount {
		c.ranking = nil
	} else if compareHolders(added, ranked[len(ranked)-1]) < 0 {
		c.ranking.holders = insertBounded(ranked, added, rankingSize, compareHolders)
	}
}

func (c *counter) unrankHolder(removed holder) {
	if index, found := slices.BinarySearchFunc(c.ranking.holders, removed, compareHolders); found {
		c.ranking.holders = slices.Delete(c.ranking.holders, index, index+1)
	}
}

// findLargestHolders returns the first maxHolders holders of a counter.
func (s *state) findLargestHolders(ref counterRef) []holder {
	current := s.getCounter(ref)
	count := min(maxHolders, int(current.holderCount))
	if current.ranking != nil && len(current.ranking.holders) >= count {
		return current.ranking.holders[:count]
	}
	name := s.getCounterName(ref)
	ranked := make([]holder, 0, min(rankingSize, current.holderCount))
	for candidate, amounts := range s.iterateHolders(ref.counterScope) {
		if candidate.charge = amounts.get(name); candidate.charge > 0 {
			ranked = insertBounded(ranked, candidate, rankingSize, compareHolders)
		}
	}
	if current.ranking = nil; current.holderCount >= rankingSize {
		current.ranking = &ranking{holders: ranked}
	}
	return ranked[:count]
}

// iterateHolders iterates over everything that charges the counters of scope, with all its amounts.
func (s *state) iterateHolders(scope counterScope) iter.Seq2[holder, packedAmounts] {
	return func(yield func(holder, packedAmounts) bool) {
		switch scope.kind {
		case quotaCounter:
			shard := getShard(scope.target, len(s.records))
			for slot, handle := range s.tenants.Get(scope.target).pods.records {
				if handle != 0 && !yield(s.getPodHolder(recordRef{shard, handle}, uint32(slot))) {
					return
				}
			}
		case nodeCounter:
			for slot, ref := range s.nodes.Get(scope.target).pods.All() {
				if !yield(s.getPodHolder(*ref, slot)) {
					return
				}
			}
		case poolCounter:
			for index, held := range s.pools.Get(scope.target).devices.All() {
				if held.holdCount > 0 && !yield(held.getHolder(index), held.frozen) {
					return
				}
			}
		case deviceCounter:
			target := s.pools.Get(scope.target)
			for slot := range target.iterateEntries(target.devices.Get(scope.device)) {
				if entry := target.entries.Get(slot); entry.state == entryShare && !yield(s.getEntryHolder(entry.record, slot)) {
					return
				}
			}
		}
	}
}

func (s *state) getPodHolder(ref recordRef, slot uint32) (holder, packedAmounts) {
	record := s.getPod(ref)
	return holder{version: record.Header.getVersion(), ordinal: record.Header.ordinal, slot: slot}, packedAmounts(record.Value())
}

func (s *state) getEntryHolder(ref recordRef, slot uint32) (holder, packedAmounts) {
	record := s.getEntry(ref)
	return holder{version: record.Header.version, ordinal: record.Header.ordinal, slot: slot}, packedAmounts(record.Value())
}

func (d *device) getHolder(index uint32) holder {
	return holder{version: d.heldVersion, ordinal: d.heldOrdinal, slot: index}
}

// insertBounded inserts element into a sorted slice that keeps only its first limit elements.
func insertBounded[T any](sorted []T, element T, limit int, compare func(T, T) int) []T {
	if len(sorted) == limit {
		if compare(element, sorted[limit-1]) >= 0 {
			return sorted
		}
		sorted = sorted[:limit-1]
	}
	index, _ := slices.BinarySearchFunc(sorted, element, compare)
	return slices.Insert(sorted, index, element)
}
