package config

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestArchiveSettingsAreValidated(t *testing.T) {
	for settings, expected := range map[string]string{
		"url: /mnt/archive":                             "",
		"url: 'file:///mnt/archive', retention: 30d":    "",
		"url: 's3://bucket/path?region=eu-west-1'":      "",
		"url: 'azblob://container'":                     "",
		"url: archive":                                  "archive.url",
		"url: 'file://mnt/archive'":                     "archive.url",
		"url: 'https://bucket'":                         "archive.url",
		"url: 's3://key:password@bucket'":               "must have no credentials",
		"retention: 30d":                                "archive.url",
		"url: /mnt/archive, retention: 13m":             "archive.retention",
		"url: /mnt/archive, checkpoint_interval: 100ms": "archive.checkpoint_interval",
	} {
		_, err := Read(strings.NewReader("archive: {" + settings + "}"))
		if expected == "" {
			assert.NoError(t, err, settings)
		} else if assert.ErrorContains(t, err, expected, settings) {
			assert.NotContains(t, err.Error(), "password")
		}
	}
}

func TestConfigurationAcceptsTypedTimes(t *testing.T) {
	for _, text := range []string{"2027-03-01 14:30:00Z", `"2027-03-01 14:30"`, "2027-03-01 15:30 +01:00", "2027-03-01T14:30:00Z"} {
		parsed, err := Read(strings.NewReader("maintenance_windows:\n- reason: upgrade\n  start: 2027-03-01\n  end: " + text))
		require.NoError(t, err, text)
		assert.Equal(t, 14*time.Hour+30*time.Minute, parsed.MaintenanceWindows[0].End.Sub(parsed.MaintenanceWindows[0].Start), text)
	}
}
