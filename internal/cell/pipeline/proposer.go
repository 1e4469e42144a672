package pipeline

import (
	"math"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/phasetrace"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	// The result interval is how long the leader gathers steps that nobody waits for. It proposes an urgent step at once.
	// A result costs every node's loop about as much as a batch does, so the interval grows with the number of clusters.
	minResultInterval        = 50 * time.Millisecond
	maxResultInterval        = 150 * time.Millisecond
	resultIntervalPerCluster = 250 * time.Microsecond
	// It goes on growing to maxQuietResultInterval for a cluster whose unpublished input weighs less than quietBytes, and
	// thus holds back no admission. The cluster reads current as long as that input is published within a second.
	maxQuietResultInterval = 300 * time.Millisecond
	quietBytes             = 32 << 10
	// An entry takes results that are not due until it has maxEarlyResults, and after that those due within
	// maxEarlyDuration. It takes none that nobody waits for beyond maxEntryResults. An alert waits behind the entry.
	maxEarlyResults  = 64
	maxEarlyDuration = 10 * time.Millisecond
	maxEntryResults  = 512
	// followerDelay is how much later than the leader a follower proposes, and how long the published position must
	// have stood still. A leader that evaluates slowly therefore costs no election.
	followerDelay = 30 * time.Millisecond
	// entryBytes is the size of its steps at which an entry takes no further result. Only a single large step exceeds it by much.
	entryBytes = 256 << 10
	// minOffloadedStepBytes is the size of steps from which encoding them takes longer than waking a worker.
	minOffloadedStepBytes = 32 << 10
	// maxOpenProposals bounds the entries that are proposed but not applied. Beyond it, steps merge into larger results.
	// While they have less than entryBytes together, the bound is maxSmallProposals, so that an alert need not wait.
	maxOpenProposals  = 4
	maxSmallProposals = 16

	notDue = time.Duration(math.MaxInt64)
)

// proposalState is a runner's part of the proposer.
type proposalState struct {
	// proposedStep is the last step of this attempt's proposals, each of which continues the one before. A rejection
	// starts a new attempt from the published position.
	proposedStep uint64
	attempt      int
	// urgentStep is the last step that someone waits for. The first unpublished one was ready at urgentAt.
	urgentStep uint64
	urgentAt   time.Duration
	// movedAt is when the published position last changed.
	movedAt time.Duration
	// scheduledIn is the queue that has the runner's valid element, which has the time scheduledAt, or nil.
	scheduledIn *dueQueue
	scheduledAt time.Duration
	// isInStormQueue says whether the runner was last scheduled in proposer.storming.
	isInStormQueue bool
	// isEncoding is set while a worker encodes steps of the runner, which later ones must not overtake.
	isEncoding bool
	storm      stormMeter
}

func (r *runner) restartProposals() {
	r.attempt++
	r.proposedStep = 0
}

func (r *runner) observeUrgency(step *localStep) {
	awaitedBytes := int64(0)
	if step.isAwaited {
		awaitedBytes = step.byteCount
	}
	r.storm.addStep(awaitedBytes, step.readyAt)
	if !step.isAwaited && r.outputBytes < entryBytes {
		return
	}
	for index := range step.result.Outcome.Epochs {
		if epoch := &step.result.Outcome.Epochs[index]; len(epoch.Evaluated) > 0 {
			phasetrace.Record(phasetrace.Evaluated, epoch.Cluster, epoch.Evaluated[len(epoch.Evaluated)-1])
		}
	}
	if r.urgentStep <= r.published.Step {
		r.urgentAt = step.readyAt
	}
	r.urgentStep = step.To.Step
}

// listUnproposedSteps returns the steps that can continue the published position or this node's open proposals.
func (r *runner) listUnproposedSteps() []localStep {
	if r.compared != r.published {
		return nil
	}
	proposedCount := max(r.proposedStep, r.published.Step) - r.published.Step
	return r.steps[min(proposedCount, uint64(len(r.steps))):]
}

