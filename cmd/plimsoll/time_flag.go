package main

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/base/timetext"
)

// timeFlag is a pflag.Value. A time without a zone is local.
type timeFlag struct{ time.Time }

func (f *timeFlag) Set(text string) (err error) {
	f.Time, err = timetext.Parse(text, time.Now())
	return err
}

func (f *timeFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return f.Format(time.RFC3339Nano)
}

func (f *timeFlag) Type() string { return "time" }

// getOr returns fallback if the flag is not set.
func (f *timeFlag) getOr(fallback time.Time) time.Time {
	if f.IsZero() {
		return fallback
	}
	return f.Time
}
