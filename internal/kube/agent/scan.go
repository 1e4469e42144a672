package agent

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/ledger"
)

// ScanResult is the state of a cluster at one revision, judged without its history.
type ScanResult struct {
	Revision int64
	// ObjectCounts is the number of checked objects of each kind.
	ObjectCounts map[action.Kind]int
	Findings     []api.Finding
	Coverage     []action.CoverageGap
}

// ScanCluster checks the current state of source, under the name cluster. evaluation may be nil.
func ScanCluster(ctx context.Context, cluster string, source commit.Source, options mapping.Options, evaluation *config.Evaluation) (*ScanResult, error) {
	scope, err := source.DiscoverScope(ctx)
	if err != nil {
		return nil, err
	}
	revision, err := source.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	state, err := loadState(ctx, source, options, scope, revision)
	if err != nil {
		return nil, err
	}
	snapshot := &action.Snapshot{Parts: 1, Objects: state.mapper.ListObjects(), Coverage: state.mapper.ListCoverageGaps()}
	checker := ledger.New(cluster, ledger.Options{})
	checker.Configure(evaluation)
	checker.Apply([]*action.Action{{Cluster: cluster, Version: revision, Body: snapshot}}, time.Now())

	result := &ScanResult{Revision: revision, ObjectCounts: map[action.Kind]int{}, Findings: checker.Findings(), Coverage: snapshot.Coverage}
	for _, object := range snapshot.Objects {
		result.ObjectCounts[object.Kind()]++
	}
	if !state.mapper.HasTenants() {
		result.Coverage = append(result.Coverage, action.CoverageGap{Reason: describeMissingTenants(options)})
	}
	return result, nil
}

func describeMissingTenants(options mapping.Options) string {
	return fmt.Sprintf("no namespace has a tenant label (%s), so no isolation rule applies; see --tenant-label", strings.Join(options.TenantLabels, ", "))
}
