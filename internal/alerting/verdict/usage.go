package verdict

import (
	"cmp"
	"fmt"
	"sort"
	"time"

	"github.com/to-harbor/plimsoll/internal/config"
)

// A limit below these keeps next to nothing, and most likely lacks its unit.
const (
	minUnconfirmedBytes = 1 << 20
	minUnconfirmedAge   = time.Hour
)

// Usage is the size of a Store. Cells exchange it as JSON.
type Usage struct {
	Verdicts, Alerts LogicalUsage
	// Windows is the part of Verdicts that only window queries can still read.
	Windows LogicalUsage
}

// LogicalUsage is the uncompressed size of either the verdicts or the alerts.
type LogicalUsage struct {
	RetainedBytes, LimitBytes int64
	// EvictedBytes counts all data that the size limit has removed before its age limit.
	EvictedBytes int64
	// MedianAge estimates the age that half of RetainedBytes has reached.
	MedianAge time.Duration
	MaxAge    time.Duration
}

func (t *timeline) measureUsage(age time.Duration, limit limits) LogicalUsage {
	usage := LogicalUsage{RetainedBytes: t.getRetainedBytes(), LimitBytes: limit.maxBytes, EvictedBytes: t.EvictedBytes, MaxAge: limit.maxAge}
	median := sort.Search(len(t.Segments), func(index int) bool { return t.Segments[index].TotalBytes-t.ExpiredBytes > usage.RetainedBytes/2 })
	if median < len(t.Segments) {
		usage.MedianAge = age - t.Segments[median].Age
	} else if usage.RetainedBytes > 0 {
		// The open segment has no finer times than its start.
		usage.MedianAge = age - t.OpenSince
	}
	return usage
}

func (s *Store) publishUsage() {
	r := &s.state.Retention
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	s.usage = Usage{
		Verdicts: r.Verdicts.measureUsage(r.Clock.Age, r.getVerdictLimits()), Alerts: r.Alerts.measureUsage(r.Clock.Age, r.getAlertLimits()),
		Windows: r.Windows.measureUsage(r.Clock.Age, r.getWindowLimits()),
	}
	s.usage.Verdicts.RetainedBytes += s.usage.Windows.RetainedBytes
	if len(r.Windows.Segments) > 0 {
		// Windows are asked for by time, whatever their size.
		s.usage.Verdicts.MedianAge = max(s.usage.Verdicts.MedianAge, (r.Clock.Age-r.Windows.Segments[0].Age)/2)
	}
}

// Usage returns the sizes after the last result. It never waits for the disk.
func (s *Store) Usage() Usage {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	return s.usage
}

// CheckRetention returns an error if proposed lowers a limit so far that most of the record would be deleted, now or
// as it is written.
func (u Usage) CheckRetention(proposed config.Retention) error {
	r := retention{Config: proposed}
	return cmp.Or(u.Verdicts.checkLimits("verdict", r.getVerdictLimits()), u.Alerts.checkLimits("alert", r.getAlertLimits()))
}

// CheckInitialRetention is Usage.CheckRetention for an empty store with the default limits.
func CheckInitialRetention(proposed config.Retention) error {
	var empty Store
	empty.publishUsage()
	return empty.Usage().CheckRetention(proposed)
}

func (u LogicalUsage) checkLimits(data string, proposed limits) error {
	if proposed.maxBytes < min(u.LimitBytes, max(minUnconfirmedBytes, u.RetainedBytes/2)) {
		return fmt.Errorf("retention.%s_bytes of %d would delete most %ss, which now take %d bytes", data, proposed.maxBytes, data, u.RetainedBytes)
	}
	if proposed.maxAge < min(u.MaxAge, max(minUnconfirmedAge, u.MedianAge)) {
		return fmt.Errorf("retention.%s_age of %s would delete most %ss", data, config.Duration(proposed.maxAge), data)
	}
	return nil
}
