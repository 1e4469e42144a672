package verdict

import (
	"cmp"
	"time"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/evaluator"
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

// limits bounds either the verdicts or the alerts.
type limits struct {
	maxAge   time.Duration
	maxBytes int64
}

// segment is the data that was added between two points in time.
type segment struct {
	// Age and TotalBytes are the clock and timeline.TotalBytes at the end of the segment.
	Age        time.Duration `json:"age"`
	TotalBytes int64         `json:"total_bytes"`
	// LastSeq and LastVersions, by cluster, are the newest alert and verdicts at that time.
	LastSeq      uint64           `json:"last_seq"`
	LastVersions map[string]int64 `json:"last_versions"`
	// LateCounts is lateVerdicts.Count at that time, for each cluster that has had a late verdict.
	LateCounts map[string]uint64 `json:"late_counts,omitempty"`
}

// timeline has the segments of either the verdicts or the alerts. Its sizes are logical: they leave out compression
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

// isOpenSegmentFull reports whether the growing segment has to end at age.
func (t *timeline) isOpenSegmentFull(age time.Duration, limit limits) bool {
	openBytes := t.TotalBytes - t.ExpiredBytes
	if count := len(t.Segments); count > 0 {
		openBytes = t.TotalBytes - t.Segments[count-1].TotalBytes
	}
	return openBytes > 0 && (openBytes >= limit.maxBytes/segmentCount || age-t.OpenSince >= limit.maxAge/segmentCount)
}

// removeExpired removes the segments beyond limit, and returns the newest of them, or nil.
func (t *timeline) removeExpired(age time.Duration, limit limits) (newest *segment) {
	for len(t.Segments) > 0 {
		oldest := &t.Segments[0]
		if age-oldest.Age < limit.maxAge {
			if t.TotalBytes-t.ExpiredBytes <= limit.maxBytes {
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
	Config   config.Retention   `json:"config"`
	Clock    evaluator.AgeClock `json:"clock"`
	Verdicts timeline           `json:"verdicts"`
	Alerts   timeline           `json:"alerts"`
}

func (r *retention) getVerdictLimits() limits {
	return limits{cmp.Or(time.Duration(r.Config.VerdictAge), defaultVerdictAge), cmp.Or(int64(r.Config.VerdictBytes), defaultMaxBytes)}
}

func (r *retention) getAlertLimits() limits {
	return limits{cmp.Or(time.Duration(r.Config.AlertAge), defaultAlertAge), cmp.Or(int64(r.Config.AlertBytes), defaultMaxBytes)}
}

// SetRetention replaces the limits, from the next result on. Checkpoints keep them.
func (s *Store) SetRetention(limits config.Retention) { s.state.Retention.Config = limits }

// enforceRetention removes what has expired at committedAt. The caller holds mutex.
func (s *Store) enforceRetention(committedAt time.Time) error {
	r := &s.state.Retention
	r.Clock.Advance(committedAt, maxClockStep)
	verdicts := s.advanceTimeline(&r.Verdicts, r.getVerdictLimits(), "retention.verdict_bytes")
	alerts := s.advanceTimeline(&r.Alerts, r.getAlertLimits(), "retention.alert_bytes")
	if verdicts == nil && alerts == nil {
		return nil
	}
	if alerts != nil {
		if err := s.state.Feed.expireUpTo(alerts.LastSeq); err != nil {
			return err
		}
	}
	verdicts, alerts = cmp.Or(verdicts, &segment{}), cmp.Or(alerts, &segment{})
	for name, c := range s.state.Clusters {
		if err := c.expireUpTo(verdicts.LastVersions[name], alerts.LastVersions[name]); err != nil {
			return err
		}
		if err := c.Late.expireUpTo(verdicts.LateCounts[name]); err != nil {
			return err
		}
		s.publishSummary(c)
	}
	return nil
}

// advanceTimeline returns the newest segment that has just expired, or nil.
func (s *Store) advanceTimeline(t *timeline, limit limits, sizeSetting string) *segment {
	age, evictedBytes := s.state.Retention.Clock.Age, t.EvictedBytes
	if t.isOpenSegmentFull(age, limit) {
		ended := segment{
			Age: age, TotalBytes: t.TotalBytes, LastSeq: s.state.Feed.LastSeq,
			LastVersions: map[string]int64{}, LateCounts: map[string]uint64{},
		}
		for name, c := range s.state.Clusters {
			ended.LastVersions[name] = c.getLastDecided()
			if c.Late.Count > 0 {
				ended.LateCounts[name] = c.Late.Count
			}
		}
		t.Segments, t.OpenSince = append(t.Segments, ended), age
	}
	expired := t.removeExpired(age, limit)
	if t.EvictedBytes > evictedBytes {
		s.options.Logger.Warn("the size limit removed data before its age limit",
			"setting", sizeSetting, "limit_bytes", limit.maxBytes, "age", age-expired.Age, "age_limit", limit.maxAge)
	}
	return expired
}

// Usage is the size of a Store.
type Usage struct {
	Verdicts, Alerts LogicalUsage
}

// LogicalUsage is the uncompressed size of either the verdicts or the alerts.
type LogicalUsage struct {
	RetainedBytes, LimitBytes int64
	// EvictedBytes counts all data that the size limit has removed before its age limit.
	EvictedBytes int64
}

func (t *timeline) measureUsage(limit limits) LogicalUsage {
	return LogicalUsage{RetainedBytes: t.TotalBytes - t.ExpiredBytes, LimitBytes: limit.maxBytes, EvictedBytes: t.EvictedBytes}
}

func (s *Store) publishUsage() {
	r := &s.state.Retention
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	s.usage = Usage{Verdicts: r.Verdicts.measureUsage(r.getVerdictLimits()), Alerts: r.Alerts.measureUsage(r.getAlertLimits())}
}

// Usage returns the sizes after the last result. It never waits for the disk.
func (s *Store) Usage() Usage {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	return s.usage
}
