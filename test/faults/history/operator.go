package history

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// BreachCluster is the cluster whose source creates and repairs each Breach.
const BreachCluster = "breaches"

// Breach is an over-commitment of a node of its own, by an actor of its own, so it must have its own incident.
type Breach struct {
	Node string
	// Version is the action that creates it. RepairVersion is the one that ends it, or 0 if it stands at the end.
	Version, RepairVersion int64
}

// GetIncidentID returns the ID of the incident that b must open.
func (b Breach) GetIncidentID() string {
	return action.FormatID(BreachCluster, b.Version) + ":" + string(api.RuleNodeOvercommit)
}

// Page is one request to a webhook in the mode "incidents".
type Page struct {
	Key                 string
	Type                api.NotificationType
	ReceivedAt          time.Duration
	IncidentID, Cluster string
	Rule                api.Rule
	Resolution          api.Resolution
	OpenedAt, Timestamp time.Time
	Actor, Group        string
	// Clusters and Tenants are set only for a group.
	Clusters, Tenants []string
	// OpenIncidents and OpenedBefore are those of an incidents.reconciled.
	OpenIncidents map[string][]string
	OpenedBefore  time.Time
}

// ListRead is a successful reply of a list that must be complete. Interval runs from the request to the reply.
type ListRead struct {
	Interval
	// Items holds the IDs of the open incidents, or the nodes of the findings, of BreachCluster.
	Items []string
}

// FeedRead is a successful reply of GET /v1/alerts?newest=1. Seq is 0 for an empty list.
type FeedRead struct {
	Interval
	Seq uint64
}

// ConfigWrite is one PUT /v1/config. The writes do not overlap, and the one at index n has the number n+1.
type ConfigWrite struct {
	Interval
	// A write that is neither acknowledged nor refused was abandoned, and may have been applied.
	IsAcknowledged, IsRefused bool
}

// ConfigRead is a successful reply of GET /v1/config, which held the write with Number, or 0 before any.
type ConfigRead struct {
	Interval
	Number int
}

// cellKey is the key of the incidents without a cluster in a list of the recorded cell, which has no name.
const cellKey = "cell:"

var restoredInfix = regexp.MustCompile(`:restored-\d+`)

// GetUntimedKey returns Key without the time of the opening, which it has if the action is a minute older than its cluster's first report.
func (p Page) GetUntimedKey() string {
	return strings.Replace(p.Key, fmt.Sprintf(":at-%d:", p.OpenedAt.Unix()), ":", 1)
}

// checkIncidentPages allows a page to repeat, but only under the same key.
func (c *checker) checkIncidentPages(hasRestore bool) {
	opened, resolved := map[string]Page{}, map[string]Page{}
	firstKeys := map[string]string{}
	for _, page := range c.Pages {
		if hasRestore && restoredInfix.MatchString(page.Key) {
			page.Key = restoredInfix.ReplaceAllString(page.Key, "")
		} else if page.IncidentID != "" && len(page.Clusters) == 0 {
			key := page.Key[:strings.LastIndexByte(page.Key, ':')+1]
			if firstKeys[page.IncidentID] = cmp.Or(firstKeys[page.IncidentID], key); firstKeys[page.IncidentID] != key {
				c.reportError(ErrPage, "the webhook received %+v, expected a key that starts with %s", page, firstKeys[page.IncidentID])
			}
			page.Key = page.GetUntimedKey()
		}
		switch page.Type {
		case api.NotificationIncidentOpened:
			if len(page.Clusters) > 0 {
				c.checkGroupOpening(page)
			} else {
				c.checkOpening(page)
			}
			if _, isRepeated := opened[page.IncidentID]; !isRepeated {
				opened[page.IncidentID] = page
			}
		case api.NotificationIncidentResolved:
			if _, isOpened := opened[page.IncidentID]; !isOpened || page.Key != page.IncidentID+":resolved" || page.Resolution != api.ResolutionCleared {
				c.reportError(ErrPage, "the webhook received %+v, expected the resolution `cleared` of an incident whose opening it has", page)
			}
			if _, isRepeated := resolved[page.IncidentID]; !isRepeated {
				resolved[page.IncidentID] = page
			}
		case api.NotificationIncidentsReconciled:
			c.checkReconciliation(page, opened, resolved, hasRestore)
		default:
			c.reportError(ErrPage, "the webhook received %+v, whose type it is not configured for", page)
		}
	}
	c.checkGroups(opened, resolved, hasRestore)
	if c.Breaches != nil {
		c.checkBreachPages(opened, resolved)
	}
}

