package node

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// recordingMachine keeps a transcript of its input.
type recordingMachine struct{ transcript []byte }

func (e *recordingMachine) ApplyResult(result *cluster.Result, _ time.Time) {
	for _, epoch := range result.Outcome.Epochs {
		for _, alert := range epoch.Alerts {
			e.transcript = fmt.Appendf(e.transcript, "%s %d;", alert.Severity, alert.Seq)
		}
	}
}

func (e *recordingMachine) ApplyCommand(payload []byte, _ time.Time) error {
	if string(payload) == "stale" {
		return errors.New("the generation has changed")
	}
	e.transcript = fmt.Appendf(e.transcript, "%s;", payload)
	return nil
}

// ApplyConfig records only changes, because it is also called after each Restore.
func (e *recordingMachine) ApplyConfig(settings *config.Config, _ time.Time) {
	if len(settings.Rules) > 0 && !bytes.Contains(e.transcript, []byte("config;")) {
		e.transcript = append(e.transcript, "config;"...)
	}
}

func (e *recordingMachine) ApplyDispute(epoch string, window api.VersionRange, _ time.Time) {
	e.transcript = fmt.Appendf(e.transcript, "dispute %s %d-%d;", epoch, window.From, window.To)
}

func (e *recordingMachine) Freeze() func() []byte {
	frozen := slices.Clone(e.transcript)
	return func() []byte { return frozen }
}

func (e *recordingMachine) Restore(snapshot []byte) error {
	e.transcript = slices.Clone(snapshot)
	return nil
}

func TestConfigurationAndStateMachinesFollowTheControlLog(t *testing.T) {
	machines := map[string]*recordingMachine{}
	c := startCell(t, 3, func(options *Options) {
		truncateEagerly(options)
		machines[options.Name] = &recordingMachine{}
		options.StateMachines = map[string]StateMachine{"recorder": machines[options.Name]}
	})
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.requireChecked(10)
	applied := &config.Config{}
	applied.Rules = map[api.Rule]config.RuleSetting{api.RuleCrossTenantWrite: {Severity: api.SeverityWarning}}
	require.NoError(t, c.applyConfig("n2", applied, 1))
	require.NoError(t, c.runRequest(func(done func(error)) { c.nodes["n3"].ProposeAsync("recorder", []byte("command"), done) }))
	require.Equal(t, "critical 1;config;command;", string(machines["n3"].transcript))
	require.ErrorIs(t, c.runRequest(func(done func(error)) { c.nodes["n3"].ProposeAsync("unknown", nil, done) }), ErrInvalid)
	err := c.runRequest(func(done func(error)) { c.nodes["n3"].ProposeAsync("recorder", []byte("stale"), done) })
	require.ErrorIs(t, err, ErrRejected)
	require.ErrorContains(t, err, "the generation has changed")

	c.machines["n3"].ReplaceDisk(simulated.DiskImage{})
	c.appendActions("n1", 4*time.Second)
	c.startNodes("n3")
	c.requireEqualEvaluation()
	require.Equal(t, applied, c.nodes["n3"].Config())
	require.Contains(t, string(machines["n3"].transcript), "command;warning 2;")
	require.Equal(t, machines["n1"], machines["n3"])
}

func TestFeatureVersionActivatesOnceEveryMemberSupportsIt(t *testing.T) {
	versions := map[string]uint64{"n1": FeatureVersion + 1, "n2": FeatureVersion + 1, "n3": FeatureVersion}
	c := startCell(t, 3, func(options *Options) { options.FeatureVersion = versions[options.Name] })
	c.killNode("n3")
	c.RunFor(3 * time.Second)
	require.EqualValues(t, FeatureVersion, c.nodes["n1"].Status().FeatureVersion)

	versions["n3"] = FeatureVersion + 1
	c.startNodes("n3")
	c.waitUntil("the version is active", func() bool { return c.nodes["n3"].Status().FeatureVersion == FeatureVersion+1 })

	versions["n3"] = FeatureVersion
	c.startNodes("n3")
	require.False(t, c.RunUntil(3*time.Second, c.nodes["n3"].Ready))
	require.ErrorIs(t, c.failures["n3"], control.ErrNewerFormat)
	clear(c.failures)
}

