package ownrules

import (
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// exemptionRow caches the rules that one namespace or node satisfies for all its pods or claims. Its index is the
// router's. A row is valid only for an object that is known and not deleted, so it is invalid when its index is reused.
type exemptionRow struct {
	exempt uint64
	// reachable, for a namespace, has at least the rules from which neither the node nor the content exempts one of its
	// subjects. A change of the namespace can affect no other. It outlasts isValid.
	reachable uint64
	isValid   bool
}

// exemptions decides most rules on pods or on claims with three lookups, however many rules there are.
type exemptions struct {
	// allRules has the bit of every rule, and the others those of the rules that read a part.
	allRules, nodeRules, contentRules uint64
	namespaces, nodes                 []exemptionRow
	// content has the reads of the ContentPart. The second element is for the pods that list claims.
	content [2]group
}

func (s *Set) prepareExemptions(kind rules.ObjectKind) {
	x, reads := &s.kinds[kind].exemptions, new(expression.Reads)
	for _, rule := range s.kinds[kind].rules {
		x.allRules |= rule.bit
		if rule.reads.ReadsPart(kind, expression.NodePart) {
			x.nodeRules |= rule.bit
		}
		if rule.reads.ReadsPart(kind, expression.ContentPart) {
			x.contentRules |= rule.bit
			reads.AddContent(kind, rule.reads)
		}
	}
	for index := range x.content {
		x.content[index] = group{set: s, reads: reads, number: s.takeGroupNumber()}
	}
}

func ensureRow(rows *[]exemptionRow, index uint32) *exemptionRow {
	if missingCount := int(index) + 1 - len(*rows); missingCount > 0 {
		*rows = append(*rows, make([]exemptionRow, missingCount)...)
	}
	return &(*rows)[index]
}

// listCandidates returns the rules that a pod or claim may break or fail. subject needs only its content and the name
// of its node.
func (s *Set) listCandidates(kind rules.ObjectKind, subject *rules.Object, placement router.Placement) uint64 {
	x := &s.kinds[kind].exemptions
	candidates := x.allRules
	if x.contentRules != 0 {
		candidates &^= s.getContentExemptions(kind, subject)
	}
	if candidates&x.nodeRules != 0 {
		row := ensureRow(&x.nodes, placement.Node)
		if !row.isValid {
			s.fillRow(row, kind, x.nodeRules, expression.Reference{Kind: rules.NodeObject, Key: subject.Node})
		}
		candidates &^= row.exempt
	}
	if candidates == 0 {
		return 0
	}
	row := ensureRow(&x.namespaces, placement.Namespace)
	row.reachable |= candidates
	if !placement.HasOwnersTenant {
		return candidates
	}
	if !row.isValid {
		s.fillRow(row, kind, x.allRules, expression.Reference{Kind: rules.NamespaceObject, Key: s.contents.GetNamespaceName(placement.Namespace)})
	}
	return candidates &^ row.exempt
}

func (s *Set) fillRow(row *exemptionRow, kind rules.ObjectKind, selected uint64, reference expression.Reference) {
	object := s.resolve(reference)
	if object == nil {
		return
	}
	row.isValid = true
	if reference.Kind == rules.NodeObject {
		row.exempt = s.computeExemptions(kind, selected, expression.NodePart, &rules.Object{Node: reference.Key})
	} else {
		row.exempt = s.computeExemptions(kind, selected, expression.OwnerPart, &rules.Object{Namespace: reference.Key, Tenant: object.Tenant})
	}
	// The object's next change is compared with these.
	if len(s.kinds[reference.Kind].readers) > 0 {
		s.ensureFingerprints(reference.Kind, reference.Key)
	}
}

func (s *Set) getContentExemptions(kind rules.ObjectKind, subject *rules.Object) uint64 {
	x := &s.kinds[kind].exemptions
	inputs := x.content[min(len(subject.Names), 1)].computeFingerprint(kind, subject)
	entry, isHit := s.memo.ensureEntry(inputs)
	if !isHit {
		entry.exempt = s.computeExemptions(kind, x.contentRules, expression.ContentPart, subject)
	}
	return entry.exempt
}

func (s *Set) computeExemptions(kind rules.ObjectKind, selected uint64, part expression.Part, subject *rules.Object) (exempt uint64) {
	for _, rule := range s.kinds[kind].rules {
		if rule.bit&selected != 0 && rule.isExempt(part, s.newInput(subject)) {
			exempt |= rule.bit
		}
	}
	return exempt
}

// invalidateExemptions must follow a change of a namespace or node.
func (s *Set) invalidateExemptions(kind rules.ObjectKind, index uint32) {
	for _, subject := range placedKinds {
		rows := s.kinds[subject].exemptions.namespaces
		if kind == rules.NodeObject {
			rows = s.kinds[subject].exemptions.nodes
		}
		if int(index) < len(rows) {
			rows[index] = exemptionRow{reachable: rows[index].reachable}
		}
	}
}

// isReachable reports whether a pod or claim in the namespace at index can have another result in one of changed.
func (s *Set) isReachable(index uint32, changed []*group) bool {
	for _, reader := range changed {
		rows := s.kinds[reader.subject].exemptions.namespaces
		// A pod can list a claim of any namespace.
		isIndirect := reader.subject == rules.PodObject && reader.reads.Follows(rules.ClaimObject, rules.NamespaceObject)
		if isIndirect || int(index) < len(rows) && rows[index].reachable&reader.ruleBits != 0 {
			return true
		}
	}
	return false
}
