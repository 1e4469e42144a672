package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// buildStorm returns alertCount over-commits from version 1 on, each of which is undone at once.
func buildStorm(name string, alertCount int) []action.Action {
	bodies := []action.Body{&action.PutNode{Name: "node", Capacity: action.Amounts{{Name: "cpu", Value: 1}}}}
	for range alertCount {
		bodies = append(bodies, &action.Bind{Pod: "p", Namespace: "ns", Node: "node", Requests: action.Amounts{{Name: "cpu", Value: 2}}}, &action.Unbind{Pod: "p"})
	}
	actions := make([]action.Action, len(bodies))
	for index, body := range bodies {
		actions[index] = action.Action{Cluster: name, Version: int64(index + 1), PrevVersion: int64(index), Body: body}
	}
	return actions
}

func (c *testCell) waitUntilChecked(name string, version int64) {
	c.t.Helper()
	c.waitUntil(name+" is checked", func() bool { return c.getClusterStatus("n1", name).CheckedVersion == version })
}

func TestBacklogsOfAlertsAreEvaluatedAsFastAsTheyArePublished(t *testing.T) {
	const clusterCount, alertCount = 12, 1500
	var c *testCell
	evaluatedCount, maxUnpublishedCount := 0, 0
	c = startCell(t, 1, func(options *Options) {
		options.MemoryLimitBytes = 32 << 20
		options.Cluster.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
			output, err := work.ApplyTo(target)
			evaluatedCount += len(output.Alerts)
			maxUnpublishedCount = max(maxUnpublishedCount, evaluatedCount-len(c.readAlerts("n1")))
			return output, err
		}
	})
	var actions []action.Action
	for index := range clusterCount {
		actions = append(actions, buildStorm(fmt.Sprint("cluster", index), alertCount)...)
	}
	require.NoError(t, c.submitActions("n1", actions...))
	for index := range clusterCount {
		c.waitUntilChecked(fmt.Sprint("cluster", index), 2*alertCount+1)
	}
	require.Len(t, c.readAlerts("n1"), clusterCount*alertCount)
	require.LessOrEqual(t, maxUnpublishedCount, clusterCount/2*alertCount)
}

func TestBacklogOfAlertsWaitsForDiskSpace(t *testing.T) {
	const alertCount = 4000
	c := startCell(t, 1, useDefaults)
	storm := buildStorm("storm", alertCount)
	require.NoError(t, c.submitActions("n1", storm[1:]...))
	c.setAvailableSpace("n1", 1.5)
	require.NoError(t, c.submitActions("n1", storm[0]))
	require.NoError(t, c.submitActions("n1", buildStorm("other", 1)...))
	c.RunFor(5 * time.Second)
	require.Len(t, c.readAlerts("n1"), 1, "only the other cluster's alert is published")
	c.setAvailableSpace("n1", 3)
	c.waitUntilChecked("storm", 2*alertCount+1)
	require.Len(t, c.readAlerts("n1"), alertCount+1)
}

func TestBacklogsThatWaitForDiskSpaceStopNoOtherCluster(t *testing.T) {
	c := startCell(t, 1, func(options *Options) { options.MemoryLimitBytes = 128 << 20 })
	c.setAvailableSpace("n1", 1.5)
	for index := range 10 {
		storm := buildStorm(fmt.Sprint("storm", index), 2500)
		require.NoError(t, c.submitActions("n1", storm[:4800]...))
		c.RunFor(100 * time.Millisecond)
		require.NoError(t, c.submitActions("n1", storm[4800:]...))
		c.RunFor(time.Second)
	}
	require.Empty(t, c.readAlerts("n1"))
	require.NoError(t, c.submitActions("n1", buildBinds("small", 1, 200)...))
	c.waitUntilChecked("small", 200)
	c.setAvailableSpace("n1", 3)
	c.waitUntilChecked("storm9", 5001)
}

func TestBacklogOfAlertsWaitsOnlyBrieflyForAMinorityOfTheDisks(t *testing.T) {
	const alertCount = 4000
	c := startCell(t, 3, useDefaults)
	c.setAvailableSpace("n2", 1.5)
	require.NoError(t, c.submitActions("n1", buildStorm("storm", alertCount)...))
	c.RunFor(maxMinorityPause / 2)
	require.Empty(t, c.readAlerts("n1"))
	c.RunFor(maxMinorityPause / 2)
	c.waitUntilChecked("storm", 2*alertCount+1)
}

