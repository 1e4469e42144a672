package authoritymodel

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

const (
	cellName         = "a"
	key              = "key"
	maxInstanceCount = 3
	maxGrantCount    = 5
)

// The ways in which a run can end.
const (
	acknowledgesAfterNotice = "an instance acknowledges after a later grant has reached it"
	sourceReturns           = "the source accepts an acknowledgement under an earlier grant"
	latestIsSuperseded      = "the instance with the latest grant is superseded"
	earlierAcknowledges     = "the source accepts an acknowledgement of an instance that has been replaced"
)

// experiment selects the faults and the mutations of a search.
type experiment struct {
	omitsInstanceCheck, omitsSourceCheck, omitsGrowthTerm bool
	hasFrozenClock                                        bool
	// reportsException makes the stated exception a failure.
	reportsException bool
}

// disk is the control log of an instance. The fields whose names end in Rank are ground truth, which the protocol never
// reads: a rank is the position of a grant in the order of all proposals.
type disk struct {
	grant     membership.Grant
	knownTerm uint64
	grantRank int
	// knownRank is the highest that has reached the instance.
	knownRank int
}

type instance struct {
	disk
	// id is 0 in an unused element.
	id           uint64
	isSingleNode bool
	// proposal is a grant that has yet to commit, and is zero if there is none.
	proposal     membership.Grant
	replacedTerm uint64
	proposalRank int
}

type state struct {
	instances [maxInstanceCount]instance
	// saved is a backup, and also a copy of the disk of a single node. Its grant is zero until the first.
	saved         disk
	directoryTerm uint64
	directoryRank int
	sourceTerm    uint64
	sourceRank    int
	proposalCount int
	latestRank    int
	failure       string
}

func (d disk) getAuthority() membership.Authority {
	return membership.Authority{Key: key, Grant: d.grant, Terms: map[string]uint64{cellName: d.knownTerm}}
}

func (d *disk) applyChange(change membership.Change) {
	changed := d.getAuthority().ApplyChange(change)
	d.grant, d.knownTerm = changed.Grant, changed.Terms[cellName]
}

func (d *disk) mergeTerm(term uint64, rank int) {
	if change, isNeeded := d.getAuthority().BuildMerge(key, map[string]uint64{cellName: term}); isNeeded {
		d.applyChange(change)
	}
	d.knownRank = max(d.knownRank, rank)
}

func (e experiment) getMembership(i *instance) membership.State {
	observation := membership.Observation{Instance: membership.Instance{ID: i.id}, Authority: i.getAuthority()}
	if e.omitsInstanceCheck {
		observation.Authority.Terms = nil
	}
	return observation.GetState()
}

func newInitialState() state {
	grant := membership.Grant{Cell: cellName, Instance: membership.Instance{ID: 1}, Term: membership.FirstTerm, IsSingleNode: true}
	first := instance{id: 1, isSingleNode: true, disk: disk{grant: grant, knownTerm: grant.Term, grantRank: 1, knownRank: 1}}
	return state{instances: [maxInstanceCount]instance{first}, proposalCount: 1, latestRank: 1}
}

// action has no effect on a state in which it is not enabled.
type action struct {
	name  string
	apply func(*state)
}

func (e experiment) listActions() []action {
	actions := []action{
		{"restart the source", func(s *state) { s.sourceTerm, s.sourceRank = 0, 0 }},
		{"lose the directory's terms", func(s *state) { s.directoryTerm, s.directoryRank = 0, 0 }},
		{"restore the backup", func(s *state) { s.addInstance(instance{disk: s.saved}) }},
		{"start with empty disks", func(s *state) { s.addInstance(instance{}) }},
		{"start the old disk of the grown node", (*state).startOldDisk},
	}
	for index := range maxInstanceCount {
		addAction := func(name string, apply func(*state, *instance)) {
			actions = append(actions, action{fmt.Sprint(name, " ", index), func(s *state) {
				if s.instances[index].id != 0 {
					apply(s, &s.instances[index])
				}
			}})
		}
		addAction("back up", func(s *state, i *instance) { s.saved = i.disk })
		addAction("propose a grant in", func(s *state, i *instance) { e.proposeGrant(s, i, i.isSingleNode) })
		addAction("grow", func(s *state, i *instance) { e.proposeGrant(s, i, false) })
		addAction("commit the grant of", e.commitGrant)
		addAction("read the directory in", func(s *state, i *instance) { i.mergeTerm(s.directoryTerm, s.directoryRank) })
		addAction("let the directory read", func(s *state, i *instance) {
			s.directoryTerm, s.directoryRank = max(s.directoryTerm, i.knownTerm), max(s.directoryRank, i.knownRank)
		})
		addAction("send with the token to", func(s *state, i *instance) { e.sendAction(s, i, true) })
		addAction("send without the token to", func(s *state, i *instance) { e.sendAction(s, i, false) })
		for sender := range maxInstanceCount {
			addAction(fmt.Sprint("send the token of ", sender, " to"), func(s *state, i *instance) {
				if from := &s.instances[sender]; from.id != 0 && e.getMembership(from).IsServing() {
					i.mergeTerm(from.grant.Term, from.grantRank)
				}
			})
		}
	}
	return actions
}

