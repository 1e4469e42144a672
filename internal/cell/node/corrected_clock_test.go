package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestSourceThatStopsDuringAFreezeReadsSilent(t *testing.T) {
	const frozenDuration = 20 * time.Second
	for frozen, other := range map[string]string{"n1": "n2", "n3": "n1"} {
		t.Run(frozen, func(t *testing.T) {
			c := startCell(t, 3, useDefaults)
			c.RunFor(3 * time.Second)
			c.sendHeartbeats(0, testCluster)
			c.machines[frozen].Freeze(frozenDuration)
			c.RunFor(frozenDuration)
			c.requireReason(api.ReasonSourceSilent, testCluster, other)
			require.NoError(t, c.runRequest(c.nodes[frozen].ConfirmReadAsync))
			require.Equal(t, api.StateUnchecked, c.getClusterStatus(frozen, testCluster).State)
			c.RunFor(time.Second)
			c.requireReason(api.ReasonSourceSilent, testCluster, frozen)
			require.InDelta(t, c.GetElapsed(), c.nodes[frozen].Clock.Elapsed(), float64(200*time.Millisecond))
			c.sendHeartbeats(0, testCluster)
			require.Equal(t, api.StateCurrent, c.getClusterStatus(frozen, testCluster).State)
		})
	}
}

func TestDelaysPausesAndRestartsAdvanceNoClock(t *testing.T) {
	c := startCell(t, 3, func(options *Options) {
		if options.Name == "n2" {
			options.Replica.ElectionTimeout = 45 * time.Millisecond
		}
	})
	c.RunFor(3 * time.Second)
	for _, inject := range []func(){
		func() { c.Network.SlowMachine, c.Network.SlowMachineDelay = "n3", 2*time.Second },
		func() { c.Network.SlowMachine = "" },
		func() { c.machines["n1"].Pause(3 * time.Second) },
		func() { c.killNode("n2"); c.startNodes("n2") },
	} {
		inject()
		c.RunFor(5 * time.Second)
	}
	for name, running := range c.nodes {
		require.Equal(t, c.GetElapsed(), running.Clock.Elapsed(), name)
	}
}
