package recorder

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

const (
	batchInterval       = 10 * time.Millisecond
	maxBatchActions     = 2000
	maxInFlightRequests = 8
	heartbeatInterval   = time.Second
	slowRequestDuration = 100 * time.Millisecond
	// One batch in reorderPeriod holds an action back for the next batch, and one repeats an earlier action.
	reorderPeriod = 8
)

// generator commits the actions of one cluster. simulator.Cluster documents its methods.
type generator interface {
	Next(commitTime int64) simulator.Commit
	IsPopulated() bool
	CanStop() bool
}

// Source sends the actions of one cluster, as its agent would. It never sends a request again once that is
// acknowledged, so an acknowledged action that the cell loses stays lost.
type Source struct {
	recorder *Recorder
	name     string
	cluster  generator
	// weight is the cluster's fraction of the fleet's rate.
	weight float64

	mutex    sync.Mutex
	random   *rand.Rand
	record   history.Cluster
	schedule schedule
	// delayed goes into the next batch. withheld is the action that is missing while a gap is open.
	delayed       []action.Action
	withheld      *action.Action
	isGapRequired bool
	duplicate     *action.Action
	// completeVersion is lastVersion, or its predecessor while a snapshot lacks its last part.
	completeVersion int64
	// lastVersion is the newest action, and chainEnd the newest one that will be evaluated.
	lastVersion, chainEnd int64
	lastHeartbeatTime     time.Duration
	unacknowledgedCount   int
	sendError             error
	isStopped, isSilent   bool
}

type sourceProgress struct {
	actionCount, violationCount, unacknowledgedCount int
	lastVersion                                      int64
	hasBacklog                                       bool
	sendError                                        string
}

func newSource(recorder *Recorder, name string, cluster generator, weight float64, seed uint64) *Source {
	return &Source{
		recorder: recorder,
		name:     name,
		cluster:  cluster,
		weight:   weight,
		random:   rand.New(rand.NewPCG(seed, 0)),
		record:   history.Cluster{DueTimes: map[int64]time.Duration{}},
	}
}

// Name returns the name of the cluster.
func (s *Source) Name() string { return s.name }

func (s *Source) sendActions(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	inFlight := semaphore.NewWeighted(maxInFlightRequests)
	for inFlight.Acquire(ctx, 1) == nil {
		batch, actionCount := s.buildBatch(s.recorder.Now())
		requests.Go(func() {
			defer inFlight.Release(1)
			if len(batch) > 0 {
				s.sendBatch(ctx, batch, actionCount)
			}
		})
		if len(batch) < maxBatchActions/2 {
			time.Sleep(batchInterval)
		}
	}
}

// buildBatch returns the next request in random order, and the number of actions that it sends for the first time.
func (s *Source) buildBatch(now time.Duration) (batch []action.Action, actionCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch, s.delayed = s.delayed, nil
	delayedCount := len(batch)
	for len(batch) < maxBatchActions && s.hasDueAction(now) {
		next := s.commitAction(s.schedule.takeDueTime(now))
		if s.isGapRequired {
			s.isGapRequired, s.withheld = false, new(next)
		} else {
			batch = append(batch, next)
		}
	}
	if len(batch) > delayedCount+1 && s.random.IntN(reorderPeriod) == 0 {
		s.delayed = append(s.delayed, batch[delayedCount])
		batch = append(batch[:delayedCount], batch[delayedCount+1:]...)
	}
	if s.withheld != nil {
		s.record.Sent.Raise(now, s.withheld.PrevVersion)
	} else {
		s.record.Sent.Raise(now, s.completeVersion)
	}

	actionCount = len(batch)
	if actionCount > 0 && s.random.IntN(reorderPeriod) == 0 {
		if s.duplicate != nil {
			batch = append(batch, *s.duplicate)
		}
		s.duplicate = new(batch[0])
	}
	if now-s.lastHeartbeatTime >= heartbeatInterval && !s.hasDueAction(now) && !s.isSilent {
		s.lastHeartbeatTime = now
		batch = append(batch, action.Action{Cluster: s.Name(), Version: s.lastVersion, Body: &action.Heartbeat{}})
	}
	s.random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	return batch, actionCount
}

func (s *Source) hasDueAction(now time.Duration) bool {
	if s.isStopped {
		return !s.cluster.CanStop()
	}
	return !s.cluster.IsPopulated() || s.schedule.hasDueAction(now)
}

func (s *Source) commitAction(dueTime time.Duration) action.Action {
	commit := s.cluster.Next(s.recorder.start.Add(dueTime).UnixNano())
	s.recordCommit(&commit, dueTime)
	return commit.Action
}

func (s *Source) recordCommit(commit *simulator.Commit, dueTime time.Duration) {
	s.unacknowledgedCount++
	version := commit.Action.Version
	if snapshot, isSnapshot := commit.Action.Body.(*action.Snapshot); !isSnapshot || snapshot.Part+1 >= snapshot.Parts {
		s.completeVersion = version
	}
	if version == s.lastVersion {
		return // A further part of a snapshot.
	}
	s.record.Expected.Append(version, history.Verdict{Outcome: commit.Outcome, Rules: commit.Rules})
	if commit.Outcome == api.OutcomeViolation {
		s.record.DueTimes[version] = dueTime
	}
	if commit.Action.Body.Kind() == action.KindSnapshot && version > s.chainEnd+1 {
		s.record.LostWindows = append(s.record.LostWindows, api.VersionRange{From: s.chainEnd + 1, To: version - 1})
	}
	s.lastVersion = version
	if commit.Outcome != api.OutcomeUnchecked {
		s.chainEnd = version
	}
}

func (s *Source) sendBatch(ctx context.Context, batch []action.Action, actionCount int) {
	start := s.recorder.Now()
	err := s.recorder.client.Send(ctx, batch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.sendError = err
		return
	}
	s.unacknowledgedCount -= actionCount
	highestVersion := int64(0)
	for index := range batch {
		highestVersion = max(highestVersion, batch[index].Version)
	}
	now := s.recorder.Now()
	s.record.Acknowledged.Raise(now, highestVersion)
	if now-start >= slowRequestDuration {
		s.record.SlowRequests = append(s.record.SlowRequests, history.Interval{Start: start, End: now})
	}
}

func (s *Source) getProgress() sourceProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := sourceProgress{
		actionCount: len(s.record.Expected.Versions), violationCount: len(s.record.DueTimes),
		unacknowledgedCount: s.unacknowledgedCount, lastVersion: s.lastVersion,
		hasBacklog: s.hasDueAction(s.recorder.Now() - 10*batchInterval),
	}
	if s.sendError != nil {
		progress.sendError = s.sendError.Error()
	}
	return progress
}

// chooseRange returns the versions of about actionCount consecutive actions. Most ranges are among the newest
// actions, where a wrong answer is most likely, and some end beyond the newest.
func (s *Source) chooseRange(actionCount int) api.VersionRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	versions := s.record.Expected.Versions
	if len(versions) == 0 {
		return api.VersionRange{From: 1, To: 1}
	}
	distance := rand.IntN(min(len(versions), []int{2, 64, 4096, len(versions)}[rand.IntN(4)]))
	lastIndex := len(versions) - 1 - distance
	return api.VersionRange{From: versions[max(0, lastIndex-actionCount)], To: versions[lastIndex] + rand.Int64N(2)}
}
