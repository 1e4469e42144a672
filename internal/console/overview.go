package console

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// MaxRows is the number of incidents, and of alerts, that the overview lists.
const MaxRows = 50

// Widths in a cluster's version bar, in percent.
const (
	barWidth        = 100
	minSegmentWidth = 3
)

// Overview is the data of the first view.
type Overview struct {
	Status api.Status
	// Cluster, unless it is empty, selects the incidents and alerts that are listed.
	Cluster string
	// Incidents holds the open incidents of all clusters. Both lists are newest first.
	Incidents []api.Incident
	Alerts    []api.Alert
}

// Tile is one cluster in the overview.
type Tile struct {
	api.ClusterStatus
	IncidentCount int
}

// Segment is a range of versions in a tile's bar.
type Segment struct {
	Class    string
	X, Width float64
	api.VersionRange
}

// ListTiles returns the clusters that are not retired, unchecked ones first.
func (o *Overview) ListTiles() []Tile {
	incidentCounts := map[string]int{}
	for index := range o.Incidents {
		incidentCounts[o.Incidents[index].Cluster]++
	}
	var tiles []Tile
	for _, cluster := range o.Status.Clusters {
		if !cluster.Retired {
			tiles = append(tiles, Tile{cluster, incidentCounts[cluster.Cluster]})
		}
	}
	slices.SortStableFunc(tiles, func(a, b Tile) int { return cmp.Compare(b.State, a.State) })
	return tiles
}

// CountUnchecked returns the number of clusters that are neither current nor retired.
func (o *Overview) CountUnchecked() (count int) {
	for _, cluster := range o.Status.Clusters {
		if cluster.IsUnchecked() {
			count++
		}
	}
	return count
}

// ListIncidents returns the first incidents of the selected cluster, critical ones first.
func (o *Overview) ListIncidents() []api.Incident {
	listed := slices.DeleteFunc(slices.Clone(o.Incidents), func(open api.Incident) bool { return !action.SelectsCluster(o.Cluster, open.Cluster) })
	slices.SortStableFunc(listed, func(a, b api.Incident) int { return cmp.Compare(a.Severity, b.Severity) })
	return listed[:min(len(listed), MaxRows)]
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
	for _, window := range t.LostWindows {
		segments = append(segments, newSegment("lost", window))
	}
	if t.State != api.StateCurrent {
		segments = append(segments, newSegment("pending", api.VersionRange{From: min(t.CheckedVersion, last-1) + 1, To: last}))
	}
	return segments
}
