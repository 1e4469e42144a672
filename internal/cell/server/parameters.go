package server

import (
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/revision"
)

// parameters reads a query string. Its methods return the default for an absent, empty or invalid parameter;
// check then reports the first error.
type parameters struct {
	values url.Values
	// allowsEmpty is set for the console, whose links and forms can have blank filters.
	allowsEmpty bool
	// knownNames lists the parameters that the handler has read.
	knownNames []string
	err        error
}

// cursorParameters lists the parameters that are empty in the first request of a series.
var cursorParameters = []string{"after", "cursor", "digest"}

func readParameters(r *http.Request) *parameters {
	values, err := url.ParseQuery(r.URL.RawQuery)
	p := &parameters{values: values, allowsEmpty: strings.HasPrefix(r.URL.Path, "/console/")}
	if err != nil {
		p.reject("invalid query string: %v", err)
	}
	return p
}

func (p *parameters) reject(format string, arguments ...any) {
	if p.err == nil {
		p.err = newHTTPError(http.StatusBadRequest, format, arguments...)
	}
}

// check also refuses a parameter that was not read or is empty, so that a misspelled or unset filter does not match everything.
func (p *parameters) check() error {
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		if !slices.Contains(p.knownNames, name) {
			p.reject("unknown parameter %.100q: the parameters are [%s]", name, strings.Join(p.knownNames, ", "))
		} else if strings.TrimSpace(p.values.Get(name)) == "" && !p.allowsEmpty && !slices.Contains(cursorParameters, name) {
			p.reject("parameter %s is empty: give it a value, or omit it", name)
		}
	}
	return p.err
}

// refuseParameters is for a handler that reads no query string. Its caller may expect one, such as dry_run, to have an effect.
func refuseParameters(handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := readParameters(r).check(); err != nil {
			return err
		}
		return handle(w, r)
	}
}

func (p *parameters) require(names ...string) {
	for _, name := range names {
		if p.values.Get(name) == "" {
			p.reject("parameter %s is required", name)
		}
	}
}

func (p *parameters) getString(name string) string {
	p.knownNames = append(p.knownNames, name)
	if len(p.values[name]) > 1 {
		p.reject("parameter %s is given more than once", name)
	}
	return p.values.Get(name)
}

// parseParameter returns the parsed parameter. expected describes a valid value.
func parseParameter[T any](p *parameters, name string, defaultValue T, expected string, parse func(string) (T, bool)) T {
	text := p.getString(name)
	if text == "" {
		return defaultValue
	}
	value, isValid := parse(text)
	if !isValid {
		p.reject("parameter %s is %.100q: expected %s", name, text, expected)
		return defaultValue
	}
	return value
}

func (p *parameters) getInteger(name string, defaultValue, minimum, maximum int64) int64 {
	expected := "an integer from " + strconv.FormatInt(minimum, 10) + " to " + strconv.FormatInt(maximum, 10)
	return parseParameter(p, name, defaultValue, expected, func(text string) (int64, bool) {
		value, err := strconv.ParseInt(text, 10, 64)
		return value, err == nil && minimum <= value && value <= maximum
	})
}

// getRevision returns the revision that a write replaces.
func (p *parameters) getRevision(name string) uint64 {
	return uint64(p.getInteger(name, revision.First, revision.First, math.MaxInt64))
}

// readRevision returns the parameter "revision" of a request that has no other.
func readRevision(r *http.Request) (uint64, error) {
	p := readParameters(r)
	expectedRevision := p.getRevision("revision")
	return expectedRevision, p.check()
}

func (p *parameters) getBool(name string) bool {
	return parseParameter(p, name, false, "true or false", func(text string) (bool, bool) {
		value, err := strconv.ParseBool(text)
		return value, err == nil
	})
}

func (p *parameters) getTime(name string) time.Time {
	return parseParameter(p, name, time.Time{}, "an RFC 3339 time, with + written as %2B", func(text string) (time.Time, bool) {
		value, err := time.Parse(time.RFC3339, text)
		return value, err == nil
	})
}

func (p *parameters) getDuration(name string, defaultValue time.Duration) time.Duration {
	return parseParameter(p, name, defaultValue, "a positive duration such as 500ms", func(text string) (time.Duration, bool) {
		value, err := time.ParseDuration(text)
		return value, err == nil && value > 0
	})
}

// getCluster returns the parameter "cluster".
func (p *parameters) getCluster() string {
	cluster := p.getString("cluster")
	if cluster != "" {
		if err := action.ValidateCluster(cluster); err != nil {
			p.reject("parameter cluster: %v", err)
		}
	}
	return cluster
}

// getVersionRange returns the parameters "from" and "to", which default to all versions.
func (p *parameters) getVersionRange() (from, to int64) {
	from, to = p.getInteger("from", 0, 0, math.MaxInt64), p.getInteger("to", math.MaxInt64, 0, math.MaxInt64)
	if from > to {
		p.reject("parameter from (%d) is greater than parameter to (%d)", from, to)
	}
	return from, to
}