// getDueTime returns when the runner should propose, and whether someone waits for that.
func (r *runner) getDueTime(isLeader bool) (dueAt time.Duration, isUrgent bool) {
	steps := r.listUnproposedSteps()
	if len(steps) == 0 || r.awaitsDisk() {
		return notDue, false
	}
	interval := r.pipeline.proposer.getResultInterval()
	if r.unpublished.weight < quietBytes {
		interval = r.pipeline.proposer.getQuietResultInterval()
	}
	dueAt, isUrgent = steps[0].readyAt+interval, r.urgentStep >= steps[0].To.Step
	delay, movedAt := followerDelay, r.movedAt
	switch {
	case isUrgent && r.storm.isStorming():
		dueAt, delay = min(steps[0].readyAt+stormInterval, r.getLateTime()), stormFollowerDelay
		// While the leader publishes other storms, this one may only be waiting for its turn.
		movedAt = max(movedAt, min(r.pipeline.proposer.stormMovedAt, movedAt+maxTurnLead))
	case isUrgent:
		dueAt = min(dueAt, r.urgentAt)
	}
	if isLeader {
		return dueAt, isUrgent
	}
	return max(dueAt, movedAt) + delay, isUrgent
}

// proposer proposes the runners' steps to the control log.
//
// Invariant: each runner with unproposed steps is scheduled unless it has isEncoding, and not later than it is due or was last served.
type proposer struct {
	pipeline *Pipeline
	// The queues are served in this order. storming has the urgent runners that are in a storm.
	urgent, regular, storming dueQueue
	// servedAt is when the last entry was filled. The runners that were due by then come before any that is added later.
	servedAt time.Duration
	// timerAt is the time of the earliest scheduled timer.
	timerAt time.Duration
	open    []*proposal
	// stormMovedAt is when the published position of a cluster in a storm last changed.
	stormMovedAt time.Duration
	// gatheringUntil is stormInterval after the last entry that has left no step of its storms.
	gatheringUntil time.Duration
	window         stormWindow
	// isDiskLow is the last argument of SetDiskLow.
	isDiskLow bool
}

// proposal is an entry that this node has proposed.
type proposal struct {
	// index is 0 until the entry has committed.
	index     uint64
	time      time.Time
	filledAt  time.Duration
	results   []proposedResult
	byteCount int
	hasStorm  bool
	// encodingBytes is the size of the steps while a worker encodes them, and otherwise 0.
	encodingBytes int
}

type proposedResult struct {
	runner   *runner
	attempt  int
	lastStep uint64
	// stepCount is the number of steps, and byteCount their encoded size.
	stepCount, byteCount int
}

func (q *proposer) isLeader() bool {
	return q.pipeline.options.Log.GetLeadership(replica.ControlGroup).IsLocal
}

func (q *proposer) getResultInterval() time.Duration {
	return min(q.getQuietResultInterval(), maxResultInterval)
}

func (q *proposer) getQuietResultInterval() time.Duration {
	return min(max(time.Duration(len(q.pipeline.runners))*resultIntervalPerCluster, minResultInterval), maxQuietResultInterval)
}

// hasCapacity reports whether a further entry may be proposed. hasStormCapacity bounds those that it does not count.
func (q *proposer) hasCapacity() bool {
	openCount, openBytes := 0, 0
	for _, proposed := range q.open {
		if !proposed.hasStorm {
			if proposed.encodingBytes > 0 {
				return false
			}
			openCount, openBytes = openCount+1, openBytes+proposed.byteCount
		}
	}
	return openCount < maxOpenProposals || openCount < maxSmallProposals && openBytes < entryBytes
}

// addRunner must be called when r may have become due earlier.
func (q *proposer) addRunner(r *runner) {
	if r.isEncoding {
		return
	}
	dueAt, isUrgent := r.getDueTime(q.isLeader())
	queue, earliest := &q.regular, q.servedAt
	if isUrgent && r.storm.isStorming() {
		queue, earliest = &q.storming, q.getEarliestTurn(r)
	} else if isUrgent {
		queue = &q.urgent
	}
	if dueAt = max(dueAt, earliest); dueAt != notDue && (r.scheduledIn != queue || dueAt < r.scheduledAt) {
		queue.push(r, dueAt)
		r.isInStormQueue = queue == &q.storming
	}
}

// reschedule computes the due times again, and proposes what is due.
func (q *proposer) reschedule() {
	for _, r := range slices.Concat(q.urgent.takeAll(), q.regular.takeAll(), q.storming.takeAll()) {
		q.addRunner(r)
	}
	q.advance()
}

// getNextTime returns a time before which no runner is due, unless the window of storms opens.
func (q *proposer) getNextTime() time.Duration {
	next := min(q.urgent.getFirstTime(), q.regular.getFirstTime())
	if stormTime := max(q.storming.getFirstTime(), q.gatheringUntil); stormTime < next && q.hasStormCapacity() {
		return stormTime
	}
	return next
}

