package incident

import (
	"iter"

	"github.com/to-harbor/plimsoll/api"
)

// minIndexedMembers is the number of members from which a record indexes them. Each alert of a storm looks up its
// condition and its scope among thousands, on the publisher's one goroutine.
const minIndexedMembers = 32

// memberIndex lists the indexes of the first count members of a record by their keys, in ascending order. It stays
// valid until a member is removed or changes its condition.
type memberIndex struct {
	count       int
	byCondition map[api.ConditionKey][]int
	byScope     map[scope][]int
}

// updateIndex returns nil for a record with few members.
func (r *Record) updateIndex() *memberIndex {
	if len(r.Members) < minIndexedMembers {
		return nil
	}
	if r.index == nil {
		r.index = &memberIndex{byCondition: map[api.ConditionKey][]int{}, byScope: map[scope][]int{}}
	}
	for i := r.index; i.count < len(r.Members); i.count++ {
		member := &r.Members[i.count]
		memberScope := member.getScope()
		i.byCondition[member.Condition] = append(i.byCondition[member.Condition], i.count)
		i.byScope[memberScope] = append(i.byScope[memberScope], i.count)
	}
	return r.index
}

// setMembers must be used for every change of Members but an append.
func (r *Record) setMembers(members []Member) {
	r.Members = members
	r.index = nil
}

// findByCondition yields the members with the condition key, and their indexes, in order.
func (r *Record) findByCondition(key api.ConditionKey) iter.Seq2[int, *Member] {
	return r.findMembers(func(i *memberIndex) []int { return i.byCondition[key] }, func(member *Member) bool { return member.Condition == key })
}

// findByScope yields the members with the scope selected, and their indexes, in order.
func (r *Record) findByScope(selected scope) iter.Seq2[int, *Member] {
	return r.findMembers(func(i *memberIndex) []int { return i.byScope[selected] }, func(member *Member) bool { return member.getScope() == selected })
}

func (r *Record) findMembers(lookUp func(*memberIndex) []int, matches func(*Member) bool) iter.Seq2[int, *Member] {
	return func(yield func(int, *Member) bool) {
		if indexed := r.updateIndex(); indexed != nil {
			for _, index := range lookUp(indexed) {
				if !yield(index, &r.Members[index]) {
					return
				}
			}
			return
		}
		for index := range r.Members {
			if member := &r.Members[index]; matches(member) && !yield(index, member) {
				return
			}
		}
	}
}
