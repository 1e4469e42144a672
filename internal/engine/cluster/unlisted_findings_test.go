package cluster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestUnlistedFindingsStaySoUntilALedgerWithoutALimitLoadsThem(t *testing.T) {
	const podCount = 1000
	c := newTestCluster(t, cluster.Options{})
	evaluation := &config.Evaluation{OwnRules: []config.OwnRule{{Name: "own-a", Subject: "pod", Require: "pod.name == 'absent'"}}}
	c.applyConfigure(cluster.Configure{Evaluation: evaluation, MaxLedgerBytes: 400 << 10})
	snapshot := &action.Snapshot{Parts: 1}
	var unbinds []action.Action
	for index := range int64(podCount) {
		snapshot.Objects = append(snapshot.Objects, &action.Bind{Pod: fmt.Sprint("pod-", index), Namespace: "ns", Node: "node"})
		unbinds = append(unbinds, newAction("a", index+3, &action.Unbind{Pod: fmt.Sprint("pod-", index)}))
	}
	c.applyActions(newAction("a", 1, snapshot))
	listFindings := func() (findings []api.Finding) {
		require.NoError(t, c.ReadLedger(func(_ string, current *ledger.Ledger) { findings = current.Findings() }))
		return findings
	}
	listed := listFindings()
	require.Contains(t, listed[0].Summary, fmt.Sprint(podCount-len(listed)+1, " further findings"))
	c.reload()
	require.Equal(t, listed, listFindings())

	state, err := c.FreezeLedger()
	require.NoError(t, err)
	copied, err := state.Ledger.Thaw()
	require.NoError(t, err)
	state.Configure.ApplyTo(copied)
	require.Len(t, copied.Findings(), podCount)

	// The incident of an unlisted violation ends with the last condition of its rule.
	c.applyConfigure(cluster.Configure{Evaluation: evaluation, MaxLedgerBytes: c.State().LedgerBytes + 1000})
	key := c.applyActions(newAction("a", 2, &action.Bind{Pod: "late", Namespace: "ns", Node: "node"}))[0].Alerts[0].Evidence[0].Condition
	c.applyActions(unbinds...)
	require.Contains(t, listFindings()[0].Summary, "1 further findings")
	var cleared []api.ConditionKey
	for _, ended := range c.applyActions(newAction("a", podCount+3, &action.Unbind{Pod: "late"}))[0].Cleared {
		cleared = append(cleared, ended.Key)
	}
	require.Contains(t, cleared, key)
	require.Empty(t, listFindings())
}
