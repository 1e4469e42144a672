package wal

const slotsPerChunk = 4096

// slotList is a deque of slots in chunks, so that no change copies them. Copying the index of a long log stalled the
// loop beyond the election timeout (journal/elections.md). The zero value is empty.
type slotList struct {
	chunks []*[slotsPerChunk]slot
	// The first slot is chunks[0][start].
	start, count uint64
}

// get requires position < count.
func (l *slotList) get(position uint64) *slot {
	position += l.start
	return &l.chunks[position/slotsPerChunk][position%slotsPerChunk]
}

// replaceFrom removes the slots from position on, which must be at most count, and appends added.
func (l *slotList) replaceFrom(position uint64, added slot) {
	if (l.start+position)/slotsPerChunk == uint64(len(l.chunks)) {
		l.chunks = append(l.chunks, new([slotsPerChunk]slot))
	}
	l.count = position + 1
	*l.get(position) = added
}

// removeFirst requires removedCount <= count.
func (l *slotList) removeFirst(removedCount uint64) {
	chunkCount := (l.start + removedCount) / slotsPerChunk
	clear(l.chunks[:chunkCount])
	l.chunks = l.chunks[chunkCount:]
	l.start = (l.start + removedCount) % slotsPerChunk
	l.count -= removedCount
}
