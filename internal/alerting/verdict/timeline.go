package verdict

import (
	"maps"
	"slices"
	"time"
)

const (
	// Data expires in segments of about 1/segmentCount of the age limit or of the retained size.
	segmentCount = 64
	// A size limit removes a segment only if at most 1/maxShortfallDivisor of the limit is unused afterwards. A larger
	// segment, such as one from before the limit was lowered, stays until newer data has nearly filled the limit.
	maxShortfallDivisor = 5
)

// limits bounds a timeline.
type limits struct {
	maxAge   time.Duration
	maxBytes int64
	// isLegacy selects the arithmetic of release 0.1.0, whose segments are sized by maxBytes and removed whatever is left.
	isLegacy bool
	// minSegmentBytes is the least size at which a segment ends, unless that exceeds its share of maxBytes.
	minSegmentBytes int64
}

// dataSize is the logical size of verdicts.
type dataSize struct {
	Bytes int64 `json:"bytes"`
	// WindowBytes is the part of Bytes that outlasts the list of evaluated actions.
	WindowBytes int64 `json:"window_bytes,omitempty"`
}

func (s dataSize) addSize(other dataSize) dataSize {
	return dataSize{s.Bytes + other.Bytes, s.WindowBytes + other.WindowBytes}
}

// segment is the data that was added between two points in time. Its maps are immutable, and keyed by epoch.
type segment struct {
	// StartAge is the clock at its start, or earlier.
	StartAge time.Duration `json:"start_age,omitempty"`
	// Age and TotalBytes are the clock and timeline.TotalBytes at the end of the segment.
	Age        time.Duration `json:"age"`
	TotalBytes int64         `json:"total_bytes"`
	// LastSeq and LastVersions are the newest alert and verdicts at that time.
	LastSeq      uint64           `json:"last_seq"`
	LastVersions map[string]int64 `json:"last_versions"`
	// LateCounts is lateVerdicts.Count at that time, for each cluster that has had a late verdict.
	LateCounts map[string]uint64 `json:"late_counts,omitempty"`
	// Sizes is what each epoch has added to this segment. It omits alerts, and the verdicts of release 0.1.0.
	Sizes map[string]dataSize `json:"sizes,omitempty"`
}

func (s *segment) sumSizes() (total dataSize) {
	for _, size := range s.Sizes {
		total = total.addSize(size)
	}
	return total
}

// selectEpochs returns the part of s whose epochs isSelected accepts. TotalBytes is unchanged.
func (s *segment) selectEpochs(isSelected func(epochName string) bool) segment {
	selected := *s
	selected.LastVersions = selectKeys(s.LastVersions, isSelected)
	selected.LateCounts = selectKeys(s.LateCounts, isSelected)
	selected.Sizes = selectKeys(s.Sizes, isSelected)
	return selected
}

func selectKeys[T any](values map[string]T, isSelected func(string) bool) map[string]T {
	values = maps.Clone(values)
	maps.DeleteFunc(values, func(key string, _ T) bool { return !isSelected(key) })
	return values
}

// joinSegments returns one segment with the data of consecutive ones.
func joinSegments(segments ...segment) segment {
	joined := segment{LastVersions: map[string]int64{}, LateCounts: map[string]uint64{}, Sizes: map[string]dataSize{}}
	for index, next := range segments {
		if index == 0 {
			joined.StartAge, joined.Age = next.StartAge, next.Age
		}
		joined.StartAge, joined.Age = min(joined.StartAge, next.StartAge), max(joined.Age, next.Age)
		joined.TotalBytes, joined.LastSeq = next.TotalBytes, next.LastSeq
		maps.Copy(joined.LastVersions, next.LastVersions)
		maps.Copy(joined.LateCounts, next.LateCounts)
		for name, size := range next.Sizes {
			joined.Sizes[name] = joined.Sizes[name].addSize(size)
		}
	}
	return joined
}

// timeline has the segments of the verdicts, the windows or the alerts. Its sizes are logical: they leave out compression
// and storage overhead, which can differ between nodes. A copy is immutable.
type timeline struct {
	// TotalBytes counts all data that was added and not deleted with its cluster, and ExpiredBytes all that has expired.
	TotalBytes   int64 `json:"total_bytes"`
	ExpiredBytes int64 `json:"expired_bytes"`
	// EvictedBytes is the part of ExpiredBytes that the size limit removed before the age limit.
	EvictedBytes int64     `json:"evicted_bytes"`
	Segments     []segment `json:"segments"`
	// OpenSince is the clock at the start of the segment that is still growing.
	OpenSince time.Duration `json:"open_since"`
}

