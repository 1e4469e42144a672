package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// Summarize states how much evidence h holds, followed by one line of figures for each expectation.
func Summarize(h *History, expectations Expectations) string {
	var actionCount, violationCount, statusCount, probeCount int
	for _, cluster := range h.Clusters {
		actionCount += len(cluster.Expected.Versions)
		violationCount += len(cluster.DueTimes)
	}
	for _, node := range h.Nodes {
		statusCount += len(node.Statuses)
		probeCount += len(node.Probes)
	}
	lines := []string{fmt.Sprintf("history: %d actions, %d violations, %d status replies and %d window replies from %d nodes",
		actionCount, violationCount, statusCount, probeCount, len(h.Nodes))}
	if h.PushCounts != nil {
		repeatCount := 0
		for _, count := range h.PushCounts {
			repeatCount += count - 1
		}
		lines = append(lines, fmt.Sprintf("webhook: %d keys, %d repeated pushes, quorum pages: %v", len(h.PushCounts), repeatCount, h.PageTimes))
	}
	lines = append(lines, h.summarizeOperator()...)
	for _, limit := range expectations.LatencyLimits {
		aroundStart, whole := limit.measureWindows(h)
		lines = append(lines, fmt.Sprintf("latency: %s (%.1f s to %.1f s) | 10 s around it: %v | whole: %v",
			limit.Name, limit.Start.Seconds(), limit.End.Seconds(), aroundStart, whole))
	}
	for _, period := range expectations.UncheckedPeriods {
		lines = append(lines, fmt.Sprintf("status: %s | last current after %d ms", period.Name, h.findLastCurrentDelay(period).Milliseconds()))
	}
	return strings.Join(lines, "\n")
}

// findLastCurrentDelay returns the time from the start of period to its last request that got the answer "current".
func (h *History) findLastCurrentDelay(period UncheckedPeriod) (delay time.Duration) {
	for _, name := range period.Nodes {
		for _, status := range h.Nodes[name].Statuses {
			if period.Contains(status.End) && status.hasCurrentCluster() {
				delay = max(delay, status.Start-period.Start)
			}
		}
	}
	return delay
}

func (h *History) summarizeOperator() []string {
	var listCount, configReadCount, acknowledgedCount, refusedCount, repairedCount int
	for _, node := range h.Nodes {
		listCount += len(node.FeedReads) + len(node.Probes) + len(node.IncidentReads) + len(node.FindingReads)
		configReadCount += len(node.ConfigReads)
	}
	lines := []string{fmt.Sprintf("lists: %d replies", listCount)}
	if h.Pages != nil {
		keyCounts, hasKey := map[api.NotificationType]int{}, map[string]bool{}
		for _, page := range h.Pages {
			if !hasKey[page.Key] {
				hasKey[page.Key] = true
				keyCounts[page.Type]++
			}
		}
		lines = append(lines, fmt.Sprintf("incidents: keys %v, %d repeated pushes", keyCounts, len(h.Pages)-len(hasKey)))
	}
	if h.Breaches == nil {
		return lines
	}
	for _, breach := range h.Breaches {
		if breach.RepairVersion != 0 {
			repairedCount++
		}
	}
	for _, write := range h.ConfigWrites {
		if write.IsAcknowledged {
			acknowledgedCount++
		} else if write.IsRefused {
			refusedCount++
		}
	}
	return append(lines, fmt.Sprintf("operator: %d breaches, %d repaired | configuration: %d writes, %d acknowledged, %d refused, %d reads",
		len(h.Breaches), repairedCount, len(h.ConfigWrites), acknowledgedCount, refusedCount, configReadCount))
}
