package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// WithCluster runs task between two steps of the cluster name, once the local state has reached every result that the
// node has published. Only that cluster waits for task, which can still run after ctx has ended.
func (n *Node) WithCluster(ctx context.Context, name string, task func(*cluster.Cluster) error) error {
	var taskErr error
	err := waitForCallback(ctx, func(done func(error)) {
		n.WithClusterAsync(name, func(state *cluster.Cluster) { taskErr = task(state) }, done)
	})
	if err != nil {
		return err
	}
	return taskErr
}

// WithClusterAsync is WithCluster with a callback.
func (n *Node) WithClusterAsync(name string, task func(*cluster.Cluster), done func(error)) {
	n.startOperation(func(done func(error)) {
		n.waitForLocalState(name, func(err error) {
			if err != nil {
				done(err)
				return
			}
			n.pipeline.WithCluster(name, func(state *cluster.Cluster) error {
				task(state)
				return nil
			}, func(_ pipeline.ClusterInfo, err error) { done(err) })
		})
	}, done)
}

// waitForLocalState waits until the local state of the cluster name is verified through its published step. That
// of a fenced cluster must be confirmed too, because it is about to be copied to another cell.
func (n *Node) waitForLocalState(name string, done func(error)) {
	if !n.freshness.isCaughtUp.Load() {
		done(errCatchingUp)
		return
	}
	publishedStep := n.pipeline.GetState().Positions[name].Step
	n.freshness.waitUntil(func() bool {
		info, found := n.pipeline.FindCluster(name)
		isVerified := publishedStep == 0 || found && !info.IsFailed && info.VerifiedStep >= publishedStep
		return isVerified && (!info.IsFenced || n.confirmations.confirmThrough(name, publishedStep) >= publishedStep)
	}, done)
}

// ReadLedger passes read the ledger of the cluster name, as WithCluster does. It returns cluster.ErrNoLedger if there
// is none.
func (n *Node) ReadLedger(ctx context.Context, name string, read func(epoch string, current *ledger.Ledger)) error {
	return n.WithCluster(ctx, name, func(state *cluster.Cluster) error { return state.ReadLedger(read) })
}

// ProposeLifecycle commits change in its cluster's log. It returns the ownership at or after that entry, once this
// node has published its result.
func (n *Node) ProposeLifecycle(ctx context.Context, change cluster.Lifecycle) (cluster.Ownership, error) {
	var ownership cluster.Ownership
	err := waitForCallback(ctx, func(done func(error)) {
		n.ProposeLifecycleAsync(change, func(current cluster.Ownership, err error) {
			ownership = current
			done(err)
		})
	})
	if err != nil {
		return cluster.Ownership{}, err
	}
	return ownership, nil
}

// ProposeLifecycleAsync is ProposeLifecycle with a callback.
func (n *Node) ProposeLifecycleAsync(change cluster.Lifecycle, done func(cluster.Ownership, error)) {
	var info pipeline.ClusterInfo
	n.startOperation(func(done func(error)) {
		if err := errors.Join(validateClusterName(change.Name), n.freshness.checkReady()); err != nil {
			done(err)
			return
		}
		group := n.options.Routing.SelectShard(change.Name)
		input := cluster.Input{Time: n.clock.getTime(), Lifecycle: &change}
		n.log.Propose(group, input.Encode(), func(index uint64, err error) {
			if err != nil {
				done(err)
				return
			}
			n.freshness.waitUntil(func() bool {
				info, _ = n.pipeline.FindCluster(change.Name)
				return info.Position.Index >= index && n.tracker.IsPublished(group, index, change.Name)
			}, done)
		})
	}, func(err error) { done(info.Ownership, err) })
}

// ProposeTransferParts commits parts, which are one or more of one cluster, in its log. They are all in flight at once.
// A change of the leader can reorder them, which leaves their attempt incomplete.
func (n *Node) ProposeTransferParts(ctx context.Context, parts []cluster.TransferPart) error {
	return waitForCallback(ctx, func(done func(error)) { n.ProposeTransferPartsAsync(parts, done) })
}