func TestNewCellChecksItsFirstActionAtTheNewestFeatureVersion(t *testing.T) {
	t.Parallel()
	c := newTestCell(t, 3, useDefaults)
	c.startNodes(c.names...)
	c.waitUntil("n1 has loaded its state", func() bool { return c.nodes["n1"].pipeline != nil })
	c.killNode("n3")
	c.waitUntilReady("n1")
	for _, log := range c.nodes["n1"].pipeline.ListLogStates() {
		require.EqualValues(t, FeatureVersion, log.GetFeatureVersion())
	}
	require.NoError(t, c.applyConfig("n1", &config.Config{ConsoleURL: "https://console"}, 1), "the first revision is still 1")
}

func TestGatedConfigurationIsAcceptedBeforeTheHealthHasTheFeatureVersion(t *testing.T) {
	t.Parallel()
	c := newTestCell(t, 1, useDefaults)
	c.startNodes(c.names...)
	c.waitUntilReady("n1")
	outdated := *c.nodes["n1"].GetHealth()
	outdated.FeatureVersion = 0
	c.nodes["n1"].health.Store(&outdated)
	require.NoError(t, c.applyConfig("n1", &config.Config{Archive: config.Archive{URL: "file:///archive"}}, 1))
}

func TestDrainedNodeGetsNoLeadershipBack(t *testing.T) {
	for offset := time.Duration(0); offset < tickInterval; offset += tickInterval / 10 {
		c := startSerialCell(t, 3, useDefaults)
		c.RunFor(offset)
		leader, followers := c.findRoles()
		term := c.nodes[leader].log.GetLeadership(1).Term
		require.NoError(t, c.runRequest(c.nodes[leader].drain))
		c.RunFor(time.Second)
		require.Equal(t, term+1, c.nodes[followers[0]].log.GetLeadership(1).Term, "drained %s after a tick", offset)
	}
}

// The test is not parallel, so no other sees its change of the registry.
func TestConfigurationOfANewRuleWaitsForItsFeatureVersion(t *testing.T) {
	rule := rules.Find(api.RuleCrossTenantWrite)
	defer func(version int) { rule.FeatureVersion = version }(rule.FeatureVersion)
	rule.FeatureVersion = FeatureVersion + 1
	c := startSerialCell(t, 1, useDefaults)
	require.ErrorContains(t, c.applyConfig("n1", buildException(simulated.Epoch), 1), fmt.Sprint("needs feature version ", FeatureVersion+1))
	require.NoError(t, c.applyConfig("n1", &config.Config{ConsoleURL: "https://console"}, 1))
}

func TestClockJumpOfTheLeaderDoesNotDateAlerts(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, _ := c.findRoles()
	c.appendActions("n1", time.Second)
	c.machines[leader].JumpClock(1000 * 24 * time.Hour)
	c.requireEqualEvaluation()
	for _, alert := range c.readAlerts(leader) {
		require.WithinDuration(t, simulated.Epoch, alert.RaisedAt, time.Hour)
	}
}

func TestSlowClockRevivesNoExceptionWhileANodeIsDown(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	_, followers := c.findRoles()
	require.NoError(t, c.applyConfig("n1", buildException(simulated.Epoch.Add(c.GetElapsed()+time.Second)), 1))
	c.appendActions("n1", 100*time.Millisecond)
	c.killNode(followers[1])
	c.machines[followers[0]].JumpClock(-2 * time.Hour)
	c.RunFor(3 * time.Second)

	c.appendActions(followers[0], time.Second)
	c.requireChecked(c.lastVersion)
	for _, running := range c.nodes {
		require.Contains(t, running.Status().Warnings, "the clock of node "+followers[0]+" is 2h0m0s behind the cell's")
		require.WithinDuration(t, simulated.Epoch, running.GetCellTime(), time.Minute)
	}
}

