package pipeline

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// undecidedTimeout is how long a disagreement may lack a majority before the node reloads the cluster. With one of
// three nodes down, the two that disagree both reload, and the one whose memory was wrong then changes its vote.
const undecidedTimeout = 3 * time.Second

// maxPlainBytes bounds what a correction keeps allocated for an idle cluster.
const maxPlainBytes = 1 << 10

// localStep is a step that this node has computed. It repeats what the loop needs from result, which another core has written.
type localStep struct {
	result    *cluster.Result
	From, To  cluster.Position
	byteCount int64
	readyAt   time.Duration
	// isAwaited is set for an alert or a change of the lifecycle. isPlain implies cluster.Outcome.IsPlain.
	isAwaited, isPlain bool
}

func newLocalStep(result cluster.Result) localStep {
	byteCount := int64(result.MeasureBytes())
	return localStep{
		result: &result, From: result.From, To: result.To, byteCount: byteCount,
		isAwaited: result.HasAlerts() || result.Outcome.Lifecycle != nil, isPlain: byteCount <= maxPlainBytes && result.Outcome.IsPlain(),
	}
}

// verification compares a runner's steps with the published ones. Either can come first.
//
// Invariants: steps is contiguous, starts at compared, and holds only steps above published. targets has published
// positions that the local steps have not passed.
type verification struct {
	steps []localStep
	// stepBuffer is what steps becomes when it is empty: the start of its array, unless that is too large to keep.
	stepBuffer  []localStep
	outputBytes int64
	compared    cluster.Position
	published   cluster.Position
	targets     targetQueue

	verifiedStep uint64
	// correction has the steps up to compared.
	correction cluster.Correction
	mismatch   *control.Mismatch
	// pendingMismatch is the mismatch from before an undecided reload, until the new steps have been compared beyond it.
	// The peers still get it as this node's vote. Otherwise the one that is wrong would report the cluster as current
	// meanwhile.
	pendingMismatch *control.Mismatch
	// isContested is set from contestedAt on while any node has a mismatch, after uncontestedStep, unless a majority
	// has confirmed the local steps.
	isContested     bool
	contestedAt     time.Duration
	uncontestedStep uint64
	isDisputing     bool

	// failure waits for the running task to end.
	failure *ClusterFailure
	// failureCount counts the failures since a step above failedStep was verified.
	failureCount int
	failedStep   uint64
}

// restartVerification must be called when the machine has been replaced.
func (r *runner) restartVerification() {
	r.dropSteps(len(r.steps))
	r.compared = r.summary.position
	r.verifiedStep = 0
	if r.compared.Step <= r.published.Step {
		r.verifiedStep = r.compared.Step // A file enters a checkpoint only once a majority has verified it.
	}
	r.correction = *r.machine.NewCorrection()
	r.mismatch = nil
	r.restartProposals()
	r.verifySteps()
}

func (r *runner) addSteps(added []localStep, now time.Duration) {
	for _, step := range added {
		step.readyAt = now
		previous := r.compared
		if len(r.steps) > 0 {
			previous = r.steps[len(r.steps)-1].To
		}
		invariants.Assert(step.From == previous && step.To.Step == previous.Step+1, "the steps of a cluster are not contiguous")
		isGrowing := len(r.steps) == cap(r.steps)
		r.steps = append(r.steps, step)
		if isGrowing {
			r.keepStepBuffer()
		}
		r.outputBytes += step.byteCount
		r.pipeline.outputBytes += step.byteCount
		r.observeUrgency(&step)
	}
	r.verifySteps()
	r.reserveOutput(nil, r.reservedBytes)
	r.pipeline.proposer.addRunner(r)
}

// maxReusedStepCount holds the steps of a busy cluster between two results.
const maxReusedStepCount = 64

// keepStepBuffer must be called when steps has got a new array.
func (r *runner) keepStepBuffer() {
	clear(r.buffers.steps[:])
	r.stepBuffer = r.buffers.steps[:0]
	if cap(r.steps) <= maxReusedStepCount {
		r.stepBuffer = r.steps[:0]
	}
}

func (r *runner) dropSteps(count int) {
	for index := range count {
		r.outputBytes -= r.steps[index].byteCount
		r.pipeline.outputBytes -= r.steps[index].byteCount
	}
	r.reserveOutput(nil, r.reservedBytes)
	clear(r.steps[:count])
	r.steps = r.steps[count:]
	if len(r.steps) == 0 {
		r.steps = r.stepBuffer
	}
}

