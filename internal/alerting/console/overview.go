package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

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
	*View
	Incidents IncidentList
	Alerts    AlertList
	// Counters has the fullest of CounterCount counters.
	Counters     []api.Evidence
	CounterCount int
	// HasCounters reports that the ledger could be read.
	HasCounters bool
}

// ShowsCounters reports whether the view is of one node or tenant in one cluster.
func (o *Overview) ShowsCounters() bool {
	return o.Filter.Cluster != "" && (o.Filter.Node != "" || o.Filter.Tenant != "")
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

// Segment is a range of versions in a tile's bar.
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
	slices.SortStableFunc(tiles, func(a, b Tile) int { return cmp.Or(cmp.Compare(b.Level, a.Level), cmp.Compare(b.State, a.State)) })
	return tiles[:min(len(tiles), maxTiles)]
}

// ListFindingCounts sums the findings of the clusters by rule, critical ones first.
func (o *Overview) ListFindingCounts() []api.FindingCount {
	sums := map[api.Rule]api.FindingCount{}
	for _, cluster := range o.ListClusters() {
		for _, count := range cluster.Findings {
			count.Count += sums[count.Rule].Count
			count.ExceptedCount += sums[count.Rule].ExceptedCount
			sums[count.Rule] = count
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b api.FindingCount) int {
		return cmp.Or(cmp.Compare(rateSeverity(b.Severity), rateSeverity(a.Severity)), cmp.Compare(a.Rule, b.Rule))
	})
}

// ListSegments returns the segments in drawing order. What is not checked stays visible however short it is.
func (t Tile) ListSegments() []Segment {
	last := *cmp.Or(t.UncheckedUpToVersion, &t.CheckedVersion)
	newSegment := func(class string, versions api.VersionRange) Segment {
		scale := barWidth / float64(max(last, 1))
		width := max(minSegmentWidth, (float64(versions.To-versions.From)+1)*scale)
		return Segment{class, max(0, min(float64(versions.From-1)*scale, barWidth-width)), width, versions}
	}
	segments := []Segment{newSegment("checked", api.VersionRange{From: 1, To: t.CheckedVersion})}
	for _, window := range slices.Concat(t.LostWindows, t.DisputedWindows) {
		segments = append(segments, newSegment("lost", window))
	}
	if t.State != api.StateCurrent {
		segments = append(segments, newSegment("pending", api.VersionRange{From: min(t.CheckedVersion, last-1) + 1, To: last}))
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
