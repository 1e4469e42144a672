package node

import (
	"fmt"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

func (n *Node) describeHealth(replication replica.Status) *api.Health {
	health := &api.Health{
		Phase: n.determinePhase(replication), AwaitedPeers: replication.AwaitedPeers, Warnings: n.listWarnings(replication),
		Disk:               n.disk.status,
		MembershipVersion:  replication.MembershipVersion,
		Removed:            replication.IsRemoved,
		MembershipChanging: !replication.IsRecovering && !replication.IsMembershipFinalized,
	}
	if len(replication.AwaitedPeers) > 0 {
		health.RecoveryRevision = n.getRecoveryRevision(replication.WaitID)
	}
	health.Disk.LogBytes, health.Disk.LogWrittenBytes = replication.LogBytes, replication.LogWrittenBytes
	if newest := n.checkpoints.Newest(); newest != nil {
		health.Disk.CheckpointBytes, _ = newest.CountBytes()
		health.Disk.VerdictStoreBytes = newest.CountDirectoryBytes(verdictsDirectoryName)
	}
	if n.pipeline != nil {
		health.FeatureVersion = n.pipeline.GetState().FeatureVersion
		load := n.pipeline.GetLoad()
		health.BacklogActions = load.BacklogActions
		health.Memory = api.MemoryStatus{LedgerBytes: load.LedgerBytes, ReservedBytes: load.WaitingBytes + load.BacklogBytes, LimitBytes: n.options.getTotalLedgerBytes()}
	}
	for number, group := range replication.Groups {
		if number == replica.ControlGroup {
			health.ControlLeader = group.Leader
		} else {
			health.Shards = append(health.Shards, api.ShardStatus{Shard: number, Leader: group.Leader, Term: group.Term, CommitIndex: group.CommitIndex})
		}
	}
	for _, wait := range replication.Waits {
		health.Waits = append(health.Waits, api.Wait{Node: wait.Node, Reason: string(wait.Reason), Peers: wait.Peers})
	}
	for _, member := range replication.Members {
		peer := n.peers.getReport(member.Name)
		if member.Name == n.options.Name {
			peer = report{Phase: health.Phase, MissingSecret: n.secrets.missingSecret, FeatureVersion: n.options.FeatureVersion, Utilization: n.getUtilization()}
		}
		if peer.MissingSecret != "" {
			health.Warnings = append(health.Warnings, peer.MissingSecret)
		}
		isCutOff := n.peers.isCutOff(member.Name)
		if isCutOff && peer.Phase.IsCaughtUp() {
			health.Warnings = append(health.Warnings, fmt.Sprintf("node %s sends reports but has no quorum; check that its peer address %s is reachable", member.Name, member.Address))
		}
		health.Members = append(health.Members, api.Member{
			Name: member.Name, Address: member.Address, Voter: !member.IsLearner, Reachable: peer.Phase != "", Phase: peer.Phase,
			FeatureVersion: peer.FeatureVersion, Utilization: peer.Utilization, MissingSecret: peer.MissingSecret, CutOff: isCutOff,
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
	case !n.freshness.isCaughtUp.Load(), replication.HasVoteFloor:
		return api.PhaseCatchingUp
	default:
		return n.getCaughtUpPhase()
	}
}

func (n *Node) listWarnings(replication replica.Status) (warnings []string) {
	warnIf := func(applies bool, format string, values ...any) {
		if applies {
			warnings = append(warnings, fmt.Sprintf(format, values...))
		}
	}
	warnIf(replication.IsRemoved, "this node has been removed from its cell, and can be stopped")
	warnIf(replication.DiskError != nil, "the log cannot be written: %v", replication.DiskError)
	for _, wait := range replication.Waits {
		warnings = append(warnings, wait.Describe())
	}
	warnIf(len(replication.ImpairedPeers) > 0, "the links to %q are slow or drop large packets", replication.ImpairedPeers)
	warnIf(replication.IsDiskSlow, "the disk is slow")
	warnIf(n.disk.isNearReserve(), "the disk is nearly full: %d MiB are free, backlogs of alerts wait, and actions are refused below %d MiB",
		n.disk.status.AvailableBytes>>20, n.disk.status.ReserveBytes>>20)
	warnIf(n.checkpointer.lastFailure != nil, "a checkpoint cannot be written: %v", n.checkpointer.lastFailure)
	warnIf(n.loader.isMigrating(), "the data of release 0.1.0 is being migrated")
	warnIf(n.loader.lastFailure != nil, "evaluation has stopped: %v", n.loader.lastFailure)
	warnIf(n.loader.rebuildReason != nil, "the state is being rebuilt from a peer: %v", n.loader.rebuildReason)
	warnIf(n.loader.isHistoryUnavailable(), "older verdicts or alerts are missing: no reachable peer has them, or the disk is nearly full")
	warnIf(n.hasMismatched, "this node has computed a result that differed from the published result")
	warnIf(n.admission.getRecentRefusal() != nil, "requests are being refused: %v", n.admission.getRecentRefusal())
	warnings = append(warnings, n.listMemoryWarnings()...)
	warnings = append(warnings, n.clock.listWarnings()...)
	warnings = append(warnings, n.reconciliation.listWarnings()...)
	return warnings
}
