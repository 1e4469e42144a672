package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// setCPULoad makes the node name demand utilization of its cores, and get cpuShare of them.
func (c *testCell) setCPULoad(name string, utilization, cpuShare float64) {
	options := &c.nodes[name].options
	options.GetUtilization = func() float64 { return utilization }
	options.GetCPUTime = func() time.Duration {
		return time.Duration(float64(c.GetElapsed()) * cpuShare * float64(options.CoreCount))
	}
}

func (c *testCell) requireLeaderAfter(delay time.Duration, expected string) {
	c.t.Helper()
	c.RunFor(delay)
	leader, _ := c.findRoles()
	require.Equal(c.t, expected, leader)
}

func TestOnlyAStarvedLeaderWithAnIdlePeerHandsOver(t *testing.T) {
	for name, testCase := range map[string]struct {
		utilization, cpuShare, peerUtilization float64
		expectedLeader                         string
	}{
		"starved":           {0.95, 0.5, 0.35, "n2"},
		"not saturated":     {0.8, 0.5, 0.35, "n1"},
		"busy on its cores": {0.95, 0.85, 0.35, "n1"},
		"busy peers":        {0.95, 0.5, 0.8, "n1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, useDefaults)
			for _, name := range c.names {
				c.setCPULoad(name, testCase.peerUtilization, testCase.cpuShare)
			}
			c.RunFor(time.Second)
			c.setCPULoad("n1", testCase.utilization, testCase.cpuShare)
			c.requireLeaderAfter(2*starvationDuration+time.Second, testCase.expectedLeader)
		})
	}
}

func TestStarvedLeadersDoNotTakeTurns(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	for index, expectedLeader := range []string{"n2", "n3", "n3"} {
		for _, name := range c.names {
			c.setCPULoad(name, 0.35, 0.5)
		}
		c.setCPULoad(c.names[index], 0.95, 0.5)
		c.requireLeaderAfter(15*time.Second, expectedLeader)
	}
	c.killNode("n3")
	c.RunFor(5 * time.Second)
	c.appendActions("n1", time.Second)
	c.requireChecked(c.lastVersion)
}
