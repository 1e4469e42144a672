package node

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// After a data loss, an action log can have a configuration that the control log has lost. The highest revision wins
// there, so the control log repeats its own configuration until its revision is higher, and then records the loss.

// supersedeLostConfiguration reports whether no action log or cluster has a lost configuration that would win.
func (r *reconciliation) supersedeLostConfiguration() (isSuperseded bool) {
	state := r.pipeline.GetState()
	encode := func(configure *cluster.Configure) []byte { return (&cluster.Input{Configure: configure}).Encode() }
	isLogAhead := func(log pipeline.LogState) bool {
		return log.GetRevision() > state.Revision || log.GetRevision() == state.Revision && !bytes.Equal(encode(log.Configure), encode(state.BuildConfigure()))
	}
	isClusterAhead := func(info pipeline.ClusterInfo) bool { return info.ConfigRevision > state.Revision }
	// A feature version cannot be taken back, since a ledger may hold what only that version has.
	featureVersion := state.FeatureVersion
	for _, log := range r.pipeline.ListLogStates() {
		featureVersion = max(featureVersion, log.GetFeatureVersion())
	}
	if featureVersion == state.FeatureVersion && !slices.ContainsFunc(r.pipeline.ListLogStates(), isLogAhead) &&
		!slices.ContainsFunc(r.pipeline.ListClusters(), isClusterAhead) {
		return true
	}
	if document, err := json.Marshal(state.Config); err == nil && !r.isProposing {
		r.isProposing = true
		entry := &control.Entry{Time: r.clock.getTime(), Configure: &control.Configure{ExpectedRevision: state.Revision, Config: document}}
		entry.FeatureVersion = featureVersion
		r.log.Propose(replica.ControlGroup, control.EncodeEntry(entry), func(uint64, error) { r.isProposing = false })
	}
	return false
}

// awaitsConfiguration reports whether an action log lacks its first configuration, or the one with which the last data
// loss was recorded. No action may precede it there. It needs a pipeline.
func (r *reconciliation) awaitsConfiguration() bool {
	losses := r.pipeline.GetState().DataLosses
	for group := 1; group < r.countGroups(); group++ {
		if log := r.pipeline.GetLogState(group); !log.IsConfigured() || len(losses) > 0 && log.GetRevision() < losses[len(losses)-1].Revision {
			return true
		}
	}
	return false
}

// copyAwaitedConfiguration needs a pipeline.
func (n *Node) copyAwaitedConfiguration() {
	if !n.freshness.isCaughtUp.Load() && n.reconciliation.isFinished() && n.reconciliation.awaitsConfiguration() {
		n.leader.copyConfiguration()
	}
}
