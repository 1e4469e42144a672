package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

const (
	// lastingWaitDelay exceeds the round trips of a recovery whose peers are all running.
	lastingWaitDelay   = time.Second
	waitingLogInterval = 9 * time.Second
	// waitIDBitCount keeps the sum of a wait's ID and a time in milliseconds exact as a JSON number.
	waitIDBitCount = 52
)

// WaitReason says why a node cannot take part in its cell.
type WaitReason string

// The reasons.
const (
	// WaitForFormation: the node has no log, and has found no cell.
	WaitForFormation WaitReason = "formation"
	// WaitForReports: the node cannot prove its disk, and the awaited peers may hold entries that it has forgotten.
	WaitForReports WaitReason = "unproven-disk"
	// WaitForFloor: no reachable log has the entries that the node may have acknowledged.
	WaitForFloor WaitReason = "vote-floor"
	// WaitAfterMajorityLoss: the named nodes have lost writes, and may have held every copy of a committed entry.
	WaitAfterMajorityLoss WaitReason = "lost-writes"
)

// Wait says for whom a node waits.
type Wait struct {
	Node   string     `json:"node"`
	Reason WaitReason `json:"reason"`
	// Peers is sorted and not empty.
	Peers []string `json:"peers"`
}

// Describe tells an operator the cause and the remedy.
func (w Wait) Describe() string {
	peers := strings.Join(w.Peers, ", ")
	switch w.Reason {
	case WaitForFormation:
		return fmt.Sprintf("node %s has no log and waits for %s, to form or find its cell", w.Node, peers)
	case WaitAfterMajorityLoss:
		return fmt.Sprintf("node %s waits because too many disks have lost writes, including that of %s, and acknowledged actions may be "+
			"gone; put a disk back, restore a backup, or run 'plimsoll recover' on %[1]s", w.Node, peers)
	default:
		return fmt.Sprintf("node %s waits for %s, which may hold the only copy of acknowledged actions; start %[2]s, "+
			"or run 'plimsoll recover' on %[1]s", w.Node, peers)
	}
}

// getWait returns this node's wait, or nil.
func (s *Set) getWait() *Wait {
	reason, peers := s.findAwaitedPeers()
	if len(peers) == 0 || s.hasLeftRaft() {
		return nil
	}
	return &Wait{Node: s.options.Name, Reason: reason, Peers: peers}
}

// trackWait is getWait, and also records when the reason or the peers last changed.
func (s *Set) trackWait() *Wait {
	wait := s.getWait()
	if !reflect.DeepEqual(wait, s.trackedWait) {
		s.trackedWait, s.waitChangedAtTick = wait, s.tickCount
	}
	return wait
}

// GetWaitID returns Status.WaitID.
func (s *Set) GetWaitID() uint64 {
	wait := s.trackWait()
	if wait == nil {
		return 0
	}
	digest := sha256.Sum256(fmt.Appendln(nil, *wait, s.damagedNodes, s.getIncarnation(), s.waitChangedAtTick))
	return binary.BigEndian.Uint64(digest[:]) >> (64 - waitIDBitCount)
}

func (s *Set) findAwaitedPeers() (WaitReason, []string) {
	if s.state.Cell == nil {
		return WaitForFormation, s.getAwaitedInitialMembers()
	}
	if s.damagedNodes != nil {
		others := slices.DeleteFunc(slices.Clone(s.damagedNodes), func(name string) bool { return name == s.options.Name })
		if len(others) == 0 {
			return WaitAfterMajorityLoss, []string{s.options.Name}
		}
		return WaitAfterMajorityLoss, others
	}
	if !s.state.IsRecovered && s.round != nil {
		return WaitForReports, s.round.GetAwaitedPeers()
	}
	for _, g := range s.groups {
		if !g.isBlockedByFloor() {
			continue
		}
		// Any absent voter may have a log that reaches the floor. If none is absent, the holder cannot be elected.
		absent := slices.DeleteFunc(s.newestMembership.getVoters(), func(name string) bool {
			return name == s.options.Name || s.state.Incarnations.IsRevoked(name) || s.hasRecentReport(name)
		})
		if len(absent) > 0 {
			return WaitForFloor, absent
		}
		return WaitForFloor, []string{s.state.Floors[g.id].Holder}
	}
	return "", nil
}

// hasRecentReport is false for a peer whose disk is full or hung, although it may still send heartbeats.
func (s *Set) hasRecentReport(name string) bool {
	p := s.getPeer(name)
	return p != nil && p.report.Groups != nil && s.tickCount-p.reportedAtTick < s.countTicks(lastingWaitDelay)
}

// getLastingWait returns this node's wait once it has lasted longer than an ordinary start, and otherwise nil.
func (s *Set) getLastingWait() *Wait {
	if s.waitingTicks < s.convertToTicks(lastingWaitDelay) {
		return nil
	}
	return s.getWait()
}

// listLastingWaits returns this node's lasting wait, and those of its peers while it has no quorum itself.
func (s *Set) listLastingWaits() (waits []Wait) {
	if wait := s.getLastingWait(); wait != nil {
		waits = append(waits, *wait)
	}
	hasLeaderlessGroup := slices.ContainsFunc(s.groups, func(g *group) bool { return g.leadership.Leader == "" })
	for _, p := range s.peers {
		if hasLeaderlessGroup && s.isPeerWaiting(p) {
			waits = append(waits, Wait{Node: p.name, Reason: p.wait.Reason, Peers: slices.Clone(p.wait.Peers)})
		}
	}
	return waits
}

func (s *Set) tickWait() {
	// The evidence of a loss is current only while rounds complete. Otherwise a peer is missing, and the status names it.
	if s.tickCount-s.damageFoundAtTick > s.countTicks(2*lastingWaitDelay) {
		s.damagedNodes = nil
	}
	if s.state.IsRecovered && len(s.state.Floors) == 0 {
		s.dependsOnRemainingLogs = false
	}
	wait := s.trackWait()
	if wait == nil {
		s.waitingTicks = 0
		return
	}
	s.waitingTicks++
	if s.waitingTicks%s.countTicks(waitingLogInterval) == s.convertToTicks(lastingWaitDelay) {
		s.logger.Warn("this node cannot take part in the cell", "reason", wait.Reason, "cause", wait.Describe())
	}
}

func (s *Set) isPeerWaiting(p *peer) bool {
	return p.wait != nil && s.tickCount-p.probedAtTick < s.convertToTicks(lastingWaitDelay)
}
