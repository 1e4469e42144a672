package verdict

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const (
	defaultVerdictAge = 30 * 24 * time.Hour
	defaultAlertAge   = 90 * 24 * time.Hour
	defaultMaxBytes   = 8 << 30

	// Data expires in segments of at most 1/segmentCount of the age limit or of the size limit.
	segmentCount = 64
	// maxClockStep is the most that one result, and so one clock jump, can age the data.
	maxClockStep = time.Hour
)

// limits bounds a timeline.
type limits struct {
	maxAge   time.Duration
	maxBytes int64
}

// segment is the data that was added between two points in time.
type segment struct {
	// Age and TotalBytes are the clock and timeline.TotalBytes at the end of the segment.
	Age        time.Duration `json:"age"`
	TotalBytes int64         `json:"total_bytes"`
	// WindowBytes is retention.WindowBytes at that time.
	WindowBytes int64 `json:"window_bytes,omitempty"`
	// LastSeq and LastVersions, by cluster, are the newest alert and verdicts at that time.
	LastSeq      uint64           `json:"last_seq"`
	LastVersions map[string]int64 `json:"last_versions"`
	// LateCounts is lateVerdicts.Count at that time, for each cluster that has had a late verdict.
	LateCounts map[string]uint64 `json:"late_counts,omitempty"`
}

// timeline has the segments of the verdicts, the windows or the alerts. Its sizes are logical: they leave out compression
// and storage overhead, which can differ between nodes.
type timeline struct {
	// TotalBytes counts all data that was ever added, and ExpiredBytes all that was removed.
	TotalBytes   int64 `json:"total_bytes"`
	ExpiredBytes int64 `json:"expired_bytes"`
	// EvictedBytes is the part of ExpiredBytes that the size limit removed before the age limit.
	EvictedBytes int64     `json:"evicted_bytes"`
	Segments     []segment `json:"segments"`
	// OpenSince is the clock at the start of the segment that is still growing.
	OpenSince time.Duration `json:"open_since"`
}

func (t *timeline) getRetainedBytes() int64 { return t.TotalBytes - t.ExpiredBytes }

// getOpenBytes returns the size of the segment that is still growing.
func (t *timeline) getOpenBytes() int64 {
	if count := len(t.Segments); count > 0 {
		return t.TotalBytes - t.Segments[count-1].TotalBytes
	}
	return t.getRetainedBytes()
}

// isOpenSegmentFull reports whether the growing segment has to end at age.
func (t *timeline) isOpenSegmentFull(age time.Duration, limit limits) bool {
	openBytes := t.getOpenBytes()
	return openBytes > 0 && (openBytes >= limit.maxBytes/segmentCount || age-t.OpenSince >= limit.maxAge/segmentCount)
}

// removeExpired removes the segments beyond limit, and returns the newest of them, or nil.
func (t *timeline) removeExpired(age time.Duration, limit limits) (newest *segment) {
	for len(t.Segments) > 0 {
		oldest := &t.Segments[0]
		if age-oldest.Age < limit.maxAge {
			if t.getRetainedBytes() <= limit.maxBytes {
				break
			}
			t.EvictedBytes += oldest.TotalBytes - t.ExpiredBytes
		}
		newest, t.ExpiredBytes, t.Segments = oldest, oldest.TotalBytes, t.Segments[1:]
	}
	return newest
}

// retention decides what expires. A copy is immutable.
type retention struct {
	Config   config.Retention `json:"config"`
	Clock    cluster.AgeClock `json:"clock"`
	Verdicts timeline         `json:"verdicts"`
	Alerts   timeline         `json:"alerts"`
	// Windows has the segments that have left Verdicts. Their lists of evaluated actions are gone, and its sizes count
	// only the entries that a window query reads.
	Windows timeline `json:"windows"`
	// WindowBytes is the size of all such entries that were ever added. It is a part of Verdicts.TotalBytes.
	WindowBytes int64 `json:"window_bytes,omitempty"`
}

// getWindowLimits leaves at least half of the size limit to the verdicts that can be listed.
func (r *retention) getWindowLimits() limits {
	limit := r.getVerdictLimits()
	limit.maxBytes /= 2
	return limit
}

// getListLimits returns the limits of the timeline Verdicts, which has what Windows leaves.
func (r *retention) getListLimits() limits {
	limit := r.getVerdictLimits()
	limit.maxBytes -= min(r.Windows.getRetainedBytes(), r.getWindowLimits().maxBytes)
	return limit
}

// keepWindows adds expired, which has just left Verdicts, to Windows. At a high load such segments are minutes long,
// so it merges them up to the usual size.
func (r *retention) keepWindows(expired segment) {
	t := &r.Windows
	t.Segments = slices.Clone(t.Segments)
	if count := len(t.Segments); count > 0 {
		merged := timeline{TotalBytes: expired.WindowBytes, ExpiredBytes: t.ExpiredBytes, Segments: t.Segments[:count-1], OpenSince: t.OpenSince}
		if limit := r.getWindowLimits(); merged.getOpenBytes() < limit.maxBytes/segmentCount && expired.Age-t.OpenSince < limit.maxAge/segmentCount {
			t.Segments = merged.Segments
		} else {
			t.OpenSince = t.Segments[count-1].Age
		}
	}
	t.TotalBytes = expired.WindowBytes
	t.Segments = append(t.Segments, segment{Age: expired.Age, TotalBytes: t.TotalBytes, LastVersions: expired.LastVersions})
}