// observeAccepted takes the position that the control log has accepted.
func (r *runner) observeAccepted(position cluster.Position, now time.Duration) {
	r.published = position
	r.targets.push(position)
	r.movedAt = now
	if r.storm.isStorming() {
		r.pipeline.proposer.stormMovedAt = now
	}
	r.verifySteps()
	r.pipeline.proposer.addRunner(r)
	r.schedule()
	r.pipeline.scheduleWaitingRunners()
}

// observeDispute takes the position that replaces the published one of the same step.
func (r *runner) observeDispute(position cluster.Position) {
	r.targets = targetQueue{}
	r.verifiedStep = 0 // It may be a step of the results that the dispute has replaced.
	r.mismatch = nil
	r.pendingMismatch = nil
	r.restartProposals()
	r.observeAccepted(position, r.pipeline.getElapsed())
	r.markChanged()
}

// verifySteps drops the local steps that are published, and compares the digest at each target on the way.
func (r *runner) verifySteps() {
	// Usually the local steps reach the published position, and need no record from which to correct it.
	count := r.published.Step - r.compared.Step
	isEqual := r.published.Step > r.compared.Step && count <= uint64(len(r.steps)) && r.steps[count-1].To == r.published
	for r.machine != nil {
		if target, found := r.targets.popThrough(r.compared.Step); found {
			r.compareWithTarget(target)
		} else if r.published.Step == r.compared.Step {
			r.compareWithTarget(r.published)
		}
		if len(r.steps) == 0 || r.steps[0].To.Step > r.published.Step {
			return
		}
		r.compared = r.steps[0].To
		switch step := &r.steps[0]; {
		case !isEqual:
			r.correction.Add(&step.result.Outcome)
		case step.isPlain:
			r.correction.AddPlain(&step.result.Outcome)
		default:
			r.correction.AddVerified(&step.result.Outcome)
		}
		r.dropSteps(1)
	}
}

func (r *runner) compareWithTarget(target cluster.Position) {
	switch {
	case r.compared == target:
		r.verifiedStep = r.compared.Step
		r.correction.Verify()
		if r.pendingMismatch != nil && r.verifiedStep >= r.pendingMismatch.FirstStep {
			r.pendingMismatch = nil
		}
		if r.verifiedStep > r.failedStep {
			r.failureCount = 0
		}
	case r.mismatch == nil:
		r.mismatch = &control.Mismatch{FirstStep: r.compared.Step, Position: r.compared}
		if r.pendingMismatch != nil {
			r.mismatch.FirstStep = min(r.mismatch.FirstStep, r.pendingMismatch.FirstStep)
			r.pendingMismatch = nil
		}
		r.verifiedStep = min(r.verifiedStep, max(r.mismatch.FirstStep, 1)-1)
		r.pipeline.output.MismatchCount++
		r.pipeline.contested[r.name] = r
		r.pipeline.options.Cluster.Logger.Error("the local result differs from the published result", "cluster", r.name, "step", r.compared.Step)
		r.markChanged()
	default:
		r.mismatch = &control.Mismatch{FirstStep: r.mismatch.FirstStep, Position: r.compared}
	}
}

// Arbitrate takes the votes that each reachable peer has sent, by cluster. It reloads the clusters in which this node
// is wrong, disputes those in which the published result is, and returns the votes to send.
func (p *Pipeline) Arbitrate(peerVotes []map[string]control.Vote, memberCount int) map[string]control.Vote {
	for _, votes := range peerVotes {
		for name, vote := range votes {
			if r := p.runners[name]; r != nil && vote.Mismatch != nil {
				p.contested[name] = r
			}
		}
	}
	localVotes := map[string]control.Vote{}
	for _, name := range slices.Sorted(maps.Keys(p.contested)) {
		var votes []control.Vote
		for _, sent := range peerVotes {
			if vote, found := sent[name]; found && vote.DisputeCount == p.control.state.DisputeCount {
				votes = append(votes, vote)
			}
		}
		r := p.contested[name]
		r.arbitrate(votes, memberCount)
		switch {
		case r.pendingMismatch != nil:
			localVotes[name] = control.Vote{DisputeCount: p.control.state.DisputeCount, Mismatch: r.pendingMismatch}
		case r.mismatch == nil && !slices.ContainsFunc(votes, func(vote control.Vote) bool { return vote.Mismatch != nil }):
			r.setContested(false)
			delete(p.contested, name)
		case r.machine != nil:
			localVotes[name] = r.getVote()
		}
	}
	return localVotes
}