// checkReconciliation requires that a list of open incidents ends no page. A cell sends one for each cluster that is new to
// it, which is meant for the pages of a predecessor, and the recorded cell has none.
func (c *checker) checkReconciliation(list Page, opened, resolved map[string]Page, hasRestore bool) {
	if list.OpenedBefore.IsZero() || len(list.OpenIncidents) == 0 {
		c.reportError(ErrPage, "the webhook received %+v, expected opened_before and open_incidents", list)
	}
	hasKey := func(node *Node) bool {
		return list.Key == fmt.Sprintf("%s:%d:reconciled", node.Name, list.Timestamp.UnixMilli())
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(c.Nodes)), hasKey) {
		c.reportError(ErrPage, "the list %s has the timestamp %v, expected the key NODE:TIME:reconciled", list.Key, list.Timestamp)
	}
	isKnown := map[string]bool{cellKey: hasRestore}
	for epoch := range c.Clusters {
		name, _ := action.SplitEpoch(epoch)
		isKnown[name] = true
	}
	for name := range list.OpenIncidents {
		// A scenario can send a cluster that has no recorded source.
		isReported := func(status Status) bool {
			return slices.ContainsFunc(status.Clusters, func(reported ClusterStatus) bool { return reported.Cluster == name })
		}
		if !isKnown[name] && (strings.Contains(name, "@") || !c.hasStatusBefore(list.ReceivedAt, isReported)) {
			c.reportError(ErrPage, "the list %s names %q, which is no cluster of the cell", list.Key, name)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(opened)) {
		name, _ := action.SplitEpoch(opened[id].Cluster)
		isOmitted := slices.ContainsFunc(append([]string{cmp.Or(name, cellKey)}, opened[id].Clusters...), func(key string) bool {
			openIDs, isCovered := list.OpenIncidents[key]
			return isCovered && !slices.Contains(openIDs, id)
		})
		if _, isResolved := resolved[id]; isOmitted && !isResolved && opened[id].OpenedAt.Before(list.OpenedBefore) && !c.hasOvertakenResolution(list, id) {
			c.reportError(ErrPage, "the list %s ends the open incident %s", list.Key, id)
		}
	}
}

// hasOvertakenResolution reports whether the cell had resolved the incident id when it made list. The two times can be
// from the clocks of different nodes.
func (c *checker) hasOvertakenResolution(list Page, id string) bool {
	isEarlier := func(resolvedAt time.Time) bool {
		return !resolvedAt.IsZero() && resolvedAt.Before(list.Timestamp.Add(maxPageDistance))
	}
	return slices.ContainsFunc(c.Pages, func(page Page) bool {
		return page.IncidentID == id && page.Type == api.NotificationIncidentResolved && isEarlier(page.Timestamp)
	}) || c.FinalIncidents != nil && slices.ContainsFunc(c.FinalIncidents.Incidents, func(listed api.Incident) bool {
		return listed.ID == id && isEarlier(listed.ResolvedAt)
	})
}

