package namedcounter

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// getErasure returns what the deletion of a holder with hold does to its volume.
func (s *Set) getErasure(hold *action.Charge) rules.Erasure {
	// In the lost window before a snapshot, the holder may have been restated without Erases.
	isUnobserved := s.context.Purpose == batch.Snapshot && s.context.Settings.Has(feature.UncertainErasures)
	switch {
	case hold.Erases && (hold.ErasureUncertain || isUnobserved):
		return rules.ProbablyErased
	case hold.Erases:
		return rules.Erased
	case hold.ErasureUncertain:
		return rules.PossiblyErased
	default:
		return rules.NotErased
	}
}

// eraseVolume applies erasure to the users of a volume, but for its present holders.
func (s *Set) eraseVolume(target handle, erasure rules.Erasure) {
	volume := s.counters.Get(target)
	for _, record := range slices.Backward(slices.Collect(s.userLinks.All(volume.users))) {
		user := s.getVolumeUser(record)
		s.removeVolumeUser(target, record)
		if erasure == rules.PossiblyErased || erasure == rules.ProbablyErased && !user.isReserved {
			user.erasure, user.writeErasure = max(user.erasure, erasure), max(user.writeErasure, erasure)
			s.insertVolumeUser(target, user)
		}
	}
	key := action.Charge{Family: action.FamilyVolume, Counter: s.getName(target)}
	for record := range s.holderLinks.All(volume.holders) {
		if present := s.readHolderOf(target, record, &s.related); present.tenant != "" {
			s.addVolumeUser(target, present.tenant, present.findCharge(&key))
		}
	}
}

// findLowestErasure returns the lowest erasure under which a user of first conflicts with one of second, or rules.Erased.
func (s *Set) findLowestErasure(first, second handle) rules.Erasure {
	lowest := rules.Erased
	if s.counters.Get(first).ownedCount+s.counters.Get(second).ownedCount == 0 {
		return lowest
	}
	// Only a writer can be one side of a conflict, and the first conflict without an erasure ends the search.
	for _, sides := range [][2]handle{{first, second}, {second, first}} {
		for record := range s.userLinks.All(s.counters.Get(sides[0]).users) {
			writer := s.getVolumeUser(record)
			if !writer.isWriter || writer.writeErasure >= lowest {
				continue
			}
			for otherRecord := range s.userLinks.All(s.counters.Get(sides[1]).users) {
				if other := s.getVolumeUser(otherRecord); other.tenant != writer.tenant {
					lowest = min(lowest, max(writer.writeErasure, other.erasure))
				}
				if lowest <= writer.writeErasure {
					break
				}
			}
		}
	}
	return lowest
}

func (v *counterView) FindLowestErasure() rules.Erasure {
	hasNewHolder := func(target handle) bool {
		index := v.set.counters.Get(target).changeIndex
		return index != 0 && v.set.counterChanges[index-1].addedBy != 0
	}
	// A new holder of an inner volume is to blame only for the conflicts of that one.
	includesAll, lowest := v.innerVolume == 0 || hasNewHolder(v.target), rules.Erased
	if includesAll {
		lowest = v.set.findLowestErasure(v.target, v.target)
	}
	for inner := range v.set.iterateInnerVolumes(v.target) {
		if lowest != rules.NotErased && (includesAll || hasNewHolder(inner)) {
			lowest = min(lowest, v.set.findLowestErasure(v.target, inner))
		}
	}
	return lowest
}

// The bits of a stored hold.
const (
	erasesBit = 1 << iota
	erasureUncertainBit
)

func encodeErasure(hold *action.Charge) (bits int64) {
	if hold.Erases {
		bits |= erasesBit
	}
	if hold.ErasureUncertain {
		bits |= erasureUncertainBit
	}
	return bits
}

func decodeErasure(hold *action.Charge, bits int64) {
	hold.Erases, hold.ErasureUncertain = bits&erasesBit != 0, bits&erasureUncertainBit != 0
}
