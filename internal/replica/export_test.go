package replica

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/wal"
)

func (s *Set) GetHardState(group int) wal.HardState { return s.log.GetHardState(group) }

// HasUnreachableFloor reports whether a vote floor of s is beyond the log of every one of members.
func (s *Set) HasUnreachableFloor(members []*Set) bool {
	return slices.ContainsFunc(s.groups, func(g *group) bool {
		return !slices.ContainsFunc(members, func(member *Set) bool { return !g.isBelowFloor(member.groups[g.id].getLastPosition()) })
	})
}
