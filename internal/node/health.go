package node

import (
	"fmt"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/pipeline"
	"github.com/to-harbor/plimsoll/internal/replica"
)

func (n *Node) describeHealth(replication replica.Status) *api.Health {
	health := &api.Health{
		Phase: n.determinePhase(replication), AwaitedPeers: replication.AwaitedPeers, Warnings: n.listWarnings(replication),
		Disk: n.disk.status, BacklogActions: n.intake.measureLoad().CountUnfinishedActions(),
		MembershipChanging: !replication.IsRecovering && !replication.IsMembershipSettled,
	}
	health.Disk.LogBytes, health.Disk.LogWrittenBytes = replication.LogBytes, replication.LogWrittenBytes
	if newest := n.checkpoints.Newest(); newest != nil {
		health.Disk.CheckpointBytes, _ = newest.CountBytes()
		health.Disk.VerdictStoreBytes = pipeline.CountVerdictStoreBytes(newest.Files)
	}
	if n.pipeline != nil {
		health.FeatureVersion = n.pipeline.GetState().FeatureVersion
	}
	for number, group := range replication.Groups {
		if number == replica.ControlGroup {
			health.ControlLeader = group.Leader
		} else {
			health.Shards = append(health.Shards, api.ShardStatus{Shard: number, Leader: group.Leader, Term: group.Term, CommitIndex: group.CommitIndex})
		}
	}
	for _, member := range replication.Members {
		phase := n.gossip.reports[member.Name].Phase
		if member.Name == n.options.Name {
			phase = health.Phase
		}
		health.Members = append(health.Members, api.Member{
			Name: member.Name, Address: member.Address, Voter: !member.IsLearner, Reachable: phase != "", Phase: phase,
		})
	}
	return health
}

func (n *Node) determinePhase(replication replica.Status) api.Phase {
	switch {
	case replication.IsRecovering:
		return api.PhaseRecovering
	case n.loader.rebuildReason != nil:
		return api.PhaseRebuilding
	case !n.freshness.isCaughtUp.Load():
		return api.PhaseCatchingUp
	default:
		return api.PhaseServing
	}
}

func (n *Node) listWarnings(replication replica.Status) (warnings []string) {
	warnIf := func(applies bool, format string, values ...any) {
		if applies {
			warnings = append(warnings, fmt.Sprintf(format, values...))
		}
	}
	warnIf(replication.DiskError != nil, "the log cannot be written: %v", replication.DiskError)
	warnIf(replication.IsDiskSlow, "the disk is slow")
	warnIf(n.disk.isNearReserve(), "the disk is nearly full: %d MiB are free, and actions are refused below %d MiB",
		n.disk.status.AvailableBytes>>20, n.disk.status.ReserveBytes>>20)
	warnIf(n.checkpointer.lastFailure != nil, "a checkpoint cannot be written: %v", n.checkpointer.lastFailure)
	warnIf(n.loader.lastFailure != nil, "evaluation has stopped: %v", n.loader.lastFailure)
	warnIf(n.loader.rebuildReason != nil, "the state is being rebuilt from a peer: %v", n.loader.rebuildReason)
	warnIf(n.arbiter.lastMismatchCut != 0, "this node's result for cut %d differed from the committed result", n.arbiter.lastMismatchCut)
	warnIf(n.intake.isRefusing(), "requests are being refused because of overload or disk space")
	return warnings
}
