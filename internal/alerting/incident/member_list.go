package incident

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// minIndexedMembers is the number of members from which a list indexes them. Each alert of a storm looks up its
// condition and its scope among thousands, on the publisher's one goroutine.
const minIndexedMembers = 32

// digest stands for a condition key or a scope in this process. The zero value stands for the empty condition key.
type digest = xxh3.Uint128

// digestSeed is secret, because tenants choose the names that are hashed. No decision depends on its value.
var digestSeed = rand.Uint64()

func hashCondition(key api.ConditionKey) digest {
	if key == "" {
		return digest{}
	}
	return xxh3.HashString128Seed(string(key), digestSeed)
}

func (s *scope) hash() digest {
	var buffer [256]byte
	return xxh3.Hash128Seed(appendIdentity(buffer[:0], s.rule, &s.subject), digestSeed)
}

// memberSlot has the fields of a Member that change, and locates the others in memberList.text. It has no pointer.
type memberSlot struct {
	condition, scope digest
	endedSeconds     int64
	endedNanoseconds int32
	start, length    uint32
	subjectCount     int32
	// nextByCondition and nextByScope are the next higher indexes with the same digest, or 0. memberIndex sets them.
	nextByCondition, nextByScope int32
	isActive, isUntracked        bool
}

func (m *memberSlot) getEndedAt() time.Time {
	return time.Unix(m.endedSeconds, int64(m.endedNanoseconds)).UTC()
}

func (m *memberSlot) setEndedAt(at time.Time) {
	m.endedSeconds, m.endedNanoseconds = at.Unix(), int32(at.Nanosecond())
}

func (m *memberSlot) setActive(isActive bool, at time.Time) {
	if isActive {
		at = time.Time{}
	}
	m.isActive, m.isUntracked = isActive, false
	m.setEndedAt(at)
}

// memberList holds the members of a record in arrays that the garbage collector does not scan.
type memberList struct {
	slots []memberSlot
	// text is only appended to or replaced, so that a frozen copy can share it.
	text []byte
	// obsoleteBytes counts the bytes of text that no slot locates.
	obsoleteBytes int
	index         *memberIndex
	// detailSources has an element for each of the first slots, up to the last that has needed one.
	detailSources []detailSource
}

// memberIndex chains the first count slots of a list by their digests. It stays valid until a slot is removed or
// changes its condition.
type memberIndex struct {
	count                int
	byCondition, byScope map[digest]slotChain
}

type slotChain struct{ first, last int32 }

func appendText(encoded []byte, text string) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(text))), text...)
}

// appendTexts keeps a nil list apart from an empty one.
func appendTexts(encoded []byte, texts []string) []byte {
	if texts == nil {
		return append(encoded, 0)
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(texts)+1))
	for _, text := range texts {
		encoded = appendText(encoded, text)
	}
	return encoded
}

// appendIdentity appends an encoding that is no prefix of that of another rule or subject.
func appendIdentity(encoded []byte, rule api.Rule, subject *api.Subject) []byte {
	encoded = appendText(encoded, string(rule))
	for _, field := range rules.ListSubjectFields(subject) {
		encoded = appendText(encoded, *field)
	}
	return encoded
}

// textReader returns strings that share the memory of memberList.text, whose bytes never change.
type textReader []byte

func (r *textReader) readCount() int {
	count, length := binary.Uvarint(*r)
	*r = (*r)[length:]
	return int(count)
}

func (r *textReader) readText() string {
	length := r.readCount()
	if length == 0 {
		return ""
	}
	text := unsafe.String(&(*r)[0], length)
	*r = (*r)[length:]
	return text
}

func (r *textReader) readTexts() []string {
	count := r.readCount()
	if count == 0 {
		return nil
	}
	texts := make([]string, count-1)
	for index := range texts {
		texts[index] = r.readText()
	}
	return texts
}

func (l *memberList) getText(index int) textReader {
	return l.text[l.slots[index].start:][:l.slots[index].length]
}

func (l *memberList) getRule(index int) api.Rule {
	text := l.getText(index)
	return api.Rule(text.readText())
}

func (l *memberList) readSubject(index int, text *textReader) (subject api.IncidentSubject) {
	subject.Rule = api.Rule(text.readText())
	for _, field := range rules.ListSubjectFields(&subject.Subject) {
		*field = text.readText()
	}
	subject.Node, subject.Condition, subject.Summary = text.readText(), api.ConditionKey(text.readText()), text.readText()
	if subject.Active = l.slots[index].isActive; l.slots[index].condition == (digest{}) {
		subject.Condition = ""
	}
	return subject
}

// getSubject returns strings that keep all of l.text in memory.
func (l *memberList) getSubject(index int) api.IncidentSubject {
	text := l.getText(index)
	return l.readSubject(index, &text)
}

// getMember returns strings that keep only this member's text in memory.
func (l *memberList) getMember(index int) Member {
	member := l.getStoredMember(index)
	if source := l.getDetailSource(index); source != nil {
		member.Details = source.listDetails()
	}
	return member
}

// getStoredMember is getMember, except that Details can be missing.
func (l *memberList) getStoredMember(index int) Member {
	slot, text := &l.slots[index], slices.Clone(l.getText(index))
	member := Member{SubjectCount: int(slot.subjectCount), EndedAt: slot.getEndedAt(), IsUntracked: slot.isUntracked}
	member.IncidentSubject = l.readSubject(index, &text)
	member.Tenants, member.Details = text.readTexts(), text.readTexts()
	return member
}

func (l *memberList) listMembers() []Member {
	members := slices.Grow([]Member(nil), len(l.slots))
	for index := range l.slots {
		members = append(members, l.getMember(index))
	}
	return members
}

