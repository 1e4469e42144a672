package timetext

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var now = time.Date(2027, 3, 2, 12, 0, 0, 0, time.FixedZone("", 2*3600))

func TestParseAcceptsTypedTimes(t *testing.T) {
	for text, expected := range map[string]string{
		"2027-03-01T14:30:05.123456Z": "2027-03-01T14:30:05.123456Z",
		"2027-03-01 14:30:05Z":        "2027-03-01T14:30:05Z",
		"2027-03-01t14:30z":           "2027-03-01T14:30:00Z",
		" 2027-3-1  4:30 UTC ":        "2027-03-01T04:30:00Z",
		"2027-03-01 14:30 +05:30":     "2027-03-01T09:00:00Z",
		"2027-03-01 14:30:00-0800":    "2027-03-01T22:30:00Z",
		"2027-03-01 14:30+01":         "2027-03-01T13:30:00Z",
		"2027-03-01 14:30":            "2027-03-01T12:30:00Z",
		"2027-03-01":                  "2027-02-28T22:00:00Z",
		"now":                         "2027-03-02T10:00:00Z",
		"today":                       "2027-03-01T22:00:00Z",
		"Yesterday 03:12":             "2027-03-01T01:12:00Z",
		"1h30m":                       "2027-03-02T08:30:00Z",
		"7d ago":                      "2027-02-23T10:00:00Z",
	} {
		parsed, err := Parse(text, now)
		require.NoError(t, err, text)
		assert.Equal(t, expected, parsed.UTC().Format(time.RFC3339Nano), text)
	}
}

func TestParseRefusesAmbiguousAndInvalidTimes(t *testing.T) {
	for _, text := range []string{"", "03/01/2027", "2027-02-30", "2027-03-01 25:00", "2027-03-01 14:30 CST", "1700000000", "7d hence", "now 3", "-1h"} {
		_, err := Parse(text, now)
		assert.ErrorContains(t, err, "is not a time", text)
	}
}