func (r *retention) getVerdictLimits() limits {
	return limits{cmp.Or(time.Duration(r.Config.VerdictAge), defaultVerdictAge), cmp.Or(int64(r.Config.VerdictBytes), defaultMaxBytes)}
}

func (r *retention) getAlertLimits() limits {
	return limits{cmp.Or(time.Duration(r.Config.AlertAge), defaultAlertAge), cmp.Or(int64(r.Config.AlertBytes), defaultMaxBytes)}
}

// forgetCluster keeps the segments from expiring the verdicts of a later cluster with the same name.
func (r *retention) forgetCluster(name string) {
	for _, t := range []*timeline{&r.Verdicts, &r.Windows, &r.Alerts} {
		t.Segments = slices.Clone(t.Segments)
		for index := range t.Segments {
			changed := &t.Segments[index]
			changed.LastVersions = cloneWithoutCluster(changed.LastVersions, name)
			changed.LateCounts = cloneWithoutCluster(changed.LateCounts, name)
		}
	}
}

func cloneWithoutCluster[T any](byEpoch map[string]T, name string) map[string]T {
	byEpoch = maps.Clone(byEpoch)
	maps.DeleteFunc(byEpoch, func(epochName string, _ T) bool { return action.SelectsCluster(name, epochName) })
	return byEpoch
}

// SetRetention replaces the limits, from the next result on. Checkpoints keep them.
func (s *Store) SetRetention(limits config.Retention) {
	s.state.Retention.Config = limits
	s.publishUsage()
}

// enforceRetention removes what has expired at committedAt. The caller holds mutex.
func (s *Store) enforceRetention(committedAt time.Time) error {
	r := &s.state.Retention
	r.Clock.Advance(committedAt, maxClockStep)
	if err := s.expireArchives(); err != nil {
		return err
	}
	s.endFullSegment(&r.Verdicts, r.getListLimits())
	s.endFullSegment(&r.Alerts, r.getAlertLimits())
	verdicts := r.Verdicts.removeExpired(r.Clock.Age, r.getListLimits())
	windows := verdicts
	if !s.areWindowsTiedToVerdicts {
		if verdicts != nil {
			r.keepWindows(*verdicts)
		}
		windows = s.removeExpiredWithWarning(&r.Windows, r.getWindowLimits(), "retention.verdict_bytes")
	}
	alerts := s.removeExpiredWithWarning(&r.Alerts, r.getAlertLimits(), "retention.alert_bytes")
	if verdicts == nil && windows == nil && alerts == nil {
		return nil
	}
	if alerts != nil {
		if err := s.state.Feed.expireUpTo(alerts.LastSeq); err != nil {
			return err
		}
	}
	verdicts, windows, alerts = cmp.Or(verdicts, &segment{}), cmp.Or(windows, &segment{}), cmp.Or(alerts, &segment{})
	for name, c := range s.state.Clusters {
		if err := c.expireUpTo(verdicts.LastVersions[name], windows.LastVersions[name], alerts.LastVersions[name]); err != nil {
			return err
		}
		if err := c.Late.expireUpTo(verdicts.LateCounts[name]); err != nil {
			return err
		}
		s.publishSummary(c)
	}
	return nil
}

// endFullSegment ends the growing segment of t if that is due.
func (s *Store) endFullSegment(t *timeline, limit limits) {
	r := &s.state.Retention
	if !t.isOpenSegmentFull(r.Clock.Age, limit) {
		return
	}
	ended := segment{
		Age: r.Clock.Age, TotalBytes: t.TotalBytes, WindowBytes: r.WindowBytes, LastSeq: s.state.Feed.LastSeq,
		LastVersions: map[string]int64{}, LateCounts: map[string]uint64{},
	}
	for name, c := range s.state.Clusters {
		ended.LastVersions[name] = c.getLastDecided()
		if c.Late.Count > 0 {
			ended.LateCounts[name] = c.Late.Count
		}
	}
	t.Segments = append(t.Segments, ended)
	t.OpenSince = r.Clock.Age
}

// removeExpiredWithWarning is t.removeExpired for data that is meant to reach its age limit.
func (s *Store) removeExpiredWithWarning(t *timeline, limit limits, sizeSetting string) *segment {
	age, evictedBytes := s.state.Retention.Clock.Age, t.EvictedBytes
	expired := t.removeExpired(age, limit)
	if t.EvictedBytes > evictedBytes {
		s.options.Logger.Warn("the size limit removed data before its age limit",
			"setting", sizeSetting, "limit_bytes", limit.maxBytes, "age", age-expired.Age, "age_limit", limit.maxAge)
	}
	return expired
}
