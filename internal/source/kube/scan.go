package kube

import (
	"context"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// ScanResult is the state of a cluster at one revision, evaluated without its history.
type ScanResult struct {
	Revision int64
	// ObjectCounts is the number of checked objects of each kind.
	ObjectCounts map[action.Kind]int
	// Findings leaves out the ExceptedCount findings that an exception covers.
	Findings      []api.Finding
	ExceptedCount int
	Coverage      []action.CoverageGap
}

// ScanCluster checks the current state of the cluster, under the name cluster. evaluation may be nil.
func (s Source) ScanCluster(ctx context.Context, cluster string, evaluation *config.Evaluation) (*ScanResult, error) {
	ctx, cancel := context.WithCancel(ctx) // It ends the watches of a long load.
	defer cancel()
	connection, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	revision, err := s.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	state, err := connection.loadState(ctx, revision, stream.History{})
	if err != nil {
		return nil, err
	}
	snapshot := &action.Snapshot{Parts: 1, Objects: state.ListObjects(), Coverage: state.ListCoverageGaps()}
	checker := ledger.New(cluster, ledger.Options{})
	checker.Configure(evaluation, 0)
	checker.Apply([]*action.Action{{Cluster: cluster, Version: revision, Body: snapshot}}, time.Now())

	result := &ScanResult{Revision: revision, ObjectCounts: map[action.Kind]int{}, Coverage: snapshot.Coverage}
	for _, finding := range checker.Findings() {
		if finding.Excepted {
			result.ExceptedCount++
		} else {
			result.Findings = append(result.Findings, finding)
		}
	}
	for _, object := range snapshot.Objects {
		result.ObjectCounts[object.Kind()]++
	}
	return result, nil
}
