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

	"github.com/to-harbor/plimsoll/internal/raftlog/wal"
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

// Membership is one version of the cell's members, sorted by name. Consecutive versions differ in at most one member. The
// control group commits each version first, and the next only after every action log has committed it too.
type Membership struct {
	Version uint64   `json:"version"`
	Members []Member `json:"members"`
}

type indexedMembership struct {
	Membership
	index uint64
}

// membershipRequest is the data of a request to add or remove Member.
type membershipRequest struct {
	Member
	ExpectedVersion uint64 `json:"expected_version"`
}

// AddMember commits a new learner, which becomes a voter once it has caught up. It works on any node, and succeeds
// if name is already a member at address. Otherwise it fails with ErrMembershipConflict unless the membership still
// has expectedVersion, so that a request which was given up cannot apply late.
func (s *Set) AddMember(name, address string, expectedVersion uint64, done func(error)) {
	data := encodeJSON(membershipRequest{Member{Name: name, Address: address}, expectedVersion})
	s.startRequest(ControlGroup, requestAddMember, data, func(_ uint64, err error) { done(err) })
}

// RemoveMember commits the removal of a member. It works on any node, succeeds if name is no member, and takes
// expectedVersion as AddMember does. The node may be stopped once Status.IsMembershipFinalized is set on the others.
func (s *Set) RemoveMember(name string, expectedVersion uint64, done func(error)) {
	data := encodeJSON(membershipRequest{Member{Name: name}, expectedVersion})
	s.startRequest(ControlGroup, requestRemoveMember, data, func(_ uint64, err error) { done(err) })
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
	g.voters = membership.getVoters()
}

func (g *group) decodeChange(entry wal.Entry) *raftpb.ConfChange {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		panic(fmt.Errorf("decode the membership change at index %d of group %d: %w", entry.Index, g.id, err))
	}
	return change
}

func (g *group) applyMembershipEntry(entry wal.Entry) {
	change := g.decodeChange(entry)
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

// getLatestMembership returns the last membership in the log, which may not be committed.
func (g *group) getLatestMembership() Membership {
	for index := g.set.log.GetLastIndex(g.id); index > g.commitIndex; index-- {
		if entry, _ := g.set.log.Peek(g.id, index); entry.IsMembership {
			return decodeMembership(g.decodeChange(entry).Context)
		}
	}
	return g.getMembership()
}

// isMembershipUniform reports whether every group has durably committed the same membership.
func (s *Set) isMembershipUniform() bool {
	version := s.groups[ControlGroup].getMembership().Version
	return s.unsyncedMembershipCount == 0 &&
		!slices.ContainsFunc(s.groups, func(g *group) bool { return g.getMembership().Version != version })
}

func (g *group) canChangeMembership() bool {
	return g.service.membershipIndex <= g.commitIndex && (g.id != ControlGroup || g.set.isMembershipUniform()) &&
		g.hasActiveMajority() && g.canAppend()
}

// hasActiveMajority reports whether a membership change can commit now. One that stayed uncommitted in this log would
// keep this node from witnessing the shutdown record of a peer that has just stopped, and the cell would wait.
func (g *group) hasActiveMajority() bool {
	activeCount := 0
	for _, name := range g.voters {
		if p := g.set.getPeer(name); g.set.isReachable(name) && (p == nil || !p.isProbing) {
			activeCount++
		}
	}
	return 2*activeCount > len(g.voters)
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
	var requested membershipRequest
	var next Membership
	err := json.Unmarshal(r.data, &requested)
	if err == nil {
		next, err = g.getRequestedMembership(r.kind, requested.Member)
	}
	switch version := g.getMembership().Version; {
	case err != nil:
		g.finishRequest(r, reply{id: r.id, refusal: err.Error()})
		return true
	case next.Version == version && requested.ExpectedVersion == version:
		g.proposeMembership(next.replaceMembers(0, 0)) // A delayed request for this version must not undo the outcome.
	case next.Version == version:
		g.appendEntries(&raftpb.Entry{}) // Only a leader with a quorum may say that nothing is left to do.
	case requested.ExpectedVersion != version:
		refusal := fmt.Sprintf("it has version %d, expected %d", version, requested.ExpectedVersion)
		g.finishRequest(r, reply{id: r.id, index: version, refusal: refusal})
		return true
	default:
		g.proposeMembership(next)
	}
	r.awaited = g.service.lastIndex
	g.service.proposals = append(g.service.proposals, r)
	return true
}

func (g *group) getRequestedMembership(kind requestKind, member Member) (Membership, error) {
	if kind == requestAddMember {
		return g.getMembership().addLearner(member.Name, member.Address)
	}
	next, err := g.getMembership().removeMember(member.Name)
	if err == nil && !g.set.isMajorityConnected(next.getVoters()) {
		err = fmt.Errorf("without %q, the connected voters would be no majority", member.Name)
	}
	return next, err
}

// reconcileMembership makes an action log follow the control group, and the control group promote healthy learners.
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
