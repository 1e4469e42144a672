package namedcounter

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// holder is a record of Set.holders. Its charges are sorted by compareCharges and have no duplicate. No amount is 0,
// and a charge that is not a hold has an amount.
type holder struct {
	id, tenant, namespace, name, drawsFrom string
	provenance
	// stamp is the action that last changed it.
	stamp   batch.Stamp
	charges []action.Charge
}

// holderBuffer is the memory of one decoded holder.
type holderBuffer struct {
	holder
	amounts action.Amounts
}

// holderChange is a holder that the current action touched.
type holderChange struct {
	// before is its record before the action, or 0.
	before handle
	// conversionIndex is the first element of Set.conversions that the amounts of before have not had.
	conversionIndex int
	// isExisting and isAdmitted are PutCharges.Existing and PutCharges.Admitted of its last change.
	isExisting, isAdmitted bool
}

func compareCharges(a, b action.Charge) int {
	return cmp.Or(cmp.Compare(a.Family, b.Family), cmp.Compare(a.Counter, b.Counter))
}

// findCharge returns the holder's charge on the same counter as other, or nil.
func (h *holder) findCharge(other *action.Charge) *action.Charge {
	if index, found := slices.BinarySearchFunc(h.charges, *other, compareCharges); found {
		return &h.charges[index]
	}
	return nil
}

// getAmount returns what the holder charges to a resource of the same counter as other.
func (h *holder) getAmount(other *action.Charge, resource string) (amount int64) {
	if own := h.findCharge(other); own != nil {
		amount, _ = own.Amounts.Get(resource)
	}
	return amount
}

func areChargesEqual(a, b action.Charge) bool {
	return compareCharges(a, b) == 0 && a.Shared == b.Shared && a.Erases == b.Erases && a.ErasureUncertain == b.ErasureUncertain &&
		slices.Equal(a.Amounts, b.Amounts)
}

// normalizeCharges returns charges in the form of holder.charges. It does not modify them.
func normalizeCharges(charges []action.Charge) []action.Charge {
	isNormal := true
	for index, charge := range charges {
		isNormal = isNormal && (index == 0 || compareCharges(charges[index-1], charge) < 0) &&
			charge.Family.HasHolds() == (len(charge.Amounts) == 0) && !slices.ContainsFunc(charge.Amounts, isZeroAmount)
	}
	if isNormal {
		return charges
	}
	var normal []action.Charge
	for _, charge := range slices.SortedFunc(slices.Values(charges), compareCharges) {
		if len(normal) == 0 || compareCharges(normal[len(normal)-1], charge) != 0 {
			normal = append(normal, action.Charge{Family: charge.Family, Counter: charge.Counter, Shared: true})
		}
		merged := &normal[len(normal)-1]
		merged.Amounts = append(merged.Amounts, charge.Amounts...)
		merged.Shared = merged.Shared && charge.Shared
		merged.Erases = merged.Erases || charge.Erases
		merged.ErasureUncertain = merged.ErasureUncertain || charge.ErasureUncertain
	}
	for index := range normal {
		normal[index].Amounts = mergeAmounts(normal[index].Amounts)
	}
	return slices.DeleteFunc(normal, func(charge action.Charge) bool { return !charge.Family.HasHolds() && len(charge.Amounts) == 0 })
}

func isZeroAmount(amount action.Amount) bool { return amount.Value == 0 }

// mergeAmounts sums the amounts of each name, up to the largest amount, and leaves out zeros.
func mergeAmounts(amounts action.Amounts) action.Amounts {
	sums := map[string]int64{}
	for _, amount := range amounts {
		sums[amount.Name] += min(amount.Value, math.MaxInt64-sums[amount.Name])
	}
	return slices.DeleteFunc(action.NewAmounts(sums), isZeroAmount)
}

