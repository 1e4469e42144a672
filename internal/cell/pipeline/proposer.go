package pipeline

import (
	"math"
	"slices"
	"time"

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
	// maxEarlyResults is the number of results at which an entry takes none that is not due. An alert waits behind the entry.
	maxEarlyResults = 64
	// followerDelay is how much later than the leader a follower proposes, and how long the published position must
	// have stood still. A leader that evaluates slowly therefore costs no election.
	followerDelay = 30 * time.Millisecond
	// entryBytes is the size at which an entry takes no further result. Only a single large step exceeds it by much.
	entryBytes = 256 << 10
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
	movedAt  time.Duration
	isListed bool
	pacer    resultPacer
}

func (r *runner) restartProposals() {
	r.attempt++
	r.proposedStep = 0
	r.pacer.cancelProposals(r.published.Step)
}

func (r *runner) observeUrgency(step *localStep) {
	if !step.HasAlerts() && step.Outcome.Lifecycle == nil && r.outputBytes < entryBytes {
		return
	}
	for index := range step.Outcome.Epochs {
		if epoch := &step.Outcome.Epochs[index]; len(epoch.Evaluated) > 0 {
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

func (r *runner) getDueTime(isLeader bool) time.Duration {
	steps := r.listUnproposedSteps()
	if len(steps) == 0 || r.pacer.isFull() {
		return notDue
	}
	dueAt := steps[0].readyAt + r.pipeline.proposer.getResultInterval()
	if r.urgentStep >= steps[0].To.Step {
		dueAt = min(dueAt, r.urgentAt)
	}
	dueAt = max(dueAt, r.pacer.resumeAt)
	if isLeader {
		return dueAt
	}
	return max(dueAt, r.movedAt) + followerDelay
}

// proposer proposes the runners' steps to the control log.
//
// Invariant: each runner with unproposed steps is in waiting unless its pacer is full, and none is due before dueAt.
type proposer struct {
	pipeline *Pipeline
	// waiting is served round-robin.
	waiting []*runner
	dueAt   time.Duration
	// timerAt is the time of the earliest scheduled timer.
	timerAt time.Duration
	open    []*proposal
}

// proposal is an entry that this node has proposed.
type proposal struct {
	// index is 0 until the entry has committed.
	index     uint64
	results   []proposedResult
	byteCount int
}

type proposedResult struct {
	runner   *runner
	attempt  int
	lastStep uint64
}

func (q *proposer) isLeader() bool {
	return q.pipeline.options.Log.GetLeadership(replica.ControlGroup).IsLocal
}

func (q *proposer) getResultInterval() time.Duration {
	return min(max(time.Duration(len(q.pipeline.runners))*resultIntervalPerCluster, minResultInterval), maxResultInterval)
}

// hasCapacity reports whether a further entry may be proposed.
func (q *proposer) hasCapacity() bool {
	openBytes := 0
	for _, proposed := range q.open {
		openBytes += proposed.byteCount
	}
	return len(q.open) < maxOpenProposals || len(q.open) < maxSmallProposals && openBytes < entryBytes
}

// addRunner must be called when r may have become due earlier.
func (q *proposer) addRunner(r *runner) {
	dueAt := r.getDueTime(q.isLeader())
	if dueAt == notDue {
		return
	}
	q.dueAt = min(q.dueAt, dueAt)
	if !r.isListed {
		r.isListed = true
		q.waiting = append(q.waiting, r)
	}
}

// reschedule computes dueAt again, and proposes what is due.
func (q *proposer) reschedule() {
	q.updateDueTime()
	q.advance()
}

func (q *proposer) updateDueTime() {
	isLeader := q.isLeader()
	q.dueAt = notDue
	q.waiting = slices.DeleteFunc(q.waiting, func(r *runner) bool {
		dueAt := r.getDueTime(isLeader)
		q.dueAt = min(q.dueAt, dueAt)
		r.isListed = dueAt != notDue
		return !r.isListed
	})
}

// advance proposes what is due, and sets a timer for the rest.
func (q *proposer) advance() {
	p := q.pipeline
	now := p.getElapsed()
	if q.dueAt <= now && !p.options.IsCellTimeKnown() {
		q.dueAt = now + followerDelay
	}
	// A follower that has yet to apply committed entries would propose steps that they may have published.
	isInformed := q.isLeader() || p.control.appliedIndex >= p.options.Log.GetCommitIndex(replica.ControlGroup)
	for isInformed && q.dueAt <= now && q.hasCapacity() && !p.isStopped.Load() {
		q.proposeEntry(now)
		q.updateDueTime()
	}
	if dueAt := q.dueAt; now < dueAt && dueAt < q.timerAt {
		q.timerAt = dueAt
		p.options.Platform.Loop.PostAfter(dueAt-now, func() {
			if q.timerAt == dueAt {
				q.timerAt = notDue
			}
			q.advance()
		})
	}
}

// proposeEntry proposes the due steps, if there are any. On the leader the other steps use the rest of the entry.
func (q *proposer) proposeEntry(now time.Duration) {
	isLeader := q.isLeader()
	var due, early []*runner
	for _, r := range q.waiting {
		switch dueAt := r.getDueTime(isLeader); {
		case dueAt <= now:
			due = append(due, r)
		case isLeader && dueAt != notDue && r.pacer.resumeAt <= now:
			early = append(early, r)
		}
	}
	if len(due) == 0 {
		return
	}
	// An alert is not delayed by the encoding of other clusters' safe verdicts, unless they are due anyway.
	if slices.ContainsFunc(due, func(r *runner) bool { return r.listUnproposedSteps()[0].readyAt+q.getResultInterval() <= now }) {
		due = append(due, early[:min(len(early), max(maxEarlyResults-len(due), 0))]...)
	}
	entry, proposed := &control.Entry{Time: q.pipeline.options.GetCellTime()}, &proposal{}
	served := map[*runner]bool{}
	for ; len(due) > 0 && proposed.byteCount < entryBytes; due = due[1:] {
		r := due[0]
		result := r.mergeUnproposedSteps(max(entryBytes/len(due), entryBytes/8))
		r.proposedStep = result.To.Step
		r.pacer.chargeResult(result.To.Step, len(result.Data))
		served[r] = true
		proposed.byteCount += len(result.Data)
		entry.Results = append(entry.Results, result)
		proposed.results = append(proposed.results, proposedResult{r, r.attempt, result.To.Step})
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(r *runner) bool { return served[r] })
	for _, result := range proposed.results {
		q.waiting = append(q.waiting, result.runner)
	}
	q.open = append(q.open, proposed)
	proposedAt := entry.Time
	q.pipeline.options.Log.Propose(replica.ControlGroup, control.EncodeEntry(entry), func(index uint64, err error) {
		proposed.index = index
		if err != nil {
			// The log refuses at once while it is overloaded, so the next attempt waits.
			q.pipeline.options.Platform.Loop.PostAfter(followerDelay, func() { q.finishProposals(proposed) })
			return
		}
		phasetrace.Record(phasetrace.ResultCommitted, "", proposedAt.UnixNano())
		q.finishProposals(nil)
	})
}

func (r *runner) mergeUnproposedSteps(maxBytes int) control.Result {
	var results []cluster.Result
	byteCount := int64(0)
	for _, step := range r.listUnproposedSteps() {
		if byteCount >= int64(maxBytes) {
			break
		}
		results = append(results, step.Result)
		byteCount += step.byteCount
	}
	merged, _ := cluster.MergeResults(results, maxBytes)
	return control.NewResult(&merged, r.pipeline.getActiveVersion())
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
