package verdict

import (
	"cmp"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const (
	defaultVerdictAge = 30 * 24 * time.Hour
	defaultAlertAge   = 90 * 24 * time.Hour
	defaultMaxBytes   = 8 << 30

	// maxClockStep is the most that one result, and so one clock jump, can age the data.
	maxClockStep = time.Hour

	// A segment lists every epoch, and ending one of 10,000 epochs stops the publisher for 15 ms. So it has at least
	// segmentBytesPerEpoch for each beyond unchargedEpochCount (journal/many-clusters.md).
	segmentBytesPerEpoch = 256
	unchargedEpochCount  = 256
)

// retention decides what expires. A copy is immutable.
type retention struct {
	Config   config.Retention `json:"config"`
	Clock    cluster.AgeClock `json:"clock"`
	Verdicts timeline         `json:"verdicts"`
	Alerts   timeline         `json:"alerts"`
	// Windows has the segments that have left Verdicts. Their lists of evaluated actions are gone, and its sizes count
	// only the entries that a window query reads.
	Windows timeline `json:"windows"`
	// AgedSeq is the last alert that the age limit has removed from the feed, and CopiesCheckedAt the clock at the last expireCopies.
	AgedSeq         uint64        `json:"aged_seq,omitempty"`
	CopiesCheckedAt time.Duration `json:"copies_checked_at,omitempty"`
	// HasAnyTenantIndex is set once feature.AnyTenantIndex is active.
	HasAnyTenantIndex bool `json:"has_any_tenant_index,omitempty"`
	// HasStormBlocks is set once feature.StormBlocks is active.
	HasStormBlocks bool `json:"has_storm_blocks,omitempty"`
	// HasLargeSegments is set once feature.LargeSegments is active.
	HasLargeSegments bool `json:"has_large_segments,omitempty"`

	// isMigrating is set from BeginMigration to FinishMigration.
	isMigrating bool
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

// keepWindows adds expired, which have just left Verdicts, to Windows.
func (r *retention) keepWindows(expired []segment) {
	t := &r.Windows
	for _, listed := range expired {
		sizes := map[string]dataSize{}
		for name, size := range listed.Sizes {
			if size.WindowBytes > 0 {
				sizes[name] = dataSize{Bytes: size.WindowBytes}
				t.TotalBytes += size.WindowBytes
			}
		}
		t.Segments = append(t.Segments, segment{
			StartAge: listed.StartAge, Age: listed.Age, TotalBytes: t.TotalBytes, LastVersions: listed.LastVersions, Sizes: sizes,
		})
	}
	t.joinSmallSegments(r.getWindowLimits())
}

func (r *retention) getVerdictLimits() limits {
	return limits{
		maxAge: cmp.Or(time.Duration(r.Config.VerdictAge), defaultVerdictAge), maxBytes: cmp.Or(int64(r.Config.VerdictBytes), defaultMaxBytes), isLegacy: r.isMigrating,
	}
}

func (r *retention) getAlertLimits() limits {
	return limits{
		maxAge: cmp.Or(time.Duration(r.Config.AlertAge), defaultAlertAge), maxBytes: cmp.Or(int64(r.Config.AlertBytes), defaultMaxBytes), isLegacy: r.isMigrating,
	}
}

// forgetCluster stops counting the verdicts of name, which has epochs, and keeps the segments from expiring those of a
// later cluster with that name.
func (r *retention) forgetCluster(name string, epochs []*epoch) {
	for _, t := range []*timeline{&r.Verdicts, &r.Windows, &r.Alerts} {
		t.removeEpochs(func(epochName string) bool { return action.SelectsCluster(name, epochName) })
	}
	for _, c := range epochs {
		r.Verdicts.TotalBytes -= c.OpenSize.Bytes
	}
}

// SetRetention replaces the limits, from the next result on. Checkpoints keep them.
func (s *Store) SetRetention(limits config.Retention) {
	s.state.Retention.Config = limits
	s.publishUsage()
}

// ApplyFeatureVersion takes each activation of a feature version. Checkpoints keep its effect.
func (s *Store) ApplyFeatureVersion(version feature.Version) {
	r := &s.state.Retention
	r.HasLargeSegments = r.HasLargeSegments || version.Has(feature.LargeSegments)
	r.HasAnyTenantIndex = r.HasAnyTenantIndex || version.Has(feature.AnyTenantIndex)
	r.HasStormBlocks = r.HasStormBlocks || version.Has(feature.StormBlocks)
}

// isOpenSegmentFull is t.isOpenSegmentFull for the present clock and number of epochs.
func (s *Store) isOpenSegmentFull(t *timeline, limit limits) bool {
	if s.state.Retention.HasLargeSegments {
		limit.minSegmentBytes = int64(len(s.state.Clusters)-unchargedEpochCount) * segmentBytesPerEpoch
	}
	return t.isOpenSegmentFull(s.state.Retention.Clock.Age, limit)
}

// enforceRetention removes what has expired at committedAt. The caller holds mutex.
func (s *Store) enforceRetention(committedAt time.Time) error {
	r := &s.state.Retention
	if r.isMigrating || !r.Clock.IsReordered(committedAt) {
		r.Clock.Advance(committedAt, maxClockStep)
	}
	if err := s.expireArchives(); err != nil {
		return err
	}
	if err := s.expireDeletedCopies(); err != nil {
		return err
	}
	s.endFullSegment(&r.Verdicts, r.getListLimits())
	isCopyCheckDue := s.isOpenSegmentFull(&r.Alerts, r.getAlertLimits()) || r.Clock.Age-r.CopiesCheckedAt >= r.getAlertLimits().maxAge/segmentCount
	s.endFullSegment(&r.Alerts, r.getAlertLimits())
	verdictSegments := r.Verdicts.removeExpired(r.Clock.Age, r.getListLimits())
	windowSegments := verdictSegments
	if !r.isMigrating {
		if verdictSegments != nil {
			r.keepWindows(verdictSegments)
		}
		windowSegments = s.removeExpiredWithWarning(&r.Windows, r.getWindowLimits(), "retention.verdict_bytes")
	}
	alertSegments := s.removeExpiredWithWarning(&r.Alerts, r.getAlertLimits(), "retention.alert_bytes")
	if alertSegments != nil || isCopyCheckDue {
		if err := s.expireCopies(alertSegments); err != nil {
			return err
		}
	}
	if verdictSegments == nil && windowSegments == nil && alertSegments == nil {
		return nil
	}
	verdicts, windows, alerts := joinSegments(verdictSegments...), joinSegments(windowSegments...), joinSegments(alertSegments...)
	if alertSegments != nil {
		if err := cmp.Or(s.writeBlocksUpTo(alerts.LastSeq), s.state.Feed.expireUpTo(alerts.LastSeq)); err != nil {
			return err
		}
	}
	for name, c := range s.state.Clusters {
		if err := s.expireMovedAlerts(c, alerts.LastVersions[name]); err != nil {
			return err
		}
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
	if !s.isOpenSegmentFull(t, limit) {
		return
	}
	t.Segments = append(t.Segments, s.describeOpenSegment(t))
	t.OpenSince = r.Clock.Age
	t.joinSmallSegments(limit)
	if t == &r.Verdicts {
		for _, c := range s.state.Clusters {
			c.OpenSize = dataSize{}
		}
	}
}

// describeOpenSegment returns the growing segment of t as if it ended now.
func (s *Store) describeOpenSegment(t *timeline) segment {
	r := &s.state.Retention
	open := segment{
		StartAge: t.OpenSince, Age: r.Clock.Age, TotalBytes: t.TotalBytes, LastSeq: s.state.Feed.LastSeq,
		LastVersions: make(map[string]int64, len(s.state.Clusters)), LateCounts: map[string]uint64{}, Sizes: map[string]dataSize{},
	}
	for name, c := range s.state.Clusters {
		open.LastVersions[name] = c.getLastDecided()
		if c.Late.Count > 0 {
			open.LateCounts[name] = c.Late.Count
		}
		if t == &r.Verdicts && c.OpenSize.Bytes > 0 {
			open.Sizes[name] = c.OpenSize
		}
	}
	return open
}

// removeExpiredWithWarning is t.removeExpired for data that is meant to reach its age limit.
func (s *Store) removeExpiredWithWarning(t *timeline, limit limits, sizeSetting string) []segment {
	age, evictedBytes := s.state.Retention.Clock.Age, t.EvictedBytes
	expired := t.removeExpired(age, limit)
	if t.EvictedBytes > evictedBytes {
		s.options.Logger.Warn("the size limit removed data before its age limit",
			"setting", sizeSetting, "limit_bytes", limit.maxBytes, "age", age-expired[len(expired)-1].Age, "age_limit", limit.maxAge)
	}
	return expired
}
