package namedcounter

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// MaxDepth is the largest number of ancestors that a counter can have.
const MaxDepth = 8

// definition is a record of Set.definitions. Its Family and Name are in the key.
type definition struct {
	action.PutCounter
	isDeleted bool
}

func (s *Set) encodeDefinition(body *action.PutCounter, isDeleted bool) string {
	writer := s.value.Reset().WriteFlag(isDeleted).WriteStrings(body.Parent, body.Node, body.UID).
		WriteAmounts(body.Limits).WriteAmounts(body.LendLimits).WriteAmounts(body.BorrowLimits).WriteLabels(body.Units)
	if body.Source != "" || body.Unhealthy {
		writer.WriteStrings(body.Source).WriteFlag(body.Unhealthy)
	}
	return writer.String()
}

func decodeDefinition(value string) (definition, error) {
	reader := records.NewReader(value)
	decoded := definition{isDeleted: reader.ReadFlag(), PutCounter: action.PutCounter{
		Parent: reader.ReadString(), Node: reader.ReadString(), UID: reader.ReadString(), Limits: reader.AppendAmounts(nil),
		LendLimits: reader.AppendAmounts(nil), BorrowLimits: reader.AppendAmounts(nil), Units: reader.ReadLabels(),
	}}
	if reader.HasFields() {
		decoded.Source, decoded.Unhealthy = reader.ReadString(), reader.ReadFlag()
	}
	return decoded, reader.Finish()
}

// getDefinition returns the definition of a counter, which is empty if it has none.
func (s *Set) getDefinition(target handle) definition {
	var decoded definition
	if record := s.counters.Get(target).definition; record != 0 {
		decoded, _ = decodeDefinition(s.definitions.GetValue(record))
	}
	return decoded
}

// getHardware returns the node and the UID of a counter's definition. Unlike getDefinition it does not read the limits.
func (s *Set) getHardware(target handle) (node, uid string) {
	record := s.counters.Get(target).definition
	if record == 0 {
		return "", ""
	}
	reader := records.NewReader(s.definitions.GetValue(record))
	reader.ReadFlag()
	reader.ReadString()
	return reader.ReadString(), reader.ReadString()
}

func (s *Set) getNode(target handle) string {
	node, _ := s.getHardware(target)
	return node
}

// FindNode returns the node that the definition of a counter names, unless that is deleted.
func (s *Set) FindNode(family action.Family, name string) string {
	if target := s.findCounter(family, name); target != 0 && !s.counters.Get(target).isDeleted {
		return s.getNode(target)
	}
	return ""
}

// CountAccounts returns the number of accounts of all counters.
func (s *Set) CountAccounts() int { return s.accounts.Len() }

// CountRelinkedAccounts returns the most accounts that get other ancestors if a counter's parent becomes parent.
func (s *Set) CountRelinkedAccounts(family action.Family, name, parent string) int {
	target := s.findCounter(family, name)
	if target == 0 {
		return 0
	}
	relinked, formerParent := s.counters.Get(target), ""
	if relinked.declaredParent != 0 {
		formerParent = s.getName(relinked.declaredParent)
	}
	switch {
	case parent == formerParent:
		return 0
	case s.HasDetachedCounters():
		return s.CountAccounts() // A detached descendant has accounts that the counter lacks.
	case parent == "":
		return 0
	default:
		return relinked.accounts.Len()
	}
}

// PutCounter creates or replaces a definition.
func (s *Set) PutCounter(body *action.PutCounter, stamp batch.Stamp) {
	target := s.findCounter(body.Family, body.Name)
	if body.Unhealthy && len(body.Limits) == 0 {
		body = s.keepLimits(target, body)
	}
	if target != 0 {
		isUnchecked := s.takeUncheckedDevice(target)
		if _, formerUID := s.getHardware(target); body.UID != "" && formerUID != body.UID && !isUnchecked {
			change := s.touchCounter(target)
			change.isReplaced, change.hadOtherUID = true, change.hadOtherUID || formerUID != ""
		}
		s.convertUnits(target, body, stamp)
	}
	s.putDefinition(body, false)
}

func (s *Set) putDefinition(body *action.PutCounter, isDeleted bool) {
	record, isChanged := s.definitions.Put(s.encodeCounterKey(body.Family, body.Name), s.encodeDefinition(body, isDeleted))
	if isChanged {
		s.observeUnits(body)
		target := s.ensureCounter(body.Family, body.Name)
		s.applyDefinition(target, record, body)
		s.counters.Get(target).isDeleted = isDeleted
	}
}

func (s *Set) restoreDefinition(key, value string) error {
	decoded, err := decodeDefinition(value)
	if err != nil {
		return err
	}
	if decoded.Family, decoded.Name, err = decodeCounterKey(key); err != nil {
		return err
	}
	s.putDefinition(&decoded.PutCounter, decoded.isDeleted)
	return nil
}

