package ledger

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	// maxCoverageBytes bounds the gaps that a ledger keeps. They are in each status, and must fit in one log entry.
	maxCoverageBytes = 1 << 20
	// gapOverheadBytes is about the memory of a string or a list besides its contents.
	gapOverheadBytes  = 32
	omittedGapsReason = "further coverage gaps exceed the limit of 1 MiB, and are not listed"
)

// appendGaps appends copies of gaps. One gap stands for those beyond maxCoverageBytes, and names all their rules.
func appendGaps(coverage, gaps []action.CoverageGap) []action.CoverageGap {
	if len(gaps) == 0 {
		return coverage
	}
	size, keptCount := 0, 0
	for _, gap := range coverage {
		size += measureGap(gap)
	}
	for ; keptCount < len(gaps); keptCount++ {
		size += measureGap(gaps[keptCount])
		if size > maxCoverageBytes {
			break
		}
	}
	coverage = append(coverage, action.CloneBody(&action.PutCoverage{Gaps: gaps[:keptCount]}).Gaps...)
	if keptCount == len(gaps) {
		return coverage
	}
	if len(coverage) == 0 || coverage[len(coverage)-1].Reason != omittedGapsReason {
		coverage = append(coverage, action.CoverageGap{Reason: omittedGapsReason})
	}
	omitted := &coverage[len(coverage)-1]
	for _, gap := range gaps[keptCount:] {
		for _, name := range gap.Rules {
			rule, isPartial := action.ParseGapRule(name)
			if isPartial {
				name = action.FormatPartialRule(rule, "omitted")
			}
			if rules.Find(api.Rule(rule)) != nil && !slices.Contains(omitted.Rules, name) {
				omitted.Rules = append(omitted.Rules, strings.Clone(name))
			}
		}
	}
	return coverage
}

// hasUnevaluatedObjects reports whether the coverage says that the source could not evaluate some objects of tenant.
func (l *Ledger) hasUnevaluatedObjects(tenant string) bool {
	name := action.FormatUnevaluatedRule(tenant)
	return l.context.Settings.Has(feature.ObjectLimits) &&
		slices.ContainsFunc(l.coverage, func(gap action.CoverageGap) bool { return slices.Contains(gap.Rules, name) })
}

func measureGap(gap action.CoverageGap) int {
	size := 2*gapOverheadBytes + len(gap.Reason)
	for _, name := range gap.Rules {
		size += gapOverheadBytes + len(name)
	}
	return size
}
