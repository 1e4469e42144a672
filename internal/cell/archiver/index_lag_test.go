package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/archivetest"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

func TestIndexLagOpensAndResolvesAtDifferentThresholds(t *testing.T) {
	start, monitor := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC), indexLagMonitor{period: 5 * time.Minute}
	grant := membership.Token{FleetID: "0123456789abcdef", Term: 1, Signature: "0123456789abcdef0123456789abcdef"}
	target := destination{timeline: archive.Timeline{Grant: grant}, store: &archivetest.Store{}}
	requireLag := func(minuteCount time.Duration, expected string, expectsDecision bool) {
		t.Helper()
		description, isDecided, err := monitor.describeLag(t.Context(), target, start.Add(minuteCount*time.Minute))
		require.NoError(t, err)
		require.Equal(t, expected, description)
		require.Equal(t, expectsDecision, isDecided)
	}
	requireLag(0, "", false)
	requireLag(30, "", false)
	requireLag(31, "the archive has no index of this instance yet", true)

	for _, since := range []time.Time{start, start.Add(monitor.period)} {
		_, err := archive.IndexName{Timeline: target.timeline, Since: since, Until: since.Add(monitor.period)}.PutIndex(t.Context(), target.store, struct{}{})
		require.NoError(t, err)
	}
	requireLag(30, "", true)
	requireLag(31, "", false)
	requireLag(41, "the index of the archive lacks the time since 2027-03-01T00:10:00Z", true)

	target.timeline.Grant.Term++
	requireLag(41, "", false)
}
