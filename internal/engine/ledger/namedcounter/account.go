package namedcounter

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// unlisted is the value of a limit that the definition does not list.
const unlisted = -1

// account is one resource of a counter.
//
// Invariant: used is the direct charges plus each child's passedUse, and childLoans is the sum of their passedLoan.
type account struct {
	used, childLoans uint128.Value
	// passedUse and passedLoan are what the account adds to that of the counter's parent.
	passedUse, passedLoan         uint128.Value
	limit, lendLimit, borrowLimit int64
	counter                       handle
	// holderCount is the number of direct charges.
	holderCount uint32
	// changeIndex is the index in Set.accountChanges plus 1, or 0 if the current action has not touched the account.
	changeIndex uint32
	conditions  rules.Mask
}

func (a *account) isIdle() bool {
	return a.holderCount == 0 && a.used.IsZero() && a.childLoans.IsZero() && max(a.limit, a.lendLimit, a.borrowLimit) == unlisted
}

// getTotal returns the quota of a cohort's account with what its children lend.
func (a *account) getTotal() uint128.Value { return a.childLoans.Add(uint128.New(max(a.limit, 0))) }

// accountChange is an account that the current action touched.
type accountChange struct {
	account                 handle
	usedBefore, limitBefore uint128.Value
	// raisedBy is the last holder whose charge rose on the counter or a descendant and is not marked as existing, or 0.
	raisedBy     handle
	raisedCharge int64
	// raisedAmount is the sum of the undrawn amounts of all such holders that are new and draw from no other.
	raisedAmount uint128.Value
	// repricedAmount is the sum of what earlier charges on the counter or a descendant have risen by in proportion to the limit.
	repricedAmount uint128.Value
	// baselineBefore is the result of updateBaseline.
	baselineBefore int64
}

// encodeAccountKey returns a key that is valid until the next use of s.key.
func (s *Set) encodeAccountKey(owner handle, resource string) string {
	// The handle has a fixed width, so that CountBytes does not depend on its value.
	const marker = 1 << 32
	return s.key.Reset().WriteInteger(marker | int64(owner)).WriteStrings(resource).String()
}

func (s *Set) getResource(target handle) string {
	reader := records.NewReader(s.accounts.GetKey(target))
	reader.ReadInteger()
	return reader.ReadString()
}

// ensureAccount returns an account, which the current action has then touched.
func (s *Set) ensureAccount(owner handle, resource string) handle {
	countBefore := s.accounts.Len()
	target := s.accounts.Ensure(s.encodeAccountKey(owner, resource), account{limit: unlisted, lendLimit: unlisted, borrowLimit: unlisted, counter: owner})
	if s.accounts.Len() > countBefore {
		s.accountLinks.Add(&s.counters.Get(owner).accounts, owner, target)
	}
	s.touchAccount(target)
	return target
}

// touchAccount must be called before the use or the limit of an account changes.
func (s *Set) touchAccount(target handle) *accountChange {
	touched := s.accounts.Get(target)
	if touched.changeIndex == 0 {
		s.accountChanges = append(s.accountChanges, accountChange{account: target, usedBefore: touched.used, limitBefore: s.getLimit(touched)})
		touched.changeIndex = uint32(len(s.accountChanges))
	}
	return &s.accountChanges[touched.changeIndex-1]
}

func (s *Set) touchAccounts(owner handle) {
	s.touchCounter(owner)
	for target := range s.accountLinks.All(s.counters.Get(owner).accounts) {
		s.touchAccount(target)
	}
}

// getLimit returns the limit in force, which is uint128.Max if there is none.
func (s *Set) getLimit(limited *account) uint128.Value {
	owner := s.counters.Get(limited.counter)
	switch family := owner.getFamily(); {
	case owner.isDetached:
		return uint128.Max
	case family == action.FamilyCohort:
		return getCohortLimit(owner, limited)
	case limited.limit != unlisted:
		return uint128.New(limited.limit)
	case family == action.FamilyFraction:
		return uint128.New(action.WholeFraction)
	default:
		return uint128.Max
	}
}

func getCohortLimit(owner *counter, limited *account) uint128.Value {
	switch {
	case owner.definition == 0 && owner.children.Len() == 0:
		return uint128.Max
	case owner.parent == 0:
		return limited.getTotal()
	case limited.borrowLimit == unlisted:
		return uint128.Max
	default:
		return limited.getTotal().Add(uint128.New(limited.borrowLimit))
	}
}

// addUse adds a difference, which may stand for a negative number, to a touched account and its ancestors.
func (s *Set) addUse(target handle, difference uint128.Value) {
	changed := s.accounts.Get(target)
	changed.used = changed.used.Add(difference)
	s.propagate(target)
}

// propagate restores the invariant of account above one whose fields have changed.
func (s *Set) propagate(target handle) {
	for target != 0 {
		current := s.accounts.Get(target)
		owner := s.counters.Get(current.counter)
		if owner.parent == 0 {
			return
		}
		use, loan := current.used, uint128.Value{}
		if owner.getFamily() == action.FamilyCohort {
			total := current.getTotal()
			loan = total
			if current.lendLimit != unlisted {
				loan = uint128.Min(total, uint128.New(current.lendLimit))
			}
			use = use.Subtract(uint128.Min(use, total.Subtract(loan)))
		}
		target = s.passToParent(target, use, loan)
	}
}

// passToParent sets what an account adds to its parent's. It returns that account, or 0 if nothing changed.
func (s *Set) passToParent(target handle, use, loan uint128.Value) handle {
	child := s.accounts.Get(target)
	if use == child.passedUse && loan == child.passedLoan {
		return 0
	}
	parentHandle := s.ensureAccount(s.counters.Get(child.counter).parent, s.getResource(target))
	parent := s.accounts.Get(parentHandle)
	parent.used = parent.used.Subtract(child.passedUse).Add(use)
	parent.childLoans = parent.childLoans.Subtract(child.passedLoan).Add(loan)
	child.passedUse, child.passedLoan = use, loan
	return parentHandle
}