func (r *runner) getVote() control.Vote {
	return control.Vote{DisputeCount: r.pipeline.control.state.DisputeCount, VerifiedStep: r.verifiedStep, Mismatch: r.mismatch}
}

func (r *runner) arbitrate(peerVotes []control.Vote, memberCount int) {
	now := r.pipeline.getElapsed()
	decision := control.Decide(r.getVote(), peerVotes, memberCount, r.published.Step)
	r.setContested(decision != control.Confirmed)
	for _, vote := range peerVotes {
		if r.isContested && vote.Mismatch != nil {
			r.uncontestedStep = min(r.uncontestedStep, max(vote.Mismatch.FirstStep, 1)-1)
		}
	}
	switch {
	case r.machine == nil:
	case decision == control.LocalDiverged:
		r.fail(errors.New("a majority of the cell computed other results"), true)
	case decision == control.PublishedDiverged:
		r.proposeDispute()
	case decision == control.Undecided && now-r.contestedAt > undecidedTimeout && r.failureCount == 0:
		r.contestedAt = now
		r.pendingMismatch = r.mismatch
		r.fail(fmt.Errorf("the nodes have disagreed for %s without a majority", undecidedTimeout), true)
	}
}

func (r *runner) setContested(isContested bool) {
	if isContested != r.isContested {
		r.isContested = isContested
		r.contestedAt = r.pipeline.getElapsed()
		r.uncontestedStep = math.MaxUint64
		r.markChanged()
	}
}

// getTrustedStep returns the last verified step that no peer contests. A file of a later step could preserve the error.
func (r *runner) getTrustedStep() uint64 {
	if r.isContested {
		return min(r.verifiedStep, r.uncontestedStep)
	}
	return r.verifiedStep
}

func (r *runner) proposeDispute() {
	if !r.isDisputing {
		r.isDisputing = true
		r.proposeCorrectionPart(r.correction.Split(), r.published, r.mismatch.Position)
	}
}

// proposeCorrectionPart proposes the remaining parts, each after the previous one has committed. Only the last replaces
// the position. A published position never recurs, so if the control log accepts the last, it has accepted them all.
func (r *runner) proposeCorrectionPart(parts *cluster.CorrectionParts, published, corrected cluster.Position) {
	options := &r.pipeline.options
	outcome, isLast := parts.TakeNext()
	correction := cluster.Result{Name: r.name, From: published, To: published, Outcome: outcome}
	if isLast {
		correction.To = corrected
	}
	dispute := &control.Dispute{Name: r.name, From: correction.From, To: correction.To, Correction: correction.EncodeForVersion(r.pipeline.getActiveVersion())}
	for index, window := range parts.Windows {
		dispute.Windows = append(dispute.Windows, control.Window{Cluster: outcome.Epochs[index].Cluster, VersionRange: window})
	}
	data := control.EncodeEntry(&control.Entry{Time: options.GetCellTime(), Dispute: dispute})
	options.Log.Propose(replica.ControlGroup, data, func(_ uint64, err error) {
		if isLast || err != nil || r.published != published || r.pipeline.isStopped.Load() {
			r.isDisputing = false
			return
		}
		r.proposeCorrectionPart(parts, published, corrected)
	})
}

// fail discards the machine and all that it has computed. Other nodes go on publishing the cluster's results.
func (r *runner) fail(err error, isDiverged bool) {
	if !errors.Is(err, kv.ErrNotFetched) && !errors.Is(err, cluster.ErrLedgerPanicked) {
		r.failureCount++
	}
	r.failedStep = r.published.Step
	r.failure = &ClusterFailure{Name: r.name, Err: err, IsDiverged: isDiverged, Count: r.failureCount}
	r.failedMachine = r.machine
	r.machine = nil
	r.mismatch = nil
	r.verifiedStep = 0
	r.detach()
	r.dropSteps(len(r.steps))
	r.failVisits(ErrReloading)
	r.markChanged()
	if !r.isBusy {
		r.reportFailure()
	}
}

func (r *runner) reportFailure() {
	if r.failedMachine != nil {
		r.failedMachine.Close()
		r.failedMachine = nil
	}
	p := r.pipeline
	p.output.FailedClusters = append(p.output.FailedClusters, *r.failure)
	r.failure = nil
	p.notify()
	r.dispatcher.readLog()
}