func TestRestartWithAFastClockKeepsTheCellTimeWhileANodeIsDown(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	_, followers := c.findRoles()
	c.appendActions("n1", time.Second)
	c.killNode(followers[1])
	c.killNode(followers[0])
	c.machines[followers[0]].JumpClock(2 * time.Hour)
	c.startNodes(followers[0])
	restarted := c.nodes[followers[0]]
	for range 3000 {
		c.RunFor(time.Millisecond)
		if restarted.clock.isKnown() {
			require.WithinDuration(t, simulated.Epoch, restarted.GetCellTime(), time.Minute)
		}
	}
	require.True(t, restarted.clock.isKnown())
}

// The two wrong clocks are a minority of the cell, but the median of the three that remain is one of them.
func TestTwoWrongClocksOfFiveDoNotSetTheCellTimeWhileTwoNodesAreDown(t *testing.T) {
	for name, offset := range map[string]time.Duration{"fast": 2 * time.Hour, "slow": -2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 5, useDefaults)
			c.appendActions("n1", time.Second)
			c.machines["n1"].JumpClock(offset)
			c.machines["n2"].JumpClock(offset)
			c.killNode("n4")
			c.killNode("n5")
			c.RunFor(3 * time.Second)
			c.startNodes("n2")
			c.waitUntilReady("n1", "n2", "n3")
			c.appendActions("n1", time.Second)
			for name, running := range c.nodes {
				require.WithinDuration(t, simulated.Epoch, running.GetCellTime(), time.Minute, name)
			}
		})
	}
}

func TestNodesThatSawDifferentMajoritiesOfClocksAgreeOnTheCellTimeAgain(t *testing.T) {
	c := startCell(t, 4, useDefaults)
	heal := c.Partition([]string{"n4"}, []string{"n1", "n2", "n3"})
	c.RunFor(3 * time.Second)
	c.machines["n1"].JumpClock(-2 * time.Hour)
	c.machines["n2"].JumpClock(-2 * time.Hour)
	c.RunFor(3 * time.Second)
	require.WithinDuration(t, c.nodes["n4"].GetCellTime().Add(-2*time.Hour), c.nodes["n3"].GetCellTime(), time.Minute)

	heal()
	c.waitUntilReady(c.names...)
	c.appendActions("n3", 3*time.Second)
	for name, running := range c.nodes {
		require.WithinDuration(t, c.nodes["n3"].GetCellTime(), running.GetCellTime(), time.Second, name)
	}
}

func (c *testCell) applyConfig(name string, settings *config.Config, expectedRevision uint64) error {
	return c.runRequest(func(done func(error)) { c.nodes[name].ApplyConfigAsync(settings, expectedRevision, done) })
}

func buildException(expires time.Time) *config.Config {
	settings := &config.Config{}
	settings.Exceptions = []config.Exception{{Rule: api.RuleCrossTenantWrite, Cluster: testCluster, Reason: "a test", Expires: expires}}
	return settings
}

func TestAbandonedConfigurationDoesNotApplyLate(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	paused, others := c.findRoles()
	exception := buildException(simulated.Epoch.Add(time.Hour))
	c.machines[paused].Pause(3 * time.Second)
	var lateErr error
	c.nodes[paused].ApplyConfigAsync(exception, 1, func(err error) { lateErr = err })
	require.NoError(t, c.applyConfig(others[0], exception, 1))
	require.NoError(t, c.applyConfig(others[1], exception, 1), "a request can be repeated on another node")
	require.NoError(t, c.applyConfig(others[0], &config.Config{}, 2))
	c.waitUntil("the abandoned request ends", func() bool { return lateErr != nil })
	require.ErrorIs(t, lateErr, ErrRejected)

	c.appendActions(paused, time.Second)
	c.requireChecked(c.lastVersion)
}

func TestNewLeaderCopiesTheConfigurationToAStalledLog(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	// The leader transfers a stalled log after about a second. A stall that starts just after a tick lasts the longest.
	c.RunFor(tickInterval - c.GetElapsed()%tickInterval + time.Millisecond)
	leader, followers := c.findRoles()
	c.nodes[leader].log.SetStalled(testRouting.SelectShard(testCluster), true)
	isApplied := false
	c.nodes[followers[0]].ApplyConfigAsync(buildException(simulated.Epoch.Add(time.Hour)), 1, func(err error) { isApplied = err == nil })
	c.RunFor(time.Second)
	require.False(t, isApplied, "one log lacks the configuration")
	c.killNode(leader)
	c.waitUntil("every log has the configuration", func() bool { return isApplied })

	require.NoError(t, c.submitActions(followers[1], buildActions(1, 10)...))
	c.waitUntil("the actions are checked", func() bool { return c.getClusterStatus(followers[1], testCluster).CheckedVersion == 10 })
	require.Empty(t, c.readAlerts(followers[1]))
}

