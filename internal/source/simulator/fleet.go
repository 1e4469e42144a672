// Package simulator generates the commits of a fleet of clusters, each with its expected verdict.
//
// Every cluster has a versioned store and controllers that act on their own lagging views of it. Without bugs
// they never break a rule. A bug corrupts a controller's view or interrupts its protocol, and package truth
// decides what the resulting actions break.
//
// The package has no clock and does no I/O: equal configurations give equal actions. Clusters are independent,
// so each may run on its own goroutine. Methods of Fleet must not run concurrently with those of its clusters.
// The caller must not change the body of a generated action.
package simulator

import (
	"fmt"
	"math"
)

// Fleet is a set of simulated clusters.
type Fleet struct {
	// Clusters is ordered by decreasing Weight.
	Clusters []*Cluster
	random   *random
	weights  zipf
}

var regions = []string{"us-east", "eu-west", "us-west", "ap-south", "eu-north", "ap-northeast", "sa-east"}

// NewFleet returns the fleet that config describes. It is cheap: a cluster builds its state on first use.
func NewFleet(config Config) (*Fleet, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	for _, count := range []*int{&config.ClusterCount, &config.NodeCount, &config.TenantCount} {
		*count = max(1, int(math.Round(float64(*count)*config.Scale)))
	}
	if config.ClusterCount > maxClusterCount {
		return nil, fmt.Errorf("cluster count is %d after scaling, expected at most %d", config.ClusterCount, maxClusterCount)
	}
	fleet := &Fleet{random: newRandom(config.Seed, config.ClusterPrefix), weights: newZipf(config.ClusterCount, config.ClusterExponent)}
	for index := range config.ClusterCount {
		name := fmt.Sprintf("%s%s-%d", config.ClusterPrefix, regions[index%len(regions)], index/len(regions)+1)
		fleet.Clusters = append(fleet.Clusters, &Cluster{
			Name: name, Weight: fleet.weights.getWeight(index), HasRelease: config.Release.ErrorProbability > 0 && index%2 == 0, config: &config,
		})
	}
	return fleet, nil
}

// Next returns the next commit of a cluster that it picks by weight. commitTime is in Unix nanoseconds.
func (f *Fleet) Next(commitTime int64) Commit {
	return f.Clusters[f.weights.sample(f.random)].Next(commitTime)
}