func (t *timeline) getRetainedBytes() int64 { return t.TotalBytes - t.ExpiredBytes }

// getBytesBefore returns TotalBytes as of the start of the segment at index.
func (t *timeline) getBytesBefore(index int) int64 {
	if index == 0 {
		return t.ExpiredBytes
	}
	return t.Segments[index-1].TotalBytes
}

// getSegmentBytes follows the retained size, so that a lower limit finds segments that are small enough.
func (t *timeline) getSegmentBytes(limit limits) int64 {
	if limit.isLegacy {
		return limit.maxBytes / segmentCount
	}
	return min(limit.maxBytes, t.getRetainedBytes()) / segmentCount
}

// isOpenSegmentFull reports whether the growing segment has to end at age.
func (t *timeline) isOpenSegmentFull(age time.Duration, limit limits) bool {
	openBytes := t.TotalBytes - t.getBytesBefore(len(t.Segments))
	fullBytes := max(t.getSegmentBytes(limit), min(limit.minSegmentBytes, limit.maxBytes/segmentCount))
	return openBytes > 0 && (openBytes >= fullBytes || age-t.OpenSince >= limit.maxAge/segmentCount)
}

// joinSmallSegments bounds the number of segments while the retained size grows.
func (t *timeline) joinSmallSegments(limit limits) {
	if limit.isLegacy {
		return
	}
	previous := t.Segments
	t.Segments = nil
	for _, next := range previous {
		last := len(t.Segments) - 1
		if last >= 0 && next.TotalBytes-t.getBytesBefore(last) <= t.getSegmentBytes(limit) &&
			max(next.Age, t.Segments[last].Age)-min(next.StartAge, t.Segments[last].StartAge) < limit.maxAge/segmentCount {
			t.Segments[last] = joinSegments(t.Segments[last], next)
		} else {
			t.Segments = append(t.Segments, next)
		}
	}
}

// removeExpired removes and returns the segments beyond limit.
func (t *timeline) removeExpired(age time.Duration, limit limits) (removed []segment) {
	for len(t.Segments) > 0 {
		oldest := t.Segments[0]
		if oldestAge := age - oldest.Age; oldestAge < limit.maxAge || oldestAge == limit.maxAge && !limit.isLegacy {
			shortfallBytes := limit.maxBytes - (t.TotalBytes - oldest.TotalBytes)
			if t.getRetainedBytes() <= limit.maxBytes || !limit.isLegacy && shortfallBytes > limit.maxBytes/maxShortfallDivisor+1 {
				break
			}
			t.EvictedBytes += oldest.TotalBytes - t.ExpiredBytes
		}
		removed = append(removed, oldest)
		t.ExpiredBytes, t.Segments = oldest.TotalBytes, t.Segments[1:]
	}
	return removed
}

// removeEpochs takes the epochs that isRemoved accepts out of the ended segments, with their sizes.
func (t *timeline) removeEpochs(isRemoved func(epochName string) bool) {
	t.Segments = slices.Clone(t.Segments)
	var removedBytes int64
	for index, original := range t.Segments {
		kept := original.selectEpochs(func(epochName string) bool { return !isRemoved(epochName) })
		removedBytes += original.sumSizes().Bytes - kept.sumSizes().Bytes
		kept.TotalBytes -= removedBytes
		t.Segments[index] = kept
	}
	t.TotalBytes -= removedBytes
}

// insertSegments merges added, whose sizes are those of their Sizes, into the ended segments by age. Both keep their order.
func (t *timeline) insertSegments(added []segment) {
	own := *t
	t.Segments = nil
	for index := 0; index < len(own.Segments) || len(added) > 0; {
		var next segment
		var nextBytes int64
		if len(added) == 0 || index < len(own.Segments) && own.Segments[index].Age < added[0].Age {
			next = own.Segments[index]
			nextBytes = next.TotalBytes - own.getBytesBefore(index)
			index++
		} else {
			next, added = added[0], added[1:]
			nextBytes = next.sumSizes().Bytes
			t.TotalBytes += nextBytes
		}
		next.TotalBytes = t.getBytesBefore(len(t.Segments)) + nextBytes
		t.Segments = append(t.Segments, next)
	}
}