func TestGapsOfManyClustersShareTheMemoryOfWaitingActions(t *testing.T) {
	const clusterCount, actionCount, memoryLimitBytes = 40, 1000, 32 << 20
	c := startCell(t, 1, func(options *Options) { options.MemoryLimitBytes = memoryLimitBytes })
	pinnedBytes := 0
	for index := range clusterCount {
		name := fmt.Sprint("cluster", index)
		require.NoError(t, c.submitActions("n1", buildChurn(name, 2, actionCount)...))
		c.RunFor(100 * time.Millisecond)
		c.nodes["n1"].pipeline.WithCluster(name, func(visited *cluster.Cluster) error {
			pinnedBytes += visited.MeasurePinnedBytes()
			return nil
		}, func(_ pipeline.ClusterInfo, err error) { require.NoError(t, err) })
		c.RunFor(10 * time.Millisecond)
	}
	require.Positive(t, pinnedBytes)
	require.LessOrEqual(t, pinnedBytes, memoryLimitBytes/8)
	last := fmt.Sprint("cluster", clusterCount-1)
	require.NoError(t, c.submitActions("n1", buildChurn(last, 1, 1)...))
	c.waitUntilChecked(last, actionCount)
}

// buildPodRules returns ruleCount own rules with the requirement expression.
func buildPodRules(ruleCount int, expression string) *config.Config {
	settings := &config.Config{}
	settings.Rules = map[api.Rule]config.RuleSetting{}
	for index := range ruleCount {
		name := api.Rule(fmt.Sprint("own-rule-", index))
		settings.OwnRules = append(settings.OwnRules, config.OwnRule{Name: name, Subject: "pod", Require: expression})
		settings.Rules[name] = config.RuleSetting{Mode: config.ModeRecord}
	}
	return settings
}

const podClusterCount, podsPerCluster = 8, 2000

// startPodCell returns a cell that has room for the findings of 12 rules in some of its clusters.
func startPodCell(t *testing.T) *testCell {
	c := startCell(t, 1, func(options *Options) { options.MemoryLimitBytes = 24 << 20 })
	for index := range podClusterCount {
		require.NoError(t, c.submitActions("n1", buildBinds(fmt.Sprint("cluster", index), 1, podsPerCluster)...))
		c.waitUntilChecked(fmt.Sprint("cluster", index), podsPerCluster)
	}
	return c
}

func TestOwnRulesWhoseFindingsDoNotFitAreRefused(t *testing.T) {
	c := startPodCell(t)
	check := func(settings *config.Config) error {
		return c.runRequest(func(done func(error)) { c.nodes["n1"].checkConfigGrowthAsync(settings, done) })
	}
	require.NoError(t, check(buildPodRules(12, "pod.name != 'absent'")))
	require.NoError(t, check(buildPodRules(1, "pod.name == 'absent'")))
	err := check(buildPodRules(12, "pod.name == 'absent'"))
	require.ErrorIs(t, err, ErrInvalid)
	require.ErrorContains(t, err, "of all ledgers")
	limited := buildPodRules(1, "pod.name == 'absent'")
	limited.Limits.LedgerBytes = 400 << 10
	require.ErrorContains(t, check(limited), "limits.ledger_bytes")
}

func TestCommittedOwnRulesWaitForMemoryAndLoseNothing(t *testing.T) {
	c := startPodCell(t)
	require.NoError(t, c.applyConfig("n1", buildPodRules(12, "pod.name == 'absent'"), 1))
	for index := range podClusterCount {
		name := fmt.Sprint("cluster", index)
		require.NoError(t, c.submitActions("n1", action.Action{Cluster: name, Version: podsPerCluster + 1, PrevVersion: podsPerCluster, Body: &action.Unbind{Pod: "absent"}}))
	}
	c.RunFor(5 * time.Second)
	status := c.nodes["n1"].Status()
	require.LessOrEqual(t, status.Memory.LedgerBytes, status.Memory.LimitBytes/8*9)
	require.Contains(t, fmt.Sprint(status.Warnings), "the findings of own rules do not fit")

	require.NoError(t, c.applyConfig("n1", &config.Config{}, 2))
	c.RunFor(5 * time.Second)
	for index := range podClusterCount {
		c.sendHeartbeats(podsPerCluster+1, fmt.Sprint("cluster", index))
		require.Empty(t, c.getClusterStatus("n1", fmt.Sprint("cluster", index)).LostWindows)
	}
	require.Empty(t, c.nodes["n1"].Status().Warnings)
}

