package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// The operator has clusters of its own, because the fleet's ground truth assumes the default configuration.
const (
	operatedPrefix = "operated-"
	// configuredCluster gets exceptions and new epochs.
	configuredCluster = operatedPrefix + "configured"
	deletedCluster    = operatedPrefix + "deleted"
	// divergentCluster is the one in which a node may compute a wrong result.
	divergentCluster = operatedPrefix + "divergent"

	maxOperationInterval = 300 * time.Millisecond
)

func isOperated(clusterName string) bool { return strings.HasPrefix(clusterName, operatedPrefix) }

// operator makes one request at a time, and so knows the configuration under which each of its actions must be
// evaluated. It abandons every attempt that is slow.
type operator struct {
	cell *cell
	// expiryDistance is how long before or after the start of the world an exception expires.
	expiryDistance time.Duration
	isRunning      bool

	// configs[n] is the only configuration that revision n+1 may have. The last may not be applied yet.
	configs    []*config.Config
	isExcepted bool
	// epochs holds the expected verdicts of each epoch of configuredCluster, whose versions count from 1.
	epochs [][]api.Outcome

	deletedGeneration uint64
	// deletedEpoch is the highest epoch of deletedCluster that was deleted.
	deletedEpoch                     int
	deletedVersion, divergentVersion int64
	// isDivergenceDue makes the next node that finds a violation in divergentCluster miss it.
	isDivergenceDue, hasDiverged bool
}

func newOperator(c *cell) *operator {
	return &operator{cell: c, expiryDistance: 1000 * time.Hour, configs: []*config.Config{{}}, epochs: make([][]api.Outcome, 1)}
}

func (o *operator) start() {
	o.isRunning = true
	o.scheduleOperation(nil)
}

func (o *operator) scheduleOperation(err error) {
	c := o.cell
	require.NoError(c.t, err)
	if c.source.isStopping {
		o.isRunning = false
		return
	}
	operation := simulated.Pick(c.random, []func(){
		o.applyConfig, o.applyConfig, o.sendViolation, o.sendViolation, o.sendViolation, o.startEpoch,
		o.sendToDeletedCluster, o.deleteCluster, o.sendToDivergentCluster, o.sendToDivergentCluster,
	})
	c.world.Schedule(simulated.DrawDuration(c.random, 0, maxOperationInterval), operation)
}

func (o *operator) applyConfig() {
	expectedRevision := uint64(len(o.configs))
	o.isExcepted = o.cell.random.IntN(2) == 0
	expires := simulated.Epoch.Add(-o.expiryDistance)
	if o.isExcepted {
		expires = simulated.Epoch.Add(o.expiryDistance)
	}
	settings := *o.configs[len(o.configs)-1]
	settings.Exceptions = []config.Exception{
		{Rule: api.RuleCrossTenantWrite, Cluster: configuredCluster, Reason: fmt.Sprint("after revision ", expectedRevision), Expires: expires},
	}
	addReceivers(&settings)
	o.configs = append(o.configs, &settings)
	o.cell.sendUntilDone(func(receiver *node.Node, done func(error)) {
		receiver.ApplyConfigAsync(&settings, expectedRevision, done)
	}, func(err error) bool { return err == nil || errors.Is(err, node.ErrRejected) }, o.scheduleOperation)
}

func (o *operator) send(sent action.Action) {
	o.cell.sendUntilDone(func(receiver *node.Node, done func(error)) {
		receiver.SubmitAsync(ingest.NewRequest([]action.Action{sent}), done)
	}, isSuccess, o.scheduleOperation)
}

func buildViolation(clusterName string, version int64) action.Action {
	return action.Action{Cluster: clusterName, Version: version, PrevVersion: version - 1, Tenant: "a", Body: &action.PutQuota{Tenant: "b"}}
}

func getEpochName(index int) string { return fmt.Sprint(configuredCluster, "@", index+1) }

func (o *operator) sendViolation() {
	expected, index := api.OutcomeViolation, len(o.epochs)-1
	if o.isExcepted {
		expected = api.OutcomeSafe
	}
	o.epochs[index] = append(o.epochs[index], expected)
	o.send(buildViolation(getEpochName(index), int64(len(o.epochs[index]))))
}

