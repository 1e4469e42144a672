package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/to-harbor/plimsoll/internal/wal"
)

const (
	// minVoterCount is the size below which no voter is removed: recovery could not then rule out that the removed
	// voter holds the only other copy of an entry.
	minVoterCount  = 3
	maxMemberCount = 7
)

// Member is a node of the cell.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address,omitempty"`
	// IsLearner is set until a new member has caught up. A learner is not part of any quorum.
	IsLearner bool `json:"learner,omitempty"`
}

// Membership is one version of the cell's members, sorted by name. Consecutive versions differ in one member. The
// control group commits each version first, and the next only after every tenant log has committed it too.
type Membership struct {
	Version uint64   `json:"version"`
	Members []Member `json:"members"`
}

type indexedMembership struct {
	Membership
	index uint64
}

// AddMember commits a new learner, which becomes a voter once it has caught up. It works on any node, and succeeds
// if name is already a member at address.
func (s *Set) AddMember(name, address string, done func(error)) {
	s.startRequest(ControlGroup, requestAddMember, encodeJSON(Member{Name: name, Address: address}), func(_ uint64, err error) { done(err) })
}

// RemoveMember commits the removal of a member. It works on any node, and succeeds if name is no member.
// The node may be stopped once Status.IsMembershipSettled is set on the others.
func (s *Set) RemoveMember(name string, done func(error)) {
	s.startRequest(ControlGroup, requestRemoveMember, encodeJSON(Member{Name: name}), func(_ uint64, err error) { done(err) })
}

// decodeMembership decodes bytes that this package wrote under a checksum. A node without a cell has none.
func decodeMembership(encoded []byte) Membership {
	var membership Membership
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &membership); err != nil {
			panic(fmt.Errorf("decode a membership in the log: %w", err))
		}
	}
	return membership
}

func (m Membership) findMember(name string) (int, bool) {
	return slices.BinarySearchFunc(m.Members, name, func(member Member, name string) int { return cmp.Compare(member.Name, name) })
}

func (m Membership) getVoters() []string {
	var names []string
	for _, member := range m.Members {
		if !member.IsLearner {
			names = append(names, member.Name)
		}
	}
	return names
}

// replaceMembers returns the next version, with members in place of m.Members[first:end].
func (m Membership) replaceMembers(first, end int, members ...Member) Membership {
	return Membership{Version: m.Version + 1, Members: slices.Concat(m.Members[:first], members, m.Members[end:])}
}

// addLearner returns the next version, or m if it already has the member.
func (m Membership) addLearner(name, address string) (Membership, error) {
	index, exists := m.findMember(name)
	_, _, addressError := net.SplitHostPort(address)
	switch {
	case name == "":
		return m, errors.New("the member's name is empty")
	case addressError != nil:
		return m, addressError
	case exists && m.Members[index].Address != address:
		return m, fmt.Errorf("%q is already a member at %s", name, m.Members[index].Address)
	case exists:
		return m, nil
	case len(m.Members) >= maxMemberCount:
		return m, fmt.Errorf("a cell has at most %d members", maxMemberCount)
	}
	return m.replaceMembers(index, index, Member{Name: name, Address: address, IsLearner: true}), nil
}

// removeMember returns the next version, or m if it lacks the member.
func (m Membership) removeMember(name string) (Membership, error) {
	index, exists := m.findMember(name)
	switch {
	case !exists:
		return m, nil
	case !m.Members[index].IsLearner && len(m.getVoters()) <= minVoterCount:
		return m, fmt.Errorf("removing %q would leave fewer than %d voters; add its replacement first", name, minVoterCount)
	}
	return m.replaceMembers(index, index+1), nil
}

// getChangeTo returns the Raft change from m to the next version.
func (m Membership) getChangeTo(next Membership) *raftpb.ConfChange {
	change := &raftpb.ConfChange{Context: encodeJSON(next)}
	for _, member := range m.Members {
		if _, exists := next.findMember(member.Name); !exists {
			change.Type, change.NodeId = raftpb.ConfChangeRemoveNode.Enum(), new(getRaftID(member.Name))
		}
	}
	for _, member := range next.Members {
		if !slices.Contains(m.Members, member) {
			change.Type, change.NodeId = raftpb.ConfChangeAddNode.Enum(), new(getRaftID(member.Name))
			if member.IsLearner {
				change.Type = raftpb.ConfChangeAddLearnerNode.Enum()
			}
		}
	}
	return change
}

