package verdict

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// The feed has no gaps, so its size limit removes the oldest alerts whichever cluster has filled it. Each cluster therefore
// has a second copy of its newest alerts. The copies share a further half of the limit, and the cluster with the most loses its oldest.
// They are written with each full block of the feed, and do not affect what the feed keeps.
const (
	// copiesOwner and a cluster's name are the key space of its copies. It is not a valid cluster name.
	copiesOwner = "#copies/"
	// The size limit removes about 1/copySegmentCount of a cluster's copies at a time.
	copySegmentCount = 8
)

// copySegment is the copies of one cluster that expire together. The ages are the clock at its first and last alert.
type copySegment struct {
	LastSeq  uint64        `json:"last_seq"`
	Bytes    int64         `json:"bytes"`
	StartAge time.Duration `json:"start_age"`
	Age      time.Duration `json:"age"`
}

// alertCopies describes the copies of one cluster: all its alerts above ExpiredSeq that are in a full block. A copy is immutable.
type alertCopies struct {
	ExpiredSeq uint64 `json:"expired_seq"`
	Bytes      int64  `json:"bytes"`
	// Segments is empty only in the zero value. It is replaced, never modified.
	Segments []copySegment `json:"segments"`
}

func (c *alertCopies) getLastSeq() uint64 {
	if len(c.Segments) == 0 {
		return c.ExpiredSeq
	}
	return c.Segments[len(c.Segments)-1].LastSeq
}

func getCopiesPrefix(name string) kv.Key { return kv.NewPrefix(copiesOwner+name, 'b') }

// copyBlock accounts for the copies of a full block of the feed, which starts at firstSeq, and returns them in the
// order of their keys. The caller holds mutex.
func (s *Store) copyBlock(block []feedEntry, firstSeq uint64) (copied []copiedBlock) {
	if s.state.Retention.isMigrating {
		return nil // The copies must not depend on the checkpoint from which a node migrates.
	}
	var order [blockAlertCount]int
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order[:], func(a, b int) int { return cmp.Or(strings.Compare(block[a].clusterName, block[b].clusterName), a-b) })
	sorted, first := make([]feedEntry, len(order)), 0
	for position, index := range order {
		sorted[position] = block[index]
		if end := position + 1; end == len(order) || block[order[end]].clusterName != block[index].clusterName {
			copied = append(copied, s.appendCopies(sorted[first:end], firstSeq+uint64(order[first]), firstSeq+uint64(index)))
			first = end
		}
	}
	return copied
}

// appendCopies accounts for entries, which are the alerts of one cluster in the next block, from firstSeq to lastSeq.
func (s *Store) appendCopies(entries []feedEntry, firstSeq, lastSeq uint64) copiedBlock {
	r, name := &s.state.Retention, entries[0].clusterName
	copies, found := s.state.Copies[name]
	if !found {
		copies.ExpiredSeq = firstSeq - 1
	}
	prefix := getCopiesPrefix(name)
	added := copySegment{LastSeq: lastSeq, Bytes: measureEntries(entries), StartAge: r.Clock.Age, Age: r.Clock.Age}
	copied := copiedBlock{key: prefix.WithNumber(lastSeq), span: getNumberSpan(prefix, copies.getLastSeq()+1, lastSeq+1), entries: entries}
	copies.Bytes += added.Bytes
	ended := copies.Segments
	if found {
		if last := ended[len(ended)-1]; last.Bytes < copies.Bytes/copySegmentCount && added.Age-last.StartAge < r.getAlertLimits().maxAge/segmentCount {
			added.Bytes, added.StartAge, ended = added.Bytes+last.Bytes, last.StartAge, ended[:len(ended)-1]
		}
	}
	copies.Segments = slices.Concat(ended, []copySegment{added})
	s.state.Copies[name] = copies
	return copied
}