func (s *Set) encodeHolder(h *holder) string {
	writer := s.value.Reset().WriteInteger(h.stamp).WriteStrings(h.tenant, h.namespace, h.name, h.drawsFrom).WriteInteger(int64(len(h.charges)))
	for _, charge := range h.charges {
		writer.WriteInteger(int64(slices.Index(action.Families, charge.Family))).WriteStrings(charge.Counter)
		if charge.Family.HasHolds() {
			writer.WriteFlag(charge.Shared).WriteInteger(encodeErasure(&charge))
		} else {
			writer.WriteAmounts(charge.Amounts)
		}
	}
	if h.provenance != (provenance{}) {
		writer.WriteStrings(h.pod, h.record, h.source).WriteFlag(h.isUnconfirmed)
	}
	if h.replaceableBitmap != "" {
		writer.WriteStrings(h.replaceableBitmap)
	}
	return writer.String()
}

func (b *holderBuffer) decode(id, value string) error {
	reader := records.NewReader(value)
	for range b.readHeader(id, &reader) {
		b.readCharge(&reader)
	}
	return b.readProvenance(&reader)
}

// holderHeaderStringCount is the number of strings that readHeader reads.
const holderHeaderStringCount = 4

// readHeader empties the buffer, reads the fields before the charges, and returns their count.
func (b *holderBuffer) readHeader(id string, reader *records.Reader) int {
	b.holder = holder{
		id: id, stamp: reader.ReadStamp(), tenant: reader.ReadString(), namespace: reader.ReadString(),
		name: reader.ReadString(), drawsFrom: reader.ReadString(), charges: b.charges[:0],
	}
	b.amounts = b.amounts[:0]
	return reader.ReadCount()
}

func (b *holderBuffer) readCharge(reader *records.Reader) {
	charge := action.Charge{Family: readFamily(reader), Counter: reader.ReadString()}
	if charge.Family.HasHolds() {
		charge.Shared = reader.ReadFlag()
		decodeErasure(&charge, reader.ReadInteger())
	} else {
		start := len(b.amounts)
		b.amounts = reader.AppendAmounts(b.amounts)
		charge.Amounts = b.amounts[start:]
	}
	b.charges = append(b.charges, charge)
}

// readProvenance reads the fields after the charges.
func (b *holderBuffer) readProvenance(reader *records.Reader) error {
	if reader.HasFields() {
		b.provenance = provenance{pod: reader.ReadString(), record: reader.ReadString(), source: reader.ReadString(), isUnconfirmed: reader.ReadFlag()}
	}
	if reader.HasFields() {
		b.replaceableBitmap = reader.ReadString()
	}
	return reader.Finish()
}

// findAmount is getAmount for a record of a holder of target, which key names. It stores no field, since one item of
// evidence examines MaxExaminedHolders records.
func (s *Set) findAmount(target, record handle, key *action.Charge, resource string) (amount int64) {
	value := s.holders.GetValue(record)
	if len(value) >= minWideHolderBytes {
		return s.readHolderOf(target, record, &s.subject).getAmount(key, resource)
	}
	reader := records.NewReader(value)
	reader.ReadStamp()
	reader.SkipStrings(holderHeaderStringCount)
	for count := reader.ReadCount(); count > 0 && amount == 0; count-- {
		family, name := readFamily(&reader), reader.ReadString()
		if family.HasHolds() {
			reader.ReadFlag()
			reader.ReadInteger()
		} else if charged := reader.FindAmount(resource); family == key.Family && name == key.Counter {
			amount = charged
		}
	}
	invariants.Assert(!invariants.Enabled || amount == s.readHolder(record, new(holderBuffer)).getAmount(key, resource), "findAmount disagrees with the decoded holder")
	return amount
}

// readHolder decodes a record into buffer. The zero handle gives a holder without charges.
func (s *Set) readHolder(record handle, buffer *holderBuffer) *holder {
	if record == 0 {
		buffer.holder = holder{charges: buffer.charges[:0]}
	} else if err := buffer.decode(s.holders.GetKey(record), s.holders.GetValue(record)); err != nil {
		panic(err)
	}
	return &buffer.holder
}