func TestEditOfOwnRulesCountsOnlyWhatItAdds(t *testing.T) {
	c := startPodCell(t)
	require.NoError(t, c.applyConfig("n1", buildPodRules(4, "pod.name == 'absent'"), 1))
	c.RunFor(time.Second)
	edited := buildPodRules(4, "pod.name == 'other'")
	require.NoError(t, c.runRequest(func(done func(error)) { c.nodes["n1"].checkConfigGrowthAsync(edited, done) }))
}

const smallMemoryLimitBytes = 8 << 20

func startSmallCell(t *testing.T, featureVersion uint64) *testCell {
	return startCell(t, 1, func(options *Options) {
		options.MemoryLimitBytes, options.FeatureVersion = smallMemoryLimitBytes, featureVersion
	})
}

// isCheckedAfterRuleRemoval applies and removes ruleCount rules, which each pod of one cluster breaks, and whose findings do not fit.
// The cell has the feature version of release 0.3.0, which lists them all.
func isCheckedAfterRuleRemoval(t *testing.T, ruleCount int) bool {
	const podCount = 4000
	c := startSmallCell(t, feature.Release030)
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster, 1, podCount)...))
	require.NoError(t, c.applyConfig("n1", buildPodRules(ruleCount, "pod.name == 'absent'"), 1))
	c.RunFor(time.Second)
	require.Contains(t, fmt.Sprint(c.nodes["n1"].Status().Warnings), "the findings of own rules do not fit")
	require.NoError(t, c.applyConfig("n1", &config.Config{}, 2))
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster, podCount+1, podCount+1)...))
	c.RunFor(5 * time.Second)
	return c.getClusterStatus("n1", testCluster).CheckedVersion == podCount+1
}

func TestRemovedOwnRulesMayBrieflyExceedTheLimitOfTheLedgers(t *testing.T) {
	require.True(t, isCheckedAfterRuleRemoval(t, 11))
}

