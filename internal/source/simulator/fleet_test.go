package simulator_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	registry "github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

func newFleet(t require.TestingT, preset simulator.Preset, edit func(*simulator.Config)) *simulator.Fleet {
	config, err := simulator.NewConfig(preset)
	require.NoError(t, err)
	edit(&config)
	fleet, err := simulator.NewFleet(config)
	require.NoError(t, err)
	return fleet
}

// listBrokenRules returns the rules that the next count actions break, sorted.
func listBrokenRules(fleet *simulator.Fleet, count int) []api.Rule {
	isBroken := map[api.Rule]bool{}
	for range count {
		for _, rule := range fleet.Next(0).Rules {
			isBroken[rule] = true
		}
	}
	return slices.Sorted(maps.Keys(isBroken))
}

func TestCorrectControllersBreakNoRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := newFleet(t, simulator.PresetTiny, func(config *simulator.Config) {
			config.Seed, config.Bugs = rapid.Uint64().Draw(t, "seed"), nil
			config.NodeCount = rapid.IntRange(1, 60).Draw(t, "node_count")
			config.MaxGPUsPerNode = rapid.IntRange(1, 12).Draw(t, "gpu_count")
			config.PoliciesPerNamespace = rapid.IntRange(1, 5).Draw(t, "policy_count")
			config.WatchLag = rapid.IntRange(1, 10).Draw(t, "watch_lag")
			config.FabricFraction = rapid.Float64Range(0, 1).Draw(t, "fabric_fraction")
			config.GPUJobRate = rapid.Float64Range(0, 0.3).Draw(t, "gpu_job_rate")
			config.LossRate = rapid.Float64Range(0, 0.005).Draw(t, "loss_rate")
		})
		require.Empty(t, listBrokenRules(fleet, 5000))
	})
}

func TestEachBugBreaksItsRules(t *testing.T) {
	expectedRules := map[simulator.Bug][]api.Rule{
		simulator.BugStaleCache:         {api.RuleNodeOvercommit, api.RuleQuotaExceeded},
		simulator.BugFailover:           {api.RuleCounterOvercommit, api.RuleDeviceConflict},
		simulator.BugDeviceDropped:      {api.RuleCounterOvercommit},
		simulator.BugCostLowered:        {api.RuleCounterOvercommit},
		simulator.BugCapacityDoubled:    {api.RuleCapacityInflated, api.RuleCapacityShrunk},
		simulator.BugAbruptRestart:      {api.RuleUnknownDevice},
		simulator.BugForgottenShares:    {api.RuleCounterOvercommit},
		simulator.BugEarlyRelease:       {api.RuleReleaseInUse, api.RuleUnallocatedClaim},
		simulator.BugClaimNameCollision: {api.RuleForeignClaim},
		simulator.BugIgnoredDedication:  {api.RuleDedicatedResource},
		simulator.BugCapacityDip:        {api.RuleCapacityShrunk},
		simulator.BugOperatorCrash:      {api.RuleNetworkUnprotected},
		simulator.BugCopiedLabel:        {api.RuleNetworkExposed},
		simulator.BugWrongTenant:        {api.RuleCrossTenantWrite, api.RuleNamespaceTakeover, api.RuleTenantAdminAccess},
		simulator.BugForgottenCard:      {api.RuleCounterOvercommit},
		simulator.BugForgottenBorrowing: {api.RuleQueueExceeded},
		simulator.BugRenamedDevice:      {api.RuleDeviceConflict},
	}
	require.ElementsMatch(t, simulator.Bugs, slices.Collect(maps.Keys(expectedRules)))
	for _, rule := range registry.List() {
		// No simulated node grants requests itself.
		if rule.FeatureVersion == 1 && rule.Kind != registry.FindingOnly && rule.Name != api.RuleAdmissionOvercommit {
			require.Contains(t, slices.Concat(slices.Collect(maps.Values(expectedRules))...), rule.Name)
		}
	}
	for bug, rules := range expectedRules {
		fleet := newFleet(t, simulator.PresetTinyGPUCloud, func(config *simulator.Config) {
			config.NodeCount, config.Bugs = 30, map[simulator.Bug]float64{bug: 0.02}
		})
		require.Subset(t, listBrokenRules(fleet, 30_000), rules, bug)
	}
}

func TestKubernetesAllocatorResurrectsCapacityOnlyAfterABadRepublish(t *testing.T) {
	run := func(bugs map[simulator.Bug]float64) []api.Rule {
		return listBrokenRules(newFleet(t, simulator.PresetTiny, func(config *simulator.Config) {
			config.Allocator, config.Bugs = simulator.AllocatorKubernetes, bugs
		}), 10_000)
	}
	require.Empty(t, run(nil))
	for _, bug := range []simulator.Bug{simulator.BugDeviceDropped, simulator.BugCostLowered} {
		require.Contains(t, run(map[simulator.Bug]float64{bug: 0.01}), api.RuleCounterOvercommit, bug)
	}
}

func encodeActions(t *testing.T, seed uint64) (encoded []byte) {
	fleet := newFleet(t, simulator.PresetTinyGPUCloud, func(config *simulator.Config) {
		config.Seed, config.LossRate, config.PoliciesPerNamespace, config.MaxGPUsPerNode = seed, 0.002, 4, 12
	})
	for index := range int64(5000) {
		commit := fleet.Next(index)
		encoded = action.AppendJSON(encoded, &commit.Action)
	}
	return encoded
}