// advance proposes what is due, and sets a timer for the rest.
func (q *proposer) advance() { q.advanceAt(q.pipeline.getElapsed()) }

func (q *proposer) advanceAt(now time.Duration) {
	p := q.pipeline
	if q.getNextTime() <= now && !p.options.IsCellTimeKnown() {
		q.setTimer(now+followerDelay, now)
		return
	}
	for q.getNextTime() <= now && q.mayPropose() {
		q.proposeEntry(now)
	}
	q.setTimer(q.getNextTime(), now)
}

// mayPropose returns false only if a later event calls advance.
func (q *proposer) mayPropose() bool {
	p := q.pipeline
	// A follower that has yet to apply committed entries would propose steps that they may have published.
	isInformed := q.isLeader() || p.control.appliedIndex >= p.options.Log.GetCommitIndex(replica.ControlGroup)
	return isInformed && q.hasCapacity() && !p.isStopped.Load()
}

func (q *proposer) setTimer(dueAt, now time.Duration) {
	if now < dueAt && dueAt < q.timerAt {
		q.timerAt = dueAt
		q.pipeline.options.Platform.Loop.PostAfter(dueAt-now, func() {
			if q.timerAt == dueAt {
				q.timerAt = notDue
			}
			q.advance()
		})
	}
}

// findFirst returns the first runner of queue and when it is due, or nil. It schedules those again that are due later
// than they were scheduled, usually because another node has published their steps.
func (q *proposer) findFirst(queue *dueQueue, isLeader bool) (*runner, time.Duration) {
	for r := queue.peek(); r != nil; r = queue.peek() {
		if dueAt, _ := r.getDueTime(isLeader); dueAt <= r.scheduledAt {
			return r, r.scheduledAt
		}
		queue.pop()
		q.addRunner(r)
	}
	return nil, notDue
}

// takeDueRunners removes the runners of the next entry from the queues. On the leader, those that are not due yet use
// the rest of the entry. An alert is not delayed by the encoding of other clusters' safe verdicts, unless some are due anyway.
func (q *proposer) takeDueRunners(now time.Duration) (due []*runner) {
	isLeader := q.isLeader()
	for r, dueAt := q.findFirst(&q.urgent, isLeader); dueAt <= now && len(due) < maxEntryResults; r, dueAt = q.findFirst(&q.urgent, isLeader) {
		q.urgent.pop()
		due = append(due, r)
	}
	if _, dueAt := q.findFirst(&q.regular, isLeader); dueAt > now {
		return due
	}
	candidates := q.regular.takeElements(maxEntryResults-len(due), func(at time.Duration, takenCount int) bool {
		return at <= now || isLeader && (len(due)+takenCount < maxEarlyResults || at <= now+maxEarlyDuration)
	})
	for index := range q.pipeline.prefetchRunners(len(candidates), func(index int) *runner { return candidates[index].runner }) {
		r := candidates[index].runner
		if !q.regular.isValid(candidates[index]) {
			continue
		}
		r.scheduledIn = nil
		if dueAt, _ := r.getDueTime(isLeader); dueAt <= candidates[index].at {
			due = append(due, r)
		} else {
			q.addRunner(r)
		}
	}
	return due
}

