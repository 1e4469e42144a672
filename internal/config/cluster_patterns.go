package config

import "slices"

// ListClusterPatterns returns the Cluster field of each setting that affects a cluster's findings, sorted.
func (c *Config) ListClusterPatterns() (patterns []string) {
	for _, setting := range c.Rules {
		for _, override := range setting.Clusters {
			patterns = append(patterns, override.Cluster)
		}
	}
	for _, ratio := range c.Oversubscription {
		patterns = append(patterns, ratio.Cluster)
	}
	for _, pin := range c.PinnedLimits {
		patterns = append(patterns, pin.Cluster)
	}
	for _, exception := range c.Exceptions {
		patterns = append(patterns, exception.Cluster)
	}
	for _, counter := range c.OwnCounters {
		patterns = append(patterns, counter.Cluster)
	}
	slices.Sort(patterns)
	return patterns
}
