package main

import "time"

// releaseResult describes the alerts whose action was due while the faulty release ran.
type releaseResult struct {
	Largest              latency `json:"largest"`
	OtherAffected        latency `json:"other_affected"`
	Healthy              latency `json:"healthy"`
	ViolationRate        float64 `json:"violations_per_second"`
	LargestViolationRate float64 `json:"largest_violations_per_second"`
}

// getReleaseOffsets returns the part of the load in which a release runs, if there is one.
func (b *benchmark) getReleaseOffsets() (start, end time.Duration, hasRelease bool) {
	start, end = b.load.GetReleaseOffsets()
	end = min(end, b.load.Options.Duration)
	return start, end, b.fleet.Clusters[0].HasRelease && start < end
}

// summarizeRelease returns nil unless a release ran during the load.
func (b *benchmark) summarizeRelease(samples []sample) *releaseResult {
	start, end, hasRelease := b.getReleaseOffsets()
	if !hasRelease {
		return nil
	}
	var largest, otherAffected, healthy []time.Duration
	for _, s := range samples {
		switch {
		case s.dueOffset < start || s.dueOffset > end:
		case s.cluster == b.fleet.Clusters[0]:
			largest = append(largest, s.latency)
		case s.cluster.HasRelease:
			otherAffected = append(otherAffected, s.latency)
		default:
			healthy = append(healthy, s.latency)
		}
	}
	feedSeconds := (end - start).Seconds() * float64(len(b.timedNodes))
	return &releaseResult{
		Largest: summarizeLatencies(largest), OtherAffected: summarizeLatencies(otherAffected), Healthy: summarizeLatencies(healthy),
		ViolationRate: float64(len(largest)+len(otherAffected)) / feedSeconds, LargestViolationRate: float64(len(largest)) / feedSeconds,
	}
}