// addInstance draws an ID for added, unless it has one.
func (s *state) addInstance(added instance) {
	if index := slices.IndexFunc(s.instances[:], func(i instance) bool { return i.id == 0 }); index >= 0 {
		if added.id == 0 {
			added.id = uint64(index + 1)
		}
		s.instances[index] = added
	}
}

// startOldDisk is enabled only after the growth. Two running copies of one node's disk are indistinguishable.
func (s *state) startOldDisk() {
	if s.saved.grant.IsSingleNode && !s.instances[0].isSingleNode && s.instances[0].grantRank > 1 {
		s.addInstance(instance{disk: s.saved, id: s.saved.grant.ID, isSingleNode: true})
	}
}

func (e experiment) proposeGrant(s *state, i *instance, isSingleNode bool) {
	if e.getMembership(i) == membership.Superseded || i.proposal.Term != 0 || s.proposalCount == maxGrantCount {
		return
	}
	now := time.UnixMilli(int64(100 * s.proposalCount))
	if e.hasFrozenClock {
		now = time.UnixMilli(0)
	}
	expected := membership.Grant{Cell: cellName, Instance: membership.Instance{ID: i.id}, IsSingleNode: isSingleNode}
	if change, isNeeded := i.getAuthority().BuildGrant(expected, now); isNeeded {
		s.proposalCount++
		i.isSingleNode, i.proposal, i.replacedTerm, i.proposalRank = isSingleNode, change.Grant, change.ReplacedTerm, s.proposalCount
	}
}

func (e experiment) commitGrant(s *state, i *instance) {
	if i.proposal.Term == 0 {
		return
	}
	isSkipped := e.omitsGrowthTerm && i.proposal.Instance == i.grant.Instance
	if !isSkipped {
		i.applyChange(membership.Change{Key: key, Grant: i.proposal, ReplacedTerm: i.replacedTerm})
	}
	if i.grant == i.proposal || isSkipped {
		i.grantRank, i.knownRank, s.latestRank = i.proposalRank, max(i.knownRank, i.proposalRank), max(s.latestRank, i.proposalRank)
	}
	i.proposal, i.replacedTerm, i.proposalRank = membership.Grant{}, 0, 0
}

// sendAction without the token is the first request to a server, or a batch on a stream that is open already.
func (e experiment) sendAction(s *state, i *instance, hasToken bool) {
	authority := i.getAuthority()
	held := authority.IssueToken(cellName, s.sourceTerm)
	if hasToken {
		if authority.IsNewTerm(held) {
			i.mergeTerm(held.Term, 0)
		}
		i.knownRank = max(i.knownRank, s.sourceRank)
	}
	if !e.getMembership(i).IsServing() {
		return
	}
	if i.knownRank > i.grantRank {
		s.failure = acknowledgesAfterNotice
		return
	}
	highest := membership.HighestTokens{held.GetLineage(): held}
	if !highest.AcceptToken(authority.IssueToken(cellName, i.grant.Term)) && !e.omitsSourceCheck {
		return
	}
	switch {
	case i.grantRank < s.sourceRank:
		s.failure = sourceReturns
	case i.grantRank < s.latestRank && e.reportsException:
		s.failure = earlierAcknowledges
	}
	s.sourceTerm, s.sourceRank = highest[held.GetLineage()].Term, i.grantRank
}

func (e experiment) checkLatestInstance(s *state) {
	for index := range s.instances {
		if i := &s.instances[index]; i.grantRank == s.latestRank && i.grant.ID == i.id && e.getMembership(i) == membership.Superseded {
			s.failure = latestIsSuperseded
		}
	}
}
