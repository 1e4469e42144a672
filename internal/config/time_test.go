package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeThatCannotBeStoredIsInvalid(t *testing.T) {
	start := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	settings := &Config{MaintenanceWindows: []MaintenanceWindow{{Start: start, End: start.AddDate(0, 1, 0).In(time.FixedZone("", 24*3600))}}}
	require.ErrorContains(t, settings.Validate(), "an offset of less than 24 hours")
}