func (l *memberList) hasIdentity(index int, member *Member) bool {
	var buffer [256]byte
	return bytes.HasPrefix(l.getText(index), appendIdentity(buffer[:0], member.Rule, &member.Subject))
}

// setMember appends member if index is len(l.slots). Otherwise member must have the identity and the condition of that slot.
func (l *memberList) setMember(index int, member *Member, hasDetails bool) {
	if l.setDetailSource(index, member, hasDetails && index < len(l.slots)) {
		hasDetails = false
	}
	if index == len(l.slots) {
		memberScope := member.getScope()
		l.slots = append(l.slots, memberSlot{condition: hashCondition(member.Condition), scope: memberScope.hash()})
	}
	var buffer [1024]byte
	encoded := appendIdentity(buffer[:0], member.Rule, &member.Subject)
	encoded = appendText(appendText(appendText(encoded, member.Node), string(member.Condition)), member.Summary)
	encoded = appendTexts(encoded, member.Tenants)
	if hasDetails {
		encoded = appendTexts(encoded, member.listDetails())
	} else {
		encoded = appendTexts(encoded, nil)
	}
	slot := &l.slots[index]
	l.obsoleteBytes += int(slot.length)
	slot.start, slot.length = uint32(len(l.text)), uint32(len(encoded))
	l.text = append(l.text, encoded...)
	slot.subjectCount, slot.isActive, slot.isUntracked = int32(member.SubjectCount), member.Active, member.IsUntracked
	slot.setEndedAt(member.EndedAt)
	l.compactText(true)
}

// compactText copies the text in use once that is less than half of l.text.
func (l *memberList) compactText(isGrowing bool) {
	if 2*l.obsoleteBytes <= len(l.text) {
		return
	}
	capacity := len(l.text) - l.obsoleteBytes
	if isGrowing {
		capacity = len(l.text) // It then lasts until about the next compaction.
	}
	compacted := make([]byte, 0, capacity)
	for index := range l.slots {
		text := l.getText(index)
		l.slots[index].start = uint32(len(compacted))
		compacted = append(compacted, text...)
	}
	l.text, l.obsoleteBytes = compacted, 0
}

func (l *memberList) removeSlots(isRemoved func(*memberSlot) bool) {
	var kept []memberSlot // A new array frees the former one.
	var keptSources []detailSource
	for index := range l.slots {
		if slot := &l.slots[index]; isRemoved(slot) {
			l.obsoleteBytes += int(slot.length)
		} else {
			if kept = append(kept, *slot); index < len(l.detailSources) {
				keptSources = append(keptSources, l.detailSources[index])
			}
		}
	}
	l.slots, l.detailSources, l.index = kept, keptSources, nil
	l.compactText(false)
}

func (l *memberList) countSlots(isCounted func(*memberSlot) bool) (count int) {
	for index := range l.slots {
		if isCounted(&l.slots[index]) {
			count++
		}
	}
	return count
}

func (l *memberList) isActive() bool {
	for index := range l.slots {
		if l.slots[index].isActive {
			return true
		}
	}
	return false
}

// updateIndex returns nil for a list with few members.
func (l *memberList) updateIndex() *memberIndex {
	if len(l.slots) < minIndexedMembers {
		return nil
	}
	if l.index == nil {
		l.index = &memberIndex{byCondition: map[digest]slotChain{}, byScope: map[digest]slotChain{}}
	}
	for i := l.index; i.count < len(l.slots); i.count++ {
		added, slot := int32(i.count), &l.slots[i.count]
		slot.nextByCondition, slot.nextByScope = 0, 0
		if previous, found := extendChain(i.byCondition, slot.condition, added); found {
			l.slots[previous].nextByCondition = added
		}
		if previous, found := extendChain(i.byScope, slot.scope, added); found {
			l.slots[previous].nextByScope = added
		}
	}
	return l.index
}

func extendChain(chains map[digest]slotChain, key digest, added int32) (previous int32, found bool) {
	chain, found := chains[key]
	if !found {
		chain.first = added
	}
	chains[key] = slotChain{chain.first, added}
	return chain.last, found
}

// findByCondition yields the slots with the condition key, and their indexes, in order.
func (l *memberList) findByCondition(key digest) iter.Seq2[int, *memberSlot] {
	return func(yield func(int, *memberSlot) bool) { l.visitSlots(key, false, yield) }
}

// findByScope yields the slots with the scope key, and their indexes, in order.
func (l *memberList) findByScope(key digest) iter.Seq2[int, *memberSlot] {
	return func(yield func(int, *memberSlot) bool) { l.visitSlots(key, true, yield) }
}

func (l *memberList) visitSlots(key digest, isScope bool, yield func(int, *memberSlot) bool) {
	indexed := l.updateIndex()
	if indexed == nil {
		for index := range l.slots {
			if slot := &l.slots[index]; (isScope && slot.scope == key || !isScope && slot.condition == key) && !yield(index, slot) {
				return
			}
		}
		return
	}
	chains := indexed.byCondition
	if isScope {
		chains = indexed.byScope
	}
	chain, found := chains[key]
	for index := chain.first; found && yield(int(index), &l.slots[index]); found = index != 0 {
		if isScope {
			index = l.slots[index].nextByScope
		} else {
			index = l.slots[index].nextByCondition
		}
	}
}

// clone returns a list that later changes of l do not affect.
func (l *memberList) clone() memberList {
	cloned := memberList{slots: slices.Clone(l.slots), text: slices.Clip(l.text), obsoleteBytes: l.obsoleteBytes}
	for _, source := range l.detailSources {
		cloned.detailSources = append(cloned.detailSources, slices.Clone(source))
	}
	return cloned
}
