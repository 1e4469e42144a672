package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// maxStatusLag is the age from which an acknowledged action must have its verdict in a current cluster.
const maxStatusLag = time.Second

// NoQuorumDelay is the time in which a node must notice that it has lost its quorum.
const NoQuorumDelay = 1500 * time.Millisecond

// UncheckedPeriod is the duration of a fault. From Delay after its start, each of Nodes must answer status
// requests, and call no cluster current.
type UncheckedPeriod struct {
	Name string
	Interval
	Delay time.Duration
	Nodes []string
}

func (c *checker) checkStatuses(node string, statuses []Status, upgradeStart time.Duration) {
	for _, status := range statuses {
		if name := c.findOmittedCluster(status); name != "" && status.End >= upgradeStart {
			c.reportError(ErrFalseStatus, "at %v, %s calls a cluster current, but omits the acknowledged cluster %s", status.Start, node, name)
		}
		for _, reported := range status.Clusters {
			if defect := c.findStatusDefect(status, reported); defect != "" {
				c.reportError(ErrFalseStatus, "at %v, %s reports %+v, but %s", status.Start, node, reported, defect)
			}
		}
	}
}

// findOmittedCluster returns a cluster that status must list if it calls any cluster current, but does not.
func (c *checker) findOmittedCluster(status Status) string {
	if c.IsFleet || len(status.Clusters) == len(c.Clusters) || !status.hasCurrentCluster() {
		return ""
	}
	for name, cluster := range c.Clusters {
		isListed := slices.ContainsFunc(status.Clusters, func(reported ClusterStatus) bool { return reported.Cluster == name })
		if !isListed && cluster.Acknowledged.getVersionAt(status.Start-maxStatusLag) > 0 {
			return name
		}
	}
	return ""
}

// findStatusDefect compares with the time of the request where an earlier time favors the node, and otherwise
// with the time of the reply, so that a slow request cannot cause a false failure.
func (c *checker) findStatusDefect(status Status, reported ClusterStatus) string {
	cluster := c.Clusters[reported.Cluster]
	if cluster == nil {
		return "no source has that name"
	}
	acknowledgedVersion := cluster.Acknowledged.getVersionAt(status.Start - maxStatusLag)
	sentVersion := cluster.Sent.getVersionAt(status.End)
	expectedLostWindows := slices.DeleteFunc(slices.Clone(cluster.LostWindows), func(lost api.VersionRange) bool {
		// A window is lost once its snapshot is in, but the chain passes it only after giving a verdict to every action
		// that waited in it, which can take several cuts.
		isBeingPassed := !reported.IsCurrent && reported.CheckedVersion == lost.From-1 && sentVersion > lost.To
		return lost.To > reported.CheckedVersion && (!isBeingPassed || !slices.Contains(reported.LostWindows, lost))
	})
	switch {
	case reported.IsCurrent && !status.Quorum:
		return "it has no quorum"
	case reported.IsCurrent && reported.CheckedVersion < acknowledgedVersion:
		return fmt.Sprintf("version %d was acknowledged more than %v earlier", acknowledgedVersion, maxStatusLag)
	case reported.CheckedVersion > sentVersion:
		return fmt.Sprintf("the chain was sent only up to version %d", sentVersion)
	case !reported.IsCurrent && !reported.IsExplained:
		return "reason or unchecked_up_to_version is absent"
	case !slices.Equal(reported.LostWindows, expectedLostWindows):
		return fmt.Sprintf("the lost windows are %v", expectedLostWindows)
	case reported.HasSourceFault:
		return "the source sent no conflicting or skipped version"
	}
	return ""
}

func (c *checker) checkUncheckedPeriod(period UncheckedPeriod) {
	for _, name := range period.Nodes {
		replyCount := 0
		for _, status := range c.Nodes[name].Statuses {
			if status.Start >= period.Start+period.Delay && status.End <= period.End {
				replyCount++
				if status.hasCurrentCluster() {
					c.reportError(ErrFalseStatus, "at %v, %s calls a cluster current, expected none in %+v", status.Start, name, period)
				}
			}
		}
		if replyCount == 0 {
			c.reportError(ErrFalseStatus, "%s answered no status request in %+v", name, period)
		}
	}
}

func (s Status) hasCurrentCluster() bool {
	return slices.ContainsFunc(s.Clusters, func(cluster ClusterStatus) bool { return cluster.IsCurrent })
}

func (c *checker) checkProbes(node string, probes []Probe) {
	for _, probe := range probes {
		cluster := c.Clusters[probe.Cluster]
		expected := cluster.Expected.selectRange(probe.Range)
		origin := fmt.Sprintf("%s at %v", node, probe.Start)
		c.compareVerdicts(origin, probe.Cluster, expected, probe.Verdicts, false)
		if probe.Window == api.WindowUnchecked {
			continue
		}
		expectedResult := evaluateWindow(expected)
		isLost := slices.ContainsFunc(cluster.LostWindows, func(lost api.VersionRange) bool {
			return lost.From <= probe.Range.To && probe.Range.From <= lost.To
		})
		if isLost || probe.Range.To > cluster.Sent.getVersionAt(probe.End) || len(probe.Verdicts.Versions) < len(expected.Versions) {
			expectedResult = api.WindowUnchecked
		}
		if probe.Window != expectedResult {
			c.reportError(ErrFalseStatus, "%s calls window %+v of %s %s and has %d of its %d verdicts, expected %s",
				origin, probe.Range, probe.Cluster, probe.Window, len(probe.Verdicts.Versions), len(expected.Versions), expectedResult)
		}
	}
}

func evaluateWindow(verdicts VerdictLog) api.WindowResult {
	for _, version := range verdicts.Versions {
		if verdicts.getVerdict(version).Outcome == api.OutcomeViolation {
			return api.WindowViolations
		}
	}
	return api.WindowClear
}
