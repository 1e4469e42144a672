package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// lastingWaitDelay exceeds the round trips of a recovery whose peers are all running.
	lastingWaitDelay   = time.Second
	waitingLogInterval = 9 * time.Second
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
		if absent := slices.DeleteFunc(slices.Clone(g.voters), s.isReachable); len(absent) > 0 {
			return WaitForFloor, absent
		}
		return WaitForFloor, []string{s.state.Floors[g.id].Holder}
	}
	return "", nil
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
		if p.wait != nil && hasLeaderlessGroup && s.tickCount-p.probedAtTick < s.convertToTicks(lastingWaitDelay) {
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
	wait := s.getWait()
	if wait == nil {
		s.waitingTicks = 0
		return
	}
	s.waitingTicks++
	if s.waitingTicks%s.countTicks(waitingLogInterval) == s.convertToTicks(lastingWaitDelay) {
		s.logger.Warn("this node cannot take part in the cell", "reason", wait.Reason, "cause", wait.Describe())
	}
}

// ForceRecovery ends this node's wait. Entries that only the awaited peers hold, or held, are lost.
func (s *Set) ForceRecovery() error {
	wait := s.getWait()
	switch {
	case wait == nil:
		return errors.New("this node is not waiting for any peer")
	case wait.Reason == WaitForFormation:
		return fmt.Errorf("this node has no log and has found no cell; a new cell needs the peers %q", wait.Peers)
	case wait.Reason == WaitAfterMajorityLoss:
		s.acceptMajorityLoss()
		return nil
	case wait.Reason == WaitForReports && !s.round.HasMajority(),
		wait.Reason == WaitForFloor && !s.groups[ControlGroup].isQuorumConnected():
		return fmt.Errorf("without the peers %q this node reaches no majority; start them or restore a backup", wait.Peers)
	}
	s.logger.Warn("recovery was forced; entries that only the awaited peers hold are lost", "peers", wait.Peers)
	s.state.ForcedRecoveryID = s.environment.Random.Uint64() | 1
	s.stepDownEverywhere()
	// Their logs can contradict the cell's from now on, so they are refused until their data directories are emptied.
	for _, name := range wait.Peers {
		if name != s.options.Name {
			s.state.Incarnations.Revoke(name)
		}
	}
	if wait.Reason == WaitForReports {
		if s.state.ShutdownRecord != nil { // A record has ended its incarnation.
			s.state.ShutdownRecord = nil
			s.state.Incarnations.Advance(s.options.Name, s.environment.Random.Uint32())
		}
		s.adoptRoundOutcome()
		s.finishRecovery()
		return nil
	}
	clear(s.state.Floors)
	s.saveState()
	return nil
}

// acceptMajorityLoss lets the next complete round take its floors from the logs that remain. It revokes no peer,
// because none has an entry beyond those.
func (s *Set) acceptMajorityLoss() {
	s.logger.Warn("recovery was forced; entries that only the damaged nodes held are lost", "nodes", s.damagedNodes)
	s.state.ForcedRecoveryID = s.environment.Random.Uint64() | 1
	s.acceptedDamagedNodes = s.damagedNodes
	s.damagedNodes = nil
	s.state.HasLostWrites = false
	s.saveState()
}

// hasUnacceptedLoss reports whether the round shows a majority's loss with a node that ForceRecovery did not name.
func (s *Set) hasUnacceptedLoss() bool {
	return slices.ContainsFunc(s.round.FindMajorityLoss(), func(name string) bool { return !slices.Contains(s.acceptedDamagedNodes, name) })
}

func newRevocationError(name string) error {
	return fmt.Errorf("recovery was forced without node %q, whose log may now contradict the cell's; "+
		"empty its data directory and start it again", name)
}