// proposeEntry proposes the due steps, if there are any.
func (q *proposer) proposeEntry(now time.Duration) {
	p, due := q.pipeline, q.appendStormingRunners(q.takeDueRunners(now), now)
	if len(due) == 0 {
		return
	}
	proposed := &proposal{time: p.options.GetCellTime(), filledAt: now, results: make([]proposedResult, 0, len(due))}
	steps, stepBytes := make([]*cluster.Result, 0, 2*len(due)), int64(0)
	maxEntryBytes, hasLeftSteps := entryBytes, false
	if due[len(due)-1].isInStormQueue {
		maxEntryBytes = stormEntryBytes
	}
	for ; len(due) > 0 && stepBytes < int64(maxEntryBytes); due = due[1:] {
		// The last runners can use what the others have left.
		r, earlierCount, maxBytes := due[0], len(steps), stepBytes+max((int64(maxEntryBytes)-stepBytes)/int64(len(due)), entryBytes/8)
		if r.isInStormQueue && r.getLateTime() <= now {
			maxBytes = int64(maxEntryBytes)
		}
		unproposed := r.listUnproposedSteps()
		proposed.hasStorm = proposed.hasStorm || r.isInStormQueue
		for index := 0; index < len(unproposed) && (index == 0 || stepBytes+unproposed[index].byteCount <= maxBytes); index++ {
			steps = append(steps, unproposed[index].result)
			stepBytes += unproposed[index].byteCount
		}
		hasLeftSteps = hasLeftSteps || len(steps)-earlierCount < len(unproposed)
		r.proposedStep = steps[len(steps)-1].To.Step
		proposed.results = append(proposed.results, proposedResult{runner: r, attempt: r.attempt, lastStep: r.proposedStep, stepCount: len(steps) - earlierCount})
	}
	for _, r := range due {
		if r.isInStormQueue {
			q.storming.push(r, r.scheduledAt) // It keeps its turn.
		} else {
			q.addRunner(r)
		}
	}
	if proposed.hasStorm && !hasLeftSteps && len(due) == 0 {
		q.gatheringUntil = now + stormInterval
	}
	q.servedAt = now
	q.open = append(q.open, proposed)
	version := p.getActiveVersion()
	if stepBytes < minOffloadedStepBytes {
		q.proposeEncoded(proposed, proposed.encode(steps, version))
		return
	}
	proposed.setEncodingBytes(int(stepBytes))
	var data []byte
	p.submit(p.options.Workers.Encode, func() error {
		data = proposed.encode(steps, version)
		return nil
	}, func(err error) {
		proposed.setEncodingBytes(0)
		switch {
		case err != nil:
		case !p.options.IsCellTimeKnown():
			for _, result := range proposed.results {
				q.addRunner(result.runner)
			}
			q.finishProposals(proposed)
		default:
			q.proposeEncoded(proposed, data)
			q.advance()
		}
	})
}

func (p *proposal) setEncodingBytes(byteCount int) {
	p.encodingBytes = byteCount
	for index := range p.results {
		p.results[index].runner.isEncoding = byteCount > 0
	}
}

// encode returns the entry for steps, which are in the order of p.results. It can run on a worker, and sets only the sizes of
// p.results. Steps that cannot be merged yield consecutive results.
func (p *proposal) encode(steps []*cluster.Result, version feature.Version) []byte {
	entry := &control.Entry{Time: p.time, Results: make([]control.Result, 0, len(p.results))}
	var own []cluster.Result
	for index := range p.results {
		result := &p.results[index]
		own = own[:0]
		for _, step := range steps[:result.stepCount] {
			own = append(own, *step)
		}
		for remaining := own; len(remaining) > 0; {
			merged, count := cluster.MergeResults(remaining, math.MaxInt)
			encoded := control.NewResult(&merged, version)
			entry.Results = append(entry.Results, encoded)
			result.byteCount += len(encoded.Data)
			remaining = remaining[count:]
		}
		steps = steps[result.stepCount:]
	}
	return control.EncodeEntry(entry)
}

func (q *proposer) proposeEncoded(proposed *proposal, data []byte) {
	for _, result := range proposed.results {
		proposed.byteCount += result.byteCount
		q.addRunner(result.runner)
	}
	q.pipeline.options.Log.Propose(replica.ControlGroup, data, func(index uint64, err error) {
		proposed.index = index
		if err != nil {
			// The log refuses at once while it is overloaded, so the next attempt waits.
			q.pipeline.options.Platform.Loop.PostAfter(followerDelay, func() { q.finishProposals(proposed) })
			return
		}
		q.window.observeCommit(q.pipeline.getElapsed() - proposed.filledAt)
		phasetrace.Record(phasetrace.ResultCommitted, "", proposed.time.UnixNano())
		q.finishProposals(nil)
	})
}

// finishProposals closes the proposals that have been applied, and failed unless it is nil.
func (q *proposer) finishProposals(failed *proposal) {
	q.open = slices.DeleteFunc(q.open, func(proposed *proposal) bool {
		if proposed != failed && (proposed.index == 0 || proposed.index > q.pipeline.control.appliedIndex) {
			return false
		}
		for _, result := range proposed.results {
			if r := result.runner; r.attempt == result.attempt && r.published.Step < result.lastStep {
				r.restartProposals()
				q.addRunner(r)
			}
		}
		return true
	})
	q.advance()
}
