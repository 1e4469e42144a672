package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
	"github.com/to-harbor/plimsoll/internal/raftlog/wal"
)

// electionTicks is the number of ticks in Options.ElectionTimeout. Timers count ticks rather than time, so that a
// node that resumes after a pause reads its peers' messages before it declares them failed.
const electionTicks = 6

// Set is one node's replicas of all groups.
type Set struct {
	options     Options
	environment platform.Platform
	logger      *slog.Logger
	log         *wal.Log
	proof       *proofFile
	groups      []*group

	state nodeState
	// header is the encoded start of every message, derived from state.
	header []byte
	// paddingNotice is the result of encodePaddingNotice.
	paddingNotice []byte
	// checkpoint is the caller's checkpoint, which is verified when this node learns its cell.
	checkpoint Positions
	// initialPeerSettings holds the answers of the peers that have no cell either.
	initialPeerSettings map[string]cellSettings
	// round is not nil while this node has a cell and recovers, checks its vote floors or looks for witnesses of its
	// shutdown. roundID also identifies the probes of a node that has no cell.
	round   *recovery.Round
	roundID uint64
	// verifiedRecord is set from when witnesses confirm the shutdown record until the recovery ends. It is not stored.
	verifiedRecord *recovery.ShutdownRecord
	// damagedNodes is the majority's loss that a round found at damageFoundAtTick. acceptedDamagedNodes is the one that
	// ForceRecovery has accepted.
	damagedNodes, acceptedDamagedNodes []string
	damageFoundAtTick                  int64
	waitingTicks                       int64
	// trackedWait is the last wait that trackWait saw. It has been unchanged since waitChangedAtTick.
	trackedWait       *Wait
	waitChangedAtTick int64
	// dependsOnRemainingLogs is set from a majority's loss or a forced recovery until this node has caught up with the
	// logs that remained. ForceRecovery revokes no peer meanwhile. It is not stored, so a restart overrides it.
	dependsOnRemainingLogs bool
	// unreadable is not nil while log is a substitute in memory.
	unreadable *unreadableLog
	// shutdown is nil until Shutdown is called.
	shutdown *shutdown

	// peers is sorted by name.
	peers []*peer
	// newestMembership is the newest committed one that this node has heard of, which its groups may not have yet.
	newestMembership Membership
	// formerMembers has the removed nodes that have recently announced an older membership, by name.
	formerMembers map[string]formerMember
	health        health
	history       stallHistory
	relay         relayState
	requests      requestTable

	tickCount int64
	// tickTimes has Clock.Elapsed at each recent tick, indexed by the tick modulo its length.
	tickTimes [256]time.Duration
	// soleRecoveryTick is the first tick at which a recovery without peers may finish.
	soleRecoveryTick      int64
	nextCheckpointRequest int64
	nextCatchUpRead       time.Duration
	// unsynced holds the Raft messages that must wait for the log writes of the next flush.
	unsynced []unsyncedMessages
	// These count the messages and the membership changes that wait for any log write.
	unsyncedMessageCount, unsyncedMembershipCount int
	// While unsyncedIncarnationCount is not 0, the node sends nothing. If peers learned an incarnation that a power cut
	// then took back, a new node would look as if it had lost writes, and a shutdown record as if it were outdated.
	unsyncedIncarnationCount int
	// isSavedAsDamaged is set while the last saved state has a floor or lost writes. unsyncedRepairCount counts the
	// writes that end such a state: until they are synced, a power cut leaves this node damaged again.
	isSavedAsDamaged    bool
	unsyncedRepairCount int

	isFlushScheduled       bool
	isCommitNoticeTimerSet bool
	hasFailed              bool
}

// Open reads the log and moves it up to options.Checkpoint.
func Open(environment platform.Platform, options Options) (*Set, error) {
	options.applyDefaults()
	if options.Name == "" || options.GroupCount < 1 {
		return nil, fmt.Errorf("a replica needs a name and at least 1 group, got %q and %d", options.Name, options.GroupCount)
	}
	if options.ElectionTimeout < minElectionTimeout {
		return nil, fmt.Errorf("the election timeout is %v, but must be at least %v", options.ElectionTimeout, minElectionTimeout)
	}
	proof, err := openProofFile(environment)
	if err != nil {
		return nil, fmt.Errorf("open the restart proof: %w", err)
	}
	s := &Set{
		options: options, environment: environment, logger: options.Logger, proof: proof,
		initialPeerSettings: map[string]cellSettings{},
		formerMembers:       map[string]formerMember{},
		history:             stallHistory{silenceTicks: electionTicks, baseTicks: electionTicks},
		requests:            requestTable{byID: map[uint64]*request{}},
	}
	s.paddingNotice = s.encodePaddingNotice()
	s.log, err = openLog(environment, s.getLogOptions())
	if wal.IsUnreadable(err) && len(s.getConfiguredNames()) > 1 {
		err = s.openSubstituteLog(err)
	}
	if err == nil {
		err = s.loadState()
	}
	if err != nil {
		return nil, errors.Join(err, proof.file.Close())
	}
	return s, nil
}