func (g *group) getMembership() Membership { return g.memberships[len(g.memberships)-1].Membership }

func (g *group) getMembershipAt(index uint64) Membership {
	position := len(g.memberships) - 1
	for position > 0 && g.memberships[position].index > index {
		position--
	}
	return g.memberships[position].Membership
}

func (g *group) addMembership(index uint64, membership Membership) {
	g.memberships = append(g.memberships, indexedMembership{Membership: membership, index: index})
	g.voters = orderVoters(membership.getVoters(), g.id)
}

func (g *group) applyMembershipEntry(entry wal.Entry) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		panic(fmt.Errorf("decode the membership change at index %d of group %d: %w", entry.Index, g.id, err))
	}
	g.addMembership(entry.Index, decodeMembership(change.Context))
	if g.raft != nil {
		g.raft.ApplyConfChange(change)
		// The flush that is in progress still tells a removed member about this commit.
		g.set.environment.Loop.Post(g.set.updatePeers)
		// Commit indexes are otherwise written lazily. After a power cut, recovery would wait for a removed member.
		g.set.saveState()
		g.set.unsyncedMembershipCount++
		g.set.log.Sync(func() { g.set.unsyncedMembershipCount-- })
		if g.id == ControlGroup {
			g.set.logger.Info("the membership has changed", "membership", string(change.Context))
		}
	}
}

// isMembershipUniform reports whether every group has durably committed the same membership.
func (s *Set) isMembershipUniform() bool {
	version := s.groups[ControlGroup].getMembership().Version
	return s.unsyncedMembershipCount == 0 &&
		!slices.ContainsFunc(s.groups, func(g *group) bool { return g.getMembership().Version != version })
}

func (g *group) canChangeMembership() bool {
	return g.service.membershipIndex <= g.commitIndex && (g.id != ControlGroup || g.set.isMembershipUniform()) && g.canAppend()
}

func (g *group) proposeMembership(next Membership) {
	kind, data, err := raftpb.MarshalConfChange(g.getMembership().getChangeTo(next))
	if err != nil {
		panic(fmt.Errorf("encode a membership change: %w", err))
	}
	g.appendEntries(&raftpb.Entry{Type: &kind, Data: data})
	g.service.membershipIndex = g.service.lastIndex
}

// serveMembershipRequest handles r and returns true if it is a membership change that need not wait for another.
func (g *group) serveMembershipRequest(r acceptedRequest) bool {
	if r.kind == requestProposal || r.kind == requestReadIndex || !g.canChangeMembership() {
		return false
	}
	next, err := g.getRequestedMembership(r)
	switch {
	case err != nil:
		g.finishRequest(r, reply{id: r.id, refusal: err.Error()})
		return true
	case next.Version == g.getMembership().Version:
		g.appendEntries(&raftpb.Entry{}) // Only a leader with a quorum may say that nothing is left to do.
	default:
		g.proposeMembership(next)
	}
	r.awaited = g.service.lastIndex
	g.service.proposals = append(g.service.proposals, r)
	return true
}

func (g *group) getRequestedMembership(r acceptedRequest) (Membership, error) {
	var member Member
	if err := json.Unmarshal(r.data, &member); err != nil {
		return Membership{}, err
	}
	if r.kind == requestAddMember {
		return g.getMembership().addLearner(member.Name, member.Address)
	}
	next, err := g.getMembership().removeMember(member.Name)
	if err == nil && !g.set.isMajorityConnected(next.getVoters()) {
		err = fmt.Errorf("without %q, the connected voters would be no majority", member.Name)
	}
	return next, err
}

// reconcileMembership makes a tenant log follow the control group, and the control group promote healthy learners.
func (g *group) reconcileMembership() {
	current, target := g.getMembership(), g.set.newestMembership
	if g.id == ControlGroup {
		for index, member := range current.Members {
			if p := g.set.getPeer(member.Name); member.IsLearner && p != nil && p.healthyTicks > 0 && g.isCaughtUp(p) {
				target = current.replaceMembers(index, index+1, Member{Name: member.Name, Address: member.Address})
			}
		}
	}
	if target.Version == current.Version+1 && g.canChangeMembership() {
		g.proposeMembership(target)
	}
}