// DeleteCounter deletes a definition. That of a device lasts until an action ends with no charge on it.
func (s *Set) DeleteCounter(family action.Family, name string) {
	target := s.findCounter(family, name)
	if target == 0 || s.counters.Get(target).definition == 0 {
		return
	}
	deleted := s.counters.Get(target)
	if family != action.FamilyDevice {
		s.updateFormerLimits(target, new(s.getDefinition(target).PutCounter), &action.PutCounter{})
		s.removeDefinition(target)
	} else if !deleted.isDeleted {
		retained := s.getDefinition(target)
		deleted.definition = s.definitions.Rewrite(deleted.definition, s.encodeDefinition(&retained.PutCounter, true))
		deleted.isDeleted = true
		s.makeNewestChild(target)
		s.touchCounter(target)
	}
}

func (s *Set) removeDefinition(target handle) {
	removed := s.counters.Get(target)
	s.definitions.Remove(removed.definition)
	s.applyDefinition(target, 0, &action.PutCounter{})
	removed.isDeleted = false
}

// applyDefinition gives a counter the limits and the parent of body, which is stored in record.
func (s *Set) applyDefinition(target, record handle, body *action.PutCounter) {
	defined := s.counters.Get(target)
	s.touchAccounts(target)
	for each := range s.accountLinks.All(defined.accounts) {
		current := s.accounts.Get(each)
		current.limit, current.lendLimit, current.borrowLimit = unlisted, unlisted, unlisted
	}
	for _, limit := range body.Limits {
		s.accounts.Get(s.ensureAccount(target, limit.Name)).limit = limit.Value
	}
	for _, limit := range body.LendLimits {
		s.accounts.Get(s.ensureAccount(target, limit.Name)).lendLimit = limit.Value
	}
	for _, limit := range body.BorrowLimits {
		s.accounts.Get(s.ensureAccount(target, limit.Name)).borrowLimit = limit.Value
	}
	defined.definition, defined.isUnhealthy = record, body.Unhealthy
	var parent handle
	if body.Parent != "" {
		parent = s.ensureCounter(body.Family, body.Parent)
	}
	if parent != defined.declaredParent {
		s.declareParent(target, parent)
	} else {
		s.makeNewestChild(target)
	}
	s.propagateAccounts(target)
}

// makeNewestChild keeps the children of a counter in the order of their definitions, which is the order after a restore.
func (s *Set) makeNewestChild(target handle) {
	if parent := s.counters.Get(target).declaredParent; parent != 0 {
		s.childLinks.Remove(&s.counters.Get(parent).children, parent, target)
		s.childLinks.Add(&s.counters.Get(parent).children, parent, target)
	}
}

func (s *Set) propagateAccounts(owner handle) {
	for each := range s.accountLinks.All(s.counters.Get(owner).accounts) {
		s.propagate(each)
	}
}

// declareParent changes the declared parent of a counter, which can detach or attach its descendants.
func (s *Set) declareParent(target, parent handle) {
	moved := s.counters.Get(target)
	// Only the first and the last child change the limits of a parent.
	if former := moved.declaredParent; former != 0 {
		if s.counters.Get(former).children.Len() == 1 {
			s.touchAccounts(former)
		}
		s.childLinks.Remove(&s.counters.Get(former).children, former, target)
	}
	if parent != 0 {
		if s.counters.Get(parent).children.Len() == 0 {
			s.touchAccounts(parent)
		}
		s.childLinks.Add(&s.counters.Get(parent).children, parent, target)
	}
	moved.declaredParent = parent

	// All links are cut before any is made, so that the links in force never form a cycle.
	relinked := s.appendRelinkedDescendants([]handle{target}, target, target, MaxDepth)
	for _, each := range relinked {
		s.unlinkFromParent(each)
	}
	for _, each := range relinked {
		s.linkToParent(each)
	}
}

// appendRelinkedDescendants appends the descendants of current, down to remainingDepth, whose isDetached is out of date.
func (s *Set) appendRelinkedDescendants(relinked []handle, root, current handle, remainingDepth int) []handle {
	if remainingDepth == 0 {
		return relinked
	}
	for child := range s.childLinks.All(s.counters.Get(current).children) {
		if child == root {
			continue
		}
		if s.hasValidAncestors(child) == s.counters.Get(child).isDetached {
			relinked = append(relinked, child)
		}
		relinked = s.appendRelinkedDescendants(relinked, root, child, remainingDepth-1)
	}
	return relinked
}

// hasValidAncestors reports whether the declared parents of a counter end within MaxDepth steps.
func (s *Set) hasValidAncestors(target handle) bool {
	for range MaxDepth + 1 {
		target = s.counters.Get(target).declaredParent
		if target == 0 {
			return true
		}
	}
	return false
}

func (s *Set) unlinkFromParent(target handle) {
	child := s.counters.Get(target)
	s.dropAncestorIndexes(target)
	s.touchAccounts(target)
	for each := range s.accountLinks.All(child.accounts) {
		s.propagate(s.passToParent(each, uint128.Value{}, uint128.Value{}))
	}
	if child.isDetached {
		s.detachedCount--
	}
	child.parent, child.isDetached = 0, false
}

func (s *Set) linkToParent(target handle) {
	child := s.counters.Get(target)
	if !s.hasValidAncestors(target) {
		child.isDetached = true
		s.detachedCount++
		return
	}
	child.parent = child.declaredParent
	s.dropAncestorIndexes(target)
	s.propagateAccounts(target)
}
