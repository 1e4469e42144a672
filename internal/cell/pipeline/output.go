package pipeline

import (
	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Output is what a pipeline has done since the last call of TakeOutput.
type Output struct {
	status.Update
	// Config is the published configuration, which has the revision Revision. It is nil until the first publication.
	Config   *config.Config
	Revision uint64
	// Commands has the outcome of each published control entry that has an ID.
	Commands []CommandOutcome
	// MismatchCount counts the clusters whose local steps were found to differ from the published ones.
	MismatchCount int
	// FailedClusters wait for ReplaceCluster.
	FailedClusters []ClusterFailure
	// Failure reports that the pipeline has stopped. The caller must close it.
	Failure error
}

// CommandOutcome says whether a control entry took effect.
type CommandOutcome struct {
	ID        uint64
	Rejection error
}

// ClusterFailure reports that the local state of one cluster was discarded.
type ClusterFailure struct {
	Name string
	Err  error
	// IsDiverged is set if other nodes computed other steps.
	IsDiverged bool
	// Count is 1 for the first failure since a step was verified. After a later one the cluster's file is suspect.
	Count int
}

// TakeOutput returns the accumulated output. Its Update is valid until the next call of any method.
func (p *Pipeline) TakeOutput() Output {
	taken := p.output
	p.output = Output{Config: taken.Config, Revision: taken.Revision}
	taken.Indexes = append(taken.Indexes, p.control.publishedIndex)
	for _, d := range p.dispatchers {
		taken.Indexes = append(taken.Indexes, d.readIndex)
	}
	for _, r := range p.changed {
		r.isChanged = false
		visible := r.getVisibleState()
		taken.Clusters = append(taken.Clusters, status.ClusterProgress{
			Name: r.name, Handle: &r.statusHandle, CoveredIndex: r.getPublishedCoverage(), Acknowledged: r.acknowledged,
			IsDisputed: r.mismatch != nil || r.isContested, IsFenced: visible.IsFenced, DeletedEpoch: visible.DeletedEpoch,
			LocalDeletedEpoch: r.summary.state.DeletedEpoch, Identity: visible.Identity,
		})
	}
	p.changed = p.changed[:0]
	p.output.Indexes, p.output.Clusters = taken.Indexes[:0], taken.Clusters[:0]
	return taken
}

func (p *Pipeline) notify() {
	if p.isNotified {
		return
	}
	p.isNotified = true
	p.options.Platform.Loop.Post(func() {
		p.isNotified = false
		p.options.Notify()
	})
}