// ProposeTransferPartsAsync is ProposeTransferParts with a callback.
func (n *Node) ProposeTransferPartsAsync(parts []cluster.TransferPart, done func(error)) {
	n.startOperation(func(done func(error)) {
		if err := errors.Join(validateClusterName(parts[0].Name), n.freshness.checkReady()); err != nil {
			done(err)
			return
		}
		var firstErr error
		pendingCount := len(parts)
		for _, part := range parts {
			input := cluster.Input{Time: n.clock.getTime(), TransferPart: &part}
			n.log.Propose(n.options.Routing.SelectShard(part.Name), input.Encode(), func(_ uint64, err error) {
				firstErr = cmp.Or(firstErr, err)
				if pendingCount--; pendingCount == 0 {
					done(firstErr)
				}
			})
		}
	}, done)
}

func validateClusterName(name string) error {
	if err := action.ValidateCluster(name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if baseName, _ := action.SplitEpoch(name); baseName != name {
		return fmt.Errorf("%w: cluster %s has an epoch suffix; %s stands for all its epochs", ErrInvalid, name, baseName)
	}
	return nil
}

// DescribeCluster returns the state of the cluster name, including all that was acknowledged before the call.
func (n *Node) DescribeCluster(ctx context.Context, name string) (api.Cluster, error) {
	if err := validateClusterName(name); err != nil {
		return api.Cluster{}, err
	}
	if err := n.SyncCluster(ctx, name); err != nil {
		return api.Cluster{}, err
	}
	var state cluster.State
	err := n.WithCluster(ctx, name, func(current *cluster.Cluster) error {
		state = current.State()
		return nil
	})
	if err != nil {
		return api.Cluster{}, err
	}
	described := api.Cluster{Name: name, Generation: state.Generation, Identity: state.Identity, LedgerBytes: state.LedgerBytes, ReservedBytes: state.WaitingBytes}
	for _, epoch := range n.Status().Clusters {
		if baseName, _ := action.SplitEpoch(epoch.Cluster); baseName == name {
			described.Epochs = append(described.Epochs, epoch.Cluster)
		}
	}
	if len(described.Epochs) == 0 {
		return api.Cluster{}, fmt.Errorf("%w %q", ErrUnknownCluster, name)
	}
	return described, nil
}

// DeleteCluster deletes the ledger, the verdicts and the lease of the cluster name, with all its epochs, if it still
// has generation. It also succeeds if that generation is the last that was deleted, so that it can be repeated.
func (n *Node) DeleteCluster(ctx context.Context, name string, generation uint64) error {
	// A Lifecycle would create the cluster that it names.
	if err := errors.Join(validateClusterName(name), n.SyncCluster(ctx, name)); err != nil {
		return err
	}
	if err := n.WithCluster(ctx, name, func(current *cluster.Cluster) error { return checkDeletion(current, generation) }); err != nil {
		return err
	}
	ownership, err := n.ProposeLifecycle(ctx, cluster.Lifecycle{Kind: cluster.Delete, Name: name, Generation: generation + 1})
	switch {
	case err != nil:
		return err
	case ownership.IsFenced:
		return fmt.Errorf("%w: cluster %s is moving or has moved to another cell", ErrRejected, name)
	case ownership.Generation != generation+1:
		return fmt.Errorf("%w: cluster %s has generation %d, expected %d", ErrRejected, name, ownership.Generation, generation)
	}
	return n.runOperation(ctx, func(done func(error)) { n.Loop.PostAfter(deletionDelay, func() { done(nil) }) })
}

// checkDeletion refuses a cluster to which a move has given the generation that the deletion would leave.
func checkDeletion(current *cluster.Cluster, generation uint64) error {
	if current.Ownership().Generation == generation+1 && current.GetDeletionGeneration() != generation+1 {
		return fmt.Errorf("%w: cluster %s has generation %d, expected %d", ErrRejected, current.Name(), generation+1, generation)
	}
	return nil
}
