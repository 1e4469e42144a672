package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/platform/simulated"
)

// recordingExtension keeps a transcript of its input.
type recordingExtension struct{ transcript []byte }

func (e *recordingExtension) ApplyAlerts(alerts []api.Alert, _ *config.Config) {
	for _, alert := range alerts {
		e.transcript = fmt.Appendf(e.transcript, "%s %d;", alert.Severity, alert.Seq)
	}
}

func (e *recordingExtension) ApplyCommand(payload []byte, _ time.Time) {
	e.transcript = fmt.Appendf(e.transcript, "%s;", payload)
}

func (e *recordingExtension) ApplyConfig(*config.Config) {
	e.transcript = append(e.transcript, "config;"...)
}

func (e *recordingExtension) Freeze() func() []byte {
	frozen := slices.Clone(e.transcript)
	return func() []byte { return frozen }
}

func (e *recordingExtension) Restore(snapshot []byte) error {
	e.transcript = slices.Clone(snapshot)
	return nil
}

func TestConfigurationAndExtensionsFollowTheControlLog(t *testing.T) {
	extensions := map[string]*recordingExtension{}
	c := startCell(t, 3, func(options *Options) {
		truncateEagerly(options)
		extensions[options.Name] = &recordingExtension{}
		options.Extensions = map[string]Extension{"recorder": extensions[options.Name]}
	})
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.requireChecked(10)
	applied := &config.Config{}
	applied.Rules = map[api.Rule]config.RuleSetting{api.RuleCrossTenantWrite: {Severity: api.SeverityWarning}}
	require.NoError(t, c.runRequest(func(done func(error)) { c.nodes["n2"].ApplyConfigAsync(applied, done) }))
	require.NoError(t, c.runRequest(func(done func(error)) { c.nodes["n3"].ProposeAsync("recorder", []byte("command"), done) }))
	require.Equal(t, "critical 1;config;command;", string(extensions["n3"].transcript))
	require.ErrorIs(t, c.runRequest(func(done func(error)) { c.nodes["n3"].ProposeAsync("unknown", nil, done) }), ErrInvalid)

	c.machines["n3"].ReplaceDisk(simulated.DiskImage{})
	c.appendActions("n1", 4*time.Second)
	c.startNodes("n3")
	c.requireEqualEvaluation()
	require.Equal(t, applied, c.nodes["n3"].Config())
	require.Contains(t, string(extensions["n3"].transcript), "command;warning 2;")
	require.Equal(t, extensions["n1"], extensions["n3"])
}

func TestFeatureVersionActivatesOnceEveryMemberSupportsIt(t *testing.T) {
	versions := map[string]uint64{"n1": 2, "n2": 2, "n3": 1}
	c := startCell(t, 3, func(options *Options) { options.FeatureVersion = versions[options.Name] })
	c.killNode("n3")
	c.RunFor(3 * time.Second)
	require.EqualValues(t, 1, c.nodes["n1"].Status().FeatureVersion)

	versions["n3"] = 2
	c.startNodes("n3")
	c.waitUntil("the version is active", func() bool { return c.nodes["n3"].Status().FeatureVersion == 2 })

	versions["n3"] = 1
	c.startNodes("n3")
	require.False(t, c.RunUntil(3*time.Second, c.nodes["n3"].Ready))
	require.ErrorIs(t, c.failures["n3"], control.ErrNewerFormat)
	clear(c.failures)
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

// A committed entry that cannot be applied would stop every node, again at each replay.
func TestCommandThatCannotBeAppliedIsNotCommitted(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	require.ErrorIs(t, c.runRequest(func(done func(error)) {
		c.nodes["n1"].commands.proposeJSON(control.CommandConfigure, "not a configuration", done)
	}), ErrInvalid)
	c.appendActions("n1", time.Second)
	c.requireChecked(c.lastVersion)
}
