package ownrules

import (
	"math/bits"

	"github.com/to-harbor/plimsoll/internal/engine/expression"
)

// The sizes besides the names: of a subject in resultTable.listed, and of each of its conditions in the report.Tracker.
// unlistedSubjectBytes is the whole size of a subject in resultTable.unlisted that breaks some of at most 35 rules.
const (
	subjectBytes   = 64
	conditionBytes = 88

	unlistedSubjectBytes = 32
)

// EstimateConditionBytes returns about the size of the conditions that EvaluateAll would find under the listing budget. It
// stores none, and the set must not be used afterwards.
func (s *Set) EstimateConditionBytes() (byteCount int64) {
	var listedBytes, unlistedBytes int64
	for _, kind := range expression.SubjectKinds {
		if len(s.kinds[kind].rules) == 0 {
			continue
		}
		s.contents.VisitAll(kind, func(key, _ string) {
			subject := s.readSubject(kind, key)
			decided := s.computeResult(kind, subject, s.findCandidates(kind, key, subject))
			if count := bits.OnesCount64(decided.broken | decided.failed); count > 0 {
				byteCount += int64(subjectBytes + len(key))
				unlistedBytes += unlistedSubjectBytes
				listedBytes += int64(count) * estimateConditionBytes(key, subject)
			}
		})
	}
	if listedBytes <= s.budgetBytes {
		return byteCount + listedBytes
	}
	listedShare := float64(s.budgetBytes) / float64(listedBytes)
	return s.budgetBytes + unlistedBytes + int64(listedShare*float64(byteCount-unlistedBytes))
}
