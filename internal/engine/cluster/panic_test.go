package cluster_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func buildGPUPool(wholeCost int64) action.Body {
	return &action.PutPool{Name: "gpu", Counters: action.Amounts{{Name: "memory", Value: 80}}, Devices: []action.Device{
		{Name: "half", Consumes: action.Amounts{{Name: "memory", Value: 40}}}, {Name: "whole", Consumes: action.Amounts{{Name: "memory", Value: wholeCost}}},
	}}
}

func buildGPUClaim(device string) action.Body {
	return &action.Allocate{Claim: device, Namespace: "batch", Devices: []action.Entry{{Pool: "gpu", Device: device}}}
}

// newRepricedCluster has, at version 3, a frozen charge of 80 for a device that now costs 10.
func newRepricedCluster(t *testing.T, panics *cluster.PanicSet, panickingVersions ...int64) *testCluster {
	c := newTestCluster(t, cluster.Options{Panics: panics, ApplyWork: func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
		output, err := work.ApplyTo(target)
		if slices.Contains(panickingVersions, work.ListVersions()[0]) {
			panic("injected")
		}
		return output, err
	}})
	c.applyActions(newAction("a", 1, buildGPUPool(80)), newAction("a", 2, buildGPUClaim("whole")), newAction("a", 3, buildGPUPool(10)))
	return c
}

// applyWithReplay loads the cluster again after ErrLedgerPanicked, as a node does. corrupt, unless nil, precedes the first attempt.
func (c *testCluster) applyWithReplay(corrupt func(), actions ...action.Action) {
	file := writeFile(c.t, freezeCluster(c.t, c.Cluster))
	if corrupt != nil {
		corrupt()
	}
	for range 2 {
		c.AddInput(c.AddedIndex()+1, &cluster.DecodedInput{Input: cluster.Input{Time: c.now}, Groups: clustertest.GroupActions(actions)})
		var err error
		for err == nil && c.HasWork() {
			_, err = c.RunSteps(math.MaxInt)
		}
		if !errors.Is(err, cluster.ErrLedgerPanicked) {
			require.NoError(c.t, err)
			c.reload()
			return
		}
		c.Cluster, err = cluster.Load(bytes.NewReader(file), c.options)
		require.NoError(c.t, err)
	}
	require.Fail(c.t, "the replay has panicked too")
}

func newRepricedSnapshot(epoch string, prevVersion, version int64) action.Action {
	return newSnapshot(epoch, prevVersion, version, buildGPUPool(10), buildGPUClaim("whole"))
}

func (c *testCluster) requireFrozenCharge(epoch string, end int64) {
	c.applyWithReplay(nil, newRepricedSnapshot(epoch, end, end+1))
	alerts := c.applyActions(newAction(epoch, end+2, buildGPUClaim("half")))[0].Alerts
	require.Len(c.t, alerts, 1)
	require.Equal(c.t, epoch, alerts[0].Cluster)
	require.Contains(c.t, alerts[0].Rules, api.RuleCounterOvercommit)
}

func TestFrozenChargesOutlastAPanicInTheRecoveringSnapshot(t *testing.T) {
	c := newRepricedCluster(t, new(cluster.PanicSet), 4, 5)
	c.applyWithReplay(nil, newSafeAction("a", 3, 4))
	c.applyWithReplay(nil, newRepricedSnapshot("a", 4, 5))
	c.applyConfigure(cluster.Configure{})
	revision := c.AddedIndex()
	c.requireFrozenCharge("a", 5)
	state, err := c.FreezeLedger()
	require.NoError(t, err)
	require.Equal(t, revision, state.Configure.Revision)
}

func TestFrozenChargesOutlastAPanicInTheFirstStepOfAnEpoch(t *testing.T) {
	c := newRepricedCluster(t, new(cluster.PanicSet), 4)
	c.applyWithReplay(nil, newRepricedSnapshot("a@2", 0, 4))
	c.requireFrozenCharge("a@2", 4)
}

func TestFrozenChargesOutlastAPanicInAnUpdateOfTheLedger(t *testing.T) {
	c := newRepricedCluster(t, new(cluster.PanicSet))
	c.applyWithReplay(func() {
		require.NoError(t, c.ReadLedger(func(_ string, current *ledger.Ledger) { *current = ledger.Ledger{} }))
	}, newSafeAction("a", 3, 4))
	c.requireFrozenCharge("a", 4)
}

func TestEmptyLedgerDoesNotReplaceOneThatCannotBeReplayed(t *testing.T) {
	c := newRepricedCluster(t, nil, 4)
	c.applyWithReplay(nil, newSafeAction("a", 3, 4))
	require.Equal(t, []int64{5, 6}, c.applyActions(newRepricedSnapshot("a", 4, 5), newAction("a", 6, buildGPUClaim("half")))[0].Unchecked)
	outcome := c.applyActions(newRepricedSnapshot("a@2", 0, 1))[1]
	require.Equal(t, []int64{1}, outcome.Unchecked)
	require.True(t, outcome.State.Failed)
}

func TestSnapshotContinuesAChainThatHasPanicked(t *testing.T) {
	c := newRepricedCluster(t, nil)
	for version := int64(4); version <= 5; version++ {
		require.True(t, c.applyActions(newAction("a", version, invalidBody{}))[0].State.Failed)
		c.reload()
	}
	c.requireFrozenCharge("a", 5)
	c.reload()
	outcome := c.applyActions(newViolation("a", 6, 7))[0]
	require.False(t, outcome.State.Failed)
	require.Equal(t, []api.SourceFault{{Version: 7, Kind: api.FaultConflictingDuplicate}}, outcome.Faults)
}
