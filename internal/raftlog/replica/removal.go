package replica

import (
	"cmp"
	"maps"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// A member that was down or cut off during its removal hears from nobody again, and cannot tell that from a lost quorum.
// So a node without a leader announces its membership, which has its address, and the members answer with theirs.
const (
	announcementInterval = time.Second
	// formerMemberLifetime is how long a member stays connected to a removed node that has announced itself.
	formerMemberLifetime = 5 * announcementInterval
)

// formerMember is a removed node that has yet to learn of its removal.
type formerMember struct {
	address     string
	heardAtTick int64
}

// isRemoved reports whether the newest committed membership lacks this node. A new node gets its cell only after its addition.
func (s *Set) isRemoved() bool {
	_, isMember := s.newestMembership.findMember(s.options.Name)
	return s.state.Cell != nil && s.newestMembership.Version > 0 && !isMember
}

func (s *Set) tickRemoval() {
	if s.tickCount%s.convertToTicks(announcementInterval) != 0 {
		return
	}
	if s.state.Cell != nil && !s.isRemoved() && !s.hasLeftRaft() && s.groups[ControlGroup].leadership.Leader == "" {
		for _, p := range s.peers {
			s.sendNotice(p, notice{Membership: s.newestMembership})
		}
	}
	countBefore := len(s.formerMembers)
	maps.DeleteFunc(s.formerMembers, func(_ string, former formerMember) bool {
		return s.tickCount-former.heardAtTick > s.convertToTicks(formerMemberLifetime)
	})
	if len(s.formerMembers) < countBefore {
		s.updatePeers()
	}
}

// answerFormerMember sends the newest membership to the node name, if that is no peer but a member of announced.
// The first answer can be lost while the connection opens. The node then announces itself again.
func (s *Set) answerFormerMember(name string, announced Membership) {
	index, wasMember := announced.findMember(name)
	if !wasMember || s.getPeer(name) != nil || announced.Version >= s.newestMembership.Version {
		return
	}
	_, isConnected := s.formerMembers[name]
	s.formerMembers[name] = formerMember{cmp.Or(s.options.Peers[name], announced.Members[index].Address), s.tickCount}
	if !isConnected {
		s.updatePeers()
	}
	recipient := &peer{name: name}
	s.sendNotice(recipient, notice{Membership: s.newestMembership})
	s.sendEnvelope(recipient, platform.LaneConsensus)
}
