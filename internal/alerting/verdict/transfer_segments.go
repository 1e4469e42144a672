package verdict

import (
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
)

// clusterSegments is one cluster's part of the timelines, with which its verdicts keep their sizes and ages in another
// cell. Its clock is 0 at the export, so no age is positive.
type clusterSegments struct {
	Verdicts []segment `json:"verdicts,omitempty"`
	Windows  []segment `json:"windows,omitempty"`
}

// exportSegments requires mutex.
func (s *Store) exportSegments(name string) clusterSegments {
	r := &s.state.Retention
	verdicts := append(slices.Clip(r.Verdicts.Segments), s.describeOpenSegment(&r.Verdicts))
	return clusterSegments{
		Verdicts: shiftAges(selectCluster(verdicts, name), -r.Clock.Age), Windows: shiftAges(selectCluster(r.Windows.Segments, name), -r.Clock.Age),
	}
}

// selectCluster returns the part of each segment that the cluster name has added, if any.
func selectCluster(segments []segment, name string) (selected []segment) {
	var lastVersions map[string]int64
	for _, whole := range segments {
		part := whole.selectEpochs(func(epochName string) bool { return action.SelectsCluster(name, epochName) })
		if len(part.Sizes) > 0 || len(part.LastVersions) > 0 && !maps.Equal(part.LastVersions, lastVersions) {
			part.TotalBytes, part.LastSeq = 0, 0
			selected, lastVersions = append(selected, part), part.LastVersions
		}
	}
	return selected
}

func shiftAges(segments []segment, offset time.Duration) []segment {
	for index := range segments {
		segments[index].StartAge += offset
		segments[index].Age += offset
	}
	return segments
}

// importSegments adds the segments of the last part of a transfer whose blocks take storedBytes.
func (r *retention) importSegments(part *transferPart, storedBytes int64) {
	estimateMigratedSizes(part, storedBytes)
	r.Windows.insertSegments(shiftAges(part.Segments.Windows, r.Clock.Age))
	r.Windows.joinSmallSegments(r.getWindowLimits())
	r.Verdicts.insertSegments(shiftAges(part.Segments.Verdicts, r.Clock.Age))
	r.Verdicts.joinSmallSegments(r.getListLimits())
}

// estimateMigratedSizes divides the stored bytes that no segment counts among the segments with verdicts of release
// 0.1.0, which recorded no sizes by cluster.
func estimateMigratedSizes(part *transferPart, storedBytes int64) {
	segments := part.Segments.Verdicts
	all := joinSegments(slices.Concat(part.Segments.Windows, segments)...)
	uncountedBytes := max(storedBytes-all.sumSizes().Bytes, 0)
	epochNames := map[int]string{}
	for _, c := range part.Epochs {
		previousVersion := c.ExpiredVersion
		for index := 0; index < len(segments) && previousVersion < c.MigratedVersion; index++ {
			if version := segments[index].LastVersions[c.Cluster]; version > previousVersion {
				epochNames[index], previousVersion = c.Cluster, version
			}
		}
	}
	for index, name := range epochNames {
		size := segments[index].Sizes[name].addSize(dataSize{Bytes: uncountedBytes / int64(len(epochNames))})
		segments[index].Sizes = cloneWithEntry(segments[index].Sizes, name, size)
	}
}
