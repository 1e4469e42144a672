package history

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// neverDelivered is the latency of a violation that too few feeds delivered.
const neverDelivered = time.Duration(math.MaxInt64)

// Selection chooses violations and defines their latency.
type Selection struct {
	// Interval contains the due times.
	Interval
	// Clusters is empty to select every cluster.
	Clusters []string
	// FeedCount is the number of nodes whose live feeds must have delivered an alert for it to count as
	// delivered. With the number of healthy nodes, the latency is that of the slowest healthy node.
	FeedCount int
}

// LatencyLimit bounds the latency of a Selection. A zero bound is not checked.
type LatencyLimit struct {
	Name string
	Selection
	P99, Max time.Duration
}

// Latency describes the times from the due time of a violation to its alert.
type Latency struct {
	AlertCount    int
	P50, P99, Max time.Duration
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %d ms, p99 %d ms, max %d ms of %d alerts", l.P50.Milliseconds(), l.P99.Milliseconds(), l.Max.Milliseconds(), l.AlertCount)
}

// SurroundInstant returns the 10 s around offset for which latency is reported: 2 s before it and 8 s after it.
func SurroundInstant(offset time.Duration) Interval {
	return Interval{offset - 2*time.Second, offset + 8*time.Second}
}

// MeasureLatency returns the latency of the selected violations.
func MeasureLatency(h *History, selection Selection) Latency {
	arrivals := map[string]map[int64][]time.Duration{}
	for name, cluster := range h.Clusters {
		if len(selection.Clusters) == 0 || slices.Contains(selection.Clusters, name) {
			arrivals[name] = map[int64][]time.Duration{}
			for version, dueTime := range cluster.DueTimes {
				if selection.Contains(dueTime) {
					arrivals[name][version] = nil
				}
			}
		}
	}
	for _, node := range h.Nodes {
		for _, alert := range node.FollowedAlerts {
			if times, isSelected := arrivals[alert.Cluster][alert.Version]; isSelected {
				arrivals[alert.Cluster][alert.Version] = append(times, alert.ReceivedAt)
			}
		}
	}
	var latencies []time.Duration
	for name, versions := range arrivals {
		for version, times := range versions {
			latency := neverDelivered
			if len(times) >= selection.FeedCount {
				slices.Sort(times)
				latency = times[selection.FeedCount-1] - h.Clusters[name].DueTimes[version]
			}
			latencies = append(latencies, latency)
		}
	}
	if len(latencies) == 0 {
		return Latency{}
	}
	slices.Sort(latencies)
	count := len(latencies)
	return Latency{AlertCount: count, P50: latencies[count/2], P99: latencies[count*99/100], Max: latencies[count-1]}
}

func (c *checker) checkLatency(limit LatencyLimit) {
	switch latency := MeasureLatency(c.History, limit.Selection); {
	case latency.AlertCount == 0:
		c.reportError(ErrLatency, "%s: no violation was due in %+v, so nothing was measured", limit.Name, limit.Interval)
	case limit.P99 > 0 && latency.P99 > limit.P99:
		c.reportError(ErrLatency, "%s: %v, expected a p99 of at most %v", limit.Name, latency, limit.P99)
	case limit.Max > 0 && latency.Max > limit.Max:
		c.reportError(ErrLatency, "%s: %v, expected a maximum of at most %v", limit.Name, latency, limit.Max)
	}
}