func TestSeedDeterminesTheActions(t *testing.T) {
	require.True(t, slices.Equal(encodeActions(t, 7), encodeActions(t, 7)))
	require.False(t, slices.Equal(encodeActions(t, 7), encodeActions(t, 8)))
}

func TestActionsAreValidAndCanonical(t *testing.T) {
	encoded := encodeActions(t, 1)
	actions, err := action.ParseJSONLines(slices.Clone(encoded))
	require.NoError(t, err)
	var canonical []byte
	for index := range actions {
		canonical = action.AppendJSON(canonical, &actions[index])
	}
	require.True(t, slices.Equal(encoded, canonical))
}

func TestLossLeavesActionsUncheckedUntilASnapshot(t *testing.T) {
	cluster := newFleet(t, simulator.PresetTiny, func(config *simulator.Config) { config.LossRate = 0.005 }).Clusters[0]
	var verdicts []api.Verdict
	chainEnd, snapshotCount := int64(0), 0
	for len(verdicts) < 5000 {
		commit := cluster.Next(0)
		require.Equal(t, commit.Action.PrevVersion != chainEnd, commit.Outcome == api.OutcomeUnchecked)
		if snapshot, isSnapshot := commit.Action.Body.(*action.Snapshot); isSnapshot && snapshot.Part < snapshot.Parts-1 {
			require.False(t, cluster.CanStop())
			snapshotCount++
			continue
		}
		require.Equal(t, commit.Outcome != api.OutcomeUnchecked, cluster.CanStop())
		if verdicts = append(verdicts, commit.Verdict()); cluster.CanStop() {
			chainEnd = commit.Action.Version
		}
	}
	require.Greater(t, snapshotCount, 10)
	require.Equal(t, verdicts, slices.Collect(cluster.ExpectedVerdicts()))
}

// populateCluster returns the fifth largest cluster of preset, and the actions of its initial state by kind.
func populateCluster(t *testing.T, preset simulator.Preset) (*simulator.Cluster, map[action.Kind][]action.Action) {
	cluster := newFleet(t, preset, func(*simulator.Config) {}).Clusters[4]
	actions := map[action.Kind][]action.Action{}
	for !cluster.IsPopulated() {
		commit := cluster.Next(0)
		require.Nil(t, commit.Rules)
		kind := commit.Action.Body.Kind()
		actions[kind] = append(actions[kind], commit.Action)
	}
	return cluster, actions
}

func TestReferenceClusterHasItsShareOfTheFleet(t *testing.T) {
	cluster, initial := populateCluster(t, simulator.PresetReference)
	require.InEpsilon(t, 14_000*cluster.Weight, len(initial[action.KindPutNode]), 0.01)
	require.InEpsilon(t, 1.5e6*cluster.Weight, len(initial[action.KindBind])+len(initial[action.KindAllocate]), 0.05)
	linkTenants := map[string]bool{}
	for _, allocation := range initial[action.KindAllocate] {
		if allocation.Body.(*action.Allocate).Devices[0].Device == "uplink-0" {
			linkTenants[allocation.Tenant] = true
		}
	}
	require.Greater(t, len(linkTenants), 200)

	const actionCount = 300_000
	republishCount := 0
	for range actionCount {
		if cluster.Next(0).Action.Body.Kind() == action.KindPutPool {
			republishCount++
		}
	}
	require.InEpsilon(t, 2000, republishCount*simulator.ReferenceRate*60/actionCount, 0.25)
}

func TestAlertStormViolatesInOneActionOfTen(t *testing.T) {
	cluster, _ := populateCluster(t, simulator.PresetAlertStorm)
	violationCount := 0
	for range 100_000 {
		if cluster.Next(0).Outcome == api.OutcomeViolation {
			violationCount++
		}
	}
	require.InEpsilon(t, 10_000, violationCount, 0.1)
}

func TestPrefixesGiveDisjointFleets(t *testing.T) {
	isUsed := map[string]bool{}
	for _, prefix := range []string{"a-", "b-"} {
		fleet := newFleet(t, simulator.PresetReference, func(config *simulator.Config) { config.ClusterPrefix, config.Scale = prefix, 5 })
		for _, cluster := range fleet.Clusters {
			require.NoError(t, action.ValidateCluster(cluster.Name))
			isUsed[cluster.Name] = true
		}
	}
	require.Len(t, isUsed, 600)
}

func TestInvalidConfigIsRefused(t *testing.T) {
	_, err := simulator.NewConfig("huge")
	require.ErrorContains(t, err, `unknown preset "huge"`)
	for message, edit := range map[string]func(*simulator.Config){
		"cluster prefix":            func(c *simulator.Config) { c.ClusterPrefix = "Upper" },
		"scale is NaN":              func(c *simulator.Config) { c.Scale = math.NaN() },
		"node count is -1":          func(c *simulator.Config) { c.NodeCount = -1 },
		`unknown allocator "x"`:     func(c *simulator.Config) { c.Allocator = "x" },
		`unknown bug "typo"`:        func(c *simulator.Config) { c.Bugs["typo"] = 0.1 },
		"rate of bug failover is 2": func(c *simulator.Config) { c.Bugs[simulator.BugFailover] = 2 },
	} {
		config, err := simulator.NewConfig(simulator.PresetTiny)
		require.NoError(t, err)
		edit(&config)
		_, err = simulator.NewFleet(config)
		require.ErrorContains(t, err, message)
	}
}
