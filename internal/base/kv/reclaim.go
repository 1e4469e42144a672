package kv

import (
	"bytes"
	"context"
	"maps"

	"github.com/cockroachdb/pebble/v2"
)

// A span is compacted once it takes minReclaimedBytes. Smaller ones are left to Pebble's own compactions.
const minReclaimedBytes = 4 << 20

// deletedSpans holds, by table prefix, the key range of the single deletions since the preceding checkpoint.
//
// Pebble frees deleted ranges by itself, but the values under single deletions only when later writes cause a
// compaction. A node that refuses actions because its disk is nearly full has no such writes.
type deletedSpans map[string]deletedSpan

type deletedSpan struct {
	pebble.KeyRange
	deletionCount int
}

func (d deletedSpans) addKey(key Key) {
	table := string(key[:min(bytes.IndexByte(key, 0)+2, len(key))])
	span, found := d[table]
	if !found || bytes.Compare(key, span.Start) < 0 {
		span.Start = key
	}
	if bytes.Compare(key, span.End) >= 0 {
		span.End = key.successor()
	}
	span.deletionCount++
	d[table] = span
}

// takeAll returns the spans and leaves d empty.
func (d deletedSpans) takeAll() deletedSpans {
	defer clear(d)
	return maps.Clone(d)
}

// reclaimSpace blocks until db has dropped the deleted values, if they are most of a large span.
func (s deletedSpan) reclaimSpace(db *pebble.DB) error {
	size, err := db.EstimateDiskUsage(s.Start, s.End)
	if err != nil || size < minReclaimedBytes {
		return err
	}
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End})
	if err != nil {
		return err
	}
	liveCount := 0
	for valid := iterator.First(); valid && liveCount < s.deletionCount; valid = iterator.Next() {
		liveCount++
	}
	if err := iterator.Close(); err != nil || liveCount == s.deletionCount {
		return err
	}
	return db.Compact(context.Background(), s.Start, s.End, false)
}
