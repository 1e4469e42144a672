package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

const (
	// maxTiles bounds the clusters that the overview shows.
	maxTiles = 96
	// Widths in a cluster's version bar, in percent.
	barWidth        = 100
	minSegmentWidth = 3
)

// Overview is the first view. With a filter, it is the page of a cluster, a tenant, a node or a rule.
type Overview struct {
	// Now is the cell's time.
	Now time.Time
	*View
	Incidents IncidentList
	Alerts    AlertList
	// Counters has the fullest of CounterCount counters.
	Counters     []api.Evidence
	CounterCount int
	// HasCounters reports that the ledger could be read.
	HasCounters bool
	// IsCountCutShort reports that CountFinding has not seen every finding of the view's tenant or node.
	IsCountCutShort bool
	findingCounts   []api.FindingCount
}

// SelectsSubjects reports whether the view is of a tenant or a node, whose findings the caller passes to CountFinding.
func (o *Overview) SelectsSubjects() bool { return o.Filter.Node != "" || o.Filter.Tenant != "" }

// CountFinding adds a finding that matches the filter.
func (o *Overview) CountFinding(finding *api.Finding) {
	count := api.FindingCount{Rule: finding.Rule, Severity: finding.Severity, Count: 1}
	if finding.Excepted {
		count.ExceptedCount = 1
	}
	o.findingCounts = append(o.findingCounts, count)
}

// ShowsCounters reports whether the view is of one node or tenant in one cluster.
func (o *Overview) ShowsCounters() bool {
	return o.Filter.Cluster != "" && o.SelectsSubjects()
}

// SetCounters takes the counters of the view's node or tenant, the fullest first.
func (o *Overview) SetCounters(counters []api.Evidence) {
	o.Counters = counters[:min(len(counters), PageLength)]
	o.CounterCount = len(counters)
	o.HasCounters = true
}

// Tile is one cluster in the overview.
type Tile struct {
	*api.ClusterStatus
	Level level
}

// Segment is a range of versions in a tile's bar. If To is 0, it stands for all versions after From.
type Segment struct {
	Class    string
	X, Width float64
	api.VersionRange
}

// ListTiles returns the first clusters that are not retired, those that need the most attention first.
func (o *Overview) ListTiles() []Tile {
	incidentLevels := map[string]level{}
	for index := range o.OpenIncidents {
		name, _ := action.SplitEpoch(o.OpenIncidents[index].Cluster)
		incidentLevels[name] = max(incidentLevels[name], rateSeverity(o.OpenIncidents[index].Severity))
	}
	var tiles []Tile
	for _, cluster := range o.ListClusters() {
		name, _ := action.SplitEpoch(cluster.Cluster)
		tiles = append(tiles, Tile{&cluster, max(rateCluster(&cluster), incidentLevels[name])})
	}
	// An incident stays open for a while after its condition has ended, so what is wrong now comes before it.
	slices.SortStableFunc(tiles, func(a, b Tile) int {
		return cmp.Or(cmp.Compare(rankCluster(b.ClusterStatus), rankCluster(a.ClusterStatus)), cmp.Compare(b.Level, a.Level))
	})
	return tiles[:min(len(tiles), maxTiles)]
}

// ListFindingCounts sums the findings that match the filter by rule, critical ones first.
func (o *Overview) ListFindingCounts() []api.FindingCount {
	counts := o.findingCounts
	if name, _ := action.SplitEpoch(o.Filter.Cluster); !o.SelectsSubjects() && o.isClusterRetired() {
		counts = o.Status.IndexNewestEpochs()[name].Findings
	} else if !o.SelectsSubjects() {
		for _, cluster := range o.ListClusters() {
			counts = append(counts, cluster.Findings...)
		}
	}
	sums := map[api.Rule]api.FindingCount{}
	for _, count := range counts {
		if o.Filter.Rule == "" || o.Filter.Rule == count.Rule || o.SelectsSubjects() {
			count.Count += sums[count.Rule].Count
			count.ExceptedCount += sums[count.Rule].ExceptedCount
			sums[count.Rule] = count
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b api.FindingCount) int {
		return cmp.Or(cmp.Compare(rateSeverity(b.Severity), rateSeverity(a.Severity)), cmp.Compare(a.Rule, b.Rule))
	})
}

// DescribeVersions says which versions are checked.
func (t Tile) DescribeVersions() string {
	text := fmt.Sprint("Checked to ", t.CheckedVersion)
	switch version := t.UncheckedUpToVersion; {
	case t.Reason == "" || version == nil:
		return text
	case *version > t.CheckedVersion:
		return fmt.Sprint(text, ", unchecked up to version ", *version)
	}
	return text + ", unchecked after that version"
}

// ListSegments returns adjacent segments in version order. What is not checked stays visible however short it is.
func (t Tile) ListSegments() []Segment {
	segments := t.partitionVersions()
	lastVersion := max(*cmp.Or(t.UncheckedUpToVersion, &t.CheckedVersion), t.CheckedVersion, 1)
	var totalWidth float64
	for index := range segments {
		segment := &segments[index]
		segment.X, segment.Width = totalWidth, (float64(segment.To-segment.From)+1)*barWidth/float64(lastVersion)
		if segment.Class != "checked" {
			segment.Width = max(segment.Width, minSegmentWidth)
		}
		totalWidth += segment.Width
	}
	for index := range segments {
		segments[index].X *= barWidth / totalWidth
		segments[index].Width *= barWidth / totalWidth
	}
	return segments
}

// partitionVersions returns disjoint segments without X and Width.
func (t Tile) partitionVersions() (segments []Segment) {
	var endVersion int64
	appendSegment := func(class string, toVersion int64) {
		if toVersion > endVersion {
			segments = append(segments, Segment{Class: class, VersionRange: api.VersionRange{From: endVersion + 1, To: toVersion}})
			endVersion = toVersion
		}
	}
	windows := slices.Concat(t.LostWindows, t.DisputedWindows, t.UncoveredWindows)
	slices.SortFunc(windows, func(a, b api.VersionRange) int { return cmp.Compare(a.From, b.From) })
	for _, window := range windows {
		appendSegment("checked", min(window.From-1, t.CheckedVersion))
		appendSegment("pending", window.From-1)
		appendSegment("lost", window.To)
	}
	appendSegment("checked", t.CheckedVersion)
	switch {
	case t.State == api.StateCurrent:
	case t.UncheckedUpToVersion != nil && *t.UncheckedUpToVersion > endVersion:
		appendSegment("pending", *t.UncheckedUpToVersion)
	default:
		segments = append(segments, Segment{Class: "pending", VersionRange: api.VersionRange{From: endVersion}})
	}
	return segments
}

// formatFill returns the use of a counter as a percentage of its limit.
func formatFill(usage *api.CounterUsage) string {
	if usage.Limit == 0 {
		return "limit 0"
	}
	// The use is a decimal integer.
	used, _ := usage.Used.Float64()
	return fmt.Sprintf("%.0f%%", 100*used/float64(usage.Limit))
}
