package namedcounter

import (
	"cmp"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
)

// volumeUser is a record of Set.volumeUsers: a tenant that has held a volume since it was last erased.
type volumeUser struct {
	volume, tenant string
	isWriter       bool
}

func decodeVolumeUser(key, value string) (volumeUser, error) {
	reader := records.NewReader(key + value)
	user := volumeUser{reader.ReadString(), reader.ReadString(), reader.ReadFlag()}
	return user, reader.Finish()
}

func (s *Set) getVolumeUser(record handle) volumeUser {
	user, _ := decodeVolumeUser(s.volumeUsers.GetKey(record), s.volumeUsers.GetValue(record))
	return user
}

// addVolumeUser records that tenant holds a volume. A tenant that has written stays a writer.
func (s *Set) addVolumeUser(target handle, tenant string, isWriter bool) {
	volume, key := s.counters.Get(target), records.JoinKey(s.getName(target), tenant)
	if record := s.volumeUsers.Find(key); record != 0 {
		if !isWriter || s.getVolumeUser(record).isWriter {
			return
		}
		s.removeVolumeUser(target, record)
	}
	s.userLinks.Add(&volume.users, target, s.volumeUsers.Add(key, s.value.Reset().WriteFlag(isWriter).String()))
	if isWriter {
		volume.exclusiveCount++
	}
}

// markFirstVolumeHolds is markRaisedCharges for a holder that is marked as existing. It marks only a new hold on a volume
// that the holder's tenant had not held before the action, because no earlier action can be blamed for that.
func (s *Set) markFirstVolumeHolds(beforeRecord, afterRecord handle) {
	before, after := s.readHolder(beforeRecord, &s.related), s.readHolder(afterRecord, &s.subject)
	for _, charge := range after.charges {
		if charge.Family == action.FamilyVolume && before.findCharge(&charge) == nil && s.addedVolumeUsers[records.JoinKey(charge.Counter, after.tenant)] {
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
		s.addVolumeUser(s.ensureCounter(action.FamilyVolume, user.volume), user.tenant, user.isWriter)
	}
	return err
}

// eraseVolume forgets the users of a volume, but for its present holders.
func (s *Set) eraseVolume(target handle) {
	volume := s.counters.Get(target)
	for record := range s.userLinks.All(volume.users) {
		s.removeVolumeUser(target, record)
	}
	key := action.Charge{Family: action.FamilyVolume, Counter: s.getName(target)}
	for record := range s.holderLinks.All(volume.holders) {
		if present := s.readHolder(record, &s.related); present.tenant != "" {
			s.addVolumeUser(target, present.tenant, !present.findCharge(&key).Shared)
		}
	}
}
