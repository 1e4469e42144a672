package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestFrozenChargesOutlastALedgerPanic(t *testing.T) {
	const panickingVersion = 4
	buildPool := func(heldCost int64) action.Body {
		return &action.PutPool{Name: "gpu", Counters: action.Amounts{{Name: "memory", Value: 80}}, Devices: []action.Device{
			{Name: "half", Consumes: action.Amounts{{Name: "memory", Value: 40}}}, {Name: "whole", Consumes: action.Amounts{{Name: "memory", Value: heldCost}}},
		}}
	}
	buildClaim := func(device string) action.Body {
		return &action.Allocate{Claim: device, Namespace: "batch", Devices: []action.Entry{{Pool: "gpu", Device: device}}}
	}
	for _, configure := range []func(*Options){useDefaults, truncateEagerly} {
		c := startSerialCell(t, 3, func(options *Options) {
			configure(options)
			options.Cluster.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
				output, err := work.ApplyTo(target)
				if slices.Contains(work.ListVersions(), panickingVersion) {
					panic("injected")
				}
				return output, err
			}
		})
		for index, body := range []action.Body{
			buildPool(80), buildClaim("whole"), buildPool(10), &action.Release{Claim: "whole"},
			&action.Snapshot{Parts: 1, Objects: []action.Body{buildPool(10), buildClaim("whole")}}, buildClaim("half"),
		} {
			version := int64(index + 1)
			require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: version, PrevVersion: version - 1, Body: body}))
			c.RunFor(3 * time.Second)
			c.killNode("n3")
			c.startNodes("n3")
			c.waitUntilReady(c.names...)
			c.RunFor(time.Second)
			require.Equal(t, version == panickingVersion, c.getClusterStatus("n1", testCluster).EvaluationFailed)
		}
		for _, name := range c.names {
			alerts := c.readAlerts(name)
			require.NotEmpty(t, alerts)
			require.Contains(t, alerts[len(alerts)-1].Rules, api.RuleCounterOvercommit)
			require.False(t, c.nodes[name].hasMismatched)
		}
	}
}
