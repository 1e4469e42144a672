package expression

import (
	"errors"

	"github.com/google/cel-go/common/types"

	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Part is some of the fields of a pod or claim. Most rules are satisfied by one part whatever the others are, as a
// rule about one tenant is for every namespace of another.
type Part uint8

// The parts.
const (
	// OwnerPart is the tenant and the namespace.
	OwnerPart Part = iota
	NodePart
	// ContentPart is the requests of a pod and the fact that it lists no claim, or the devices of a claim without their pools.
	ContentPart
)

// errHidden is the value of a field outside the part. CEL returns a value despite an error only if no other value in
// its place could change the result.
var errHidden = errors.New("the field is hidden")

// sourceSet has the bit 1<<source for each member.
type sourceSet uint16

func (p Part) listSources(subject *rules.Object) sourceSet {
	switch {
	case p == OwnerPart:
		return 1<<fromTenant | 1<<fromNamespace
	case p == NodePart:
		return 1 << fromNode
	case len(subject.Names) == 0:
		return 1<<fromAmounts | 1<<fromEntries | 1<<fromClaims
	default:
		return 1 << fromAmounts
	}
}

// IsExempt reports that no subject with this part of input.Subject breaks or fails the rule.
//
// For OwnerPart and NodePart, Evaluate agrees. For ContentPart it could reach the cost limit instead, so a caller that
// needs one result must always ask IsExempt first.
func (r *Rule) IsExempt(part Part, input Input) bool {
	variables := r.newActivation(input)
	variables.subject.hidden = ^part.listSources(input.Subject)
	hasValue := func(t term, expected types.Bool) bool {
		if t.Program == nil || t.hasLoop && part != ContentPart {
			return false
		}
		value, _, _ := t.Eval(variables)
		return value == expected
	}
	return hasValue(r.when, types.False) || hasValue(r.require, types.True)
}

// ReadsPart reports whether the rule, which is about subjects of kind, reads a field of part.
func (r *Reads) ReadsPart(kind rules.ObjectKind, part Part) bool {
	for _, read := range r[kind] {
		if part.listSources(new(rules.Object))&(1<<read.source) != 0 {
			return true
		}
	}
	return false
}

// AddContent adds what other reads of the ContentPart of a subject of kind, apart from the list of claims.
func (r *Reads) AddContent(kind rules.ObjectKind, other *Reads) {
	addRead := func(kind rules.ObjectKind, read fieldRead) {
		if read.keys == nil {
			r.add(kind, read.source, "", false)
		}
		for _, key := range read.keys {
			r.add(kind, read.source, key, true)
		}
	}
	for _, read := range other[kind] {
		if read.source == fromAmounts || read.source == fromEntries {
			addRead(kind, read)
		}
	}
	for _, read := range other[rules.DeviceObject] {
		if kind == rules.ClaimObject && read.source != fromPool {
			addRead(rules.DeviceObject, read)
		}
	}
}
