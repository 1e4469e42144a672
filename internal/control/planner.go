package control

import (
	"math"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/evaluator"
)

// MaxEntryResultBytes caps the result data of one entry, so that an alert storm cannot delay the next cut.
const MaxEntryResultBytes = 512 << 10

const unreadIndex = math.MaxUint64

// Planner decides what the control leader proposes during one term.
type Planner struct {
	lastCut Cut
	// resultNumber and resultOffset locate the first result byte that has not been proposed.
	resultNumber uint64
	resultOffset int

	cutRequested bool
	lostGaps     []evaluator.Gap
	// barrier is the requested Cut.SnapshotBarrier, and barrierIndexes what a cut must cover to carry it.
	barrier        uint64
	barrierIndexes []uint64
}

// NewPlanner continues from state, which must include every entry of earlier terms.
func NewPlanner(state *State) *Planner {
	// The result of the first cut repeats whatever the evaluator asked of the former leader.
	return &Planner{lastCut: state.LastCut, resultNumber: state.ResultNumber + 1, cutRequested: true}
}

// LastCut returns the newest proposed cut.
func (p *Planner) LastCut() Cut { return p.lastCut }

// RequestCut asks for a cut even if no log has grown.
func (p *Planner) RequestCut() { p.cutRequested = true }

// DeclareLost sets the gaps that the next cut declares lost.
func (p *Planner) DeclareLost(gaps []evaluator.Gap) { p.lostGaps = gaps }

// RequestBarrier asks for a cut whose SnapshotBarrier is cutNumber. If it returns true, the caller should read the
// commit index of every shard and pass it to ObserveRead.
func (p *Planner) RequestBarrier(cutNumber uint64) bool {
	if p.barrier != 0 || cutNumber <= p.lastCut.SnapshotBarrier {
		return false
	}
	p.barrier, p.barrierIndexes = cutNumber, slices.Repeat([]uint64{unreadIndex}, len(p.lastCut.Indexes))
	return true
}

// ObserveRead takes the answer to a ReadIndex request on shard that was made after cut committedCut had committed.
func (p *Planner) ObserveRead(shard int, committedCut, index uint64) {
	if p.barrier != 0 && committedCut >= p.barrier {
		p.barrierIndexes[shard-1] = min(p.barrierIndexes[shard-1], index)
	}
}

// Propose passes the next entry, if there is anything to say, to propose, and reports whether that accepted it.
// indexes holds committed indexes for a new cut, or is nil if none may be made. results holds the local results
// that are not committed, in order.
func (p *Planner) Propose(now time.Time, indexes []uint64, results []Result, propose func(*Entry) bool) bool {
	next := *p
	entry := &Entry{Time: now, Cut: next.takeCut(indexes), ResultParts: next.takeResultParts(results)}
	if entry.Cut == nil && len(entry.ResultParts) == 0 || !propose(entry) {
		return false
	}
	*p = next
	return true
}

// HasUnproposedResult reports whether a result up to that of evaluatedCut has yet to be proposed.
func (p *Planner) HasUnproposedResult(evaluatedCut uint64) bool {
	return p.resultNumber <= evaluatedCut
}

// NeedsCut reports whether Propose would make a cut at indexes.
func (p *Planner) NeedsCut(indexes []uint64) bool {
	return indexes != nil && (p.cutRequested || p.coversBarrier(indexes) || len(p.lostGaps) > 0 || !slices.Equal(indexes, p.lastCut.Indexes))
}

func (p *Planner) coversBarrier(indexes []uint64) bool {
	for shard, required := range p.barrierIndexes {
		if indexes[shard] < required {
			return false
		}
	}
	return p.barrier != 0
}

func (p *Planner) takeCut(indexes []uint64) *Cut {
	if !p.NeedsCut(indexes) {
		return nil
	}
	cut := Cut{Number: p.lastCut.Number + 1, Indexes: indexes, SnapshotBarrier: p.lastCut.SnapshotBarrier, LostGaps: p.lostGaps}
	if p.coversBarrier(indexes) {
		cut.SnapshotBarrier, p.barrier, p.barrierIndexes = p.barrier, 0, nil
	}
	p.lastCut, p.cutRequested, p.lostGaps = cut, false, nil
	return &cut
}

func (p *Planner) takeResultParts(results []Result) []ResultPart {
	var parts []ResultPart
	remainingBytes := MaxEntryResultBytes
	for _, result := range results {
		if result.CutNumber != p.resultNumber || remainingBytes == 0 {
			continue
		}
		part := ResultPart{Result: result, Offset: p.resultOffset, TotalBytes: len(result.Data)}
		p.resultOffset = min(part.TotalBytes, part.Offset+remainingBytes)
		part.Data = result.Data[part.Offset:p.resultOffset]
		remainingBytes -= len(part.Data)
		parts = append(parts, part)
		if p.resultOffset == part.TotalBytes {
			p.resultNumber, p.resultOffset = p.resultNumber+1, 0
		}
	}
	return parts
}
