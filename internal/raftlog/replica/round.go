package replica

import "github.com/to-harbor/plimsoll/internal/raftlog/recovery"

// probe asks a peer for its state. Its header has already fenced the sender's earlier incarnations there.
type probe struct {
	// RoundID excludes the answers to earlier rounds, also those of an earlier process with the same incarnation.
	RoundID uint64 `json:"round_id"`
	// Wait lets the recipient page for the sender, whose empty disk may hold no receiver.
	Wait *Wait `json:"wait,omitempty"`
}

// answer replies to a probe. A node that has no cell sets Settings, and any other node sets Cell and Report.
type answer struct {
	RoundID  uint64          `json:"round_id"`
	Settings cellSettings    `json:"settings,omitzero"`
	Cell     *cell           `json:"cell,omitempty"`
	Report   recovery.Report `json:"report,omitzero"`
}

// startRound discards the reports so far. The same round serves a recovery, a floor check and a shutdown.
func (s *Set) startRound() {
	s.round = recovery.NewRound(s.options.Name, s.getReport())
	s.round.SetKnownPeers(append(s.getConfiguredNames(), s.newestMembership.getVoters()...))
	s.roundID = s.environment.Random.Uint64()
}

func (s *Set) endRound() {
	s.round = nil
	s.damagedNodes, s.acceptedDamagedNodes = nil, nil
}

func (s *Set) sendProbes() {
	if s.round == nil && s.state.Cell != nil {
		return
	}
	request := &probe{RoundID: s.roundID, Wait: s.getLastingWait()}
	for _, p := range s.peers {
		s.sendNotice(p, notice{Probe: request})
	}
}

// answerProbe answers once the reported state and the prober's incarnation are durable. A floor from a position that
// a power cut could take back might never be reached.
func (s *Set) answerProbe(p *peer, received probe) {
	p.wait, p.probedAtTick = received.Wait, s.tickCount
	p.isProbing = true
	// Two nodes that shut down together must not count on each other as witnesses.
	// An unreadable log must not count as an empty one.
	if p.isAnswerPending || s.hasLeftRaft() || s.unreadable != nil {
		return
	}
	s.writeAndSend()
	reply := answer{RoundID: received.RoundID, Cell: s.state.Cell}
	if s.state.Cell == nil {
		reply.Settings = s.getCellSettings()
	} else {
		reply.Report = s.getReport()
	}
	p.isAnswerPending = true
	s.log.Sync(func() {
		p.isAnswerPending = false
		s.sendNotice(p, notice{Answer: &reply, Membership: s.newestMembership})
	})
}

func (s *Set) handleAnswer(name string, sender header, received answer) {
	switch {
	case received.RoundID != s.roundID:
	case s.unreadable != nil:
		s.addUnreadableLogReport(name, received)
	case s.state.Cell == nil && received.Cell == nil:
		s.addInitialMember(name, received.Settings)
	case s.state.Cell == nil && s.isUndoingRestore(received.Cell, sender.Incarnations):
		s.refuseUnrestoredPeer(name)
	case s.state.Cell == nil:
		s.joinCell(received.Cell, sender.Incarnations)
	case len(received.Report.Groups) != len(s.groups): // The peer has no cell yet.
	case s.round != nil:
		if p := s.getPeer(name); p != nil {
			p.report, p.reportedAtTick = received.Report, s.tickCount
		}
		s.round.AddReport(name, received.Report)
		s.evaluateRound()
	}
}

// tickSoleRound evaluates the recovery round of a cell of one, which no answer does.
func (s *Set) tickSoleRound() {
	if !s.state.IsRecovered && s.round != nil && len(s.peers) == 0 {
		s.evaluateRound()
	}
}

func (s *Set) evaluateRound() {
	s.round.AddReport(s.options.Name, s.getReport())
	switch {
	case s.hasLeftRaft():
		s.evaluateShutdownRound()
	case s.state.IsRecovered:
		s.evaluateFloorCheck()
	default:
		s.evaluateRecoveryRound()
	}
}

// waitAfterMajorityLoss keeps the evidence for the status. The next tick asks again, in case an operator has put a
// disk back or has accepted the loss on another node.
func (s *Set) waitAfterMajorityLoss() {
	s.damagedNodes = s.round.FindMajorityLoss()
	s.damageFoundAtTick = s.tickCount
	s.dependsOnRemainingLogs = true
	s.startRound()
}
