package wal

import "time"

const (
	retryDelay = 100 * time.Millisecond
	// deletionBytesPerSecond spreads a large truncation, because freeing blocks delays the syncs of the same file system.
	deletionBytesPerSecond = 128 << 20
)

// batch is the changes of one group commit, and the callbacks that wait for it.
type batch struct {
	records   []record
	callbacks []func()
	size      int64
}

// Sync calls done once all changes so far are durable, and before it returns if they already are.
func (l *Log) Sync(done func()) {
	awaited := l.next
	if len(awaited.records) == 0 {
		awaited = l.current
	}
	if awaited == nil {
		done()
		return
	}
	awaited.callbacks = append(awaited.callbacks, done)
	awaited.size += overheadBytes
	l.Flush()
}

// Flush starts to write the changes so far, now or when the write in progress has finished.
func (l *Log) Flush() {
	if l.current == nil && len(l.next.records) > 0 {
		l.current, l.writeStartedAt = &batch{}, l.clock.Elapsed()
		l.startWrite()
	}
}

// GetPendingBytes returns the size of the changes that are not durable yet.
func (l *Log) GetPendingBytes() int64 {
	if l.current == nil {
		return l.next.size
	}
	return l.next.size + l.current.size
}

// GetWrittenBytes returns the number of bytes that were appended since the log was opened.
func (l *Log) GetWrittenBytes() int64 { return l.writtenBytes }

// GetWriteAge returns how long the write in progress has taken, retries included, or 0.
func (l *Log) GetWriteAge() time.Duration {
	if l.current == nil {
		return 0
	}
	return l.clock.Elapsed() - l.writeStartedAt
}

// GetWriteError returns the error of the write that is being retried, or nil.
func (l *Log) GetWriteError() error { return l.writeError }

// startWrite moves the collected changes to the current batch, and writes that as one frame.
func (l *Log) startWrite() {
	l.current.records = append(l.current.records, l.next.records...)
	l.current.callbacks = append(l.current.callbacks, l.next.callbacks...)
	l.current.size += l.next.size
	l.next = &batch{}

	f := frame{segment: l.recordCount, firstRecord: l.recordCount, groupCount: len(l.groups)}
	if !l.needsSegment {
		last := l.segments[len(l.segments)-1]
		f.segment, f.offset = last.number, last.size
	}
	f.records = l.appendStateRecords(l.current.records)
	unusedSegmentCount := l.countCoveredSegments(func(int) uint64 { return 0 })

	recordCount, isOnlyCopy := f.firstRecord+uint64(len(f.records)), l.isOnlyCopy
	var size int64
	var err error
	l.writeWorker.Submit(func() {
		if size, err = l.writer.writeFrame(f); err == nil {
			err = l.options.AfterSync(recordCount)
		}
		switch {
		case err != nil:
		case isOnlyCopy:
			err = l.mark.writeCount(recordCount)
		default:
			err = l.mark.removeFile()
		}
	}, func() {
		l.writeError = err
		if err != nil {
			// After a failed write or sync the file's tail is unknown, so the retry goes to a new segment.
			l.needsSegment = true
			l.loop.PostAfter(retryDelay, l.startWrite)
			return
		}
		l.deleteSegments(unusedSegmentCount)
		l.finishWrite(f, size)
	})
}

// appendStateRecords adds the unwritten commit indexes. For a segment's first frame it adds all state but the
// entries, so that earlier segments can be deleted.
func (l *Log) appendStateRecords(records []record) []record {
	for group := range l.groups {
		g := &l.groups[group]
		if l.needsSegment || g.isCommitUnwritten {
			records = append(records, record{kind: kindHardState, group: group, hardState: g.hardState})
			g.isCommitUnwritten = false
		}
		if l.needsSegment {
			records = append(records, newBaseRecord(kindCompact, group, g.base))
		}
	}
	if l.needsSegment {
		records = append(records, record{kind: kindMetadata, data: l.metadata})
	}
	return records
}

func (l *Log) finishWrite(f frame, size int64) {
	if f.offset == 0 {
		l.segments = append(l.segments, segment{number: f.segment})
	}
	l.segments[len(l.segments)-1].size += size
	l.writtenBytes += size
	l.needsSegment = f.offset+size >= l.options.SegmentBytes
	l.recordCount += uint64(len(f.records))
	for _, r := range f.records {
		l.groups[r.group].setLocation(r)
	}
	l.evictEntries(l.options.CacheBytes)
	callbacks := l.current.callbacks
	l.current = nil
	l.Flush()
	for _, callback := range callbacks {
		callback()
	}
}

// deleteSegments deletes the count oldest segments.
func (l *Log) deleteSegments(count int) {
	l.segments = l.segments[count:]
	if count > 0 && !l.isDeleting {
		l.isDeleting = true
		l.deleteOldestFile()
	}
}

// deleteOldestFile repeats until no file precedes l.segments. A hole in the sequence would read as damage, so each
// deletion is synced, and a failure waits for the next call of deleteSegments.
func (l *Log) deleteOldestFile() {
	firstNumber, isDeleted := l.segments[0].number, false
	l.deletionWorker.Submit(func() {
		numbers, _ := l.listSegments()
		isDeleted = len(numbers) > 0 && numbers[0] < firstNumber && removeSegment(l.disk, l.options.Directory, numbers[0]) == nil
	}, func() {
		l.isDeleting = isDeleted || l.segments[0].number != firstNumber
		if l.isDeleting {
			l.loop.PostAfter(time.Duration(l.options.SegmentBytes)*time.Second/deletionBytesPerSecond, l.deleteOldestFile)
		}
	})
}
