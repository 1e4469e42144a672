package mapping

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
)

const (
	// maxGapExamples is the number of examples that follow the reason of a gap.
	maxGapExamples = 5
	// moreExamplesSuffix has no count, so that the coverage stays the same while many objects come and go.
	moreExamplesSuffix = " and others"
)

// gapTable combines the gaps of all subjects into the cluster's coverage.
type gapTable struct {
	reasons map[string]*gapRecord
	// omittedKinds is sorted, and has an entry for each element of a Gap.OmittedKinds.
	omittedKinds []string
	// coverage describes reasons, unless isChanged is set.
	coverage  []action.CoverageGap
	isChanged bool
}

// gapRecord is the gaps with one reason. Each list is sorted, and has an entry for each gap.
type gapRecord struct {
	examples []string
	rules    []string
}

func (t *gapTable) replaceGaps(previous, current []adapters.Gap) {
	if reflect.DeepEqual(previous, current) {
		return
	}
	t.isChanged = true
	for _, gap := range current {
		for _, kind := range gap.OmittedKinds {
			t.omittedKinds = insertSorted(t.omittedKinds, kind)
		}
		if gap.Reason == "" {
			continue
		}
		record := cmp.Or(t.reasons[gap.Reason], &gapRecord{})
		t.reasons[gap.Reason] = record
		record.examples = insertSorted(record.examples, gap.Example)
		for _, rule := range gap.Rules {
			record.rules = insertSorted(record.rules, string(rule))
		}
	}
	for _, gap := range previous {
		for _, kind := range gap.OmittedKinds {
			t.omittedKinds = deleteSorted(t.omittedKinds, kind)
		}
		if gap.Reason == "" {
			continue
		}
		record := t.reasons[gap.Reason]
		record.examples = deleteSorted(record.examples, gap.Example)
		for _, rule := range gap.Rules {
			record.rules = deleteSorted(record.rules, string(rule))
		}
		if len(record.examples) == 0 {
			delete(t.reasons, gap.Reason)
		}
	}
}

// updateCoverage makes t.coverage current, and reports whether it has changed.
func (t *gapTable) updateCoverage() bool {
	if !t.isChanged {
		return false
	}
	var coverage []action.CoverageGap
	for _, reason := range slices.Sorted(maps.Keys(t.reasons)) {
		record := t.reasons[reason]
		coverage = append(coverage, action.CoverageGap{Reason: formatReason(reason, record.examples), Rules: listDistinct(record.rules, len(record.rules))})
	}
	previous := t.coverage
	t.coverage, t.isChanged = coverage, false
	return !reflect.DeepEqual(previous, coverage)
}

// formatReason appends as many of the first examples as fit the limit of a name.
func formatReason(reason string, examples []string) string {
	listed := listDistinct(examples, maxGapExamples+1)
	for count := min(len(listed), maxGapExamples); count > 0; count-- {
		text := strings.ToValidUTF8(reason+": "+strings.Join(listed[:count], ", "), "?")
		if count < len(listed) {
			text += moreExamplesSuffix
		}
		if len(text) <= action.MaxNameBytes {
			return text
		}
	}
	return adapters.ShortenName(reason)
}

// listDistinct returns the first maxCount distinct values of a sorted list, without the empty string.
func listDistinct(sorted []string, maxCount int) (distinct []string) {
	for last := ""; len(distinct) < maxCount; {
		position := findUpperBound(sorted, last)
		if position == len(sorted) {
			break
		}
		last = sorted[position]
		distinct = append(distinct, last)
	}
	return distinct
}

// findUpperBound returns the position of the first element after value.
func findUpperBound(sorted []string, value string) int {
	position, _ := slices.BinarySearch(sorted, value+"\x00")
	return position
}

func insertSorted(sorted []string, value string) []string {
	return slices.Insert(sorted, findUpperBound(sorted, value), value)
}

func deleteSorted(sorted []string, value string) []string {
	end := findUpperBound(sorted, value)
	return slices.Delete(sorted, end-1, end)
}
