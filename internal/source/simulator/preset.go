package simulator

import (
	"fmt"
	"math"
)

// Preset is the name of a predefined Config.
type Preset string

// The presets. Each has every bug switched on.
const (
	// PresetTiny has 2 clusters of 6 nodes, for tests that run many seeds.
	PresetTiny Preset = "tiny"
	// PresetDemo has 3 clusters and 60 nodes.
	PresetDemo Preset = "demo"
	// PresetReference has 60 clusters, 14,000 nodes, 3,500 tenants and about 1.5M live pods and claims.
	PresetReference Preset = "reference"
	// PresetHotCluster has the nodes and tenants of PresetReference in one cluster, and more claims on shared links.
	PresetHotCluster Preset = "hot-cluster"
	// PresetPolicyChurn has one cluster with 5,000 namespaces and 20,000 policies, which most actions change.
	PresetPolicyChurn Preset = "policy-churn"
	// PresetAlertStorm is PresetReference with about one violation in ten actions.
	PresetAlertStorm Preset = "alert-storm"
	// PresetGPUCloud is PresetReference with queues, fractional GPUs and renamed GPUs, which make up a third of the actions.
	PresetGPUCloud Preset = "gpu-cloud"
	// PresetTinyGPUCloud is PresetTiny with the same.
	PresetTinyGPUCloud Preset = "tiny-gpu-cloud"
	// PresetBadRelease has 300 clusters, and a Release that makes a third of the actions in half of them violations.
	PresetBadRelease Preset = "bad-release"
	// PresetManyClusters has 10,000 clusters of 130,000 down to 6 nodes, with few pods on each node.
	PresetManyClusters Preset = "many-clusters"
)

// Presets lists every preset.
var Presets = []Preset{
	PresetTiny, PresetDemo, PresetReference, PresetHotCluster, PresetPolicyChurn, PresetAlertStorm, PresetGPUCloud, PresetTinyGPUCloud,
	PresetBadRelease, PresetManyClusters,
}

// ReferenceRate is the load of the reference fleet, in actions per second.
const ReferenceRate = 30_000

// NewConfig returns the configuration of preset, with seed 1.
func NewConfig(preset Preset) (Config, error) {
	config := Config{
		Seed: 1, Scale: 1, ClusterCount: 60, NodeCount: 14_000, TenantCount: 3500, ClusterExponent: 1,
		NamespacesPerTenant: 2, PoliciesPerNamespace: 3, PodsPerNode: 150, MaxGPUsPerNode: 8,
		FabricFraction: 0.07, WatchLag: 4, Allocator: AllocatorBuiltin,
		RepublishRate: 2000.0 / 60 / ReferenceRate, NodeChangeRate: 0.0005, TenantChangeRate: 0.001,
		Bugs: NewBugRates(0.00002),
	}
	switch preset {
	case PresetReference, PresetGPUCloud:
	case PresetTiny, PresetTinyGPUCloud:
		config.ClusterCount, config.NodeCount, config.TenantCount = 2, 8, 3
		config.NamespacesPerTenant, config.PoliciesPerNamespace, config.PodsPerNode, config.MaxGPUsPerNode = 1, 2, 3, 1
		config.FabricFraction, config.WatchLag = 0.4, 1
		config.RepublishRate, config.NodeChangeRate, config.TenantChangeRate = 0.02, 0.01, 0.03
		config.Bugs = NewBugRates(0.005)
	case PresetDemo:
		config.ClusterCount, config.NodeCount, config.TenantCount, config.PodsPerNode, config.MaxGPUsPerNode = 3, 60, 16, 20, 4
		config.Bugs = NewBugRates(0.0001)
		config.Bugs[BugDeviceDropped], config.Bugs[BugCostLowered] = 0.002, 0.001
	case PresetHotCluster:
		config.ClusterCount, config.FabricFraction, config.PodsPerNode = 1, 0.25, 128
	case PresetPolicyChurn:
		config.ClusterCount, config.NodeCount, config.TenantCount = 1, 500, 1000
		config.NamespacesPerTenant, config.PoliciesPerNamespace, config.TenantChangeRate = 5, 4, 0.33
	case PresetAlertStorm:
		config.TenantChangeRate = 0.005
		config.Bugs = NewBugRates(0.0005)
		config.Bugs[BugStaleCache], config.Bugs[BugEarlyRelease], config.Bugs[BugFailover] = 0.045, 0.05, 0.01
	case PresetBadRelease:
		config.ClusterCount, config.ClusterExponent, config.FabricFraction = 300, 1.2, 0.2
		config.Bugs = NewBugRates(0.0001)
		config.Release = Release{ErrorProbability: 0.85, EndActionCount: math.Inf(1)}
	case PresetManyClusters:
		config.ClusterCount, config.NodeCount, config.TenantCount, config.ClusterExponent = 10_000, 923_020, 10_000, 1.08
		config.NamespacesPerTenant, config.PoliciesPerNamespace, config.PodsPerNode, config.MaxGPUsPerNode = 1, 2, 2, 1
		config.Bugs = NewBugRates(0.0001)
	default:
		return Config{}, fmt.Errorf("unknown preset %q, expected one of %v", preset, Presets)
	}
	if preset == PresetGPUCloud || preset == PresetTinyGPUCloud {
		config.GPUJobRate = 0.15
	}
	return config, nil
}
