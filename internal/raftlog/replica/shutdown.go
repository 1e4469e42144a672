package replica

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
)

const (
	// silenceTimeout is how long a voter must have been silent for a shutdown record to exclude it. After a record even
	// a process restart needs witnesses, so none is written for a peer that has only missed a few heartbeats.
	silenceTimeout = time.Second
	// witnessTimeout limits the round that looks for a witness quorum.
	witnessTimeout = time.Second
)

// ShutdownTimeout is how long a caller should wait for Shutdown. It leaves a second for the record's sync.
const ShutdownTimeout = silenceTimeout + witnessTimeout + time.Second

// shutdown is the progress of Set.Shutdown.
type shutdown struct {
	done          func()
	startedAtTick int64
	// record is set from when this node leaves Raft, and is written if a witness quorum answers by deadlineTick.
	record       *recovery.ShutdownRecord
	deadlineTick int64
	isFinished   bool
}

// Shutdown prepares an orderly stop and then calls done, after which the caller stops the loop. It may be called once.
//
// If a voter is silent, the node leaves Raft and writes a shutdown record, with which it can return after a reboot
// without that voter. Otherwise it takes one heartbeat interval and changes nothing.
func (s *Set) Shutdown(done func()) {
	s.shutdown = &shutdown{done: done, startedAtTick: s.tickCount, deadlineTick: s.tickCount + s.convertToTicks(silenceTimeout+witnessTimeout)}
	s.tickShutdown()
}

// hasLeftRaft reports whether a shutdown has ended this incarnation's votes, acknowledgements and answers.
func (s *Set) hasLeftRaft() bool { return s.shutdown != nil && s.shutdown.record != nil }

func (s *Set) tickShutdown() {
	switch {
	case s.shutdown == nil || s.shutdown.isFinished:
	case s.hasLeftRaft():
		if s.tickCount >= s.shutdown.deadlineTick {
			s.logger.Warn("no shutdown record was written, because too few peers have answered; after a reboot this node needs them all")
			s.finishShutdown()
		}
	case !s.isActive():
		s.finishShutdown()
	case !s.groups[ControlGroup].isQuorumConnected():
		// A node that has only just started needs a few heartbeats to be connected, and a witness may only have stalled.
		mayReconnect := s.wasMajorityHeardRecently() && s.tickCount < s.shutdown.deadlineTick
		if s.tickCount-s.shutdown.startedAtTick >= electionTicks && !mayReconnect {
			s.finishShutdown()
		}
	default:
		// A voter that has failed just now is as absent at the next start as one that failed long ago, so the node waits
		// until each voter has either been heard or been silent for silenceTimeout.
		quietest := s.findQuietestVoter()
		if quietest == nil || quietest.heardAtTick > s.shutdown.startedAtTick {
			s.finishShutdown()
		} else if s.tickCount-quietest.heardAtTick >= s.convertToTicks(silenceTimeout) {
			s.startShutdownRound(quietest.name)
		}
	}
}

// wasMajorityHeardRecently reports whether this node and the peers that it has heard within silenceTimeout are a majority.
func (s *Set) wasMajorityHeardRecently() bool {
	voters, heardCount := s.groups[ControlGroup].voters, 0
	for _, name := range voters {
		if p := s.getPeer(name); name == s.options.Name || p != nil && s.tickCount-p.heardAtTick < s.convertToTicks(silenceTimeout) {
			heardCount++
		}
	}
	return 2*heardCount > len(voters)
}

// findQuietestVoter returns the voting peer whose last heartbeat is the oldest, or nil in a cell of one.
func (s *Set) findQuietestVoter() (quietest *peer) {
	for _, name := range s.groups[ControlGroup].voters {
		if p := s.getPeer(name); p != nil && (quietest == nil || p.heardAtTick < quietest.heardAtTick) {
			quietest = p
		}
	}
	return quietest
}

func (s *Set) startShutdownRound(excludedPeer string) {
	s.stepDownEverywhere()
	s.shutdown.record = &recovery.ShutdownRecord{
		ExcludedPeer: excludedPeer, MembershipVersion: s.groups[ControlGroup].getMembership().Version,
	}
	s.shutdown.deadlineTick = min(s.shutdown.deadlineTick, s.tickCount+s.convertToTicks(witnessTimeout))
	s.startRound()
	s.sendProbes()
}

func (s *Set) evaluateShutdownRound() {
	record := s.shutdown.record
	if !s.state.IsRecovered || !s.round.HasWitnessQuorum(*record) {
		return
	}
	// With the proof, a disk from before the record could resume this incarnation, and a copy of the record outlive it.
	if err := s.proof.revoke(); err != nil {
		s.logger.Error("no shutdown record was written, because the restart proof cannot be erased", "error", err)
		s.finishShutdown()
		return
	}
	s.logger.Info("writing a shutdown record", "excluded_peer", record.ExcludedPeer)
	s.state.IsRecovered = false
	s.state.ShutdownRecord = record
	s.saveState()
	s.finishShutdown()
}

func (s *Set) finishShutdown() {
	s.shutdown.isFinished = true
	if !s.hasLeftRaft() {
		s.environment.Loop.Post(s.shutdown.done)
		return
	}
	s.endRound()
	s.log.Sync(func() { s.environment.Loop.Post(s.shutdown.done) })
}
