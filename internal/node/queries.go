package node

import (
	"context"
	"errors"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// Status judges every cluster at the time of the call. It never waits for the loop.
func (n *Node) Status() api.Status {
	isCaughtUp := n.freshness.isCaughtUp.Load()
	status := api.Status{Node: n.options.Name, Health: *n.health.Load()}
	status.Quorum, status.Clusters = n.tracker.Report(n.Clock.Elapsed, isCaughtUp)
	status.Ready = status.Quorum && isCaughtUp
	if isCaughtUp {
		status.Phase = api.PhaseServing // The health is up to one tick old.
	}
	status.Shards = slices.Clone(status.Shards)
	progress, now := n.tracker.ListProgress(), n.Clock.Elapsed()
	for index, shard := range status.Shards {
		status.Shards[index].Available = progress[shard.Shard].IsAvailable(now)
	}
	return status
}

// IsControlLeader reports whether the node is ready and, as of the last tick, leads the control group.
func (n *Node) IsControlLeader() bool {
	return n.health.Load().ControlLeader == n.options.Name && n.Ready()
}

// Verdicts returns the verdict store, or ErrUnavailable while the node is catching up. The store is closed when a
// checkpoint replaces it, so the caller should not keep it beyond one request.
func (n *Node) Verdicts() (*verdict.Store, error) {
	// The store is loaded first: the flag is cleared before a store that is behind can appear.
	if store := n.store.Load(); store != nil && n.freshness.isCaughtUp.Load() {
		return store, nil
	}
	return nil, errCatchingUp
}

// WithEvaluator runs task between two cuts, once the local evaluator has reached every result that the node has
// published. Evaluation waits for task, which can still run after ctx has ended.
func (n *Node) WithEvaluator(ctx context.Context, task func(*evaluator.Evaluator)) error {
	return n.runOperation(ctx, func(done func(error)) {
		if !n.freshness.isCaughtUp.Load() {
			done(errCatchingUp)
			return
		}
		cutNumber := n.pipeline.GetState().ResultNumber
		n.freshness.waitUntil(func() bool { return n.pipeline.GetEvaluatedCut() >= cutNumber }, func(err error) {
			if err != nil {
				done(err)
				return
			}
			n.pipeline.WithEvaluator(task, done)
		})
	})
}

func queryEvaluator[T any](ctx context.Context, n *Node, query func(*evaluator.Evaluator) ([]T, error)) ([]T, error) {
	var values []T
	var queryErr error
	if err := n.WithEvaluator(ctx, func(state *evaluator.Evaluator) { values, queryErr = query(state) }); err != nil {
		return nil, err
	}
	return values, classifyError(queryErr)
}

// Findings returns the standing conditions of cluster, or of every cluster if it is "".
func (n *Node) Findings(ctx context.Context, cluster string) ([]api.Finding, error) {
	if cluster != "" {
		return queryEvaluator(ctx, n, func(state *evaluator.Evaluator) ([]api.Finding, error) { return state.Findings(cluster) })
	}
	store, err := n.Verdicts()
	if err != nil {
		return nil, err
	}
	// Evaluation waits while a ledger is scanned, so each cluster is a query of its own.
	var findings []api.Finding
	for _, state := range store.Clusters() {
		if state.Retired {
			continue
		}
		clusterFindings, err := n.Findings(ctx, state.Cluster)
		if err != nil && !errors.Is(err, evaluator.ErrNoLedger) {
			return nil, err
		}
		findings = append(findings, clusterFindings...)
	}
	return findings, nil
}

// IsStanding reports, for each subject, whether it is still in the condition of rule.
func (n *Node) IsStanding(ctx context.Context, cluster string, rule api.Rule, subjects []api.Subject) ([]bool, error) {
	return queryEvaluator(ctx, n, func(state *evaluator.Evaluator) (standing []bool, err error) {
		standing = make([]bool, len(subjects))
		for index, subject := range subjects {
			if standing[index], err = state.IsStanding(cluster, rule, subject); err != nil {
				return nil, err
			}
		}
		return standing, nil
	})
}
