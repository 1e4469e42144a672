package history

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// neverDelivered is the delivery time of an alert that too few feeds delivered.
const neverDelivered = time.Duration(math.MaxInt64)

// Selection chooses violations and defines their latency.
type Selection struct {
	// Interval contains the due times.
	Interval
	// Clusters is empty to select every cluster.
	Clusters []string
	// FeedCount is the number of nodes whose live feeds must have delivered an alert, besides the failover
	// feed, for it to count as delivered. The number of healthy nodes gives the latency of the slowest of them.
	FeedCount int
}

// LatencyLimit bounds the latency around a fault that lasts for Selection.Interval. A zero bound is not checked.
// The bounds hold for the 10 s around the start of the fault, and also for the whole fault with 2 s before it and
// 5 s after it.
type LatencyLimit struct {
	Name string
	Selection
	P99, Max time.Duration
}

// Latency describes the times from the due time of a violation to its alert.
type Latency struct {
	AlertCount    int
	P50, P99, Max time.Duration
	// slowestIndex is the index in the feeds of the alert that took Max.
	slowestIndex int
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %d ms, p99 %d ms, max %d ms of %d alerts", l.P50.Milliseconds(), l.P99.Milliseconds(), l.Max.Milliseconds(), l.AlertCount)
}

// MeasureLatency returns the latency of the selected violations.
func MeasureLatency(h *History, selection Selection) Latency {
	var result Latency
	var latencies []time.Duration
	for index, alert := range h.FailoverAlerts {
		cluster := h.Clusters[alert.Cluster]
		if cluster == nil || (len(selection.Clusters) > 0 && !slices.Contains(selection.Clusters, alert.Cluster)) {
			continue
		}
		if dueTime, isViolation := cluster.DueTimes[alert.Version]; isViolation && selection.Contains(dueTime) {
			latency := max(alert.ReceivedAt, h.findDeliveryTime(index, selection.FeedCount)) - dueTime
			latencies = append(latencies, latency)
			if latency > result.Max {
				result.Max, result.slowestIndex = latency, index
			}
		}
	}
	if count := len(latencies); count > 0 {
		slices.Sort(latencies)
		result.AlertCount, result.P50, result.P99 = count, latencies[count/2], latencies[count*99/100]
	}
	return result
}

// findDeliveryTime returns the time by which the live feeds of feedCount nodes had delivered the alert at index.
func (h *History) findDeliveryTime(index, feedCount int) time.Duration {
	var times []time.Duration
	for _, node := range h.Nodes {
		if index < len(node.FollowedAlerts) {
			times = append(times, node.FollowedAlerts[index].ReceivedAt)
		}
	}
	if len(times) < feedCount {
		return neverDelivered
	}
	slices.Sort(times)
	return times[feedCount-1]
}

func (l LatencyLimit) measureWindows(h *History) (aroundStart, whole Latency) {
	selection := l.Selection
	selection.Interval = Interval{l.Start - 2*time.Second, l.Start + 8*time.Second}
	aroundStart = MeasureLatency(h, selection)
	selection.End = max(selection.End, l.End+5*time.Second)
	return aroundStart, MeasureLatency(h, selection)
}

func (c *checker) checkLatency(limit LatencyLimit) {
	switch aroundStart, whole := limit.measureWindows(c.History); {
	case aroundStart.AlertCount == 0:
		c.reportError(ErrLatency, "%s: no violation was due around %v, so nothing was measured", limit.Name, limit.Start)
	case limit.P99 > 0 && max(aroundStart.P99, whole.P99) > limit.P99:
		c.reportError(ErrLatency, "%s: p99 is %v, expected at most %v; %s", limit.Name, max(aroundStart.P99, whole.P99), limit.P99, c.explainLatency(whole.slowestIndex, limit.FeedCount))
	case limit.Max > 0 && whole.Max > limit.Max:
		c.reportError(ErrLatency, "%s: the maximum is %v, expected at most %v; %s", limit.Name, whole.Max, limit.Max, c.explainLatency(whole.slowestIndex, limit.FeedCount))
	}
}

// explainLatency shows whether an alert was delayed in the source, before its acknowledgement, in the cell or in a feed.
func (h *History) explainLatency(index, feedCount int) string {
	alert := h.FailoverAlerts[index]
	cluster := h.Clusters[alert.Cluster]
	dueTime := cluster.DueTimes[alert.Version]
	sentTime := dueTime
	if step := slices.IndexFunc(cluster.Sent, func(step WatermarkStep) bool { return step.Version >= alert.Version }); step >= 0 {
		sentTime = cluster.Sent[step].Time
	}
	acknowledgedTime := sentTime
	for _, request := range cluster.SlowRequests {
		// An action that the source reorders travels in the next request.
		if request.Start <= sentTime+20*time.Millisecond {
			acknowledgedTime = max(acknowledgedTime, request.End)
		}
	}
	sinceDue := func(offset time.Duration) int64 { return (offset - dueTime).Milliseconds() }
	return fmt.Sprintf("the slowest (%s, due at %.2f s) was sent after %d ms, acknowledged after about %d, first delivered after %d, on %d nodes after %d, in the failover feed after %d",
		alert.Cluster, dueTime.Seconds(), sinceDue(sentTime), sinceDue(acknowledgedTime), sinceDue(h.findDeliveryTime(index, 1)),
		feedCount, sinceDue(h.findDeliveryTime(index, feedCount)), sinceDue(alert.ReceivedAt))
}
