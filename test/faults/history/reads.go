package history

import (
	"cmp"
	"slices"
	"time"
)

// published is what any reply had shown by each time. A later list from any node must include it.
type published struct {
	seq Watermark
	// versions has the highest checked version of each cluster.
	versions map[string]Watermark
}

func (h *History) findPublished() published {
	var seqSteps []WatermarkStep
	versionSteps := map[string][]WatermarkStep{}
	addAlerts := func(alerts []Alert) {
		for _, alert := range alerts {
			seqSteps = append(seqSteps, WatermarkStep{alert.ReceivedAt, int64(alert.Seq)})
			versionSteps[alert.Cluster] = append(versionSteps[alert.Cluster], WatermarkStep{alert.ReceivedAt, alert.Version})
		}
	}
	addAlerts(h.FailoverAlerts)
	for _, node := range h.Nodes {
		addAlerts(node.FollowedAlerts)
		for _, status := range node.Statuses {
			for _, reported := range status.Clusters {
				versionSteps[reported.Cluster] = append(versionSteps[reported.Cluster], WatermarkStep{status.End, reported.CheckedVersion})
			}
		}
	}
	result := published{seq: buildWatermark(seqSteps), versions: map[string]Watermark{}}
	for cluster, steps := range versionSteps {
		result.versions[cluster] = buildWatermark(steps)
	}
	return result
}

// buildWatermark returns the running maximum of steps, which it sorts.
func buildWatermark(steps []WatermarkStep) (watermark Watermark) {
	slices.SortFunc(steps, func(a, b WatermarkStep) int { return cmp.Compare(a.Time, b.Time) })
	for _, step := range steps {
		watermark.Raise(step.Time, step.Version)
	}
	return watermark
}

// checkLists requires that each list which was requested from start on has all that any node had published before.
func (c *checker) checkLists(start time.Duration) {
	known := c.findPublished()
	for name, node := range c.Nodes {
		for _, read := range node.FeedReads {
			if minimum := known.seq.getVersionAt(read.Start); read.Start >= start && int64(read.Seq) < minimum {
				c.reportError(ErrStaleRead, "at %v, the alerts of %s end at seq %d, expected at least %d", read.Start, name, read.Seq, minimum)
			}
		}
		for _, probe := range node.Probes {
			// The request for the verdicts follows the reply for the window.
			checked := probe.Range
			checked.To = min(checked.To, known.versions[probe.Cluster].getVersionAt(probe.End))
			if probe.Start < start || checked.To < checked.From {
				continue
			}
			actualCount, expectedCount := len(probe.Verdicts.selectRange(checked).Versions), len(c.Clusters[probe.Cluster].Expected.selectRange(checked).Versions)
			if actualCount < expectedCount {
				c.reportError(ErrStaleRead, "at %v, %s lists %d verdicts for %+v of %s, expected %d", probe.End, name, actualCount, checked, probe.Cluster, expectedCount)
			}
		}
		for _, read := range node.IncidentReads {
			c.checkBreachList("incidents of "+name, read, known, Breach.GetIncidentID)
		}
		for _, read := range node.FindingReads {
			c.checkBreachList("findings of "+name, read, known, func(breach Breach) string { return breach.Node })
			checkedVersion, isListed := known.versions[BreachCluster].getVersionAt(read.Start), read.indexItems()
			for _, breach := range c.Breaches {
				if breach.RepairVersion != 0 && breach.RepairVersion <= checkedVersion && isListed[breach.Node] {
					c.reportError(ErrStaleRead, "at %v, the findings of %s have %+v, whose repair was checked", read.Start, name, breach)
				}
			}
		}
	}
}

// checkBreachList requires each breach that was checked before read began, and stood until it ended.
func (c *checker) checkBreachList(origin string, read ListRead, known published, getItem func(Breach) string) {
	checkedVersion, isListed := known.versions[BreachCluster].getVersionAt(read.Start), read.indexItems()
	for _, breach := range c.Breaches {
		if breach.Version <= checkedVersion && !c.isRepairSent(breach, read.End) && !isListed[getItem(breach)] {
			c.reportError(ErrStaleRead, "at %v, the %s lack %+v", read.Start, origin, breach)
		}
	}
}

func (r ListRead) indexItems() map[string]bool {
	isListed := make(map[string]bool, len(r.Items))
	for _, item := range r.Items {
		isListed[item] = true
	}
	return isListed
}
