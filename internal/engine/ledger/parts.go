package ledger

import (
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
)

// partSegmentSize is the number of changes of one action that the shards apply together, if they run in parallel.
const partSegmentSize = 4096

// partSource reads the parts of one action.
type partSource struct {
	// header is the action without its changes.
	header    *action.Action
	partCount int
	readPart  func(index int) (*action.Action, error)
	// last is the part at lastIndex, so that an action of one part is read once.
	last      *action.Action
	lastIndex int
}

func newPartSource(partCount int, readPart func(index int) (*action.Action, error)) (*partSource, error) {
	source := &partSource{partCount: partCount, readPart: readPart}
	first, err := source.getPart(0)
	if err != nil {
		return nil, err
	}
	header := *first
	header.Body = &action.Snapshot{Parts: 1}
	if !first.IsSnapshot() {
		header.Body = &action.Transaction{Parts: 1}
	}
	source.header = header.Clone()
	return source, nil
}

func (s *partSource) getPart(index int) (*action.Action, error) {
	if s.last == nil || s.lastIndex != index {
		s.last = nil
		part, err := s.readPart(index)
		if err != nil {
			return nil, fmt.Errorf("read part %d of %d: %w", index, s.partCount, err)
		}
		s.last = part
		s.lastIndex = index
	}
	return s.last, nil
}

// listChanges returns the objects of a snapshot, the changes of a transaction, or else the action's body.
func listChanges(a *action.Action) []action.Body {
	switch body := a.Body.(type) {
	case *action.Snapshot:
		return body.Objects
	case *action.Transaction:
		return body.Changes
	default:
		return []action.Body{body}
	}
}

// applyWhole applies one action that is a batch by itself.
func (l *Ledger) applyWhole(work *workspace, whole *action.Action, output *Output) {
	source := &partSource{header: whole, partCount: 1, last: whole}
	if err := l.applyParts(work, source, output); err != nil {
		panic(err) // no part is read
	}
}

// applyParts applies one action as a batch. Its verdict is given under the coverage that it states.
func (l *Ledger) applyParts(work *workspace, source *partSource, output *Output) error {
	defer l.pipeline.Wait()
	if source.header.IsSnapshot() {
		return l.applySnapshot(work, source, output)
	}
	coverage, changeCount := l.coverage, 0
	var allocations router.Allocations
	var statesCoverage bool
	for index := range source.partCount {
		part, err := source.getPart(index)
		if err != nil {
			return err
		}
		for _, change := range listChanges(part) {
			changeCount++
			allocations.AddChange(change)
			if stated, isCoverage := change.(*action.PutCoverage); isCoverage {
				coverage, statesCoverage = appendGaps(nil, stated.Gaps), true
			}
		}
	}
	isWidened := l.setCoverage(coverage)
	l.startBatch(work, batch.Actions, []*action.Action{source.header}, changeCount)
	if statesCoverage && l.hasUnevaluatedObjects(source.header.Tenant) {
		l.tracker.MarkActionUnchecked()
	}
	l.pipeline.router.StartTransaction(allocations)
	if err := l.routeParts(source, func(int) bool { return true }, func(action.Body) bool { return true }); err != nil {
		return err
	}
	l.finishParts(isWidened, output)
	return nil
}

// finishParts ends the batch of applyParts. isWidened is the result of setCoverage.
func (l *Ledger) finishParts(isWidened bool, output *Output) {
	l.pipeline.router.FinishAction()
	l.finishBatch(output)
	if isWidened {
		l.tracker.Review(CauseCoverage, l.version, output)
	}
}

// routeParts routes the selected changes of the selected parts, with each pool joined.
func (l *Ledger) routeParts(source *partSource, isPartSelected func(index int) bool, isSelected func(action.Body) bool) error {
	segmentSize, queuedCount := inlineChunkSize, 0
	if len(l.pipeline.work.owners) > 1 {
		segmentSize = min(partSegmentSize, l.pipeline.parallelBatchSize)
	}
	sendSegment := func() {
		l.pipeline.router.RouteQueued()
		l.pipeline.StartFlush(0)
		queuedCount = 0
	}
	queueChange := func(change action.Body) {
		if isSelected(change) {
			l.pipeline.router.QueueChange(change)
			queuedCount++
		}
		if queuedCount == segmentSize {
			sendSegment()
		}
	}
	var joiner action.PoolJoiner
	for index := range source.partCount {
		if !isPartSelected(index) {
			joiner.Flush(queueChange)
			continue
		}
		part, err := source.getPart(index)
		if err != nil {
			return err
		}
		for _, change := range listChanges(part) {
			joiner.Add(change, queueChange)
		}
		// Messages keep their part in memory.
		sendSegment()
	}
	joiner.Flush(queueChange)
	l.pipeline.router.RouteQueued()
	return nil
}

// setCoverage replaces the coverage gaps, and reports whether a rule is covered that was not. Equal gaps count once.
func (l *Ledger) setCoverage(gaps []action.CoverageGap) (isWidened bool) {
	seen := map[string]bool{}
	l.coverage = slices.DeleteFunc(slices.Clone(gaps), func(gap action.CoverageGap) bool {
		key := fmt.Sprintf("%q %q", gap.Reason, gap.Rules)
		isRepeated := seen[key]
		seen[key] = true
		return isRepeated
	})
	l.tracker.ObserveSettings()
	return l.context.Settings.SetCoverage(l.coverage)
}
