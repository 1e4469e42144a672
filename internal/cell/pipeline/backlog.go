package pipeline

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

// maxBacklogSpans bounds the memory of a cluster that is stuck. Beyond it the last span grows.
const maxBacklogSpans = 256

// backlog measures the inputs of one cluster that a stage has yet to pass, without holding them.
type backlog struct {
	// spans is sorted by index, and the other fields are sums over it.
	spans               []backlogSpan
	weight, actionCount int64
	removed             throughputMeter
}

type backlogSpan struct {
	firstIndex, lastIndex uint64
	weight, actionCount   int64
	addedAt               time.Duration
}

func (b *backlog) add(added backlogSpan) {
	b.weight += added.weight
	b.actionCount += added.actionCount
	if len(b.spans) < maxBacklogSpans {
		b.spans = append(b.spans, added)
		return
	}
	last := &b.spans[len(b.spans)-1]
	last.lastIndex = added.lastIndex
	last.weight += added.weight
	last.actionCount += added.actionCount
}

// removeThrough removes the inputs up to index. Of a span that includes index, it removes a proportional part.
func (b *backlog) removeThrough(index uint64, now time.Duration) {
	previousWeight := b.weight
	count := 0
	for ; count < len(b.spans) && b.spans[count].lastIndex <= index; count++ {
		b.shrink(&b.spans[count], 1)
	}
	b.spans = slices.Delete(b.spans, 0, count)
	if len(b.spans) > 0 && b.spans[0].firstIndex <= index {
		first := &b.spans[0]
		b.shrink(first, float64(index+1-first.firstIndex)/float64(first.lastIndex+1-first.firstIndex))
		first.firstIndex = index + 1
	}
	b.removed.add(previousWeight-b.weight, now)
}

func (b *backlog) shrink(span *backlogSpan, fraction float64) {
	weight, actionCount := int64(float64(span.weight)*fraction), int64(float64(span.actionCount)*fraction)
	span.weight -= weight
	span.actionCount -= actionCount
	b.weight -= weight
	b.actionCount -= actionCount
}

func (b *backlog) measureAge(now time.Duration) time.Duration {
	if len(b.spans) == 0 {
		return 0
	}
	return now - b.spans[0].addedAt
}

// throughputMeter measures about the weight that a stage has recently passed in each ingest.RefillDuration.
type throughputMeter struct {
	weight    int64
	updatedAt time.Duration
}

func (m *throughputMeter) add(weight int64, now time.Duration) {
	m.weight = m.measure(now) + weight
	m.updatedAt = now
}

func (m *throughputMeter) measure(now time.Duration) int64 {
	return int64(float64(m.weight) * max(0, 1-float64(now-m.updatedAt)/float64(ingest.RefillDuration)))
}