func (s *Set) getLogOptions() wal.Options {
	return wal.Options{
		Directory: s.options.Directory, GroupCount: s.options.GroupCount,
		SegmentBytes: s.options.SegmentBytes, CacheBytes: s.options.CacheBytes, AfterSync: s.proof.write,
	}
}

// Start handles LaneConsensus, LaneControl and LaneEntries, and from then on keeps Network.SetPeers up to date.
func (s *Set) Start() {
	for lane := range replicationLaneCount {
		s.environment.Network.Handle(lane, s.handleMessage)
	}
	s.roundID = s.environment.Random.Uint64()
	if !s.state.HasLostWrites && len(s.options.Peers) > 0 {
		s.soleRecoveryTick = s.countTicks(soleRecoveryDelay)
	}
	switch {
	case s.state.IsRecovered:
		s.saveState()
		s.activate()
	case s.state.ShutdownRecord != nil:
		// The check runs under the old incarnation. A new one could overtake the later incarnation that it looks for.
		s.saveState()
		s.updatePeers()
		s.startRound()
	default:
		s.beginRecovery(nil)
	}
	s.watchStallFile()
	s.environment.Loop.Post(s.tick)
}

// Close closes the log files. The loop and its workers must have stopped.
func (s *Set) Close() error { return errors.Join(s.log.Close(), s.proof.file.Close()) }

// isActive reports whether this node takes part in Raft.
func (s *Set) isActive() bool { return s.state.IsRecovered && !s.hasFailed && !s.hasLeftRaft() }

func (s *Set) activate() {
	s.updatePeers()
	for _, name := range s.getConfiguredNames() {
		if _, isMember := s.newestMembership.findMember(name); !isMember {
			s.logger.Warn("a configured peer is not a member of the cell, and is ignored until it is added", "peer", name)
		}
	}
	for _, g := range s.groups {
		g.expireLease()
	}
}

func (s *Set) fail(err error) {
	if s.hasFailed {
		return
	}
	s.stepDownEverywhere()
	s.hasFailed = true
	s.environment.Loop.Post(func() { s.options.OnFailure(err) })
}

func (s *Set) getTickInterval() time.Duration { return s.options.ElectionTimeout / electionTicks }

// convertToTicks returns at least two ticks, the first of which may end at once.
func (s *Set) convertToTicks(duration time.Duration) int64 {
	return max(int64(duration/s.getTickInterval()), 2)
}

// countTicks converts a duration that must not shrink with the election timeout. The result is at least three election
// timeouts, so that it also outlasts an election when Options.ElectionTimeout is long.
func (s *Set) countTicks(duration time.Duration) int64 {
	return max(s.convertToTicks(duration), 3*electionTicks)
}

func (s *Set) tick() {
	s.environment.Loop.PostAfter(s.getTickInterval(), s.tick)
	s.tickCount++
	s.tickTimes[s.tickCount%int64(len(s.tickTimes))] = s.environment.Clock.Elapsed()
	if s.isActive() {
		s.history.baseTicks = s.computeBaseTicks()
		s.expireStalls()
		s.updateHealth()
		for _, g := range s.groups {
			g.tick()
		}
		s.sendHeartbeats()
		s.tickRelay()
		s.announceCommits()
		s.tickFloorCheck()
	}
	s.tickGrowthCheck()
	s.tickUnreadableLog()
	if !s.hasFailed {
		s.tickSoleRound()
		s.tickWait()
		s.tickRemoval()
		s.sendProbes()
	}
	s.tickShutdown()
	s.checkRequestTimers()
	s.flush()
}

// scheduleFlush flushes after the callbacks that are already queued on the loop, which batches their work.
func (s *Set) scheduleFlush() {
	if !s.isFlushScheduled {
		s.isFlushScheduled = true
		s.environment.Loop.Post(func() {
			s.isFlushScheduled = false
			s.flush()
		})
	}
}

// flush carries out what Raft has decided, and then calls the caller's callbacks.
func (s *Set) flush() {
	s.writeChanges()
	s.sendUrgentEnvelopes()
	for _, g := range s.groups {
		g.announceChanges()
	}
	s.requests.runCallbacks()
}

// writeAndSend leaves every outbox empty.
func (s *Set) writeAndSend() {
	s.writeChanges()
	s.sendEnvelopes()
}

func (s *Set) writeChanges() {
	for _, g := range s.groups {
		for g.isDirty {
			g.isDirty = false
			g.sendRequests()
			g.serveRequests()
			g.processReady()
		}
	}
	if unsynced := s.unsynced; len(unsynced) > 0 {
		s.unsynced = nil
		s.log.Sync(func() {
			for _, messages := range unsynced {
				messages.deliver()
			}
		})
	}
	s.log.Flush()
}
