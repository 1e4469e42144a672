package intervals

import (
	"slices"
	"time"
)

// Period is the time from Since until Until.
type Period struct {
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
}

// periodSet is sorted, and its periods do not overlap.
type periodSet []Period

func findLatest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func findEarliest(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// addPeriod takes a period that starts no earlier than the last one, and joins the two if they are at most maxDistance apart.
func (s periodSet) addPeriod(added Period, maxDistance time.Duration) periodSet {
	last := len(s) - 1
	if last < 0 || added.Since.Sub(s[last].Until) > maxDistance {
		return append(s, added)
	}
	s[last].Until = findLatest(s[last].Until, added.Until)
	return s
}

// joinPeriods returns the union of periods, with maxDistance as in addPeriod. It reorders periods.
func joinPeriods(periods []Period, maxDistance time.Duration) (joined periodSet) {
	slices.SortFunc(periods, func(a, b Period) int { return a.Since.Compare(b.Since) })
	for _, period := range periods {
		joined = joined.addPeriod(period, maxDistance)
	}
	return joined
}

func (s periodSet) intersect(other periodSet) (common periodSet) {
	for len(s) > 0 && len(other) > 0 {
		if overlap := (Period{findLatest(s[0].Since, other[0].Since), findEarliest(s[0].Until, other[0].Until)}); overlap.Since.Before(overlap.Until) {
			common = append(common, overlap)
		}
		if s[0].Until.Before(other[0].Until) {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return common
}

func (s periodSet) subtract(other periodSet) periodSet {
	if len(s) == 0 {
		return nil
	}
	complement := periodSet{{}}
	for _, period := range other {
		complement[len(complement)-1].Until = period.Since
		complement = append(complement, Period{Since: period.Until})
	}
	complement[len(complement)-1].Until = s[len(s)-1].Until
	return s.intersect(complement)
}

func (s periodSet) measureDuration() (total time.Duration) {
	for _, period := range s {
		total += period.Until.Sub(period.Since)
	}
	return total
}
