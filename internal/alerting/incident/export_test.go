package incident

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// maxVerifiedRecords keeps the tests with thousands of incidents from taking quadratic time.
const maxVerifiedRecords = 200

// RequireExactSchedule compares the running totals and the summaries with those that a scan of every cluster gives.
func (t *Tracker) RequireExactSchedule(test *testing.T) {
	s := t.state
	if len(s.recordsByID) > maxVerifiedRecords || s.schedule.byteCount > maxVerifiedRecords*recordBytes*4 {
		return
	}
	t.UpdateByteCount()
	byteCount, openCount := measureRecords(s.Resolved), 0
	for name, tracked := range s.Clusters {
		byteCount += measureRecords(tracked.Open) + measureRecords(tracked.Delayed)
		openCount += len(tracked.Open)
		deadline := noDeadline
		if scheduled := s.schedule.summaries[name]; scheduled != nil {
			deadline = scheduled.deadline
		}
		require.True(test, deadline.Equal(s.findDeadline(tracked)), "the deadline of cluster %q is out of date", name)
		require.Equal(test, tracked.findOpen(func(open *Record) bool { return open.Muted }) != nil, s.schedule.muted[name] != nil)
		require.False(test, tracked.findHighestStartTime().After(s.schedule.highestTime))
	}
	require.Equal(test, byteCount, t.GetByteCount())
	require.Equal(test, openCount, s.openCount)
}
