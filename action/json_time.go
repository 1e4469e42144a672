package action

import (
	"fmt"
	"strings"
	"time"
)

// wholeSecondBytes is the length of an RFC 3339 time up to its seconds.
const wholeSecondBytes = len("2027-01-07T12:00:00")

// timeParser parses RFC 3339 times. Consecutive actions mostly commit in the same second, so it remembers the last.
type timeParser struct {
	// second is the text of a UTC time up to its seconds, and nanoseconds its Unix time.
	second      string
	nanoseconds int64
}

// parseTime returns Unix nanoseconds. A time that those cannot hold, such as year 1, counts as unknown and is 0.
func (p *timeParser) parseTime(text string) (int64, error) {
	fraction, isUTC := parseUTCFraction(text)
	if isUTC && text[:wholeSecondBytes] == p.second {
		return p.nanoseconds + fraction, nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		parsed, err = time.Parse(time.RFC3339, strings.ToUpper(text)) // RFC 3339 allows a lowercase t and z.
	}
	if err != nil {
		return 0, fmt.Errorf("%s is not an RFC 3339 time such as 2027-01-07T12:00:00Z", quoteInput(text))
	}
	nanoseconds := parsed.UnixNano()
	if !time.Unix(0, nanoseconds).Equal(parsed) {
		return 0, nil
	}
	// The first and last second that Unix nanoseconds can hold are partial.
	if start := nanoseconds - fraction; isUTC && start <= nanoseconds && start < start+int64(time.Second) {
		p.second, p.nanoseconds = text[:wholeSecondBytes], start
	}
	return nanoseconds, nil
}

// parseUTCFraction returns the nanoseconds of a time whose seconds are followed by a point, 1 to 9 digits and Z.
func parseUTCFraction(text string) (nanoseconds int64, isUTC bool) {
	const maxDigits = 9
	digitCount := len(text) - wholeSecondBytes - len(".Z")
	if digitCount < 1 || digitCount > maxDigits || text[wholeSecondBytes] != '.' || text[len(text)-1] != 'Z' {
		return 0, false
	}
	for _, digit := range []byte(text[wholeSecondBytes+1:][:digitCount]) {
		if digit-'0' > 9 {
			return 0, false
		}
		nanoseconds = 10*nanoseconds + int64(digit-'0')
	}
	for range maxDigits - digitCount {
		nanoseconds *= 10
	}
	return nanoseconds, true
}