func TestOpenBugRemovedOwnRulesThatExceedTheMemoryKeepTheirClusterStopped(t *testing.T) {
	require.False(t, isCheckedAfterRuleRemoval(t, 30), "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}

func TestSnapshotsThatBreakOwnRulesWaitForMemoryAndLoseNothing(t *testing.T) {
	const clusterCount = 22
	c := startCell(t, 1, func(options *Options) { options.MemoryLimitBytes = 48 << 20 })
	require.NoError(t, c.applyConfig("n1", buildPodRules(12, "pod.name == 'absent'"), 1))
	var snapshots []action.Action
	for index := range clusterCount {
		snapshots = append(snapshots, buildPodSnapshot(fmt.Sprint("cluster", index), podsPerCluster))
	}
	require.NoError(t, c.submitActions("n1", snapshots...))
	c.RunFor(5 * time.Second)
	status := c.nodes["n1"].Status()
	require.Less(t, status.Memory.LedgerBytes, status.Memory.LimitBytes*7/4)
	require.Contains(t, fmt.Sprint(status.Warnings), "the findings of own rules do not fit")

	require.NoError(t, c.applyConfig("n1", &config.Config{}, 2))
	for index := range clusterCount {
		c.waitUntilChecked(fmt.Sprint("cluster", index), 1)
	}
}

func buildPodSnapshot(name string, podCount int64) action.Action {
	snapshot := &action.Snapshot{Parts: 1}
	for pod := range podCount {
		snapshot.Objects = append(snapshot.Objects, buildBind(pod))
	}
	return action.Action{Cluster: name, Version: 1, Body: snapshot}
}

func TestResultsOfOwnRulesDoNotDoubleAFullLedger(t *testing.T) {
	for name, expression := range map[string]string{"broken": "!has(pod.namespace)", "failed": "!has(pod.namespace) || int(pod.name) > 0"} {
		t.Run(name, func(t *testing.T) {
			c := startSmallCell(t, FeatureVersion)
			require.NoError(t, c.applyConfig("n1", buildPodRules(1, expression), 1))
			last := c.fillLedger(testCluster)
			fullBytes := c.nodes["n1"].Status().Memory.LedgerBytes
			actions := buildRemovals(last, 1, 1, 1)
			actions[0].Body = &action.PutNamespace{Name: buildBind(0).Namespace}
			require.NoError(t, c.submitActions("n1", actions...))
			c.RunFor(5 * time.Second)
			ledgerBytes := c.nodes["n1"].Status().Memory.LedgerBytes
			require.Greater(t, ledgerBytes, fullBytes+16*last, "every pod has a result")
			require.Less(t, ledgerBytes, int64(smallMemoryLimitBytes/8*5))
		})
	}
}

func TestSnapshotUnderOwnRulesNeedsRoomForTheirResults(t *testing.T) {
	c := startSmallCell(t, FeatureVersion)
	require.NoError(t, c.applyConfig("n1", buildPodRules(1, "pod.name == 'absent'"), 1))
	snapshot := buildPodSnapshot(testCluster, 30_000)
	require.ErrorContains(t, c.submitActions("n1", snapshot), "as much again if it breaks own rules")
	require.NoError(t, c.applyConfig("n1", &config.Config{}, 2))
	require.NoError(t, c.submitActions("n1", snapshot))
}

func TestSnapshotOfAnEarlierFeatureVersionWaitsForTheMemoryOfItsFindings(t *testing.T) {
	c := startSmallCell(t, feature.Release030)
	require.NoError(t, c.applyConfig("n1", buildPodRules(24, "cluster == 'compliant'"), 1))
	for _, name := range []string{testCluster, "compliant"} {
		require.NoError(t, c.submitActions("n1", buildPodSnapshot(name, 5000)))
		c.RunFor(time.Second)
	}
	c.waitUntilChecked("compliant", 1)
	require.Less(t, c.nodes["n1"].Status().Memory.LedgerBytes, int64(smallMemoryLimitBytes/4))
	require.Contains(t, fmt.Sprint(c.nodes["n1"].Status().Warnings), "1 clusters, such as "+testCluster)
}

func TestOpenBugOneActionThatBreaksOwnRulesExceedsTheMemoryLimit(t *testing.T) {
	c := startSmallCell(t, feature.Release030)
	require.NoError(t, c.applyConfig("n1", buildPodRules(24, "!has(pod.namespace)"), 1))
	require.NoError(t, c.submitActions("n1", buildPodSnapshot(testCluster, 5000)))
	c.waitUntilChecked(testCluster, 1)
	require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: 2, PrevVersion: 1, Body: &action.PutNamespace{Name: buildBind(0).Namespace}}))
	c.RunFor(5 * time.Second)
	require.Greater(t, c.nodes["n1"].Status().Memory.LedgerBytes, int64(smallMemoryLimitBytes), "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}

func TestOneStepThatBreaksOwnRulesStaysWithinTheMemoryLimit(t *testing.T) {
	const podCount = 4000
	snapshot := buildPodSnapshot(testCluster, podCount)
	namespace := action.Action{Cluster: testCluster, Version: 2, PrevVersion: 1, Body: &action.PutNamespace{Name: buildBind(0).Namespace}}
	labeled := action.Action{Cluster: testCluster, Version: 3, PrevVersion: 2, Body: &action.PutNamespace{
		Name: buildBind(0).Namespace, Labels: action.Labels{{Key: "banned", Value: "true"}},
	}}
	for name, test := range map[string]struct {
		expression    string
		before, after []action.Action
		alertCount    int
	}{
		"snapshot":      {"pod.name == 'absent'", nil, []action.Action{snapshot}, 1},
		"configuration": {"pod.name == 'absent'", []action.Action{snapshot}, nil, 0},
		"namespace":     {"!('banned' in pod.namespace.labels)", []action.Action{snapshot, namespace}, []action.Action{labeled}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSmallCell(t, FeatureVersion)
			for _, sent := range test.before {
				require.NoError(t, c.submitActions("n1", sent))
			}
			require.NoError(t, c.applyConfig("n1", buildPodRules(30, test.expression), 1))
			for _, sent := range test.after {
				require.NoError(t, c.submitActions("n1", sent))
			}
			version := int64(len(test.before) + len(test.after))
			c.waitUntilChecked(testCluster, version)
			c.RunFor(time.Second)
			require.Less(t, c.nodes["n1"].Status().Memory.LedgerBytes, int64(smallMemoryLimitBytes/4))
			require.Empty(t, c.nodes["n1"].Status().Warnings)
			require.Len(t, c.readAlerts("n1"), test.alertCount)

			require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: version + 1, PrevVersion: version, Body: buildBind(podCount)}))
			c.waitUntilChecked(testCluster, version+1)
			require.Len(t, c.readAlerts("n1"), test.alertCount+1)
		})
	}
}

