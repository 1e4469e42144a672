package simulator

import (
	"fmt"
	"regexp"
	"slices"
)

// Config describes a fleet. Start from NewConfig. Every rate is a mean number of events per action, from 0 to 1,
// and takes effect once the cluster is populated.
type Config struct {
	Seed uint64
	// ClusterPrefix starts every cluster and tenant name, so that several generators can share a checker.
	ClusterPrefix string
	// Scale multiplies ClusterCount, NodeCount and TenantCount, which are totals for the fleet.
	Scale        float64
	ClusterCount int
	NodeCount    int
	TenantCount  int
	// ClusterExponent is the exponent of Zipf's law for the clusters' sizes and traffic.
	ClusterExponent float64
	// NamespacesPerTenant counts long-lived namespaces in each cluster that the tenant uses.
	NamespacesPerTenant  int
	PoliciesPerNamespace int
	// PodsPerNode is the mean number of pods on a node without GPUs.
	PodsPerNode    int
	MaxGPUsPerNode int
	// FabricFraction is the fraction of pods without a GPU that claim a share of a cluster-wide network link.
	FabricFraction float64
	// WatchLag is the shortest delay of a controller's view, in simulation steps. A step finishes at most one pod.
	WatchLag  int
	Allocator Allocator

	RepublishRate    float64
	NodeChangeRate   float64
	TenantChangeRate float64
	// GPUJobRate is the rate of submitted fractional-GPU jobs. At 0 there are no queues, fractional GPUs or UUIDs.
	GPUJobRate float64
	// SnapshotRate is the rate of snapshots that follow no loss.
	SnapshotRate float64
	// LossRate is the rate of actions that are never delivered. Those that follow are unchecked, up to a snapshot.
	LossRate float64
	// Bugs holds the rate at which each bug is triggered. A trigger causes any number of violations, or none.
	Bugs    map[Bug]float64
	Release Release
}

// Allocator selects the implementation that picks GPU partitions.
type Allocator string

// The allocators.
const (
	AllocatorBuiltin Allocator = "builtin"
	// AllocatorKubernetes is kube-scheduler's structured.NewAllocator. It is much slower.
	AllocatorKubernetes Allocator = "kubernetes"
)

const (
	maxScale        = 1000
	maxCount        = 10_000_000
	maxClusterCount = 10_000
)

var clusterPrefixPattern = regexp.MustCompile(`^([a-z0-9][a-z0-9._-]{0,31})?$`)

func (c *Config) validate() error {
	if !clusterPrefixPattern.MatchString(c.ClusterPrefix) {
		return fmt.Errorf("cluster prefix %q does not match %s", c.ClusterPrefix, clusterPrefixPattern)
	}
	if c.Allocator != AllocatorBuiltin && c.Allocator != AllocatorKubernetes {
		return fmt.Errorf("unknown allocator %q, expected %s or %s", c.Allocator, AllocatorBuiltin, AllocatorKubernetes)
	}
	if isInRange := c.Scale > 0 && c.Scale <= maxScale; !isInRange {
		return fmt.Errorf("scale is %v, expected more than 0 and at most %d", c.Scale, maxScale)
	}
	for name, count := range map[string]int{
		"cluster count": c.ClusterCount, "node count": c.NodeCount, "tenant count": c.TenantCount,
		"namespaces per tenant": c.NamespacesPerTenant, "policies per namespace": c.PoliciesPerNamespace,
		"pods per node": c.PodsPerNode, "GPUs per node": c.MaxGPUsPerNode, "watch lag": c.WatchLag,
	} {
		if count < 1 || count > maxCount {
			return fmt.Errorf("%s is %d, expected 1 to %d", name, count, maxCount)
		}
	}
	return c.validateRates()
}

func (c *Config) validateRates() error {
	rates := map[string]float64{
		"fabric fraction": c.FabricFraction, "republish rate": c.RepublishRate, "node change rate": c.NodeChangeRate,
		"tenant change rate": c.TenantChangeRate, "snapshot rate": c.SnapshotRate, "loss rate": c.LossRate,
		"GPU job rate": c.GPUJobRate, "error probability of the release": c.Release.ErrorProbability,
	}
	for bug, rate := range c.Bugs {
		if !slices.Contains(Bugs, bug) {
			return fmt.Errorf("unknown bug %q, expected one of %v", bug, Bugs)
		}
		rates["rate of bug "+string(bug)] = rate
	}
	for name, rate := range rates {
		if isInRange := rate >= 0 && rate <= 1; !isInRange {
			return fmt.Errorf("%s is %v, expected 0 to 1", name, rate)
		}
	}
	return nil
}
