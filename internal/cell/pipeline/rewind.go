package pipeline

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// RewindLostSteps disputes the published steps whose input a data loss has taken from the action logs, and reports
// whether none is left. New steps would otherwise be taken for those, and never be published.
//
// lastIndexes has the end of each group. No action log may get input until the result is true.
func (p *Pipeline) RewindLostSteps(lastIndexes []uint64) (isFinished bool) {
	if slices.ContainsFunc(p.dispatchers, func(d *dispatcher) bool { return d.readIndex < lastIndexes[d.group] }) {
		return false
	}
	isFinished = true
	for _, r := range p.listRunners() {
		if r.compared.Step >= r.published.Step {
			continue
		}
		isFinished = false
		if r.hasEvaluatedAllInput() && !r.isDisputing {
			r.addLostEpochs()
			r.isDisputing = true
			p.options.Cluster.Logger.Warn("published steps have lost their input", "cluster", r.name, "from", r.compared.Step+1, "to", r.published.Step)
			r.proposeCorrectionPart(r.correction.Split(), r.published, r.compared)
		}
	}
	return isFinished
}

func (r *runner) hasEvaluatedAllInput() bool {
	return !r.isCreated() || r.machine != nil && !r.summary.hasWork && len(r.queue) == 0 && !r.isDetached
}

// addLostEpochs makes the correction restate as empty each published epoch that the machine lacks.
func (r *runner) addLostEpochs() {
	if !r.isCreated() {
		r.correction = *cluster.New(r.name, nil, r.pipeline.options.Cluster).NewCorrection()
	}
	restated, _ := r.correction.Split().TakeNext()
	for _, stored := range r.pipeline.GetStore().Clusters() {
		isRestated := slices.ContainsFunc(restated.Epochs, func(epoch cluster.EpochOutcome) bool { return epoch.Cluster == stored.Cluster })
		if name, _ := action.SplitEpoch(stored.Cluster); name == r.name && !isRestated {
			r.correction.Add(&cluster.Outcome{State: restated.State, Epochs: []cluster.EpochOutcome{{Cluster: stored.Cluster}}})
		}
	}
}
