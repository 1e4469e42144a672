// Package timetext parses times as people type them.
package timetext

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// absolutePattern captures the date, the time of day and the zone. A zone's abbreviation is refused, because several are ambiguous.
var absolutePattern = regexp.MustCompile(`^(?i)(\d{4}-\d\d?-\d\d?)(?:(?:T|\s+)(\d\d?:\d\d?(?::\d\d?(?:[.,]\d+)?)?))?\s*(Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)?$`)

// ParseAbsolute reads a date with an optional time of day and zone, such as 2027-03-01 14:30 +01:00. location applies if it has no zone.
func ParseAbsolute(text string, location *time.Location) (time.Time, error) {
	invalid := fmt.Errorf("%.100q is not a time: expected one such as 2027-03-01T00:00:00Z, \"2027-03-01 14:30\" or 2027-03-01", text)
	fields := absolutePattern.FindStringSubmatch(strings.TrimSpace(text))
	if fields == nil {
		return time.Time{}, invalid
	}
	timeOfDay, zone := fields[2], strings.ReplaceAll(fields[3], ":", "")
	if timeOfDay == "" {
		timeOfDay = "0:0"
	}
	if strings.Count(timeOfDay, ":") == 1 {
		timeOfDay += ":0"
	}
	layout, value := "2006-1-2 15:4:5", fields[1]+" "+timeOfDay
	switch {
	case zone == "":
	case zone[0] == '+' || zone[0] == '-':
		layout, value, location = layout+" -0700", value+" "+(zone + "00")[:5], time.UTC
	default:
		location = time.UTC
	}
	parsed, err := time.ParseInLocation(layout, value, location)
	if err != nil {
		return time.Time{}, invalid
	}
	return parsed, nil
}

// Parse is ParseAbsolute in the location of now. It also reads "now", "today", "yesterday", each of the last two with a
// time of day, and an age such as 90m or "7d ago".
func Parse(text string, now time.Time) (time.Time, error) {
	word, remainder, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), " ")
	switch age, err := model.ParseDuration(word); {
	case word == "now" && remainder == "":
		return now, nil
	case word == "today":
		return ParseAbsolute(now.Format(time.DateOnly)+" "+remainder, now.Location())
	case word == "yesterday":
		return ParseAbsolute(now.AddDate(0, 0, -1).Format(time.DateOnly)+" "+remainder, now.Location())
	case err == nil && (remainder == "" || remainder == "ago"):
		return now.Add(-time.Duration(age)), nil
	}
	parsed, err := ParseAbsolute(text, now.Location())
	if err != nil {
		return parsed, fmt.Errorf("%w, or an age such as 90m or 7d", err)
	}
	return parsed, nil
}
