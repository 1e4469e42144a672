package verdict

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestLimitThatDeletesMostOfTheRecordIsDetected(t *testing.T) {
	const day = 24 * time.Hour
	var alerts timeline
	for age := day; age <= 20*day; age += day {
		alerts.TotalBytes += 100 << 20
		alerts.Segments = append(alerts.Segments, segment{Age: age, TotalBytes: alerts.TotalBytes})
	}
	usage := Usage{Alerts: alerts.measureUsage(20*day, limits{maxAge: 90 * day, maxBytes: 8 << 30})}
	require.NoError(t, usage.CheckRetention(config.Retention{AlertAge: config.Duration(10 * day), AlertBytes: 1000 << 20}))
	require.ErrorContains(t, usage.CheckRetention(config.Retention{AlertAge: config.Duration(8 * day)}), "retention.alert_age")
	require.ErrorContains(t, usage.CheckRetention(config.Retention{AlertBytes: 999 << 20}), "retention.alert_bytes")

	alerts.TotalBytes = 100 << 30
	usage.Alerts = alerts.measureUsage(20*day, limits{maxAge: 90 * day, maxBytes: 200 << 30})
	require.ErrorContains(t, usage.CheckRetention(config.Retention{}), "retention.alert_bytes", "removing a raised limit restores the default")
}