// expireCopies enforces the limits of the copies. expired has just left the timeline Alerts. The caller holds mutex.
func (s *Store) expireCopies(expired []segment) error {
	r, all := &s.state.Retention, s.state.Copies
	if r.isMigrating {
		return nil // CopiesCheckedAt must not depend on the checkpoint from which a node migrates.
	}
	limit, previous, names := r.getAlertLimits(), maps.Clone(all), slices.Sorted(maps.Keys(all))
	limit.maxBytes /= 2
	for _, removed := range expired {
		if r.Clock.Age-removed.Age > limit.maxAge {
			r.AgedSeq = removed.LastSeq
		}
	}
	var totalBytes int64
	removeOldest := func(name string) {
		copies := all[name]
		oldest := copies.Segments[0]
		totalBytes -= oldest.Bytes
		all[name] = alertCopies{ExpiredSeq: oldest.LastSeq, Bytes: copies.Bytes - oldest.Bytes, Segments: copies.Segments[1:]}
	}
	for name, copies := range previous {
		totalBytes += copies.Bytes
		for _, next := range copies.Segments {
			if next.LastSeq <= r.AgedSeq || r.Clock.Age-next.Age > limit.maxAge {
				removeOldest(name)
			}
		}
	}
	for totalBytes > limit.maxBytes {
		removeOldest(slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(all[a].Bytes, all[b].Bytes) }))
	}
	r.CopiesCheckedAt = r.Clock.Age
	for _, name := range names {
		copies, prefix := all[name], getCopiesPrefix(name)
		if copies.ExpiredSeq > previous[name].ExpiredSeq {
			if err := cmp.Or(s.writeBlocksUpTo(copies.ExpiredSeq), s.store.DeleteRange(prefix, prefix.WithNumber(copies.ExpiredSeq+1))); err != nil {
				return err
			}
		}
		if len(copies.Segments) == 0 {
			delete(all, name)
		}
	}
	return nil
}

// getExpiredSeq returns the seq above which every alert of the cluster name is retained, or of the cell if name is "".
func (s *Store) getExpiredSeq(name string) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	f := &s.state.Feed
	// The alerts after the last full block have no copies yet.
	if copies, found := s.state.Copies[name]; found && f.ExpiredSeq <= f.LastSeq-f.LastSeq%blockAlertCount {
		return min(max(copies.ExpiredSeq, s.state.Retention.AgedSeq), f.ExpiredSeq)
	}
	return f.ExpiredSeq
}

// copiedSpan says that the copies of the cluster name have all its alerts in (after, last].
type copiedSpan struct {
	name        string
	after, last uint64
}

func (s *Store) listCopiedSpans() (spans []copiedSpan) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for name, copies := range s.state.Copies {
		spans = append(spans, copiedSpan{name, max(copies.ExpiredSeq, s.state.Retention.AgedSeq), copies.getLastSeq()})
	}
	return spans
}

// findFirstCopiedSeq returns a seq in [after, last] up to which no cluster has a copy above after. It is last if none
// has one in that range.
func (s *Store) findFirstCopiedSeq(after, last uint64) uint64 {
	for _, span := range s.listCopiedSpans() {
		if start := max(span.after, after); start < span.last {
			last = min(last, start)
		}
	}
	return last
}

// decodedEntry is a stored line with its alert.
type decodedEntry struct {
	alert *api.Alert
	line  []byte
}

// readAllCopies returns the copies of every cluster in (after, last], in order of Seq.
func (s *Store) readAllCopies(after, last uint64) (entries []decodedEntry, err error) {
	for _, span := range s.listCopiedSpans() {
		copies, err := s.readCopies(span.name, max(after, span.after), min(last, span.last))
		if err != nil {
			return nil, err
		}
		entries = append(entries, copies...)
	}
	slices.SortFunc(entries, func(a, b decodedEntry) int { return cmp.Compare(a.alert.Seq, b.alert.Seq) })
	return entries, nil
}

// readCopies returns the stored copies of the cluster name in (after, last]. Retention may remove some meanwhile.
func (s *Store) readCopies(name string, after, last uint64) (entries []decodedEntry, err error) {
	prefix := getCopiesPrefix(name)
	for after < last {
		// A block is keyed by its last seq, and lies within one block of the feed.
		span := getNumberSpan(prefix, after+1, last+blockAlertCount)
		if err := s.store.CheckFetched(span); err != nil {
			return nil, err
		}
		block, err := s.store.GetFirst(span.Start, span.End)
		if err != nil || block == nil {
			return entries, err
		}
		lines, err := decompressLines(block)
		if err != nil {
			return nil, fmt.Errorf("decompress the alerts of cluster %s after seq %d: %w", name, after, err)
		}
		previous := after
		for line := range bytes.Lines(lines) {
			entry := decodedEntry{line: slices.Clip(line)}
			if err := json.Unmarshal(line, &entry.alert); err != nil {
				return nil, fmt.Errorf("decode the alert of cluster %s after seq %d: %w", name, after, err)
			}
			if after < entry.alert.Seq && entry.alert.Seq <= last {
				entries = append(entries, entry)
			}
			after = max(after, entry.alert.Seq)
		}
		if after == previous {
			return nil, fmt.Errorf("the block of cluster %s after seq %d has no later alert", name, after)
		}
	}
	return entries, nil
}