// buildRemovals returns additionCount binds after the version last, and then the unbinds of the pods from firstPod on.
func buildRemovals(last int64, additionCount, removalCount int, firstPod int64) []action.Action {
	actions := buildBinds(testCluster, last+1, last+int64(additionCount+removalCount))
	for index := range removalCount {
		actions[additionCount+index].Body = &action.Unbind{Pod: buildBind(firstPod + int64(index)).Pod}
	}
	return actions
}

func TestFullLedgerAdmitsAdditionsThatComeWithRemovals(t *testing.T) {
	for name, limits := range map[string]config.Limits{"all ledgers": {}, "one ledger": {LedgerBytes: 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			c := startSmallCell(t, FeatureVersion)
			require.NoError(t, c.applyConfig("n1", &config.Config{Limits: limits}, 1))
			last := c.fillLedger(testCluster)
			// Removals without an effect use up the reserve, but stop no ledger and refuse no other cluster.
			filledVersion := last
			for ; c.submitActions("n1", buildRemovals(last, 50, 50, 1<<30)...) == nil; last += 100 {
				c.waitUntilChecked(testCluster, last+100)
				c.RunFor(100 * time.Millisecond)
			}
			require.Greater(t, last, filledVersion)
			require.NoError(t, c.submitActions("n1", buildBinds("other", 1, 100)...))
			require.NoError(t, c.submitActions("n1", buildRemovals(last, 0, 200, 1)...))
			last += 200
			c.waitUntilChecked(testCluster, last)
			c.RunFor(100 * time.Millisecond)

			require.ErrorIs(t, c.submitActions("n1", buildBinds(testCluster, last+1, last+10)...), ErrOverloaded)
			require.NoError(t, c.submitActions("n1", buildRemovals(last, 10, 2000, 201)...))
			c.waitUntilChecked(testCluster, last+2010)
			c.RunFor(100 * time.Millisecond)
			require.NoError(t, c.submitActions("n1", buildBinds(testCluster, last+2011, last+2020)...))
		})
	}
}

// A source that waits for the acknowledgement of this request never sends its later removals.
func TestOpenBugRemovalsWaitBehindARefusedRequest(t *testing.T) {
	c := startSmallCell(t, FeatureVersion)
	last := c.fillLedger(testCluster)
	require.ErrorIs(t, c.submitActions("n1", buildRemovals(last, 11, 10, 1)...), ErrOverloaded, "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}

func TestLedgerReturnsTheMemoryOfItsPeak(t *testing.T) {
	const podCount, keptDivisor = 40_000, 20
	c := startCell(t, 1, useDefaults)
	actions := buildBinds(testCluster, 1, podCount)
	for pod := int64(1); pod <= podCount; pod++ {
		if version := int64(len(actions)); pod%keptDivisor != 0 {
			actions = append(actions, action.Action{Cluster: testCluster, Version: version + 1, PrevVersion: version, Body: &action.Unbind{Pod: buildBind(pod).Pod}})
		}
	}
	require.NoError(t, c.submitActions("n1", actions...))
	c.waitUntilChecked(testCluster, int64(len(actions)))
	var heapBytes int64
	require.NoError(t, c.runRequest(func(done func(error)) {
		c.nodes["n1"].pipeline.WithCluster(testCluster, func(visited *cluster.Cluster) error {
			heapBytes = visited.MeasureLedgerHeap()
			return nil
		}, func(_ pipeline.ClusterInfo, err error) { done(err) })
	}))
	require.Less(t, heapBytes, 3*c.nodes["n1"].Status().Memory.LedgerBytes+1<<20)
}