func (c *testCell) proposeLifecycle(name string, kind cluster.LifecycleKind, generation uint64) (ownership cluster.Ownership) {
	require.NoError(c.t, c.runRequest(func(done func(error)) {
		c.nodes[name].ProposeLifecycleAsync(cluster.Lifecycle{Kind: kind, Name: testCluster, Generation: generation}, func(current cluster.Ownership, err error) {
			ownership = current
			done(err)
		})
	}))
	return ownership
}

func TestDeletedClusterFreesItsNameOnce(t *testing.T) {
	c := startCell(t, 3, func(options *Options) {
		truncateEagerly(options)
		options.MaxClusters = 1
	})
	c.appendActions("n1", time.Second)
	require.ErrorIs(t, c.submitActions("n2", buildHeartbeat("other", 0)), ErrTooManyClusters)
	require.Equal(t, cluster.Ownership{Generation: 1}, c.proposeLifecycle("n2", cluster.Delete, 1))
	c.RunFor(3 * time.Second)
	c.killNode("n3")
	c.startNodes("n3")
	c.waitUntilReady("n3")
	for name, running := range c.nodes {
		require.Empty(t, running.Status().Clusters, "on %s", name)
		require.Zero(t, running.pipeline.GetLoad().LedgerBytes, "on %s", name)
		require.Len(t, c.readAlerts(name), 7, "the alerts stay in the feed")
	}

	for name := range c.nodes {
		err := c.submitActions(name, buildActions(1, 10)...)
		require.ErrorIs(t, err, ErrInvalid, "it would repeat an alert ID")
		require.ErrorContains(t, err, "send to eu-1@2")
	}
	require.NoError(t, c.submitActions("n3", buildBinds("eu-1@2", 1, 5)...))
	c.proposeLifecycle("n1", cluster.Delete, 1)
	require.EqualValues(t, 5, c.getClusterStatus("n1", "eu-1@2").CheckedVersion, "a late copy of the deletion has no effect")
}

func TestFencedClusterIsRefusedAndNeverCurrent(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.GapTimeout = 3 * time.Second })
	c.sendHeartbeats(0, testCluster)
	require.NoError(t, c.submitActions("n1", buildActions(2, 10)...))
	require.True(t, c.proposeLifecycle("n1", cluster.Fence, 1).IsFenced)
	require.ErrorIs(t, c.submitActions("n1", buildActions(1, 1)...), ErrUnavailable)
	c.RunFor(10 * time.Second)
	c.requireReason(api.ReasonMoving, testCluster, c.names...)

	require.False(t, c.proposeLifecycle("n1", cluster.Unfence, 1).IsFenced)
	require.NoError(t, c.submitActions("n1", buildHeartbeat(testCluster, 10)))
	for range 100 {
		c.requireReason(api.ReasonGap, testCluster, "n1")
		c.RunFor(10 * time.Millisecond)
	}
	require.NoError(t, c.submitActions("n1", buildActions(1, 1)...))
	c.requireChecked(10)
}

func TestLateCopyOfAnOldRevisionDoesNotConfigureANewCluster(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	settings := buildException(simulated.Epoch.Add(time.Hour))
	require.NoError(t, c.applyConfig("n1", settings, 1))
	require.NoError(t, c.applyConfig("n1", &config.Config{}, 2))
	late := cluster.Input{Configure: &cluster.Configure{Revision: 2, FeatureVersion: FeatureVersion, Evaluation: &settings.Evaluation}}
	c.nodes["n1"].log.Propose(testRouting.SelectShard(testCluster), late.Encode(), func(_ uint64, err error) { require.NoError(t, err) })
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.requireChecked(10)
}
