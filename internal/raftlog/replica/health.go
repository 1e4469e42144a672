package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	// healthPenalty is how long a node stays unhealthy after its disk or network has recovered, so that a flapping
	// node does not get leaderships back between its failures.
	healthPenalty = 2100 * time.Millisecond
	// partialPartitionTicks is how long a node may have fewer connections than a peer before it is unhealthy.
	// Nodes notice a third node's failure up to two ticks apart.
	partialPartitionTicks = 4
)

// health decides whether this node should lead.
type health struct {
	mayLead, isDraining bool
	unhealthyUntilTick  int64
	underconnectedTicks int64
	// connectedCount leaves out the impaired links.
	connectedCount uint64
	isDiskSlow     bool
	// wasCongested is traits.WasCongested.
	wasCongested bool
}

// SetMayLead says whether the caller has caught up; initially false. Otherwise it leads only while no peer can.
func (s *Set) SetMayLead(mayLead bool) { s.health.mayLead = mayLead }

// isReady reports whether this node has caught up. It can be unhealthy all the same, because of a recent failure.
func (s *Set) isReady() bool {
	_, isMember := s.newestMembership.findMember(s.options.Name)
	return isMember && s.health.mayLead && len(s.state.Floors) == 0
}

func (s *Set) isHealthy() bool { return s.isReady() && s.tickCount >= s.health.unhealthyUntilTick }

// computeFitness orders the candidates of an election: the healthy ones first, then those that are ready.
func computeFitness(isHealthy, isReady bool) uint64 {
	return encodeBool(isHealthy) + encodeBool(isReady)
}

func (s *Set) isDiskSlow() bool { return s.log.GetWriteAge() >= s.options.SlowDiskTimeout }

func (s *Set) isHeard(p *peer) bool { return s.tickCount-p.heardAtTick < s.history.silenceTicks }

// isConnected reports whether messages currently pass to p and back.
func (s *Set) isConnected(p *peer) bool { return s.isHeard(p) && p.heartbeat.hearsRecipient }

// isReachable reports whether name is this node or a connected peer.
func (s *Set) isReachable(name string) bool {
	p := s.getPeer(name)
	return name == s.options.Name || (p != nil && s.isConnected(p))
}

func (s *Set) updateHealth() {
	h := &s.health
	h.connectedCount = 0
	var highestPeerCount uint64
	for _, p := range s.peers {
		p.readyTicks++
		if !p.heartbeat.isReady {
			p.readyTicks = 0
		}
		p.healthyTicks++
		if !s.isConnected(p) || !p.heartbeat.isHealthy {
			p.healthyTicks = 0
		}
		s.tickLink(p)
		if s.isWellConnected(p) {
			h.connectedCount++
		}
		if s.isConnected(p) {
			highestPeerCount = max(highestPeerCount, p.heartbeat.connectedCount)
		}
	}
	// If only the link between two nodes is cut, each keeps its quorum but cannot follow the groups that the other
	// leads. Both then yield to a node that reaches everyone.
	h.underconnectedTicks++
	if h.connectedCount >= highestPeerCount {
		h.underconnectedTicks = 0
	}
	if isSlow := s.isDiskSlow(); isSlow != h.isDiskSlow {
		h.isDiskSlow = isSlow
		if isSlow {
			s.logger.Warn("a log write is slow or failing", "age", s.log.GetWriteAge(), "error", s.log.GetWriteError())
		}
	}
	if h.isDiskSlow || h.underconnectedTicks >= s.scaleTicks(partialPartitionTicks) || !s.groups[ControlGroup].isQuorumConnected() {
		h.unhealthyUntilTick = max(h.unhealthyUntilTick, s.tickCount+s.countTicks(healthPenalty))
	}
}

func (g *group) isQuorumConnected() bool { return g.set.isMajorityConnected(g.voters) }

// isMajorityConnected reports whether this node and its connected peers include a majority of voters.
func (s *Set) isMajorityConnected(voters []string) bool {
	count := 0
	for _, name := range voters {
		if s.isReachable(name) {
			count++
		}
	}
	return 2*count > len(voters)
}

func (s *Set) sendHeartbeats() {
	h := heartbeat{connectedCount: s.countFastLinks(), membershipVersion: s.newestMembership.Version, tick: uint64(s.tickCount)}
	// When all disks slow down at once, a leader must know that of its peers before it notices its own.
	h.isReady = s.isReady() && s.log.GetWriteAge() < s.options.SlowDiskTimeout/2
	h.isHealthy = h.isReady && s.isHealthy()
	for _, g := range s.groups {
		if g.role == raft.StateLeader {
			h.ledGroups = append(h.ledGroups, uint64(g.id))
		}
	}
	for _, p := range s.peers {
		h.hearsRecipient, h.isLinkImpaired, h.echoedTick = s.isHeard(p), s.isLinkImpaired(p), p.heartbeat.tick
		e := s.reserveItem(p, platform.LaneConsensus, 2*len(h.ledGroups))
		e.heartbeats = append(e.heartbeats, h)
		// A peer that was down when this node was added sends it nothing, until it learns of the new members.
		if !h.hearsRecipient && s.newestMembership.Version > 1 && s.tickCount%electionTicks == 0 {
			s.sendNotice(p, notice{Membership: s.newestMembership})
		}
	}
}

func (s *Set) handleHeartbeat(p *peer, h heartbeat) {
	for _, g := range s.groups {
		// A leader that has stepped down or restarted need not be waited for.
		id := uint64(g.id)
		if g.leadership.Leader == p.name && slices.Contains(p.heartbeat.ledGroups, id) && !slices.Contains(h.ledGroups, id) {
			g.election.resignedLeadership = g.leadership
			g.expireLease()
		}
	}
	s.recordRoundTrip(p, h)
	s.detectClockLoss(p, h)
	p.heartbeat = h
	p.isProbing = false
	// A peer that missed a membership change needs the new members' addresses in order to answer a new leader.
	if h.membershipVersion < s.newestMembership.Version {
		s.sendNotice(p, notice{Membership: s.newestMembership})
	}
}
