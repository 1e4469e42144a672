package namedcounter

import (
	"cmp"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// volumeUser is a record of Set.volumeUsers: a tenant that has held a volume since it was last certainly erased.
type volumeUser struct {
	volume, tenant string
	isWriter       bool
	// isReserved reports that none of its holds need have given it access.
	isReserved bool
	// erasure has followed its last hold, and writeErasure its last exclusive one.
	erasure, writeErasure rules.Erasure
}

func decodeVolumeUser(key, value string) (volumeUser, error) {
	reader := records.NewReader(key + value)
	user := volumeUser{volume: reader.ReadString(), tenant: reader.ReadString(), isWriter: reader.ReadFlag()}
	if reader.HasFields() {
		user.isReserved, user.erasure, user.writeErasure = reader.ReadFlag(), rules.Erasure(reader.ReadInteger()), rules.Erasure(reader.ReadInteger())
	}
	return user, reader.Finish()
}

func (s *Set) getVolumeUser(record handle) volumeUser {
	user, _ := decodeVolumeUser(s.volumeUsers.GetKey(record), s.volumeUsers.GetValue(record))
	return user
}

// firstUse says what a tenant has done with a volume for the first time since an erasure.
type firstUse uint8

const (
	firstHold firstUse = 1 << iota
	firstWrite
)

// addVolumeUser records that tenant has hold. A tenant that has written stays a writer.
func (s *Set) addVolumeUser(target handle, tenant string, hold *action.Charge) (first firstUse) {
	record := s.volumeUsers.Find(records.JoinKey(s.getName(target), tenant))
	before := volumeUser{volume: s.getName(target), tenant: tenant, isReserved: true}
	if record != 0 {
		before = s.getVolumeUser(record)
	}
	after := before
	after.erasure, after.isReserved = rules.NotErased, before.isReserved && hold.ErasureUncertain && !hold.Erases
	if !hold.Shared || !before.isWriter {
		after.isWriter, after.writeErasure = !hold.Shared, rules.NotErased
	}
	if record != 0 && after == before {
		return 0
	}
	if record != 0 {
		s.removeVolumeUser(target, record)
	}
	s.insertVolumeUser(target, after)
	if record == 0 || before.erasure == rules.ProbablyErased {
		first |= firstHold
	}
	if !hold.Shared && (!before.isWriter || before.writeErasure == rules.ProbablyErased) && s.context.Settings.Has(feature.StorageWriters) {
		first |= firstWrite
	}
	return first
}

func (s *Set) insertVolumeUser(target handle, user volumeUser) {
	volume, key := s.counters.Get(target), records.JoinKey(user.volume, user.tenant)
	// Release 0.2.0 has only the first field.
	if s.value.Reset().WriteFlag(user.isWriter); user.isReserved || max(user.erasure, user.writeErasure) != rules.NotErased {
		s.value.WriteFlag(user.isReserved).WriteInteger(int64(user.erasure)).WriteInteger(int64(user.writeErasure))
	}
	s.userLinks.Add(&volume.users, target, s.volumeUsers.Add(key, s.value.String()))
	if user.isWriter {
		volume.exclusiveCount++
	}
}

// markFirstVolumeHolds is markRaisedCharges for a holder that is marked as existing. It marks only a new hold on a volume
// that the holder's tenant had not held before the action, and likewise a first write, because no earlier action can be blamed for those.
func (s *Set) markFirstVolumeHolds(beforeRecord, afterRecord handle) {
	before, after := s.readHolder(beforeRecord, &s.related), s.readHolder(afterRecord, &s.subject)
	for _, charge := range after.charges {
		if charge.Family != action.FamilyVolume {
			continue
		}
		first, former := s.addedVolumeUsers[records.JoinKey(charge.Counter, after.tenant)], before.findCharge(&charge)
		if first&firstHold != 0 && former == nil || first&firstWrite != 0 && !charge.Shared && (former == nil || former.Shared) {
			change := s.touchCounter(s.findCounter(charge.Family, charge.Counter))
			change.addedBy = cmp.Or(change.addedBy, afterRecord)
		}
	}
}

func (s *Set) removeVolumeUser(target, record handle) {
	volume := s.counters.Get(target)
	if s.getVolumeUser(record).isWriter {
		volume.exclusiveCount--
	}
	s.userLinks.Remove(&volume.users, target, record)
	s.volumeUsers.Remove(record)
}

func (s *Set) restoreVolumeUser(key, value string) error {
	user, err := decodeVolumeUser(key, value)
	if err == nil {
		s.insertVolumeUser(s.ensureCounter(action.FamilyVolume, user.volume), user)
	}
	return err
}