func (o *operator) startEpoch() {
	o.epochs = append(o.epochs, []api.Outcome{api.OutcomeSafe})
	o.send(action.Action{Cluster: getEpochName(len(o.epochs) - 1), Version: 1, Body: &action.Snapshot{Parts: 1}})
}

func (o *operator) sendToDeletedCluster() {
	o.deletedVersion++
	o.send(buildViolation(o.getRecreatedEpoch(), o.deletedVersion))
}

func (o *operator) getRecreatedEpoch() string {
	return fmt.Sprint(deletedCluster, "@", o.deletedEpoch+1)
}

func (o *operator) deleteCluster() {
	o.deletedGeneration++
	if o.deletedVersion > 0 {
		o.deletedEpoch++
	}
	o.deletedVersion = 0
	change := cluster.Lifecycle{Kind: cluster.Delete, Name: deletedCluster, Generation: o.deletedGeneration}
	o.cell.sendUntilDone(func(receiver *node.Node, done func(error)) {
		receiver.ProposeLifecycleAsync(change, func(_ cluster.Ownership, err error) { done(err) })
	}, isSuccess, o.scheduleOperation)
}

func (o *operator) sendToDivergentCluster() {
	o.divergentVersion++
	o.send(buildViolation(divergentCluster, o.divergentVersion))
}

// applyWork is cluster.Options.ApplyWork of every node.
func (o *operator) applyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	output, err := work.ApplyTo(target)
	if o.isDivergenceDue && work.Cluster == divergentCluster && len(output.Alerts) > 0 {
		o.isDivergenceDue = false
		o.hasDiverged = true
		output.Alerts = nil
	}
	return output, err
}

// checkProcess requires that no abandoned request has applied late.
func (o *operator) checkProcess(p *process) {
	settings, revision := p.node.GetRevisedConfig()
	if revision == 0 || revision == p.checkedRevision {
		return
	}
	p.checkedRevision = revision
	require.LessOrEqual(o.cell.t, revision, uint64(len(o.configs)), "revision on %s", p.name)
	require.Equal(o.cell.t, o.configs[revision-1].Exceptions, settings.Exceptions, "revision %d on %s", revision, p.name)
}

// isComplete reports whether status covers all that the operator has sent, and every disagreement is decided.
func (o *operator) isComplete(status api.Status) bool {
	checkedVersions := map[string]int64{}
	for _, described := range status.Clusters {
		if described.Reason == api.ReasonDisputed {
			return false
		}
		checkedVersions[described.Cluster] = described.CheckedVersion
	}
	for index, outcomes := range o.epochs {
		if checkedVersions[getEpochName(index)] != int64(len(outcomes)) {
			return false
		}
	}
	return !o.isRunning && checkedVersions[divergentCluster] == o.divergentVersion && checkedVersions[o.getRecreatedEpoch()] == o.deletedVersion
}

func (o *operator) checkFinalState(p *process) {
	c := o.cell
	store, err := p.node.Verdicts()
	require.NoError(c.t, err, p.name)
	for index, expected := range o.epochs {
		var outcomes []api.Outcome
		for _, verdict := range c.checker.listVerdicts(store, getEpochName(index), 1, int64(len(expected))+1) {
			outcomes = append(outcomes, verdict.Verdict)
		}
		require.Equal(c.t, expected, outcomes, "verdicts of %s on %s", getEpochName(index), p.name)
	}
	// Every action of divergentCluster is a violation. A wrong verdict that was published must not read as checked.
	for version := int64(1); version <= o.divergentVersion; version++ {
		expected := []api.WindowResult{api.WindowViolations}
		if o.hasDiverged {
			expected = append(expected, api.WindowUnchecked)
		}
		result, err := store.Window(divergentCluster, version, version)
		require.NoError(c.t, err)
		require.True(c.t, slices.Contains(expected, result), "version %d of %s reads %s on %s", version, divergentCluster, result, p.name)
	}
	if !o.hasDiverged {
		for _, warning := range p.node.Status().Warnings {
			require.NotContains(c.t, warning, "differed", "on %s", p.name)
		}
	}
}