// checkOpening requires a cause for an incident in what the sources did.
func (c *checker) checkOpening(page Page) {
	cluster, hasCause := c.Clusters[page.Cluster], false
	switch {
	case cluster == nil || page.Group != "" || page.Key != page.IncidentID+":opened":
	case page.Rule == api.IncidentClusterUnchecked:
		hasCause = c.hasStatusBefore(page.ReceivedAt, func(status Status) bool {
			return slices.ContainsFunc(status.Clusters, func(reported ClusterStatus) bool { return reported.Cluster == page.Cluster && !reported.IsCurrent })
		})
	case page.Rule == api.IncidentWindowLost:
		hasCause = len(cluster.LostWindows) > 0
	case page.Rule == api.IncidentExistingConditions:
		hasCause = page.Cluster != BreachCluster
	default:
		var version int64
		_, err := fmt.Sscanf(strings.TrimPrefix(page.IncidentID, page.Cluster), ":%d:", &version)
		hasCause = err == nil && slices.Contains(cluster.Expected.getVerdict(version).Rules, page.Rule)
	}
	if !hasCause {
		c.reportError(ErrPage, "the webhook received %+v, which has a wrong key or no cause", page)
	}
}

func (c *checker) hasStatusBefore(end time.Duration, matches func(Status) bool) bool {
	for _, node := range c.Nodes {
		for _, status := range slices.Backward(node.Statuses) {
			if status.Start <= end && matches(status) {
				return true
			}
		}
	}
	return false
}

// checkBreachPages requires one incident for each breach, which resolves after the repair was sent, and only then.
func (c *checker) checkBreachPages(opened, resolved map[string]Page) {
	unmatched := maps.Clone(opened)
	for _, breach := range c.Breaches {
		id := breach.GetIncidentID()
		if _, isOpened := opened[id]; !isOpened {
			c.reportError(ErrPage, "the webhook never received the opening of %s", id)
		}
		delete(unmatched, id)
		resolution, isResolved := resolved[id]
		switch {
		case !isResolved && breach.RepairVersion != 0:
			c.reportError(ErrPage, "the webhook never received the resolution of %s", id)
		case isResolved && !c.isRepairSent(breach, resolution.ReceivedAt):
			c.reportError(ErrPage, "the webhook received the resolution of %s at %v, while %+v stood", id, resolution.ReceivedAt, breach)
		}
	}
	for id, page := range unmatched {
		if page.Cluster == BreachCluster && page.Rule != api.IncidentClusterUnchecked {
			c.reportError(ErrPage, "the webhook received the opening of %s, which is no distinct breach", id)
		}
	}
}

func (c *checker) isRepairSent(breach Breach, offset time.Duration) bool {
	return breach.RepairVersion != 0 && c.Clusters[BreachCluster].Sent.getVersionAt(offset) >= breach.RepairVersion
}

// checkConfigReads requires that no read returns an older write than one which was acknowledged or read before it began.
func (c *checker) checkConfigReads() {
	var steps []WatermarkStep
	for index, write := range c.ConfigWrites {
		if write.IsAcknowledged {
			steps = append(steps, WatermarkStep{write.End, int64(index + 1)})
		}
	}
	for _, node := range c.Nodes {
		for _, read := range node.ConfigReads {
			steps = append(steps, WatermarkStep{read.End, int64(read.Number)})
		}
	}
	known := buildWatermark(steps)
	for name, node := range c.Nodes {
		for _, read := range node.ConfigReads {
			switch minimum := known.getVersionAt(read.Start); {
			case int64(read.Number) < minimum:
				c.reportError(ErrConfig, "at %v, %s has write %d, expected write %d or a later one", read.Start, name, read.Number, minimum)
			case read.Number == 0:
			case read.Number > len(c.ConfigWrites) || c.ConfigWrites[read.Number-1].Start > read.End:
				c.reportError(ErrConfig, "at %v, %s has write %d, which was not sent yet", read.Start, name, read.Number)
			case c.ConfigWrites[read.Number-1].IsRefused:
				c.reportError(ErrConfig, "at %v, %s has write %d, which was refused", read.Start, name, read.Number)
			}
		}
	}
}
