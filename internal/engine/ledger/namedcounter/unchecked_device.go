package namedcounter

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
)

// uncheckedDevice is a record of Set.uncheckedDevices.
type uncheckedDevice struct {
	// firstStamp is that of the first holder from outside a snapshot, or 0.
	firstStamp batch.Stamp
	// nodeUID is that of the device's node in the last snapshot that added a holder, or empty.
	nodeUID string
}

func (s *Set) getUncheckedDevice(target handle) (stored uncheckedDevice) {
	if record := s.uncheckedDevices.Find(s.counters.GetKey(target)); record != 0 {
		reader := records.NewReader(s.uncheckedDevices.GetValue(record))
		if stored.firstStamp = reader.ReadStamp(); reader.HasFields() {
			stored.nodeUID = reader.ReadString()
		}
	}
	return stored
}

// findNamedNodeUID returns the UID of the live node that the name of a device contains, or "".
func (s *Set) findNamedNodeUID(target handle) string {
	subject := api.Subject{Family: string(action.FamilyDevice), Counter: s.getName(target)}
	return s.findNodeUID(subject.GetNode())
}

func (s *Set) updateUncheckedDevice(change counterChange, reporter *report.Reporter) {
	switch touched := s.counters.Get(change.counter); {
	case touched.definition != 0 || touched.getFamily() != action.FamilyDevice:
	case touched.holders.Len() == 0:
		s.uncheckedDevices.RemoveKey(s.counters.GetKey(change.counter))
	case change.addedBy != 0:
		s.markUncheckedDevice(change.counter, reporter.GetCurrentStamp())
	}
}

func (s *Set) markUncheckedDevice(target handle, stamp batch.Stamp) {
	stored := s.getUncheckedDevice(target)
	if s.context.Purpose == batch.Snapshot {
		stored.nodeUID = s.findNamedNodeUID(target)
	} else if stored.firstStamp == 0 {
		stored.firstStamp = stamp
	}
	if stored == (uncheckedDevice{}) {
		s.uncheckedDevices.RemoveKey(s.counters.GetKey(target))
		return
	}
	if s.value.Reset().WriteInteger(stored.firstStamp); stored.nodeUID != "" {
		s.value.WriteStrings(stored.nodeUID)
	}
	s.uncheckedDevices.Put(s.counters.GetKey(target), s.value.String())
}

// takeUncheckedDevice removes a counter from Set.uncheckedDevices, and reports whether it has a holder that is as new as
// uncheckedDevice.firstStamp.
func (s *Set) takeUncheckedDevice(target handle) bool {
	stored := s.getUncheckedDevice(target)
	if s.uncheckedDevices.RemoveKey(s.counters.GetKey(target)) {
		s.touchCounter(target).holderNodeUID = stored.nodeUID
	}
	if stored.firstStamp == 0 {
		return false
	}
	for each := range s.holderLinks.All(s.counters.Get(target).holders) {
		if s.context.CompareStamps(s.readHolderOf(target, each, &s.subject).stamp, stored.firstStamp) >= 0 {
			return true
		}
	}
	return false
}

// hasSameNode reports whether the action gave a device its first definition while the node of its holders is still live.
func (s *Set) hasSameNode(change *counterChange) bool {
	return change.holderNodeUID != "" && change.holderNodeUID == s.findNamedNodeUID(change.counter)
}