// PutCharges replaces the charges of a holder. It keeps its tenant unless its namespace or its name changes.
func (s *Set) PutCharges(body *action.PutCharges, stamp batch.Stamp) {
	after := holder{
		id: body.Holder, namespace: body.Namespace, name: body.Name, drawsFrom: body.DrawsFrom,
		provenance: provenance{pod: body.Pod, record: body.Record, source: body.Source}, stamp: stamp, charges: s.addDeviceShares(normalizeCharges(body.Charges)),
	}
	for index := range body.Charges {
		s.MarkListed(body.Charges[index].Family)
	}
	record := s.holders.Find(body.Holder)
	before := s.readHolder(record, &s.subject)
	s.keepCharges(before, &after, body.FormerRecord)
	switch {
	case record == 0 || before.namespace != after.namespace || before.name != after.name:
		after.tenant = s.getOwner(body.Namespace)
	case before.drawsFrom == after.drawsFrom && before.provenance == after.provenance && slices.EqualFunc(before.charges, after.charges, areChargesEqual):
		s.holders.Mark(record)
		return
	default:
		after.tenant = before.tenant
	}
	change := s.replaceHolder(record, before, &after)
	change.isExisting = body.Existing
	change.isAdmitted = body.Admitted
}

// replaceHolder stores after instead of before, which is decoded from record. record is 0 for a new holder.
func (s *Set) replaceHolder(record handle, before, after *holder) *holderChange {
	if record != 0 {
		s.removeCharges(record, before)
		s.holders.Remove(record)
	}
	added := s.holders.Add(after.id, s.encodeHolder(after))
	s.addCharges(added, after)
	return s.holderChanges.Touch(s.holders.GetKey(added), holderChange{before: record, conversionIndex: len(s.conversions)})
}

func (s *Set) restoreHolder(key, value string) error {
	if err := s.subject.decode(key, value); err != nil {
		return err
	}
	s.addCharges(s.holders.Add(key, value), &s.subject.holder)
	return nil
}

// ListHolders returns copies of the identifiers of all holders.
func (s *Set) ListHolders() (ids []string) {
	for _, id := range s.holders.ListKeys() {
		ids = append(ids, strings.Clone(id))
	}
	return ids
}

// DeleteCharges removes a holder.
func (s *Set) DeleteCharges(id string) {
	record := s.holders.Find(id)
	if record == 0 {
		return
	}
	removed := s.readHolder(record, &s.subject)
	s.holderChanges.Touch(removed.id, holderChange{before: record, conversionIndex: len(s.conversions)})
	s.removeCharges(record, removed)
	s.holders.Remove(record)
	for _, charge := range removed.charges {
		if erasure := s.getErasure(&charge); erasure != rules.NotErased {
			change := s.touchCounter(s.ensureCounter(charge.Family, charge.Counter))
			change.erasure = max(change.erasure, erasure)
		}
	}
}

// familyRules has the rule that checks each family.
var familyRules = map[action.Family]api.Rule{
	action.FamilyDevice: api.RuleCounterOvercommit, action.FamilyFraction: api.RuleCounterOvercommit,
	action.FamilyQuota: api.RuleQuotaExceeded, action.FamilyQueue: api.RuleQueueExceeded, action.FamilyCohort: api.RuleQueueExceeded,
	action.FamilyHostPort: api.RuleHostPortConflict, action.FamilyAddress: api.RuleAddressConflict,
	action.FamilyVirtualFunction: api.RuleVirtualFunctionConflict, action.FamilyVolume: api.RuleVolumeConflict,
	action.FamilyDeviceID: api.RuleDeviceIDConflict, action.FamilyFabric: api.RuleFabricConflict, action.FamilyRoute: api.RuleTrafficCapture,
	action.FamilyStranded: api.FindingAllocationStranded,
}

// AdoptHolders gives the holders of a namespace that have no tenant its owner.
func (s *Set) AdoptHolders(namespace string) {
	// The buffer s.subject keeps the name after the action.
	owner := strings.Clone(s.getOwner(namespace))
	for record := range s.unownedHolders.All(namespace) {
		adopted := s.readHolder(record, &s.subject)
		s.removeCharges(record, adopted)
		adopted.tenant = owner
		s.holderChanges.Touch(adopted.id, holderChange{before: record, conversionIndex: len(s.conversions), isExisting: true})
		s.addCharges(s.holders.Rewrite(record, s.encodeHolder(adopted)), adopted)
	}
}
